package dev.weft.server.unload;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Writes rows in one format, holding only a bounded number of them. */
sealed interface RowSink permits ParquetSink, TextSink {
    void write(List<?> row) throws IOException;

    /** Completes the file, and closes its stream. */
    void finish() throws IOException;

    /** What the file could not keep of the rows that were written. */
    default Optional<String> note() {
        return Optional.empty();
    }
}
