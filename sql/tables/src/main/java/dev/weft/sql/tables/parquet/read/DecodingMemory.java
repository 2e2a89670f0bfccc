package dev.weft.sql.tables.parquet.read;

import static io.trino.spi.StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT;

import dev.weft.cluster.base.Heap;
import io.trino.spi.TrinoException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** The heap for decoding rows outside a query's tasks, as merges and the planning of a {@code LIMIT} do. The engine counts none of it. */
public final class DecodingMemory {
    public static final DecodingMemory OF_NODE = new DecodingMemory(Heap.BYTES / 2);

    /** A reader holds a row packed, unpacked and decoded. */
    public static final int READER_COPIES = 3;

    /** Less than this is within the slack that a heap always has. */
    private static final long TRIFLING_BYTES = Heap.BYTES / 8;

    private final Semaphore kilobytes;

    /** The largest booking keeps out another like it, but not the small ones. */
    private final int kilobytesEachMax;

    DecodingMemory(long bytes) {
        kilobytes = new Semaphore(Math.toIntExact(bytes >> 10));
        kilobytesEachMax = kilobytes.availablePermits() / 4 * 3;
    }

    /** A booking of nothing yet. */
    public Booking book(Duration patience) {
        return new Booking(patience);
    }

    /** Bookings do not bind the queries, so the heap itself is asked just before much of it is taken. */
    public static void requireRoom(long bytes) {
        if (bytes > TRIFLING_BYTES && !Heap.hasRoomFor(bytes)) {
            throw noRoom(bytes);
        }
    }

    private static TrinoException noRoom(long bytes) {
        return new TrinoException(
                EXCEEDED_LOCAL_MEMORY_LIMIT,
                "Copying rows this wide may take %d MB, which is beyond the memory limit of a node just now"
                        .formatted(bytes >> 20));
    }

    /** What one thread holds until it closes this. */
    public final class Booking implements AutoCloseable {
        private final Duration patience;
        private int held;

        private Booking(Duration patience) {
            this.patience = patience;
        }

        /** Waits until it holds at least so much, or throws. It holds nothing while it waits, so no two wait for each other. */
        public void raiseTo(long bytes) {
            int wanted = Math.clamp(bytes >> 10, 0, kilobytesEachMax);
            if (wanted <= held) {
                return;
            }
            close();
            try {
                if (!kilobytes.tryAcquire(wanted, patience.toNanos(), TimeUnit.NANOSECONDS)) {
                    throw noRoom(bytes);
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new CancellationException("The work ended while it waited for memory");
            }
            held = wanted;
        }

        @Override
        public void close() {
            kilobytes.release(held);
            held = 0;
        }
    }
}
