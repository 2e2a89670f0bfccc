package dev.weft.cluster.base;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Tells long work that is getting on from work that stands still. Whoever wants to know runs the work {@link #during}
 * the watch, and whatever that work waits for, such as a query, lets the watch {@link #follow} it.
 */
public final class ProgressWatch {
    private static final ScopedValue<ProgressWatch> CURRENT = ScopedValue.newInstance();

    /**
     * @param work any count that changes while the work gets on
     * @param waitingFor completes the phrase "waiting for"
     * @param isQuery whether the work is a query, which may read tables of any size
     */
    public record Reading(long work, String waitingFor, boolean isQuery) {
        public static Reading ofQuery(long work, String waitingFor) {
            return new Reading(work, waitingFor, true);
        }
    }

    public record Standstill(Duration duration, Optional<String> waitingFor, boolean inQuery) {}

    private final Clock clock;
    private final List<Supplier<Reading>> followed = new CopyOnWriteArrayList<>();
    private final AtomicInteger fruitlessTries = new AtomicInteger();
    private long lastWork;
    private volatile long movedAtNanos;

    public ProgressWatch(Clock clock) {
        this.clock = clock;
        moved();
    }

    public <T> T during(Supplier<T> work) {
        return ScopedValue.where(CURRENT, this).call(work::get);
    }

    /** Does nothing unless the caller is being watched. */
    public static Registration follow(Supplier<Reading> meter) {
        if (!CURRENT.isBound()) {
            return () -> {};
        }
        ProgressWatch watch = CURRENT.get();
        watch.followed.add(meter);
        watch.moved();
        return () -> {
            watch.followed.remove(meter);
            watch.moved();
        };
    }

    /** Returns what tells the caller's watch of progress, from any thread. It does nothing unless the caller is being watched. */
    public static Runnable signOfProgress() {
        return CURRENT.isBound() ? CURRENT.get()::moved : () -> {};
    }

    /** Runs work that is begun again if the cluster fails it. Each try moves, so only their number shows that it gets nowhere. */
    public static <T> T asOneTry(Supplier<T> work) {
        try {
            T result = work.get();
            noteKept();
            return result;
        } catch (ClusterException e) {
            if (CURRENT.isBound()) {
                CURRENT.get().fruitlessTries.incrementAndGet();
            }
            throw e;
        }
    }

    /** Notes that some of the caller's work is now safe from faults. */
    public static void noteKept() {
        if (CURRENT.isBound()) {
            CURRENT.get().fruitlessTries.set(0);
        }
    }

    /** How many tries have failed since anything was kept. */
    public int fruitlessTries() {
        return fruitlessTries.get();
    }

    /** Notes progress that the caller has seen for itself. */
    public void moved() {
        movedAtNanos = clock.nanos();
    }

    /** Reads the meters, and says for how long none has been seen to move. */
    public synchronized Standstill look() {
        List<Reading> readings = followed.stream().map(Supplier::get).toList();
        long work = readings.stream().mapToLong(Reading::work).sum();
        if (work != lastWork) {
            lastWork = work;
            moved();
        }
        return new Standstill(
                Duration.ofNanos(clock.nanos() - movedAtNanos),
                readings.stream().findFirst().map(Reading::waitingFor),
                readings.stream().anyMatch(Reading::isQuery));
    }
}
