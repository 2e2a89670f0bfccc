package dev.weft.server.shell;

import static java.util.stream.Collectors.joining;

import dev.weft.sql.matrix.MatrixValues;
import io.airlift.slice.Slices;
import io.trino.jdbc.Row;
import io.trino.jdbc.RowField;
import java.math.BigDecimal;
import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reduces the driver's values to nulls, booleans, numbers, strings, lists and maps. */
final class Values {
    private Values() {}

    static List<Object> row(ResultSet results) throws SQLException {
        var columns = results.getMetaData();
        List<Object> row = new ArrayList<>();
        for (int column = 1; column <= columns.getColumnCount(); column++) {
            row.add(
                    switch (columns.getColumnType(column)) {
                        // As the server wrote them: java.sql's classes would shift zones and drop digits.
                        case Types.DATE,
                                Types.TIME,
                                Types.TIME_WITH_TIMEZONE,
                                Types.TIMESTAMP,
                                Types.TIMESTAMP_WITH_TIMEZONE -> results.getString(column);
                        default -> plain(results.getObject(column), holdsMatrices(columns.getColumnTypeName(column)));
                    });
        }
        return row;
    }

    static String text(Object value) {
        return switch (value) {
            case null -> "NULL";
            case BigDecimal decimal -> decimal.toPlainString();
            case List<?> list -> list.stream().map(Values::text).collect(joining(", ", "[", "]"));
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
            case Boolean _, Number _ -> value;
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
            case Row row -> {
                Map<String, Object> map = new LinkedHashMap<>();
                for (RowField field : row.getFields()) {
                    map.put(field.getName().orElse("_" + map.size()), plain(field.getValue(), bytesAreMatrices));
                }
                yield map;
            }
            default -> value.toString();
        };
    }
}
