package dev.weft.sql.io.load.parquet;

import com.google.common.base.Utf8;
import io.airlift.slice.Slice;
import io.trino.spi.block.Block;
import io.trino.spi.block.ColumnarArray;
import io.trino.spi.block.ColumnarMap;
import io.trino.spi.block.DuplicateMapKeyException;
import io.trino.spi.block.MapBlockBuilder;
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
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/** Refuses the values that a Parquet file can hold but that their type cannot. The reader hands them on unseen. */
public final class ValueChecks {
    private ValueChecks() {}

    /** @throws Refusal if a value, at any depth, is not of the type */
    public static void check(String column, Type type, Block values) {
        atEveryDepth(type, values, (part, block) -> checkOwn(column, part, block));
    }

    /** Visits a column's values, and all the elements, keys, values and fields inside them. */
    public static void atEveryDepth(Type type, Block values, BiConsumer<Type, Block> visitor) {
        visitor.accept(type, values);
        switch (type) {
            case ArrayType array ->
                atEveryDepth(
                        array.getElementType(),
                        ColumnarArray.toColumnarArray(values).getElementsBlock(),
                        visitor);
            case MapType map -> {
                ColumnarMap entries = ColumnarMap.toColumnarMap(values);
                atEveryDepth(map.getKeyType(), entries.getKeysBlock(), visitor);
                atEveryDepth(map.getValueType(), entries.getValuesBlock(), visitor);
            }
            case RowType row -> {
                List<Block> fields = RowBlock.getRowFieldsFromBlock(values);
                for (int field = 0; field < fields.size(); field++) {
                    atEveryDepth(row.getFields().get(field).getType(), fields.get(field), visitor);
                }
            }
            default -> {}
        }
    }

    static Refusal keyTwice(String column) {
        return new Refusal("column " + column
                + " has a map with the same key twice; write it as a list of pairs, or with each key once");
    }

    private static void checkOwn(String column, Type type, Block values) {
        switch (type) {
            case MapType map -> requireDistinctKeys(column, map, ColumnarMap.toColumnarMap(values));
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

    /** Only building a map compares its keys as SQL does. */
    private static void requireDistinctKeys(String column, MapType type, ColumnarMap maps) {
        MapBlockBuilder built = type.createBlockBuilder(null, 1).strictNotDistinctFrom();
        try {
            for (int position = 0; position < maps.getPositionCount(); position++) {
                int first = maps.getOffset(position);
                int count = maps.getEntryCount(position);
                if (count > 1) {
                    built.buildEntry((keys, values) -> {
                        for (int entry = first; entry < first + count; entry++) {
                            ValueStep.copyAsItIs(maps.getKeysBlock(), entry, keys);
                            values.appendNull();
                        }
                    });
                }
            }
            built.build();
        } catch (DuplicateMapKeyException _) {
            throw keyTwice(column);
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
