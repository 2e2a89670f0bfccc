package dev.weft.sql.tables.connector.write;

import dev.weft.sql.tables.parquet.CutTimes;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceUtf8;
import io.trino.spi.block.Block;
import io.trino.spi.block.ColumnarArray;
import io.trino.spi.block.ColumnarMap;
import io.trino.spi.block.RowBlock;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import java.util.List;
import java.util.stream.IntStream;

/** Finds texts that are longer than their type, at any depth. The engine trusts each function not to make one. */
final class TextLengths {
    private TextLengths() {}

    static boolean fit(Type type, Block values) {
        if (CutTimes.lengthsIn(type).stream().allMatch(length -> length == VarcharType.UNBOUNDED_LENGTH)) {
            return true;
        }
        return switch (type) {
            case VarcharType text -> textsFit(text, values);
            case ArrayType array ->
                fit(
                        array.getElementType(),
                        ColumnarArray.toColumnarArray(values).getElementsBlock());
            case MapType map -> {
                ColumnarMap entries = ColumnarMap.toColumnarMap(values);
                yield fit(map.getKeyType(), entries.getKeysBlock())
                        && fit(map.getValueType(), entries.getValuesBlock());
            }
            case RowType row -> {
                List<Block> fields = RowBlock.getRowFieldsFromBlock(values);
                yield IntStream.range(0, fields.size())
                        .allMatch(field -> fit(row.getFields().get(field).getType(), fields.get(field)));
            }
            default -> true;
        };
    }

    private static boolean textsFit(VarcharType type, Block texts) {
        for (int position = 0; position < texts.getPositionCount(); position++) {
            if (!texts.isNull(position)) {
                Slice text = type.getSlice(texts, position);
                if (text.length() > type.getBoundedLength()
                        && SliceUtf8.countCodePoints(text) > type.getBoundedLength()) {
                    return false;
                }
            }
        }
        return true;
    }
}
