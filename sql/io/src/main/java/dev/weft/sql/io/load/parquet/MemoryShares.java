package dev.weft.sql.io.load.parquet;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;

/** Memory that threads take shares of, each for as long as some work of its own lasts. */
final class MemoryShares {
    private final int kilobytesMax;
    private final Semaphore kilobytes;
    private final ScopedValue<Boolean> held = ScopedValue.newInstance();

    MemoryShares(long bytes) {
        kilobytesMax = Math.toIntExact(bytes >> 10);
        kilobytes = new Semaphore(kilobytesMax, true);
    }

    /** Waits for room, and runs the work. A thread that has a share does not wait again, since others may be waiting for it. */
    <T> T holding(long bytes, ParquetLimits.Work<T> work) throws IOException {
        if (held.isBound()) {
            return work.run();
        }
        int share = Math.clamp(bytes >> 10, 0, kilobytesMax);
        try {
            kilobytes.acquire(share);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the load was cancelled");
        }
        try {
            return ScopedValue.where(held, true).call(work::run);
        } finally {
            kilobytes.release(share);
        }
    }
}
