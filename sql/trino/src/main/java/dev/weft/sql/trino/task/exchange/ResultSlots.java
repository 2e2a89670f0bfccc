package dev.weft.sql.trino.task.exchange;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.trino.spi.QueryId;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Lets only so many large results wait on a gateway for their clients at once. A plan does not tell which will be large,
 * so each may fetch a little, and needs a slot for more. Until it has one, its pages stay where they are counted.
 */
public final class ResultSlots {
    private static final long SMALL_RESULT_BYTES = 256 << 10;
    private static final int SLOTS_MIN = 16;

    /** Tells who sent a query. Only a gateway knows, and only a gateway holds results. */
    public interface Owners {
        String of(QueryId query);
    }

    private final Multiset<String> held = HashMultiset.create();
    private final int slots;

    /** @param bufferBytes a result holds up to twice that, and about as much again while it is sent */
    ResultSlots(long bufferBytes) {
        slots = (int) Math.max(SLOTS_MIN, Runtime.getRuntime().maxMemory() / 3 / (3 * bufferBytes));
    }

    /** @param user empty for the readers that need no slot: tasks, whose pages Trino counts, and the system, which reads at once */
    Claim claim(Optional<String> user) {
        return new Claim(user);
    }

    /**
     * Whether the user may take a slot. The last quarter is for users who hold none, so that a few who read slowly
     * cannot shut the others out.
     */
    private boolean hasRoomFor(String user) {
        return held.contains(user) ? held.size() < slots * 3 / 4 : held.size() < slots;
    }

    /** One result's claim on a slot. Many reads use it at once. */
    final class Claim implements AutoCloseable {
        private final Optional<String> user;
        private final AtomicLong receivedBytes = new AtomicLong();
        private volatile boolean holding;
        private boolean closed;

        private Claim(Optional<String> user) {
            this.user = user;
        }

        /** The most that the next read may bring. */
        long allowedBytes() {
            return holding || user.isEmpty() ? Long.MAX_VALUE : Math.max(0, SMALL_RESULT_BYTES - receivedBytes.get());
        }

        void received(long bytes) {
            receivedBytes.addAndGet(bytes);
        }

        /** Waits for a slot, but gives up after a second, as a read does. */
        void awaitSlot() {
            long deadline = System.nanoTime() + SECONDS.toNanos(1);
            synchronized (held) {
                while (!holding && !closed && System.nanoTime() < deadline) {
                    if (hasRoomFor(user.orElseThrow())) {
                        holding = held.add(user.get());
                        held.notifyAll();
                    } else {
                        pauseUntil(deadline);
                    }
                }
            }
        }

        private void pauseUntil(long deadlineNanos) {
            try {
                NANOSECONDS.timedWait(held, deadlineNanos - System.nanoTime());
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new CancellationException("The node is stopping");
            }
        }

        @Override
        public void close() {
            synchronized (held) {
                if (holding) {
                    held.remove(user.orElseThrow());
                    held.notifyAll();
                }
                holding = false;
                closed = true;
            }
        }
    }
}
