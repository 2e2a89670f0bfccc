package dev.weft.store.node;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.store.disk.DirectoryDisk;
import dev.weft.store.disk.KeptCopies;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/**
 * The {@code store/} under a node's directory. It is opened before the node joins its cluster, because two things cannot
 * wait for a catalog: kept copies must give way to the catalog's own log, and a recovery asks which files there are.
 */
public final class StoreFolder implements AutoCloseable {
    private final KeptCopies kept;

    private StoreFolder(KeptCopies kept) {
        this.kept = kept;
    }

    /** @param retention how long to keep the copies that are no longer needed, while there is room */
    public static StoreFolder open(Path nodeDirectory, Duration retention) {
        Path directory = in(nodeDirectory);
        var time = new RunningTime(nodeDirectory.resolve("running-time"), Clock.SYSTEM, Instant.now());
        try {
            return new StoreFolder(new KeptCopies(new DirectoryDisk(directory), retention, time));
        } catch (IOException e) {
            throw new ClusterException("Cannot keep files in " + directory + ": " + e.getMessage(), e);
        }
    }

    public static Path in(Path nodeDirectory) {
        return nodeDirectory.resolve("store");
    }

    /** Answers the questions of a {@link FileSearch}. */
    public void serve(Rpc rpc) {
        FileSearch.serve(rpc, kept);
    }

    public KeptCopies kept() {
        return kept;
    }

    @Override
    public void close() {
        kept.close();
    }
}
