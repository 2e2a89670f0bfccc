package dev.weft.server.load;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.function.LongConsumer;

/** Files of one format and one set of columns. */
sealed interface InputFiles permits TextFiles, ParquetFiles {
    /**
     * How to select the uploaded rows.
     *
     * @param from a relation that has these columns
     * @param notes what the user should be told after the load
     */
    record Rows(List<String> columns, String from, List<String> notes) {}

    /** The columns' names, in lower case, that a table must have. JSON has none until all of it has been read. */
    List<String> columns();

    /** Uploads the files, and tells {@code progress} how many more of their bytes have been read. */
    void send(UploadClient upload, LongConsumer progress) throws IOException;

    /** The uploaded rows, with the table's types or, if it is new, with the types that suit them. */
    Rows rows(TargetTable target, UploadClient upload, StatementRunner statements) throws IOException, SQLException;
}
