package dev.weft.sql.models.input.exact;

import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceOutput;
import io.airlift.slice.Slices;
import io.trino.spi.block.Block;
import io.trino.spi.block.SqlMap;
import io.trino.spi.block.SqlRow;
import io.trino.spi.function.ScalarFunction;
import io.trino.spi.function.SqlType;
import io.trino.spi.function.TypeParameter;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.StandardTypes;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;
import io.trino.spi.type.VariantType;
import io.trino.spi.variant.Variant;

/**
 * Functions for twins, which are values that SQL holds equal although a query can tell them apart, such as 0 and -0. The
 * planner writes calls to them into a repeatable query, and users do not see them.
 */
public final class TwinFunctions {
    private static final long DOUBLE_NANS_OF_ONE_SIGN = (1L << 52) - 1;
    private static final int REAL_NANS_OF_ONE_SIGN = (1 << 23) - 1;

    private TwinFunctions() {}

    /** A number for each bit pattern, in the order of the values, with -0 before 0 and every NaN at one end. */
    @ScalarFunction(value = "exact_rank", hidden = true)
    @SqlType(StandardTypes.BIGINT)
    public static long rankOfDouble(
            @SqlType(StandardTypes.DOUBLE) double value, @SqlType(StandardTypes.BOOLEAN) boolean nanLast) {
        long bits = Double.doubleToRawLongBits(value);
        // In this order there are NaNs at both ends. The overflow carries those of one end round to the other.
        long ordered = bits ^ (bits >> 63 & Long.MAX_VALUE);
        return nanLast ? ordered - DOUBLE_NANS_OF_ONE_SIGN : ordered + DOUBLE_NANS_OF_ONE_SIGN;
    }

    @ScalarFunction(value = "exact_rank", hidden = true)
    @SqlType(StandardTypes.BIGINT)
    public static long rankOfReal(
            @SqlType(StandardTypes.REAL) long value, @SqlType(StandardTypes.BOOLEAN) boolean nanLast) {
        int bits = (int) value;
        int ordered = bits ^ (bits >> 31 & Integer.MAX_VALUE);
        return nanLast ? ordered - REAL_NANS_OF_ONE_SIGN : ordered + REAL_NANS_OF_ONE_SIGN;
    }

    /** Bytes that are the same for two values only if no query can tell the values apart. */
    @ScalarFunction(value = "exact_bits", hidden = true)
    public static final class Bits {
        private Bits() {}

        @TypeParameter("T")
        @SqlType(StandardTypes.VARBINARY)
        public static Slice bits(@TypeParameter("T") Type type, @SqlType("T") Object value) {
            var out = new DynamicSliceOutput(16);
            write(type, TypeUtils.writeNativeValue(type, value), 0, out);
            return out.slice();
        }
    }

    /** Returns its argument, which the optimizer cannot know. */
    @ScalarFunction(value = "exact_identity", hidden = true)
    public static final class Identity {
        private Identity() {}

        @TypeParameter("T")
        @SqlType("T")
        public static long identity(@SqlType("T") long value) {
            return value;
        }

        @TypeParameter("T")
        @SqlType("T")
        public static double identity(@SqlType("T") double value) {
            return value;
        }

        @TypeParameter("T")
        @SqlType("T")
        public static Object identity(@SqlType("T") Object value) {
            return value;
        }
    }

    private static void write(Type type, Block block, int position, SliceOutput out) {
        out.writeBoolean(block.isNull(position));
        if (block.isNull(position)) {
            return;
        }
        switch (type) {
            case DoubleType doubles -> out.writeLong(Double.doubleToRawLongBits(doubles.getDouble(block, position)));
            case ArrayType arrays -> {
                Block elements = arrays.getObject(block, position);
                writeAll(arrays.getElementType(), elements, 0, elements.getPositionCount(), out);
            }
            case MapType maps -> {
                SqlMap map = maps.getObject(block, position);
                writeAll(maps.getKeyType(), map.getRawKeyBlock(), map.getRawOffset(), map.getSize(), out);
                writeAll(maps.getValueType(), map.getRawValueBlock(), map.getRawOffset(), map.getSize(), out);
            }
            case RowType rows -> {
                SqlRow row = rows.getObject(block, position);
                for (int field = 0; field < row.getFieldCount(); field++) {
                    write(rows.getFields().get(field).getType(), row.getRawFieldBlock(field), row.getRawIndex(), out);
                }
            }
            case VariantType variants -> {
                Variant variant = variants.getObjectValue(block, position);
                write(variant.metadata().toSlice(), out);
                write(variant.data(), out);
            }
            case Type _ when type.getJavaType() == long.class -> out.writeLong(type.getLong(block, position));
            case Type _ when type.getJavaType() == Slice.class -> write(type.getSlice(block, position), out);
            default ->
                write(Slices.utf8Slice(type.getObjectValue(block, position).toString()), out);
        }
    }

    private static void writeAll(Type type, Block block, int start, int count, SliceOutput out) {
        out.writeInt(count);
        for (int position = start; position < start + count; position++) {
            write(type, block, position, out);
        }
    }

    private static void write(Slice bytes, SliceOutput out) {
        out.writeInt(bytes.length());
        out.writeBytes(bytes);
    }
}
