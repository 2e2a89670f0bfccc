package dev.weft.server.shell;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.joining;

import dev.weft.sql.models.matrix.MatrixValues;
import io.airlift.slice.Slices;
import io.trino.jdbc.Row;
import io.trino.jdbc.RowField;
import java.math.BigDecimal;
import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Reduces the driver's values to nulls, booleans, numbers, strings, lists and maps. */
final class ClientValues {
    private static final Pattern HOLDS_TIMES = Pattern.compile("\\b(date|time|timestamp)\\b");

    private record Column(boolean holdsTimes, boolean holdsMatrices) {}

    private final ResultSet results;
    private final List<Column> columns = new ArrayList<>();

    ClientValues(ResultSet results) throws SQLException {
        this.results = results;
        for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
            String type = results.getMetaData().getColumnTypeName(column);
            columns.add(new Column(HOLDS_TIMES.matcher(type).find(), holdsMatrices(type)));
        }
    }

    List<Object> currentRow() throws SQLException {
        List<Object> row = new ArrayList<>(columns.size());
        for (Column column : columns) {
            int number = row.size() + 1;
            // Asked for an Object, the driver gives what the server wrote. java.sql's classes would shift zones and
            // days.
            Object value = column.holdsTimes() ? results.getObject(number, Object.class) : results.getObject(number);
            row.add(plain(value, column.holdsMatrices()));
        }
        return row;
    }

    static String text(Object value) {
        return switch (value) {
            case null -> "NULL";
            case String text -> text;
            case BigDecimal decimal -> decimal.toPlainString();
            case List<?> list -> list.stream().map(ClientValues::text).collect(joining(", ", "[", "]"));
            case Map<?, ?> map ->
                map.entrySet().stream()
                        .map(entry -> entry.getKey() + "=" + text(entry.getValue()))
                        .collect(joining(", ", "{", "}"));
            default -> value.toString();
        };
    }

    private static boolean holdsMatrices(String type) {
        return type.contains("matrix") && !type.contains("varbinary");
    }

    private static Object plain(Object value, boolean bytesAreMatrices) throws SQLException {
        return switch (value) {
            case null -> null;
            case String _, Number _, Boolean _ -> value;
            case byte[] bytes when bytesAreMatrices -> MatrixValues.summary(Slices.wrappedBuffer(bytes));
            case byte[] bytes -> HexFormat.of().formatHex(bytes);
            case Array array -> plain(array.getArray(), bytesAreMatrices);
            case Object[] elements -> plain(Arrays.asList(elements), bytesAreMatrices);
            case List<?> elements -> {
                List<Object> list = new ArrayList<>();
                for (Object element : elements) {
                    list.add(plain(element, bytesAreMatrices));
                }
                yield list;
            }
            case Map<?, ?> entries -> {
                Map<String, Object> map = new LinkedHashMap<>();
                for (var entry : entries.entrySet()) {
                    map.put(text(plain(entry.getKey(), false)), plain(entry.getValue(), bytesAreMatrices));
                }
                yield map;
            }
            case Row row -> fields(row.getFields(), RowField::getName, RowField::getValue, bytesAreMatrices);
            case io.trino.jdbc.$internal.client.Row raw ->
                fields(raw.getFields(), field -> field.getName(), field -> field.getValue(), bytesAreMatrices);
            default -> value.toString();
        };
    }

    /** A field without a name of its own goes by its position. */
    private static <F> Map<String, Object> fields(
            List<F> fields, Function<F, Optional<String>> name, Function<F, Object> value, boolean bytesAreMatrices)
            throws SQLException {
        Map<String, Object> map = new LinkedHashMap<>();
        for (F field : fields) {
            map.put(
                    name.apply(field).filter(not(map::containsKey)).orElse("_" + map.size()),
                    plain(value.apply(field), bytesAreMatrices));
        }
        return map;
    }
}
