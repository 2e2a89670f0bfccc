package dev.weft.training.job.control;

import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;

/**
 * How a running job is doing.
 *
 * @param iteration the last that every node has finished, committed or not
 * @param loss of that very iteration, although the node that computes the losses may be further
 * @param activity what a job that is not iterating is busy with, when nothing is wrong
 */
public record JobStatus(
        OptionalLong iteration,
        OptionalDouble loss,
        OptionalDouble iterationMillis,
        OptionalLong millisLeft,
        int nodes,
        Optional<String> activity,
        Optional<String> stalledBecause) {
    public static JobStatus stalled(String reason) {
        return idle(Optional.empty(), Optional.of(reason));
    }

    public static JobStatus busy(String activity) {
        return idle(Optional.of(activity), Optional.empty());
    }

    /** The job's speed. A job that is stalled has none, whatever it had before. */
    public OptionalDouble samplesPerSecond(long batchSize) {
        return iterationMillis.stream()
                .map(millis -> stalledBecause.isPresent() ? 0 : batchSize * 1e3 / millis)
                .findFirst();
    }

    /** Where a stalled job is held up. Unlike the reason, it is one of a few fixed phrases, which anyone may be told. */
    public Optional<String> stalledIn() {
        return stalledBecause.map(_ -> activity.orElse(nodes == 0 ? "opening an attempt" : "computing or saving"));
    }

    /** This status, but stalled for the given reason too. One that was known before is kept. */
    public JobStatus withStall(String reason) {
        String reasons =
                stalledBecause.map(known -> reason + ". Before that: " + known).orElse(reason);
        return new JobStatus(iteration, loss, iterationMillis, millisLeft, nodes, activity, Optional.of(reasons));
    }

    JobStatus orStalledBecause(Optional<String> reason) {
        return new JobStatus(
                iteration, loss, iterationMillis, millisLeft, nodes, activity, stalledBecause.or(() -> reason));
    }

    private static JobStatus idle(Optional<String> activity, Optional<String> stalledBecause) {
        return new JobStatus(
                OptionalLong.empty(),
                OptionalDouble.empty(),
                OptionalDouble.empty(),
                OptionalLong.empty(),
                0,
                activity,
                stalledBecause);
    }
}
