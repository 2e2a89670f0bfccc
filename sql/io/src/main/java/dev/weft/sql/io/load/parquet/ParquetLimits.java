package dev.weft.sql.io.load.parquet;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;

/** What a foreign file may take of this JVM's heap. */
final class ParquetLimits {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** The most for one page, one row, or one batch of rows. */
    static final int PAGE_BYTES = Math.clamp(HEAP_BYTES / 16, 32 << 20, 256 << 20);

    /** The most for a parsed footer, or for a page and a dictionary of every column, which the reader holds at once. */
    static final long FILE_BYTES = HEAP_BYTES / 4;

    private static final Semaphore BRIEF_KILOBYTES = new Semaphore(kilobytes(FILE_BYTES), true);

    interface Work<T> {
        T run() throws IOException;
    }

    private ParquetLimits() {}

    static void requireFit(long needed, long limit, String what) throws IOException {
        if (needed > limit) {
            throw new TooLargeException(what + " too large for this node's memory");
        }
    }

    /**
     * Runs work that holds so many bytes until it returns. It first waits until other threads' work leaves room for
     * that.
     */
    static <T> T holding(long bytes, Work<T> work) throws IOException {
        int share = kilobytes(Math.min(bytes, FILE_BYTES));
        try {
            BRIEF_KILOBYTES.acquire(share);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the load was cancelled");
        }
        try {
            return work.run();
        } finally {
            BRIEF_KILOBYTES.release(share);
        }
    }

    private static int kilobytes(long bytes) {
        return Math.toIntExact(bytes >> 10);
    }
}
