package dev.weft.trainer.job.steering;

import dev.weft.trainer.feed.Spool;
import dev.weft.trainer.job.protocol.Grant;
import dev.weft.trainer.version.Loss;
import dev.weft.trainer.version.Part;
import java.util.List;
import java.util.Optional;

/** What a driver does. */
public sealed interface Command {
    /**
     * Record a new epoch, which fences all older ones, and lay it out. Answered by {@code Opened}, {@code NotOpened},
     * {@code Converged} or {@code Doomed}.
     *
     * @param suspects to be used only if the model does not fit without them
     */
    record Open(List<Worker> trusted, List<Worker> suspects) implements Command {}

    /** Bring a grant to every node of the epoch, starting those that have not been started. */
    record Steer(long epoch, Grant grant) implements Command {}

    /** Answered by {@code Fed}, {@code NotFed} or {@code Doomed}. */
    record Sample(long epoch, long from, long until) implements Command {}

    /** The spools that end before this iteration will not be read again. */
    record ReleaseSpools(long before) implements Command {}

    record DiscardSpools(List<Spool> spools) implements Command {}

    /** Answered by {@code Committed}, {@code Converged} or {@code NotCommitted}. */
    record Commit(long epoch, long parent, long version, List<Part> parts, List<Loss> losses) implements Command {}

    /** Ask the planner whether these workers would be better used, and send {@code LayoutOutdated} if so. */
    record Reconsider(long epoch, List<Worker> trusted) implements Command {}

    /** Stop the epoch's nodes, and give up what they wrote and nobody committed. */
    record Close(long epoch, String reason) implements Command {}

    /** Record that the job is over. Nothing follows. */
    record End(Optional<String> error) implements Command {}
}
