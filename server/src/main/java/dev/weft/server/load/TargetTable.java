package dev.weft.server.load;

import static dev.weft.server.cli.Quoting.identifier;
import static dev.weft.server.cli.Quoting.literal;
import static java.util.stream.Collectors.joining;

import com.google.common.primitives.Doubles;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Quoting;
import dev.weft.sql.io.load.text.Conventions;
import dev.weft.sql.io.load.text.DateOrder;
import dev.weft.sql.io.load.text.Doubts;
import dev.weft.sql.io.load.text.NumberForms;
import dev.weft.sql.io.load.text.TypeGuess;
import io.airlift.slice.Slices;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The table to load into.
 *
 * @param types the types of its columns by name; empty if it is new
 * @param spellings the names of those columns that have spaces around them, by the names that a file gives them
 * @param required the columns that cannot be NULL
 */
record TargetTable(
        String schema, String table, Map<String, String> types, Map<String, String> spellings, Set<String> required) {
    static TargetTable find(String name, String usualSchema, StatementRunner statements) throws SQLException {
        List<String> parts = List.of(name.toLowerCase(Locale.ROOT).split("\\.", -1));
        if (parts.contains("")
                || parts.size() > 3
                || parts.size() == 3 && !parts.getFirst().equals("weft")) {
            throw new CommandException("'" + name + "' is not TABLE or SCHEMA.TABLE");
        }
        String schema = parts.size() > 1 ? parts.get(parts.size() - 2) : usualSchema.toLowerCase(Locale.ROOT);
        Map<String, String> types = new LinkedHashMap<>();
        Set<String> required = new HashSet<>();
        statements.query(
                "looking for the table",
                "SELECT column_name, data_type, is_nullable FROM information_schema.columns WHERE table_schema = %s AND table_name = %s ORDER BY ordinal_position"
                        .formatted(literal(schema), literal(parts.getLast())),
                row -> {
                    types.put(row.getString(1), row.getString(2));
                    if (row.getString(3).equals("NO")) {
                        required.add(row.getString(1).strip());
                    }
                });
        Map<String, String> spellings = new HashMap<>();
        for (String column : List.copyOf(types.keySet())) {
            if (!types.containsKey(column.strip())) {
                spellings.put(column.strip(), column);
                types.put(column.strip(), types.remove(column));
            }
        }
        return new TargetTable(schema, parts.getLast(), types, spellings, required);
    }

    boolean isNew() {
        return types.isEmpty();
    }

    /** Refuses columns that the table lacks. Columns match by name, and those that the files lack become NULL. */
    void checkHas(Collection<String> columns) {
        for (String column : columns) {
            if (!isNew() && !types.containsKey(column)) {
                throw new CommandException("the table " + table + " has no column named " + column
                        + (TypeGuess.looksLikeValue(Slices.utf8Slice(column)) ? TextFiles.IF_NO_HEADER : ""));
            }
        }
    }

    /** The one statement that commits the whole load. */
    String statement(InputFiles.Rows rows) {
        String name = identifier(schema) + "." + identifier(table);
        String columns = rows.columns().stream().map(Quoting::identifier).collect(joining(", "));
        String spelled = rows.columns().stream()
                .map(column -> identifier(spellings.getOrDefault(column, column)))
                .collect(joining(", "));
        return isNew()
                ? "CREATE TABLE %s AS SELECT %s FROM %s".formatted(name, columns, rows.from())
                : "INSERT INTO %s (%s) SELECT %s FROM %s".formatted(name, spelled, columns, rows.from());
    }

    /** The type of a column that folders name. */
    String folderType(String key, List<InputFile> files, Conventions conventions) {
        List<String> values = InputFile.folderValues(files, key);
        String type = isNew() ? guessFolderType(values) : types.get(key);
        Optional<Doubts.Doubt> doubt =
                GuessedTypes.isNumber(type) ? Doubts.aboutNumbers(key, values, conventions) : Optional.empty();
        if (doubt.isPresent() && !isNew()) {
            throw new CommandException("the value of the folder %s=%s %s"
                    .formatted(key, doubt.get().value().value(), doubt.get().why()));
        }
        return doubt.isPresent() ? "varchar" : type;
    }

    /** It chooses only the plainest types, as an attached folder would. */
    private static String guessFolderType(List<String> values) {
        long guesses = TypeGuess.ALL;
        for (String value : values) {
            guesses = TypeGuess.narrow(guesses, Slices.utf8Slice(value));
        }
        String type = TypeGuess.bestType(guesses, DateOrder.UNKNOWN);
        boolean plainDates =
                type.equals("date") && values.stream().allMatch(value -> value.matches("\\d{4}-\\d\\d-\\d\\d"));
        boolean codes = values.stream().map(Slices::utf8Slice).anyMatch(NumberForms::mayBeCode);
        // The folders release=1.1 and release=1.10 are two.
        boolean merges = type.equals("double")
                && values.stream().map(Doubles::tryParse).distinct().count() < values.size();
        return plainDates || !codes && !merges && type.matches("boolean|bigint|double") ? type : "varchar";
    }
}
