package dev.weft.server.load;

import dev.weft.server.cli.CommandException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Turns a file's column names into names that a table can have. */
final class ColumnNames {
    private ColumnNames() {}

    /** @param advice ends the message if two names are the same */
    static List<String> of(String file, List<String> written, String advice) {
        List<String> names = new ArrayList<>();
        for (String name : written) {
            String plain = name.isBlank()
                    ? "column" + (names.size() + 1)
                    : name.strip().toLowerCase(Locale.ROOT);
            if (names.contains(plain)) {
                throw new CommandException(file + " has two columns named " + plain + advice);
            }
            names.add(plain);
        }
        return names;
    }
}
