package dev.weft.sql.io.load.parquet;

import com.google.common.base.Utf8;
import io.airlift.slice.Slice;
import io.trino.spi.block.Block;
import io.trino.spi.block.ColumnarArray;
import io.trino.spi.block.ColumnarMap;
import io.trino.spi.block.RowBlock;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.Int128;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.Timestamps;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import java.util.List;
import java.util.function.IntPredicate;

/** Refuses the values that a Parquet file can hold but that their type cannot. The reader hands them on unseen. */
public final class ValueChecks {
    private ValueChecks() {}

    /** @throws Refusal if a value, at any depth, is not of the type */
    public static void check(String column, Type type, Block values) {
        switch (type) {
            case ArrayType array ->
                check(
                        column,
                        array.getElementType(),
                        ColumnarArray.toColumnarArray(values).getElementsBlock());
            case MapType map -> {
                ColumnarMap entries = ColumnarMap.toColumnarMap(values);
                check(column, map.getKeyType(), entries.getKeysBlock());
                check(column, map.getValueType(), entries.getValuesBlock());
            }
            case RowType row -> {
                List<Block> fields = RowBlock.getRowFieldsFromBlock(values);
                for (int field = 0; field < fields.size(); field++) {
                    check(column, row.getFields().get(field).getType(), fields.get(field));
                }
            }
            case VarcharType _ ->
                require(column, values, at -> isUtf8(type.getSlice(values, at)), "text that is not UTF-8");
            case DecimalType decimal ->
                require(column, values, at -> fits(decimal, values, at), "a number with too many digits for " + type);
            case TimeType _ ->
                require(
                        column,
                        values,
                        at -> Long.compareUnsigned(type.getLong(values, at), Timestamps.PICOSECONDS_PER_DAY) < 0,
                        "a time that is outside the day");
            default -> {}
        }
    }

    private static boolean isUtf8(Slice text) {
        return Utf8.isWellFormed(text.byteArray(), text.byteArrayOffset(), text.length());
    }

    private static boolean fits(DecimalType type, Block values, int position) {
        if (!type.isShort()) {
            return !Decimals.overflows((Int128) type.getObject(values, position), type.getPrecision());
        }
        long limit = Decimals.longTenToNth(type.getPrecision());
        long digits = type.getLong(values, position);
        return -limit < digits && digits < limit;
    }

    private static void require(String column, Block values, IntPredicate isSound, String flaw) {
        for (int position = 0; position < values.getPositionCount(); position++) {
            if (!values.isNull(position) && !isSound.test(position)) {
                throw new Refusal("column " + column + " has " + flaw);
            }
        }
    }
}
