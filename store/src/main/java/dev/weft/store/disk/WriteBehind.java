package dev.weft.store.disk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/**
 * Syncs a large file in steps while it is written. A disk takes its writes in order, so one sync of a model's tiles would hold up
 * those of the catalog's witnesses for seconds, and with them every statement. See journal/estate.md.
 */
final class WriteBehind implements Disk.Output {
    static final long STEP_BYTES_MIN = 4 << 20;
    static final long STEP_BYTES_MAX = 64 << 20;

    private static final long STEP_NANOS = MILLISECONDS.toNanos(200);

    /** A writer stops waiting for a step after this, so that a sick disk does not make it seem silent. */
    private static final long WAIT_NANOS_MAX = MILLISECONDS.toNanos(1000);

    private static final Executor THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("store-sync-", 0).factory());

    /** How many bytes one disk has lately synced for a file in the time of a step. */
    static final class Pace {
        private volatile long stepBytes = STEP_BYTES_MIN;

        private synchronized void synced(long bytes, long nanos) {
            long fitting = (long) ((double) bytes * STEP_NANOS / Math.max(1, nanos));
            stepBytes = Math.clamp(fitting, STEP_BYTES_MIN, Math.min(2 * stepBytes, STEP_BYTES_MAX));
        }
    }

    private final Disk.Output file;
    private final Pace pace;
    private Future<?> step = CompletableFuture.completedFuture(null);
    private boolean stepIsOverdue;
    private long unsynced;

    WriteBehind(Disk.Output file, Pace pace) {
        this.file = file;
        this.pace = pace;
    }

    @Override
    public void write(ByteBuffer bytes) throws IOException {
        unsynced += bytes.remaining();
        file.write(bytes);
        if (unsynced >= pace.stepBytes) {
            stepIsOverdue = !awaitStep(stepIsOverdue ? 0 : WAIT_NANOS_MAX);
            if (!stepIsOverdue) {
                beginStep(unsynced);
                unsynced = 0;
            }
        }
    }

    private void beginStep(long bytes) {
        var task = new FutureTask<>(() -> {
            long start = System.nanoTime();
            file.sync();
            pace.synced(bytes, System.nanoTime() - start);
            return bytes;
        });
        step = task;
        THREADS.execute(task);
    }

    /** The system reports a lost write to only one sync, so a step's failure is the file's. */
    private boolean awaitStep(long nanos) throws IOException {
        try {
            step.get(nanos, NANOSECONDS);
            return true;
        } catch (TimeoutException _) {
            return false;
        } catch (ExecutionException e) {
            Throwable cause = Throwables.getRootCause(e);
            throw new IOException(cause.getMessage(), cause);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new ClosedByInterruptException();
        }
    }

    @Override
    public void sync() throws IOException {
        awaitStep(Long.MAX_VALUE);
        file.sync();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
