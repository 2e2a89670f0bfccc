package dev.weft.training.job.control;

import dev.weft.training.input.Spool;
import dev.weft.training.job.protocol.Grant;
import dev.weft.training.version.IterationLoss;
import dev.weft.training.version.VersionPart;
import java.util.List;
import java.util.Optional;

/** What the state machine tells a driver to do. */
public sealed interface DriverCommand {
    /**
     * Record a new attempt, which fences all older ones, and lay it out. The answer is {@code Opened}, {@code
     * NotOpened}, {@code Converged} or {@code FailedForGood}.
     *
     * @param suspects to be used only if the model does not fit without them
     */
    record Open(List<NodeProcessId> trusted, List<NodeProcessId> suspects) implements DriverCommand {}

    /** Bring a grant to every node of the attempt, starting those that have not been started. */
    record SendGrant(long attempt, Grant grant) implements DriverCommand {}

    /** Make a spool for these iterations. The answer is {@code Fed}, {@code NotFed} or {@code FailedForGood}. */
    record Sample(long attempt, long from, long until) implements DriverCommand {}

    /** The spools that end before this iteration will not be read again. */
    record ReleaseSpools(long before) implements DriverCommand {}

    record DiscardSpools(List<Spool> spools) implements DriverCommand {}

    /**
     * Commit a version whose parts are all saved. The answer is {@code Committed}, {@code Converged} or {@code
     * NotCommitted}.
     */
    record Commit(long attempt, long parent, long version, List<VersionPart> parts, List<IterationLoss> losses)
            implements DriverCommand {}

    /**
     * Write the next losses of a lost version that is being computed again, which may be too many to hold until its
     * commit. The answer is {@code LossesWritten} or {@code NotCommitted}.
     */
    record WriteLosses(long attempt, List<IterationLoss> losses) implements DriverCommand {}

    /** Have the judge try a node that may be dead, or cut off in one direction. */
    record Doubt(String node) implements DriverCommand {}

    /** Tell the judge that a node which is up has failed the job. */
    record Accuse(String node, String deed) implements DriverCommand {}

    /** Ask the planner whether to change to these workers. If so, {@code NodesJoined} or {@code LayoutOutdated} follows. */
    record Reconsider(long attempt, List<NodeProcessId> trusted) implements DriverCommand {}

    /** The nodes that the attempt was to leave have recovered, so drop the layout that was ready for the next. */
    record KeepLayout(long attempt) implements DriverCommand {}

    /** Stop the attempt's nodes, and give up what they wrote and nobody committed. */
    record Close(long attempt, String reason) implements DriverCommand {}

    /** Cancel the scans for spools, since the job will need no more. They are not answered. */
    record CancelSampling() implements DriverCommand {}

    /** Cancel the check of held-out rows that is under way, and commit this version and all later ones without theirs. */
    record SkipChecks() implements DriverCommand {}

    /**
     * Cancel all that is under way, judge the job's result, and record that the job is over. The answer, if there is one,
     * is {@code NotEnded} or {@code FailedForGood}.
     */
    record End(Optional<String> error) implements DriverCommand {}

    /** Works like {@link End}, but does not judge, and so publishes no result that needs that. */
    record EndUnjudged(Optional<String> error) implements DriverCommand {}
}
