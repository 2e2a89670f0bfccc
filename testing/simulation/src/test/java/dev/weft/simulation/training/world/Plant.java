package dev.weft.simulation.training.world;

import com.google.common.collect.Maps;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Membership;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.store.StoredFile;
import dev.weft.store.lease.NodeClaims;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.version.FileCopies;
import dev.weft.training.version.Version;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Bugs that the simulation must catch. Most are planted in the real code, by the stand-ins below. */
public enum Plant {
    COMMIT_AFTER_ONE_COPY("Promise 1"),
    STOPPED_SEARCH_COUNTS_NO_COPIES("Promise 1"),
    STALE_READ("Promise 2"),
    PIN_IGNORED("Promise 2"),
    DOUBLED_UPDATE("Promise 3"),
    NO_FENCING("Promise 3"),
    NO_MAJORITY_PROBE("Promise 4"),
    CHANGED_SOURCE("Promise 5"),
    KEPT_PIECE_LEFT_OUT("Promise 3");

    public final String breaks;

    Plant(String breaks) {
        this.breaks = breaks;
    }

    boolean isIn(World world) {
        return world.plant.orElse(null) == this;
    }

    public static CopyPlacement modelVersion() {
        return COMMIT_AFTER_ONE_COPY.isIn(World.current()) ? CopyPlacement.scratch() : CopyPlacement.modelVersion();
    }

    /** Hides the missing copy from the committer's own check. */
    public static List<String> machines(StoredFile file) {
        return COMMIT_AFTER_ONE_COPY.isIn(World.current()) ? List.of("here", "there") : file.machines();
    }

    /** A search that is stopped takes its trial's files to have the copies that they were written with. */
    public static Map<FileRef, Integer> count(Store store, Collection<FileRef> files) {
        World world = World.current();
        boolean trusts = STOPPED_SEARCH_COUNTS_NO_COPIES.isIn(world)
                && Jobs.all(world.consensus.truth()).stream()
                        .anyMatch(job ->
                                job.isActive() && job.stopping() && job.search().isPresent());
        return trusts ? Maps.toMap(files, _ -> Jobs.MACHINES_PER_BLOCK_MIN) : FileCopies.count(store, files);
    }

    public static List<String> roots(NodeClaims claims) {
        return PIN_IGNORED.isIn(World.current()) ? List.of() : claims.roots();
    }

    public static void probeMajority(Membership membership, Snapshot snapshot) {
        if (!NO_MAJORITY_PROBE.isIn(World.current())) {
            membership.probeMajority(snapshot);
        }
    }

    public static Transaction commit(
            Snapshot snapshot, RunId run, long parent, Version version, Lease lease, Optional<RowCounts> counts) {
        Transaction guarded = Jobs.commit(snapshot, run, parent, version, lease, counts);
        return NO_FENCING.isIn(World.current())
                ? new Transaction(
                        guarded.requestId(),
                        guarded.baseRevision(),
                        List.of(),
                        guarded.puts(),
                        guarded.deletes(),
                        guarded.sweeps())
                : guarded;
    }
}
