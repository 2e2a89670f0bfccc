package dev.weft.server.load;

import static dev.weft.server.cli.Quoting.identifier;
import static dev.weft.server.cli.Quoting.literal;
import static java.util.stream.Collectors.joining;

import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Quoting;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The table to load into.
 *
 * @param types the types of its columns by name; empty if it is new
 */
record TargetTable(String schema, String table, Map<String, String> types) {
    static TargetTable find(String name, String usualSchema, StatementRunner statements) throws SQLException {
        List<String> parts = List.of(name.toLowerCase(Locale.ROOT).split("\\.", -1));
        if (parts.contains("")
                || parts.size() > 3
                || parts.size() == 3 && !parts.getFirst().equals("weft")) {
            throw new CommandException("'" + name + "' is not TABLE or SCHEMA.TABLE");
        }
        String schema = parts.size() > 1 ? parts.get(parts.size() - 2) : usualSchema.toLowerCase(Locale.ROOT);
        Map<String, String> types = new HashMap<>();
        statements.query(
                "looking for the table",
                "SELECT column_name, data_type FROM information_schema.columns WHERE table_schema = %s AND table_name = %s"
                        .formatted(literal(schema), literal(parts.getLast())),
                row -> types.put(row.getString(1), row.getString(2)));
        return new TargetTable(schema, parts.getLast(), types);
    }

    boolean isNew() {
        return types.isEmpty();
    }

    /** Refuses columns that the table lacks. Columns match by name, and those that the files lack become NULL. */
    void checkHas(List<String> columns) {
        for (String column : columns) {
            if (!isNew() && !types.containsKey(column)) {
                throw new CommandException("the table " + table + " has no column named " + column);
            }
        }
    }

    /** The one statement that commits the whole load. */
    String statement(InputFiles source, UploadClient uploadClient, StatementRunner statements) throws SQLException {
        String name = identifier(schema) + "." + identifier(table);
        if (isNew()) {
            return "CREATE TABLE " + name + " AS " + source.rowsForNewTable(uploadClient, statements);
        }
        return "INSERT INTO %s (%s) %s"
                .formatted(
                        name,
                        source.columns().stream().map(Quoting::identifier).collect(joining(", ")),
                        source.rowsFor(source.columns().stream().map(types::get).toList(), uploadClient));
    }
}
