package dev.weft.sql.io.load.parquet;

import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.MapBlockBuilder;
import io.trino.spi.block.RowBlockBuilder;
import io.trino.spi.block.SqlMap;
import io.trino.spi.block.SqlRow;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A check or a change of each value of a column. That of an array, a map or a row is made of its parts'.
 *
 * @param copier empty if the values need neither
 */
record ValueStep(Type result, Optional<Copier> copier) {
    private static final TypeOperators OPERATORS = new TypeOperators();

    interface Copier {
        void copy(Block values, int position, BlockBuilder out);
    }

    Block apply(Block values) {
        if (copier.isEmpty()) {
            return values;
        }
        BlockBuilder out = result.createBlockBuilder(null, values.getPositionCount());
        for (int position = 0; position < values.getPositionCount(); position++) {
            copy(values, position, out);
        }
        return out.build();
    }

    private void copy(Block values, int position, BlockBuilder out) {
        if (values.isNull(position)) {
            out.appendNull();
        } else {
            copier.orElse(ValueStep::copyAsItIs).copy(values, position, out);
        }
    }

    static ValueStep nested(Type from, List<ValueStep> parts) {
        if (parts.stream().allMatch(part -> part.copier().isEmpty())) {
            return new ValueStep(from, Optional.empty());
        }
        return switch (from) {
            case ArrayType array -> arrayStep(array, parts.getFirst());
            case MapType map -> mapStep(map, parts.getFirst(), parts.getLast());
            default -> rowStep((RowType) from, parts);
        };
    }

    /** An array, a map or a row like the given one, but of other parts. */
    static Type withParts(Type shape, List<Type> parts) {
        return switch (shape) {
            case ArrayType _ -> new ArrayType(parts.getFirst());
            case MapType _ -> new MapType(parts.getFirst(), parts.getLast(), OPERATORS);
            default ->
                RowType.from(IntStream.range(0, parts.size())
                        .mapToObj(index -> new RowType.Field(
                                ((RowType) shape).getFields().get(index).getName(), parts.get(index)))
                        .toList());
        };
    }

    private static ValueStep arrayStep(ArrayType from, ValueStep element) {
        Copier copier = (values, at, out) -> ((ArrayBlockBuilder) out).buildEntry(entry -> {
            Block elements = from.getObject(values, at);
            for (int index = 0; index < elements.getPositionCount(); index++) {
                element.copy(elements, index, entry);
            }
        });
        return new ValueStep(withParts(from, List.of(element.result())), Optional.of(copier));
    }

    private static ValueStep mapStep(MapType from, ValueStep key, ValueStep value) {
        Copier copier = (values, at, out) -> ((MapBlockBuilder) out)
                .strictNotDistinctFrom()
                .buildEntry((keysOut, valuesOut) -> {
                    SqlMap map = from.getObject(values, at);
                    for (int index = 0; index < map.getSize(); index++) {
                        key.copy(map.getRawKeyBlock(), map.getRawOffset() + index, keysOut);
                        value.copy(map.getRawValueBlock(), map.getRawOffset() + index, valuesOut);
                    }
                });
        return new ValueStep(withParts(from, List.of(key.result(), value.result())), Optional.of(copier));
    }

    private static ValueStep rowStep(RowType from, List<ValueStep> fields) {
        Copier copier = (values, at, out) -> ((RowBlockBuilder) out).buildEntry(entry -> {
            SqlRow row = from.getObject(values, at);
            for (int index = 0; index < fields.size(); index++) {
                fields.get(index).copy(row.getRawFieldBlock(index), row.getRawIndex(), entry.get(index));
            }
        });
        return new ValueStep(
                withParts(from, fields.stream().map(ValueStep::result).toList()), Optional.of(copier));
    }

    static void copyAsItIs(Block values, int position, BlockBuilder out) {
        out.append(values.getUnderlyingValueBlock(), values.getUnderlyingValuePosition(position));
    }
}
