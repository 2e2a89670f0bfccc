package dev.weft.trainer.job.ledger;

import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.trainer.version.Recipe;
import dev.weft.trainer.version.Version;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A job's record in the catalog, from which any gateway can take it over.
 *
 * @param epoch only work of this epoch can be committed
 * @param recipe until the job ends
 */
public record Job(
        long id, Terms terms, long epoch, boolean stopping, Optional<Recipe> recipe, Optional<Ending> ending) {
    /**
     * What never changes.
     *
     * @param startVersion the latest when the job began, or -1
     * @param target empty if the job has a deadline instead
     */
    public record Terms(
            String model,
            int batchSize,
            long startVersion,
            OptionalLong target,
            Optional<Instant> deadline,
            int commitEvery,
            int nodes,
            String user,
            String queryId,
            Instant startedAt) {}

    /** @param version the model's latest then; the files that it names may since have been collected */
    public record Ending(Instant at, Optional<Version> version, Optional<String> error) {}

    public boolean isActive() {
        return ending.isEmpty();
    }

    /** Making version 0 does not count as one. */
    public long iterationsUpTo(long version) {
        return Math.max(0, version - Math.max(0, terms.startVersion));
    }

    /** Nodes may remember epochs that a recovery of the catalog has lost, so the first one after it leaps ahead. */
    public long nextEpoch(Snapshot snapshot) {
        return Math.max(epoch, Lineage.startOf(snapshot.revision())) + 1;
    }

    Job inNextEpoch(Snapshot snapshot) {
        return new Job(id, terms, nextEpoch(snapshot), stopping, recipe, ending);
    }

    Job askedToStop() {
        return new Job(id, terms, epoch, true, recipe, ending);
    }

    Job ended(Ending how) {
        return new Job(id, terms, epoch, stopping, Optional.empty(), Optional.of(how));
    }
}
