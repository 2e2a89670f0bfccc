package dev.weft.server.load;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.function.LongConsumer;

/** Files of one format and one set of columns. */
sealed interface InputFiles permits CsvFiles, ParquetFiles {
    /** The columns' names in the files' order. They are distinct and in lower case. */
    List<String> columns();

    /** Uploads the files, and tells {@code progress} each time how many more of their bytes have been read. */
    void send(UploadClient uploadClient, LongConsumer progress) throws IOException;

    /** A query for the uploaded rows, to insert into columns of these types. */
    String rowsFor(List<String> types, UploadClient uploadClient);

    /** A query for the uploaded rows, with the types that suit them. */
    String rowsForNewTable(UploadClient uploadClient, StatementRunner statements) throws SQLException;
}
