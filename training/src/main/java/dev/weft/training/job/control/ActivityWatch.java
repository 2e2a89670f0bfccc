package dev.weft.training.job.control;

import com.google.common.base.Throwables;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Interrupts;
import dev.weft.cluster.base.ProgressWatch;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Notices that a job which is busy with something other than iterations, such as sampling its source, has come to a
 * standstill. Such work may rightly take an hour, so its duration says nothing; what counts is whether rows still move.
 */
public final class ActivityWatch {
    private static final Duration STANDSTILL_MAX = Duration.ofSeconds(20);

    /** The time between two looks at a query, since reading its statistics is not free. */
    static final Duration LOOK_GAP = Duration.ofSeconds(2);

    /** One fault can cost two tries, if the second begins before the node is known to be down. */
    private static final int FRUITLESS_TRIES_MAX = 2;

    private static final long ASKING_GAP_MILLIS = 100;

    private final Clock clock;
    private final WatchedTime watchedTime;
    private final ProgressWatch progress;
    private Deadline nextLook;
    private boolean scanning;
    private volatile Optional<String> activity = Optional.empty();
    private volatile Optional<String> stall = Optional.empty();

    public ActivityWatch(Clock clock) {
        this.clock = clock;
        watchedTime = new WatchedTime(clock);
        progress = new ProgressWatch(watchedTime);
        nextLook = Deadline.after(Duration.ZERO, clock);
    }

    public <T> T during(Supplier<T> work) {
        return progress.during(work);
    }

    /** Does the work on a thread of its own. Returns nothing if it was given up, and so cancelled. */
    public <T> Optional<T> duringUnless(BooleanSupplier givenUp, Supplier<T> work) {
        var task = new FutureTask<>(() -> during(work));
        Thread.ofPlatform().daemon().name("job-judging").start(task);
        try {
            do {
                try {
                    return Optional.of(task.get(ASKING_GAP_MILLIS, TimeUnit.MILLISECONDS));
                } catch (TimeoutException _) {
                    // It is time to ask again.
                }
            } while (!givenUp.getAsBoolean());
            return Optional.empty();
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(task.exceptionNow());
            throw new IllegalStateException(e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The job is no longer driven here");
        } finally {
            if (!task.isDone()) {
                Interrupts.sendWithoutWaitingForDisks(() -> task.cancel(true));
            }
        }
    }

    /** Looks at what the job is busy with. One thread calls this, several times a second. */
    public DriverEvent.Watched observe(JobStatus status) {
        watchedTime.advance();
        if (status.activity().isEmpty() || !status.activity().equals(activity)) {
            stall = Optional.empty();
            scanning = false;
            activity = status.activity();
            progress.moved();
        } else if (nextLook.passed()) {
            nextLook = Deadline.after(LOOK_GAP, clock);
            ProgressWatch.Standstill seen = progress.look();
            scanning = seen.inQuery();
            stall = Optional.of(seen)
                    .filter(standstill -> standstill.duration().compareTo(STANDSTILL_MAX) >= 0)
                    .map(standstill -> "No progress for %d s in %s%s"
                            .formatted(
                                    standstill.duration().toSeconds(),
                                    activity.orElseThrow(),
                                    standstill
                                            .waitingFor()
                                            .map(what -> ": waiting for " + what)
                                            .orElse("")));
        }
        return new DriverEvent.Watched(scanning, stall.isPresent());
    }

    public JobStatus amend(JobStatus status) {
        return stall.filter(_ -> status.activity().equals(activity))
                .or(() -> startingOver(status))
                .map(status::withStall)
                .orElse(status);
    }

    private Optional<String> startingOver(JobStatus status) {
        int tries = progress.fruitlessTries();
        return status.activity()
                .filter(_ ->
                        tries > FRUITLESS_TRIES_MAX && status.stalledBecause().isEmpty())
                .map(_ ->
                        "A scan of the source has started over %d times, and has kept nothing since; the gateway's log has the faults"
                                .formatted(tries));
    }

    /** The time for which this gateway has been watching. It leaves out most of a pause, in which the work could not get on. */
    private static final class WatchedTime implements Clock {
        private static final Duration STEP_MAX = Duration.ofSeconds(5);

        private final Clock clock;
        private long advancedAtNanos;
        private volatile long nanos;

        WatchedTime(Clock clock) {
            this.clock = clock;
            advancedAtNanos = clock.nanos();
        }

        @SuppressWarnings("NonAtomicVolatileUpdate") // Only the observing thread writes.
        void advance() {
            long now = clock.nanos();
            nanos += Math.min(now - advancedAtNanos, STEP_MAX.toNanos());
            advancedAtNanos = now;
        }

        @Override
        public long nanos() {
            return nanos;
        }

        @Override
        public void sleep(Duration duration) throws InterruptedException {
            clock.sleep(duration);
        }
    }
}
