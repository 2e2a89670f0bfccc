package dev.weft.training.job.control;

import dev.weft.cluster.health.Verdict;
import dev.weft.training.input.Spool;
import dev.weft.training.job.protocol.ProgressReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a driver tells the state machine. */
public sealed interface DriverEvent {
    /**
     * Comes several times a second.
     *
     * @param verdicts by node id, on those of the living that are not well
     */
    record Tick(List<NodeProcessId> alive, Map<String, Verdict> verdicts) implements DriverEvent {}

    /** Says whether another gateway is about to take the job over. Until it has, the job rests at a commit. */
    record Handover(boolean near) implements DriverEvent {}

    /**
     * What the work that is not iterations, such as sampling or judging, was last seen to do.
     *
     * @param stalled whether it has made no progress for long
     */
    record Watched(boolean scanning, boolean stalled) implements DriverEvent {}

    record StopRequested() implements DriverEvent {}

    /**
     * Asks for a commit, as soon as {@code commit_every} allows, and then a new attempt that is laid out afresh.
     *
     * @param forUntrustedNodes whether that is only to leave such nodes, and so is needless if they recover first
     */
    record LayoutOutdated(long attempt, String reason, boolean forUntrustedNodes) implements DriverEvent {}

    /** The attempt that was asked for will open only once the checks that the last job skipped have been made. */
    record MakingUpChecks() implements DriverEvent {}

    record Opened(OpenedAttempt opening) implements DriverEvent {}

    /** No attempt could be opened, but trying again later may work. */
    record NotOpened(String reason) implements DriverEvent {}

    /** The latest committed version is where early stopping ends the job. */
    record Converged() implements DriverEvent {}

    /** The job can never finish. */
    record FailedForGood(String reason) implements DriverEvent {}

    /**
     * A setback for which the cluster is not to blame, as far as anyone can tell. A few in a row end the job.
     *
     * @param setback the event that would have come otherwise, such as {@code NotFed}
     */
    record Suspect(DriverEvent setback, String reason) implements DriverEvent {}

    /** No more rows are to be scored for the job's end, which is about to be recorded. */
    record Judged() implements DriverEvent {}

    /** @param reason empty if nothing went wrong, but the catalog changed meanwhile */
    record NotEnded(Optional<String> reason, boolean catalogIsAway) implements DriverEvent {}

    /** Something that happened in one attempt, and means nothing in a later one. */
    sealed interface InAttempt extends DriverEvent {
        long attempt();
    }

    record Reported(ProgressReport report) implements InAttempt {
        @Override
        public long attempt() {
            return report.run().attempt();
        }
    }

    /** More nodes take part, from an iteration that has not been granted yet. */
    record NodesJoined(long attempt, List<NodeProcessId> workers, long from) implements InAttempt {}

    /** A node refused its work, or has forgotten it. */
    record NodeDroppedOut(long attempt, String node, String reason) implements InAttempt {}

    /** A node answers, but cannot report yet, because it is still binding the program. */
    record NodeStarting(long attempt, String node) implements InAttempt {}

    /** The driver has tried in vain to call a node, and goes on trying. */
    record CallUnanswered(long attempt, String node) implements InAttempt {}

    record Fed(long attempt, Spool spool) implements InAttempt {}

    record NotFed(long attempt, String reason) implements InAttempt {}

    record LossesWritten(long attempt) implements InAttempt {}

    /** @param earliestStop as in {@link OpenedAttempt}, by the checks up to this version */
    record Committed(long attempt, long version, long earliestStop) implements InAttempt {}

    /** The commit was refused, or its outcome is unknown. */
    record NotCommitted(long attempt, String reason) implements InAttempt {}
}
