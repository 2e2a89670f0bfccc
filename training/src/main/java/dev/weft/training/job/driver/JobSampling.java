package dev.weft.training.job.driver;

import dev.weft.training.job.control.ActivityWatch;
import dev.weft.training.job.control.DriverCommand;
import dev.weft.training.job.control.DriverEvent;
import dev.weft.training.job.control.JobGoal;
import dev.weft.training.version.Version;
import java.util.OptionalDouble;

/** The threads on which a job's source is sampled. Unlike a driver's other work, they outlast the attempt that asked for them. */
final class JobSampling {
    private final JobFeeds jobFeeds;
    private final ActivityWatch activityWatch;
    private final Setbacks setbacks;
    private final Errands errands = new Errands();
    private volatile boolean sampledEarly;

    JobSampling(JobFeeds jobFeeds, ActivityWatch activityWatch, Setbacks setbacks) {
        this.jobFeeds = jobFeeds;
        this.activityWatch = activityWatch;
        this.setbacks = setbacks;
    }

    Errands errands() {
        return errands;
    }

    void cancel() {
        errands.cancel();
    }

    /**
     * Starts to sample the source while the job is planned, since the nodes would otherwise stand idle. The attempt's
     * own request then finds the spool, or waits for it. This is skipped for a job that has a time to run, on nodes
     * that were not measured, since only its plan can tell how much to sample.
     *
     * @param millis the shortest time that an iteration can take
     */
    void startWhilePlanning(ResumePoint resumePoint, OptionalDouble millis, JobGoal goal, long now) {
        long from = resumePoint.from().map(Version::number).orElse(0L) + 1;
        boolean extentUnknown = millis.isEmpty() && goal.deadline() != JobGoal.NONE;
        if (extentUnknown || sampledEarly || resumePoint.restoring().isPresent() || from > goal.version()) {
            return;
        }
        sampledEarly = true;
        long until = goal.lastReachable(from, millis.orElse(0), now);
        setbacks.tryAhead(errands, () -> activityWatch.during(() -> jobFeeds.spool(resumePoint.recipe(), from, until)));
    }

    DriverEvent sample(RunningAttempt attempt, DriverCommand.Sample sample) {
        return new DriverEvent.Fed(
                sample.attempt(), jobFeeds.spool(attempt.resumePoint().recipe(), sample.from(), sample.until()));
    }
}
