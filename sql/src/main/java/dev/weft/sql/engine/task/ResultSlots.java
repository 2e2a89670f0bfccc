package dev.weft.sql.engine.task;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;

/**
 * Lets only so many large results wait on a gateway for their clients at once. A plan does not tell which will be large,
 * so each may fetch a little, and needs a slot for more. Until it has one, its pages stay where they are counted.
 */
final class ResultSlots {
    private static final long SMALL_RESULT_BYTES = 256 << 10;
    private static final int SLOTS_MIN = 16;

    private final Semaphore free;

    /** @param bufferBytes a result holds up to twice that, and about as much again while it is sent */
    ResultSlots(long bufferBytes) {
        free = new Semaphore((int) Math.max(SLOTS_MIN, Runtime.getRuntime().maxMemory() / 3 / (3 * bufferBytes)), true);
    }

    /** @param needsSlot false for the exchanges between tasks, which Trino counts */
    Claim claim(boolean needsSlot) {
        return new Claim(needsSlot);
    }

    /** One result's. Many reads use it at once. */
    final class Claim implements AutoCloseable {
        private final boolean needsSlot;
        private long receivedBytes;
        private boolean holding;
        private boolean closed;

        private Claim(boolean needsSlot) {
            this.needsSlot = needsSlot;
        }

        /** The most that the next read may bring. */
        synchronized long allowedBytes() {
            return holding || !needsSlot ? Long.MAX_VALUE : Math.max(0, SMALL_RESULT_BYTES - receivedBytes);
        }

        synchronized void received(long bytes) {
            receivedBytes += bytes;
        }

        /** Gives up after a second, as a read does. */
        void awaitSlot() {
            try {
                if (allowedBytes() < Long.MAX_VALUE && free.tryAcquire(1, SECONDS) && !take()) {
                    free.release();
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new CancellationException("The node is stopping");
            }
        }

        private synchronized boolean take() {
            boolean wanted = !holding && !closed;
            holding |= wanted;
            return wanted;
        }

        @Override
        public synchronized void close() {
            if (holding) {
                free.release();
            }
            holding = false;
            closed = true;
        }
    }
}
