package dev.weft.server.load;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.function.LongConsumer;

/** Files of one format and one set of columns. */
sealed interface InputFiles permits CsvFiles, ParquetFiles {
    /** Lower-case and distinct, in the files' order. */
    List<String> columns();

    /** Tells {@code progress} how many more bytes of the files have been read. */
    void send(UploadClient uploadClient, LongConsumer progress) throws IOException;

    /** A query for the uploaded rows, to insert into columns of these types. */
    String rowsFor(List<String> types, UploadClient uploadClient);

    /** A query for the uploaded rows, with the types that suit them. */
    String rowsForNewTable(UploadClient uploadClient, StatementRunner statements) throws SQLException;
}
