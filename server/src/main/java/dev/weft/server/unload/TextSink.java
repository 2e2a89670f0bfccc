package dev.weft.server.unload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.base.Utf8;
import dev.weft.cluster.base.Json;
import dev.weft.server.cli.CommandException;
import dev.weft.server.shell.OutputFormat;
import dev.weft.sql.io.load.Uploads;
import dev.weft.sql.io.load.text.Conventions;
import dev.weft.sql.io.load.text.CsvDialect;
import dev.weft.sql.io.load.text.CsvRecords;
import dev.weft.sql.io.load.text.ValueSyntax;
import io.airlift.slice.Slices;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarbinaryType;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Writes CSV or JSON Lines in the form that {@code weft load} reads. In CSV, arrays, maps and rows are JSON. */
final class TextSink implements RowSink {
    private final Writer out;
    private final List<String> names;
    private final List<Type> types;
    private final boolean csv;

    TextSink(OutputStream stream, List<String> names, List<Type> types, boolean csv) throws IOException {
        out = new BufferedWriter(new OutputStreamWriter(stream, UTF_8));
        this.names = names;
        this.types = types;
        this.csv = csv;
        if (csv) {
            out.write(names.stream()
                    .map(name -> name.matches("\\w+") ? name : quoted(name))
                    .collect(joining(",", "", "\n")));
        }
    }

    @Override
    public void write(List<?> row) throws IOException {
        String record = csv ? csvLine(row) : Json.write(fields(names, types, row));
        if (Utf8.encodedLength(record) >= Uploads.PIECE_BYTES_MAX) {
            throw new CommandException(
                    "a row is longer than the %d MB that can be read back from text; unload to Parquet"
                            .formatted(Uploads.PIECE_BYTES_MAX >> 20));
        }
        out.write(record);
        out.write('\n');
    }

    @Override
    public void finish() throws IOException {
        out.close();
    }

    private String csvLine(List<?> row) {
        List<Object> fields = IntStream.range(0, types.size())
                .mapToObj(column -> csvText(types.get(column), row.get(column)))
                .toList();
        if (names.size() > 1
                && IntStream.range(0, names.size())
                        .allMatch(column -> fields.get(column) != null
                                && fields.get(column).toString().strip().equalsIgnoreCase(names.get(column)))) {
            throw new CommandException(
                    "a row holds the names of its columns, and would be read back as a second header;"
                            + " unload to JSON Lines or Parquet, or rename a column in a --query");
        }
        String line = fields.stream().map(TextSink::csvField).collect(joining(","));
        return seemsToJoinRows(line)
                ? fields.stream()
                        .map(field -> field == null ? "" : quoted(field.toString()))
                        .collect(joining(","))
                : line;
    }

    /** Without quotes, a load would ask whether a text such as NA means NULL. */
    private static String csvField(Object value) {
        return value instanceof String text && Conventions.mayMeanNull(Slices.utf8Slice(text))
                ? quoted(text)
                : OutputFormat.csvLine(Collections.singletonList(value));
    }

    private static boolean seemsToJoinRows(String line) {
        if (line.indexOf('\n') < 0 && line.indexOf('\r') < 0) {
            return false;
        }
        byte[] bytes = line.getBytes(UTF_8);
        var record = new CsvRecords("", 1, bytes, bytes.length, true, new CsvDialect(','));
        return record.next() && record.joinsRows();
    }

    private static String quoted(String text) {
        return '"' + text.replace("\"", "\"\"") + '"';
    }

    private static Object csvText(Type type, Object result) {
        Object value = result != null && type.equals(ResultTypes.JSON)
                ? ResultTypes.loadableJson((String) result)
                : json(type, result);
        return switch (value) {
            case List<?> _, Map<?, ?> _ -> Json.write(value);
            case RawValue number -> number.rawValue();
            case null, default -> value;
        };
    }

    private static Map<String, Object> fields(List<String> names, List<Type> types, List<?> values) {
        Map<String, Object> fields = new LinkedHashMap<>();
        for (int index = 0; index < names.size(); index++) {
            fields.put(names.get(index), json(types.get(index), values.get(index)));
        }
        return fields;
    }

    /** Converts a value to JSON. Numbers keep the server's digits. JSON has no NaN or infinity, so those stay strings. */
    private static Object json(Type type, Object value) {
        if (value == null) {
            return null;
        }
        return switch (type) {
            case ArrayType _
            when ((List<?>) value).size() > ValueSyntax.ELEMENTS_MAX ->
                throw new CommandException(
                        "an array has more elements than can be read back from text; unload to Parquet");
            case ArrayType array ->
                ((List<?>) value)
                        .stream()
                                .map(element -> json(array.getElementType(), element))
                                .toList();
            case MapType map -> {
                Map<Object, Object> entries = new LinkedHashMap<>();
                ((Map<?, ?>) value)
                        .forEach((key, element) ->
                                entries.put(csvText(map.getKeyType(), key), json(map.getValueType(), element)));
                yield entries;
            }
            case Type _
            when type.equals(ResultTypes.JSON) -> {
                if (value.equals("null")) {
                    throw new CommandException("the JSON value null would be read back as NULL; unload to Parquet,"
                            + " or convert it in a --query with nullif(column, JSON 'null')");
                }
                yield new RawValue(ResultTypes.loadableJson((String) value));
            }
            case RowType row ->
                fields(
                        row.getFields().stream()
                                .map(field -> field.getName().orElseThrow())
                                .toList(),
                        row.getFieldTypes(),
                        (List<?>) value);
            case VarbinaryType _ -> HexFormat.of().formatHex(Base64.getDecoder().decode((String) value));
            case RealType _, DoubleType _
            when value.equals("NaN") || value.toString().endsWith("Infinity") -> value;
            case BooleanType _,
                    TinyintType _,
                    SmallintType _,
                    IntegerType _,
                    BigintType _,
                    RealType _,
                    DoubleType _,
                    DecimalType _ -> new RawValue((String) value);
            case TimestampWithTimeZoneType _ -> {
                ResultTypes.checkIsOneInstant((String) value);
                yield value;
            }
            default -> value;
        };
    }
}
