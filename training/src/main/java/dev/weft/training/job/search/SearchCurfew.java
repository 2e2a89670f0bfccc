package dev.weft.training.job.search;

import dev.weft.cluster.base.Clock;
import dev.weft.training.job.control.ActivityWatch;
import dev.weft.training.job.control.Curfew;
import dev.weft.training.job.control.JobGoal;
import dev.weft.training.job.control.JobStatus;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Holds a search to the {@link Curfew} of every job. Only the search's own thread may use it, except for its {@link #status}. */
final class SearchCurfew {
    private static final JobStatus ENDING = JobStatus.busy("ending");

    private final Clock clock;
    private final Curfew curfew;
    private final BooleanSupplier stopping;
    private volatile Optional<ActivityWatch> judging = Optional.empty();
    private OptionalLong failingSince = OptionalLong.empty();

    SearchCurfew(Clock clock, Optional<Duration> timeLeft, BooleanSupplier stopping) {
        this.clock = clock;
        this.stopping = stopping;
        this.curfew = new Curfew(timeLeft.map(left -> now() + left.toMillis()).orElse(JobGoal.NONE));
    }

    /** Does the work on a thread of its own. Returns nothing if it took too long, and was cancelled. */
    <T> Optional<T> judge(Supplier<T> work) {
        var watch = new ActivityWatch(clock);
        judging = Optional.of(watch);
        try {
            return watch.duringUnless(
                    () -> {
                        curfew.watch(watch.observe(ENDING), now());
                        return hasBegun() && curfew.cutsJudgingShort();
                    },
                    work);
        } finally {
            judging = Optional.empty();
            curfew.forgetWork();
        }
    }

    /** How the judging is doing, while it is under way. */
    Optional<JobStatus> status() {
        return judging.map(watch -> watch.amend(ENDING));
    }

    /** Notes a failure, and returns whether the search must end and has been failing for too long. */
    boolean failed() {
        failingSince = hasBegun() ? OptionalLong.of(failingSince.orElse(now())) : OptionalLong.empty();
        return failingSince.isPresent() && now() - failingSince.getAsLong() >= curfew.patienceWithFailures();
    }

    void forgetFailures() {
        failingSince = OptionalLong.empty();
    }

    private boolean hasBegun() {
        if (stopping.getAsBoolean()) {
            curfew.stop();
        }
        return curfew.hasBegun(now());
    }

    private long now() {
        return TimeUnit.NANOSECONDS.toMillis(clock.nanos());
    }
}
