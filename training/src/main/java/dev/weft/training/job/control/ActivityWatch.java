package dev.weft.training.job.control;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.ProgressWatch;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Notices that a job which is busy with something other than iterations, such as sampling its source, has come to a
 * standstill. Such work may rightly take an hour, so its duration says nothing; what counts is whether rows still move.
 */
public final class ActivityWatch {
    private static final Duration STANDSTILL_MAX = Duration.ofSeconds(20);

    /** The time between two looks at a query, since reading its statistics is not free. */
    static final Duration LOOK_GAP = Duration.ofSeconds(2);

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
                .map(status::withStall)
                .orElse(status);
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
