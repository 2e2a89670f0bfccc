package dev.weft.sql.io.unload;

import io.airlift.slice.Slice;
import io.trino.spi.Page;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Makes one small file in memory. */
sealed interface PieceWriter permits ParquetPiece, TextPiece {
    /** Writes some rows of the page from this one on, and returns the first that is left. */
    int write(Page page, int from) throws IOException;

    boolean isFull();

    long retainedBytes();

    Slice finish() throws IOException;

    default List<String> zonesLost() {
        return List.of();
    }

    default List<String> durations() {
        return List.of();
    }

    default Map<String, Long> unmarkedTexts() {
        return Map.of();
    }
}
