package dev.weft.sql.io.load;

import static io.trino.spi.StandardErrorCode.CLUSTER_OUT_OF_MEMORY;
import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import dev.weft.sql.io.load.text.TextException;
import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.function.table.TableFunctionProcessorState;
import io.trino.spi.function.table.TableFunctionProcessorState.Blocked;
import io.trino.spi.function.table.TableFunctionProcessorState.Finished;
import io.trino.spi.function.table.TableFunctionProcessorState.Processed;
import io.trino.spi.function.table.TableFunctionSplitProcessor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Reads one part of an upload, once the node has room for it. Trino counts no memory for table functions. */
final class PartReader implements TableFunctionSplitProcessor {
    private static final int KILOBYTES_MAX =
            Math.toIntExact(Runtime.getRuntime().maxMemory() / 4 >> 10);
    private static final Semaphore KILOBYTES = new Semaphore(KILOBYTES_MAX);
    private static final long RECHECK_MILLIS = 20;

    /**
     * How long a part waits for room. The wait is bounded because those who have the room may be waiting for this part,
     * or for a client.
     */
    private static final long PATIENCE_NANOS = MINUTES.toNanos(10);

    /**
     * @param bytes the most that reading holds at once
     * @param open returns a supplier of the pages, and then of null
     */
    record Reading(long bytes, Supplier<Supplier<Page>> open) {}

    private final Reading reading;
    private final long sinceNanos = System.nanoTime();
    private int heldKilobytes;
    private Supplier<Page> pages;

    PartReader(Reading reading) {
        this.reading = reading;
    }

    @Override
    public TableFunctionProcessorState process() {
        if (pages == null) {
            int needed = Math.clamp(reading.bytes() >> 10, 1, KILOBYTES_MAX);
            if (!KILOBYTES.tryAcquire(needed)) {
                return waitForRoom();
            }
            heldKilobytes = needed;
            pages = reading.open().get();
        }
        try {
            Page page = pages.get();
            if (page != null) {
                return Processed.produced(page);
            }
        } catch (TextException e) {
            throw new TrinoException(GENERIC_USER_ERROR, e.getMessage());
        }
        close();
        return Finished.FINISHED;
    }

    private TableFunctionProcessorState waitForRoom() {
        if (System.nanoTime() - sinceNanos > PATIENCE_NANOS) {
            throw new TrinoException(
                    CLUSTER_OUT_OF_MEMORY,
                    "Other loads hold a node's memory; nothing was changed, and the statement can be retried");
        }
        return Blocked.blocked(new CompletableFuture<Void>().completeOnTimeout(null, RECHECK_MILLIS, MILLISECONDS));
    }

    @Override
    public void close() {
        pages = () -> null;
        KILOBYTES.release(heldKilobytes);
        heldKilobytes = 0;
    }
}
