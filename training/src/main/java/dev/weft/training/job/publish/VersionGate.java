package dev.weft.training.job.publish;

import static com.google.common.base.Preconditions.checkState;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.version.FileCopies;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionManifest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** What every new version passes just before its commit, whoever made it and however urgent it is: two copies, and a majority. */
public record VersionGate(ClusterNode cluster, Store store) {
    /**
     * @param snapshot on which the commit is built. That must require its members unchanged
     * @throws ClusterException if the version may not be committed now
     */
    public void admit(Snapshot snapshot, Version version) {
        checkState(version.minCopies() >= Jobs.MACHINES_PER_BLOCK_MIN, "a file of the version has only one copy");
        if (version.origin().isPresent()) {
            recount(version);
        }
        cluster.membership().probeMajority(snapshot);
    }

    /** Files that were taken over from another version may have lost a disk since they were synced. */
    private void recount(Version version) {
        List<FileRef> files =
                new ArrayList<>(VersionManifest.read(store, version.manifest()).stateFiles());
        files.add(version.manifest());
        if (Collections.min(FileCopies.count(store, files).values()) < Jobs.MACHINES_PER_BLOCK_MIN) {
            throw new ClusterException(
                    "A part of version %d is on only one machine that is up; try again once it is repaired, or its other holder is back"
                            .formatted(version.origin().orElseThrow().version()));
        }
    }
}
