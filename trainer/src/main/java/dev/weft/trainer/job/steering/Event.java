package dev.weft.trainer.job.steering;

import dev.weft.trainer.feed.Spool;
import dev.weft.trainer.job.protocol.Report;
import java.util.List;
import java.util.Set;

/** What a driver learns. */
public sealed interface Event {
    /**
     * Comes several times a second.
     *
     * @param cold those of the living that have only just started, and whose kernels are not compiled yet
     */
    record Tick(List<Worker> alive, Set<Worker> cold) implements Event {}

    record StopRequested() implements Event {}

    /** Asks for a commit, as soon as {@code commit_every} allows, and then a new epoch that is laid out afresh. */
    record LayoutOutdated(long epoch, String reason) implements Event {}

    record Opened(Opening opening) implements Event {}

    /** Opening an epoch may work later. */
    record NotOpened(String reason) implements Event {}

    /** The latest committed version is where early stopping ends the job. */
    record Converged() implements Event {}

    /** The job can never finish. */
    record Doomed(String reason) implements Event {}

    /** Something that happened in one epoch, and means nothing in a later one. */
    sealed interface InEpoch extends Event {
        long epoch();
    }

    record Reported(Report report) implements InEpoch {
        @Override
        public long epoch() {
            return report.run().epoch();
        }
    }

    /** A node refused its work, or has forgotten it. */
    record Deserted(long epoch, String node, String reason) implements InEpoch {}

    record Fed(long epoch, Spool spool) implements InEpoch {}

    record NotFed(long epoch, String reason) implements InEpoch {}

    record Committed(long epoch, long version) implements InEpoch {}

    /** The commit was refused, or its outcome is unknown. */
    record NotCommitted(long epoch, String reason) implements InEpoch {}
}
