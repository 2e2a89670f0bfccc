package dev.weft.server.unload;

import dev.weft.server.cli.CommandException;
import dev.weft.sql.io.load.text.DateOrder;
import dev.weft.sql.io.load.text.FieldParser;
import dev.weft.sql.io.unload.ParquetOutput;
import io.airlift.slice.Slices;
import io.trino.parquet.writer.ParquetWriter;
import io.trino.spi.PageBuilder;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.MapBlockBuilder;
import io.trino.spi.block.RowBlockBuilder;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.UuidType;
import io.trino.spi.type.VarbinaryType;
import java.io.IOException;
import java.io.OutputStream;
import java.time.LocalTime;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Builds pages from the text of values, and writes them as Parquet. */
final class ParquetSink implements RowSink {
    private final List<Type> types;
    private final List<BiConsumer<Object, BlockBuilder>> columns;
    private final ParquetWriter writer;
    private final PageBuilder page;
    private final Set<String> zonesLost = new LinkedHashSet<>();

    ParquetSink(OutputStream out, List<String> names, List<Type> resultTypes) {
        types = resultTypes.stream().map(ParquetOutput::writableType).toList();
        columns = IntStream.range(0, types.size())
                .mapToObj(column -> appender(names.get(column), types.get(column)))
                .toList();
        writer = ParquetOutput.open(out, names, types);
        page = new PageBuilder(types);
    }

    @Override
    public void write(List<?> row) throws IOException {
        for (int column = 0; column < types.size(); column++) {
            columns.get(column).accept(row.get(column), page.getBlockBuilder(column));
        }
        page.declarePosition();
        if (page.isFull()) {
            flush();
        }
    }

    @Override
    public void finish() throws IOException {
        flush();
        writer.close();
    }

    @Override
    public Optional<String> note() {
        return zonesLost.isEmpty()
                ? Optional.empty()
                : Optional.of("Parquet cannot keep time zones, so the same instants were written in UTC for: "
                        + String.join(", ", zonesLost) + ". CSV and JSON Lines keep the zones.");
    }

    private void flush() throws IOException {
        writer.write(page.build());
        page.reset();
    }

    private BiConsumer<Object, BlockBuilder> appender(String column, Type type) {
        BiConsumer<Object, BlockBuilder> present = valueAppender(column, type);
        return (value, out) -> {
            if (value == null) {
                out.appendNull();
            } else {
                present.accept(value, out);
            }
        };
    }

    private BiConsumer<Object, BlockBuilder> valueAppender(String column, Type type) {
        List<Type> inner = switch (type) {
            case ArrayType array -> List.of(array.getElementType());
            case MapType map -> List.of(map.getKeyType(), map.getValueType());
            case RowType row -> row.getFieldTypes();
            default -> List.of();
        };
        List<BiConsumer<Object, BlockBuilder>> parts =
                inner.stream().map(part -> appender(column, part)).toList();
        return switch (type) {
            case ArrayType _ ->
                (value, out) -> ((ArrayBlockBuilder) out)
                        .buildEntry(elements -> ((List<?>) value)
                                .forEach(element -> parts.getFirst().accept(element, elements)));
            case MapType _ ->
                (value, out) -> ((MapBlockBuilder) out)
                        .buildEntry((keys, values) -> ((Map<?, ?>) value).forEach((key, element) -> {
                            parts.getFirst().accept(key, keys);
                            parts.getLast().accept(element, values);
                        }));
            case RowType _ ->
                (value, out) -> ((RowBlockBuilder) out).buildEntry(fields -> {
                    for (int field = 0; field < parts.size(); field++) {
                        parts.get(field).accept(((List<?>) value).get(field), fields.get(field));
                    }
                });
            case VarbinaryType _ ->
                (value, out) -> type.writeSlice(
                        out, Slices.wrappedBuffer(Base64.getDecoder().decode((String) value)));
            case UuidType _ ->
                (value, out) -> type.writeSlice(out, UuidType.javaUuidToTrinoUuid(UUID.fromString((String) value)));
            case TimeType _ ->
                (value, out) ->
                        type.writeLong(out, LocalTime.parse((String) value).toNanoOfDay() * 1000);
            default -> parsing(column, type);
        };
    }

    private BiConsumer<Object, BlockBuilder> parsing(String column, Type type) {
        FieldParser parser = FieldParser.of(type, DateOrder.UNKNOWN);
        return (value, out) -> {
            if (type instanceof TimestampWithTimeZoneType) {
                ResultTypes.checkIsOneInstant((String) value);
                if (!((String) value).endsWith(" UTC")) {
                    zonesLost.add(column);
                }
            }
            try {
                parser.parse(Slices.utf8Slice((String) value), out);
            } catch (RuntimeException e) {
                throw new CommandException("cannot write " + value + " as a " + type.getDisplayName(), e);
            }
        };
    }
}
