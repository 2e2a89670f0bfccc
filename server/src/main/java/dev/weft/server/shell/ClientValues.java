package dev.weft.server.shell;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Throwables;
import dev.weft.sql.models.matrix.MatrixType;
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

/** Reduces the driver's values to nulls, booleans, numbers, strings, lists and maps. */
final class ClientValues {
    private final ResultSet results;
    private final List<ClientType> types;

    ClientValues(ResultSet results) throws SQLException {
        this.results = results;
        this.types = ClientType.ofColumns(results.getMetaData());
    }

    /** Moves to the next row, if there is one. */
    boolean next() throws SQLException {
        try {
            return results.next();
        } catch (SQLException e) {
            if (Throwables.getRootCause(e) instanceof IllegalArgumentException
                    && types.stream().anyMatch(ClientType::holdsUnreadableKeys)) {
                throw unreadableKeys();
            }
            throw e;
        }
    }

    List<Object> currentRow() throws SQLException {
        List<Object> row = new ArrayList<>(types.size());
        for (ClientType type : types) {
            int number = row.size() + 1;
            // Asked for an Object, the driver gives what the server wrote. java.sql's classes would shift zones and
            // days, and unreadable keys would fail in their conversion.
            Object value = type.holdsTimes() || type.holdsUnreadableKeys()
                    ? results.getObject(number, Object.class)
                    : results.getObject(number);
            row.add(plain(value, type));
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

    private static SQLException unreadableKeys() {
        return new SQLException(
                "The driver cannot read a map whose keys are arrays, maps, rows or of the type NUMBER; convert it with map_entries");
    }

    private static Object plain(Object value, ClientType type) throws SQLException {
        return switch (value) {
            case null -> null;
            case String digits
            when type.isExactNumber() && !digits.endsWith("Infinity") && !digits.equals("NaN") ->
                new BigDecimal(digits);
            case String _, Number _, Boolean _ -> value;
            case byte[] bytes
            when type.name().equals(MatrixType.NAME) -> MatrixValues.summary(Slices.wrappedBuffer(bytes));
            case byte[] bytes -> HexFormat.of().formatHex(bytes);
            case Array array -> plain(array.getArray(), type);
            case Object[] elements -> plain(Arrays.asList(elements), type);
            case List<?> elements -> {
                List<Object> list = new ArrayList<>();
                for (Object element : elements) {
                    list.add(plain(element, type.part(0)));
                }
                yield list;
            }
            case Map<?, ?> entries when !entries.isEmpty() && type.hasUnreadableKeys() -> throw unreadableKeys();
            case Map<?, ?> entries -> {
                Map<String, Object> map = new LinkedHashMap<>();
                for (var entry : entries.entrySet()) {
                    map.put(text(plain(entry.getKey(), type.part(0))), plain(entry.getValue(), type.part(1)));
                }
                yield map;
            }
            case Row row -> fields(row.getFields(), RowField::getName, RowField::getValue, type);
            case io.trino.jdbc.$internal.client.Row raw ->
                fields(raw.getFields(), field -> field.getName(), field -> field.getValue(), type);
            default -> value.toString();
        };
    }

    /** A field without a name of its own goes by its position. */
    private static <F> Map<String, Object> fields(
            List<F> fields, Function<F, Optional<String>> name, Function<F, Object> value, ClientType type)
            throws SQLException {
        Map<String, Object> map = new LinkedHashMap<>();
        for (int index = 0; index < fields.size(); index++) {
            F field = fields.get(index);
            map.put(
                    name.apply(field).filter(not(map::containsKey)).orElse("_" + map.size()),
                    plain(value.apply(field), type.part(index)));
        }
        return map;
    }
}
