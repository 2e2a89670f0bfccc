package dev.weft.sql.tables.connector.write;

import static io.trino.spi.type.BigintType.BIGINT;

import dev.weft.sql.tables.parquet.VectorHash;
import dev.weft.sql.tables.parquet.Vectors;
import io.airlift.slice.XxHash64;
import io.trino.spi.Page;
import io.trino.spi.block.ArrayBlock;
import io.trino.spi.block.Block;
import io.trino.spi.block.ByteArrayBlock;
import io.trino.spi.block.Fixed12Block;
import io.trino.spi.block.Int128ArrayBlock;
import io.trino.spi.block.IntArrayBlock;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.MapBlock;
import io.trino.spi.block.RowBlock;
import io.trino.spi.block.ShortArrayBlock;
import io.trino.spi.block.SqlMap;
import io.trino.spi.block.SqlRow;
import io.trino.spi.block.ValueBlock;
import io.trino.spi.block.VariableWidthBlock;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import java.util.Arrays;
import java.util.List;

/** A checksum of rows that does not depend on their order, nor on how they are cut into pages. */
final class RowDigest {
    private static final long OF_NULL = 0x5BE0_CD19_137E_2179L;

    private final List<Type> types;
    private long sum;

    /** @param types of the pages' first channels */
    RowDigest(List<Type> types) {
        this.types = types;
    }

    void add(Page page) {
        long[] rows = new long[page.getPositionCount()];
        for (int channel = 0; channel < types.size(); channel++) {
            boolean isVector = types.get(channel).equals(Vectors.TYPE);
            Type type = isVector ? BIGINT : types.get(channel);
            Block values = isVector ? VectorHash.ofEach(page.getBlock(channel)) : page.getBlock(channel);
            for (int row = 0; row < rows.length; row++) {
                rows[row] = combine(rows[row], hash(type, values, row));
            }
        }
        sum += Arrays.stream(rows).map(XxHash64::hash).sum();
    }

    long value() {
        return sum;
    }

    /** It goes by the bits, since SQL's equality overlooks a zero's sign and a time's zone. Parquet keeps only one NaN. */
    private static long hash(Type type, Block block, int position) {
        ValueBlock values = block.getUnderlyingValueBlock();
        int at = block.getUnderlyingValuePosition(position);
        if (values.isNull(at)) {
            return OF_NULL;
        }
        return switch (values) {
            case LongArrayBlock longs ->
                type instanceof DoubleType
                        ? Double.doubleToLongBits(Double.longBitsToDouble(longs.getLong(at)))
                        : longs.getLong(at);
            case VariableWidthBlock bytes ->
                XxHash64.hash(bytes.getRawSlice(), bytes.getRawSliceOffset(at), bytes.getSliceLength(at));
            case IntArrayBlock ints ->
                type instanceof RealType
                        ? Float.floatToIntBits(Float.intBitsToFloat(ints.getInt(at)))
                        : ints.getInt(at);
            case ShortArrayBlock shorts -> shorts.getShort(at);
            case ByteArrayBlock bytes -> bytes.getByte(at);
            case Int128ArrayBlock wide -> combine(wide.getInt128High(at), wide.getInt128Low(at));
            case Fixed12Block wide -> combine(wide.getFixed12First(at), wide.getFixed12Second(at));
            case ArrayBlock arrays -> {
                Block elements = arrays.getArray(at);
                yield hashOfRange(((ArrayType) type).getElementType(), elements, 0, elements.getPositionCount());
            }
            case MapBlock _ -> {
                var map = (MapType) type;
                SqlMap entries = map.getObject(values, at);
                yield combine(
                        hashOfRange(
                                map.getKeyType(), entries.getRawKeyBlock(), entries.getRawOffset(), entries.getSize()),
                        hashOfRange(
                                map.getValueType(),
                                entries.getRawValueBlock(),
                                entries.getRawOffset(),
                                entries.getSize()));
            }
            case RowBlock rows -> {
                SqlRow row = rows.getRow(at);
                long hash = 0;
                for (int field = 0; field < row.getFieldCount(); field++) {
                    Type ofField = ((RowType) type).getFields().get(field).getType();
                    hash = combine(hash, hash(ofField, row.getRawFieldBlock(field), row.getRawIndex()));
                }
                yield hash;
            }
            default -> throw new IllegalArgumentException("Values of " + type + " are not stored");
        };
    }

    private static long hashOfRange(Type type, Block block, int first, int count) {
        long hash = count;
        for (int position = first; position < first + count; position++) {
            hash = combine(hash, hash(type, block, position));
        }
        return hash;
    }

    private static long combine(long hash, long next) {
        return XxHash64.hash(hash) + next;
    }
}
