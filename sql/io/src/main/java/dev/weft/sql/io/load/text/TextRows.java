package dev.weft.sql.io.load.text;

import io.airlift.slice.Slice;
import java.util.List;

/** The rows of one piece of a file, as text. A bad record makes {@link #next} throw, after which reading can go on with the next. */
public sealed interface TextRows permits CsvRows, JsonRows, FolderRows {
    /** How a value is written. */
    enum Form {
        BARE,
        QUOTED,
        JSON_STRING,
        JSON_VALUE,
        FOLDER
    }

    boolean next();

    String file();

    /** The columns. For JSON whose keys are being found, the list grows. */
    List<String> names();

    /** Whether the current row gives the column a value, even if that is NULL. */
    boolean has(int column);

    /** The current row's value, or null for NULL. */
    Slice field(int column);

    Form form(int column);

    /** The number of the line on which the current record begins. */
    long line();

    /** The current record as it stands in the file. */
    Slice record();

    TextException fault(int column, String problem);
}
