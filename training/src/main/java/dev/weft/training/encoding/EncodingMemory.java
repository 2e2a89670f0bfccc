package dev.weft.training.encoding;

import dev.weft.cluster.base.Heap;
import dev.weft.cluster.base.Registration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;

/**
 * The part of the heap in which long values are taken apart. That happens outside any query's account and on many threads, so each
 * thread reserves what it needs first, and a row that needs more than all of it is refused.
 */
public final class EncodingMemory {
    private static final long BYTES = Heap.BYTES / 4;

    /** What a thread may take without asking. */
    private static final long FREE_BYTES = BYTES / 256;

    /** A term becomes several objects while its bag is sorted, and then an entry of a sparse row. */
    private static final int ELEMENT_BYTES = 200;

    private static final int COPIES_OF_A_VALUE = 4;
    private static final Semaphore KILOBYTES = new Semaphore(kilobytes(BYTES), /* fair= */ true);

    private EncodingMemory() {}

    /** What it takes to work on a value of a size, with so many elements or entries. */
    public static long bytesFor(long valueBytes, long elements) {
        return valueBytes * COPIES_OF_A_VALUE + elements * ELEMENT_BYTES;
    }

    /** What the longest of the first rows of some columns takes. */
    public static long ofLongest(List<Cells> columns, int rows) {
        long most = 0;
        for (int row = 0; row < rows; row++) {
            most = Math.max(most, ofRow(columns, row));
        }
        return most;
    }

    static long ofRow(List<Cells> columns, int row) {
        long bytes = 0;
        for (Cells column : columns) {
            bytes += column.heapBytes(row);
        }
        return bytes;
    }

    public static boolean fits(long bytes) {
        return bytes <= BYTES;
    }

    public static void requireFits(long bytesOfARow) {
        if (!fits(bytesOfARow)) {
            throw new EncodingException(
                    "A row needs %d MB to be read by a model, and a node's memory limit for that is %d MB; shorten its arrays, maps or texts"
                            .formatted(Math.ceilDiv(bytesOfARow, 1 << 20), BYTES >> 20));
        }
    }

    /** Waits for its turn, which an interrupt ends. A thread that holds a reservation must not ask for another. */
    public static Registration reserve(long bytes) {
        if (bytes <= FREE_BYTES) {
            return () -> {};
        }
        int kilobytes = kilobytes(Math.min(bytes, BYTES));
        try {
            KILOBYTES.acquire(kilobytes);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("Cancelled while waiting for memory");
        }
        return () -> KILOBYTES.release(kilobytes);
    }

    private static int kilobytes(long bytes) {
        return Math.toIntExact(bytes >> 10);
    }
}
