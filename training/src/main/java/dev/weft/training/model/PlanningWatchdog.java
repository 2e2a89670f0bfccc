package dev.weft.training.model;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Heap;
import dev.weft.language.Cancellation;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps the binding and planning of a program from tying up or filling a node. A program's size does not tell what it
 * will cost, so the work is watched as it goes. It ends with a {@link CancellationException} if its thread is
 * interrupted, and with a {@link ModelException} if the program is too large.
 */
public final class PlanningWatchdog {
    public static final Duration STATEMENT_TIME_MAX = Duration.ofMinutes(2);
    /**
     * A job gets longer than a statement, since it may be planning beside its own training, and has been accepted
     * already.
     */
    public static final Duration JOB_TIME_MAX = Duration.ofMinutes(10);

    private static final long LOOK_EVERY_NANOS = Duration.ofMillis(2).toNanos();
    /** A longer gap between two looks was a pause of the whole process. */
    private static final long GAP_NANOS_MAX = Duration.ofSeconds(5).toNanos();
    /** Less work than this has filled no heap, and must not suffer for a query that has. */
    private static final int HARMLESS_PASSES = 1_000;

    private static final long CULPRIT_BYTES_MIN = Heap.BYTES / 4;
    /**
     * How often the work is tried. A query that is stopped at the same moment can make the planning look like the
     * culprit.
     */
    private static final int ATTEMPTS = 3;

    private static final class HeapFull extends RuntimeException {
        final long liveBytes = Heap.liveBytes();
    }

    private final Duration timeMax;
    private final Consumer<Duration> alsoCheck;
    private final Thread owner = Thread.currentThread();
    private final Lock looking = new ReentrantLock();
    private volatile long lastLook = System.nanoTime() - LOOK_EVERY_NANOS;
    private long spentNanos;
    /** How often the work has checked in. The count is rough, since threads may lose each other's increments. */
    private long passes;

    private RuntimeException verdict;

    private PlanningWatchdog(Duration timeMax, Consumer<Duration> alsoCheck) {
        this.timeMax = timeMax;
        this.alsoCheck = alsoCheck;
    }

    /**
     * Runs the work once, for a client that is waiting and can try again by itself.
     *
     * @param alsoCheck is told the time spent so far, and may stop the work by throwing
     */
    public static <T> T once(Duration timeMax, Consumer<Duration> alsoCheck, Supplier<T> work) {
        try {
            return new PlanningWatchdog(timeMax, alsoCheck).watch(work);
        } catch (HeapFull _) {
            throw tooLarge();
        }
    }

    /**
     * Runs work that nobody would order again, with several tries, so it must be safe to repeat. If it is already being
     * watched, the outer watch counts.
     *
     * @throws ClusterException if something else has filled the heap
     */
    public static <T> T patiently(Duration timeMax, Supplier<T> work) {
        return attempt(ATTEMPTS, timeMax, work);
    }

    /** Runs a node's planning for an attempt. It is tried once, since the job repeats an attempt that fails. */
    public static <T> T inRun(Supplier<T> work) {
        return attempt(1, JOB_TIME_MAX, work);
    }

    private static <T> T attempt(int attempts, Duration timeMax, Supplier<T> work) {
        if (Cancellation.isWatched()) {
            return work.get();
        }
        for (int attempt = 0; attempt < attempts; attempt++) {
            try {
                return new PlanningWatchdog(timeMax, _ -> {}).watch(work);
            } catch (HeapFull full) {
                if (full.liveBytes - Heap.liveBytes() < CULPRIT_BYTES_MIN) {
                    throw new ClusterException("Waiting for memory: a node's heap is too full to plan the program");
                }
            }
        }
        throw tooLarge();
    }

    private static ModelException tooLarge() {
        return new ModelException(
                ModelException.Reason.TOO_LARGE,
                "Planning the program reached a node's memory limit; make it smaller, use fewer nodes, or give the nodes more memory");
    }

    private <T> T watch(Supplier<T> work) {
        try {
            return Cancellation.during(this::pass, work);
        } finally {
            end();
        }
    }

    private void pass() {
        passes++;
        if (System.nanoTime() - lastLook >= LOOK_EVERY_NANOS) {
            look();
        }
    }

    /**
     * Checks the limits. Once they have been exceeded, every later check throws too, so that all threads of the
     * planning stop.
     */
    private void look() {
        looking.lock();
        try {
            if (verdict != null) {
                throw verdict;
            }
            judge();
        } catch (RuntimeException e) {
            verdict = e;
            throw e;
        } finally {
            looking.unlock();
        }
    }

    private void judge() {
        long now = System.nanoTime();
        spentNanos += Math.min(now - lastLook, GAP_NANOS_MAX);
        if (owner.isInterrupted()) {
            throw new CancellationException("The planning was interrupted");
        }
        if (spentNanos > timeMax.toNanos()) {
            throw new ModelException(
                    ModelException.Reason.TOO_LARGE,
                    "The program is too large to plan in %d seconds; make it smaller, or use fewer nodes or iterations"
                            .formatted(timeMax.toSeconds()));
        }
        if (passes > HARMLESS_PASSES && Heap.isFull()) {
            throw new HeapFull();
        }
        alsoCheck.accept(Duration.ofNanos(spentNanos));
        lastLook = now;
    }

    private void end() {
        looking.lock();
        verdict = new CancellationException("The planning has ended");
        looking.unlock();
    }
}
