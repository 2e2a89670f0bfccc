package dev.weft.training.job.control;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** The last part of a job's life, in which its result is judged and its end recorded. It tries until that is done. */
final class Finish {
    private static final long RETRY_MILLIS = 200;

    /** A large model is judged for minutes, so a setback is not shown once the next try has been going for this long. */
    private static final long SETBACK_SHOWN_MILLIS = 20_000;

    private final Optional<String> error;
    private boolean judging = true;
    private OptionalLong openAttempt;
    private boolean needsNodes;
    private OptionalLong retryAt = OptionalLong.of(Long.MIN_VALUE);
    private OptionalLong failingSince = OptionalLong.empty();
    private Optional<String> setback = Optional.empty();
    private long setbackAt;

    /** @param needsNodes whether the attempt stays open for the first try, so that its nodes can score the result */
    Finish(Optional<String> error, OptionalLong openAttempt, boolean needsNodes) {
        this.error = error;
        this.openAttempt = openAttempt;
        this.needsNodes = needsNodes;
    }

    void releaseNodes() {
        needsNodes = false;
    }

    /** Ends the job without judging its result, and without waiting for a try that is under way. */
    void giveUpJudging() {
        releaseNodes();
        if (judging) {
            judging = false;
            retryAt = OptionalLong.of(Long.MIN_VALUE);
        }
    }

    void failed(DriverEvent.NotEnded failure, long now) {
        releaseNodes();
        setback = failure.reason().map(reason -> "Cannot end the job yet: " + reason);
        setbackAt = now;
        retryAt = OptionalLong.of(now + RETRY_MILLIS);
        // Time without a catalog does not count: the job could not have ended in it either way.
        failingSince = failure.catalogIsAway() || setback.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(failingSince.orElse(now));
    }

    /** The time from the first to the last of the tries that have failed in a row. */
    long failingMillis() {
        return setbackAt - failingSince.orElse(setbackAt);
    }

    void act(long now, List<DriverCommand> commands) {
        if (!needsNodes) {
            openAttempt.ifPresent(attempt -> commands.add(new DriverCommand.Close(attempt, "the job is over")));
            openAttempt = OptionalLong.empty();
        }
        if (now >= retryAt.orElse(Long.MAX_VALUE)) {
            retryAt = OptionalLong.empty();
            commands.add(judging ? new DriverCommand.End(error) : new DriverCommand.EndUnjudged(error));
        }
    }

    JobStatus status(long now) {
        return setback.filter(_ -> now - setbackAt < SETBACK_SHOWN_MILLIS)
                .map(JobStatus::stalled)
                .orElseGet(() -> JobStatus.busy("ending"));
    }
}
