package dev.weft.server.load;

import dev.weft.server.cli.CommandException;
import dev.weft.sql.io.load.text.HeaderNames;
import java.util.ArrayList;
import java.util.List;

/** Turns a file's column names into names that a table can have. */
final class ColumnNames {
    private ColumnNames() {}

    /** @param advice ends the message if two names are the same */
    static List<String> of(String file, List<String> written, String advice) {
        List<String> names = new ArrayList<>();
        for (String name : written) {
            String plain = HeaderNames.plain(name, names.size());
            if (names.contains(plain)) {
                throw new CommandException(file + " has two columns named " + plain + advice);
            }
            names.add(plain);
        }
        return names;
    }
}
