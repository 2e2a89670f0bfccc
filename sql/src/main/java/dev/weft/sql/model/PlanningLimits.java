package dev.weft.sql.model;

import static io.trino.spi.StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT;
import static io.trino.spi.StandardErrorCode.EXCEEDED_TIME_LIMIT;
import static io.trino.spi.StandardErrorCode.QUERY_QUEUE_FULL;

import dev.weft.algebra.Checkpoint;
import dev.weft.sql.engine.admission.FairQueue;
import dev.weft.sql.engine.heap.HeapGuard;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;

/**
 * Keeps the planning of a client's program from tying up or filling its gateway. A program's size does not tell what it
 * will cost, so planning is watched as it goes.
 */
final class PlanningLimits {
    private static final int LONG_PLANNINGS_MAX = 4;
    private static final long LOOK_EVERY_NANOS = Duration.ofMillis(2).toNanos();

    /** Nobody waits in it, since a planning may hold its program's lock. */
    private final FairQueue longOnes = new FairQueue(LONG_PLANNINGS_MAX, Integer.MAX_VALUE, Integer.MAX_VALUE);

    private final Duration longAfter;
    private final Duration timeMax;

    /** A planning is too large for the gateway or has taken too long; the model's query has no part in it. */
    static final class Exceeded extends TrinoException {
        private Exceeded(StandardErrorCode code, String message) {
            super(code, message);
        }
    }

    PlanningLimits() {
        this(Duration.ofSeconds(10), Duration.ofMinutes(2));
    }

    PlanningLimits(Duration longAfter, Duration timeMax) {
        this.longAfter = longAfter;
        this.timeMax = timeMax;
    }

    <T> T plan(String user, Supplier<T> work) {
        try (Watch watch = new Watch(user)) {
            return Checkpoint.during(watch, work);
        }
    }

    private final class Watch implements Runnable, AutoCloseable {
        private final String user;
        private final Thread statement = Thread.currentThread();
        private final long began = System.nanoTime();
        private volatile long nextLook = began;
        private Optional<FairQueue.Ticket> ticket = Optional.empty();
        private RuntimeException verdict;

        Watch(String user) {
            this.user = user;
        }

        @Override
        public void run() {
            if (System.nanoTime() - nextLook >= 0) {
                look();
            }
        }

        /** A verdict stands, so that all threads of the planning stop. */
        private synchronized void look() {
            if (verdict == null) {
                verdict = judge(Duration.ofNanos(System.nanoTime() - began)).orElse(null);
            }
            if (verdict != null) {
                throw verdict;
            }
            nextLook = System.nanoTime() + LOOK_EVERY_NANOS;
        }

        private Optional<RuntimeException> judge(Duration taken) {
            if (statement.isInterrupted()) {
                return Optional.of(new CancellationException("The statement ended while it was being planned"));
            }
            if (taken.compareTo(timeMax) > 0) {
                return Optional.of(new Exceeded(
                        EXCEEDED_TIME_LIMIT,
                        "The program is too large to plan in %d seconds; make it smaller, or use fewer nodes or iterations"
                                .formatted(timeMax.toSeconds())));
            }
            if (HeapGuard.isHeapFull()) {
                return Optional.of(
                        new Exceeded(
                                EXCEEDED_LOCAL_MEMORY_LIMIT,
                                "Planning the program reached the gateway's memory limit; make it smaller, use fewer nodes, or give the gateway more memory"));
            }
            if (taken.compareTo(longAfter) > 0 && !takeTurn()) {
                return Optional.of(
                        new Exceeded(
                                QUERY_QUEUE_FULL,
                                "Too many large programs are being planned; nothing was changed, and the statement can be retried"));
            }
            return Optional.empty();
        }

        private boolean takeTurn() {
            ticket = ticket.or(() -> longOnes.join(user));
            return ticket.filter(place -> place.turn().isDone()).isPresent();
        }

        @Override
        public synchronized void close() {
            ticket.ifPresent(longOnes::leave);
            verdict = new CancellationException("The planning has ended");
        }
    }
}
