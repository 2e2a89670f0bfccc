package dev.weft.sql.io.load.parquet;

import java.io.IOException;

/** What a foreign file may take of this JVM's heap. */
final class ParquetLimits {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** The most for one page, one row, or one batch of rows. */
    static final int PAGE_BYTES = Math.clamp(HEAP_BYTES / 16, 32 << 20, 256 << 20);

    /** The most for a parsed footer, or for a page and a dictionary of every column, which the reader holds at once. */
    static final long FILE_BYTES = HEAP_BYTES / 4;

    /** For the footers of the files that are open. */
    static final MemoryShares FOOTERS = new MemoryShares(FILE_BYTES);

    /** For bytes that are looked at once. Who holds some of this never waits for {@link #FOOTERS}. */
    static final MemoryShares BRIEF = new MemoryShares(FILE_BYTES);

    interface Work<T> {
        T run() throws IOException;
    }

    private ParquetLimits() {}

    static void requireFit(long needed, long limit, String what) throws IOException {
        if (needed > limit) {
            throw new TooLargeException(what + " too large for this node's memory");
        }
    }
}
