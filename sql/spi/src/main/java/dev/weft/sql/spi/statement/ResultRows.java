package dev.weft.sql.spi.statement;

import static io.trino.spi.type.RealType.REAL;

import io.airlift.slice.Slices;
import io.trino.spi.Page;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.MapBlockBuilder;
import io.trino.spi.block.RowBlockBuilder;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.DateTimeEncoding;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * Builds pages from plain Java values: null, {@link Boolean}, any {@link Number}, {@link String}, {@code byte[]},
 * {@link Instant} for {@code TIMESTAMP(3) WITH TIME ZONE}, {@link List} for arrays and rows, {@link Map}, or a type's
 * own native value.
 */
public final class ResultRows {
    private ResultRows() {}

    public static Page toPage(List<Type> types, List<List<Object>> rows) {
        Block[] blocks = new Block[types.size()];
        for (int column = 0; column < blocks.length; column++) {
            BlockBuilder builder = types.get(column).createBlockBuilder(null, rows.size());
            for (List<Object> row : rows) {
                write(types.get(column), builder, row.get(column));
            }
            blocks[column] = builder.build();
        }
        return new Page(rows.size(), blocks);
    }

    private static void write(Type type, BlockBuilder out, Object value) {
        switch (value) {
            case null -> out.appendNull();
            case List<?> items
            when type instanceof ArrayType array ->
                ((ArrayBlockBuilder) out)
                        .buildEntry(elements -> items.forEach(item -> write(array.getElementType(), elements, item)));
            case List<?> items
            when type instanceof RowType row ->
                ((RowBlockBuilder) out).buildEntry(fields -> {
                    for (int field = 0; field < fields.size(); field++) {
                        write(row.getFields().get(field).getType(), fields.get(field), items.get(field));
                    }
                });
            case Map<?, ?> entries
            when type instanceof MapType map ->
                ((MapBlockBuilder) out)
                        .buildEntry((keys, values) -> entries.forEach((key, item) -> {
                            write(map.getKeyType(), keys, key);
                            write(map.getValueType(), values, item);
                        }));
            case Number number when type.equals(REAL) -> REAL.writeFloat(out, number.floatValue());
            case Number number when type.getJavaType() == double.class -> type.writeDouble(out, number.doubleValue());
            case Number number when type.getJavaType() == long.class -> type.writeLong(out, number.longValue());
            case String text -> type.writeSlice(out, Slices.utf8Slice(text));
            case byte[] bytes -> type.writeSlice(out, Slices.wrappedBuffer(bytes));
            case Instant instant ->
                type.writeLong(out, DateTimeEncoding.packDateTimeWithZone(instant.toEpochMilli(), TimeZoneKey.UTC_KEY));
            default -> TypeUtils.writeNativeValue(type, out, value);
        }
    }
}
