package dev.weft.training.job.agent;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Interrupts;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.executor.FrozenVersion;
import dev.weft.executor.ScratchException;
import dev.weft.language.KeyedTable;
import dev.weft.store.CopyPlacement;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.store.StoreException;
import dev.weft.store.StoreException.Reason;
import dev.weft.tensor.Span;
import dev.weft.training.job.protocol.NodeFailure;
import dev.weft.training.job.protocol.NodeFailure.Kind;
import dev.weft.training.job.protocol.ProgressReport;
import dev.weft.training.version.BlockShape;
import dev.weft.training.version.PartWriter;
import dev.weft.training.version.ShardWriter;
import dev.weft.training.version.VersionPart;
import io.airlift.log.Logger;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Writes a node's share of each kept version, in order, while later iterations run. */
final class VersionSaver implements AutoCloseable {
    private static final Logger LOG = Logger.get(VersionSaver.class);

    private static final Set<Reason> DISK_TROUBLE = Set.of(Reason.DISK_FULL, Reason.DISK_FAILED);

    private record Task(FrozenVersion version, Lease lease) {}

    private final Store store;
    private final Clock clock;
    private final BlockShape block;
    private final ProgressReporter reporter;
    private final MemorySegment stage;
    private final Queue<Task> tasks = new ArrayDeque<>();
    private final Map<KeyedTable, ShardWriter> shardWriters = new ConcurrentHashMap<>();
    private final ProgressWatch progress;
    private final Thread thread;
    private volatile boolean writing;
    private boolean closed;

    VersionSaver(Store store, Clock clock, BlockShape block, ProgressReporter reporter) {
        this.store = store;
        this.clock = clock;
        this.block = block;
        this.reporter = reporter;
        this.stage = PartWriter.newStage(block);
        this.progress = new ProgressWatch(clock);
        // A virtual thread would keep a small node's only carrier thread, and with it the heartbeats, for seconds.
        this.thread = Thread.ofPlatform().daemon().name("train-save").unstarted(this::saveUntilClosed);
        thread.start();
    }

    /** Queues a version to be saved, and takes over the duty to close it. The driver bounds how many wait. */
    synchronized void save(FrozenVersion version, Lease lease) {
        if (closed) {
            version.close();
        } else {
            tasks.add(new Task(version, lease));
            notifyAll();
        }
    }

    /** The writer of this node's share of a keyed table, which is the same for all versions of the run. */
    ShardWriter writerOf(KeyedTable table, Span buckets) {
        return shardWriters.computeIfAbsent(table, _ -> new ShardWriter(store, table, buckets));
    }

    /** For how long the version that is being written has not moved, which is empty if none is. */
    OptionalLong standstillMillis() {
        return writing ? OptionalLong.of(progress.look().duration().toMillis()) : OptionalLong.empty();
    }

    private synchronized Task next() throws InterruptedException {
        while (tasks.isEmpty()) {
            wait();
        }
        return tasks.remove();
    }

    private void saveUntilClosed() {
        try {
            while (true) {
                Task task = next();
                long start = clock.nanos();
                progress.moved();
                writing = true;
                Optional<VersionPart> part = progress.during(() -> write(task));
                reporter.saved(
                        new ProgressReport.Saved(task.version.number(), part, (clock.nanos() - start) / 1_000_000));
                writing = false;
            }
        } catch (PartWriter.NotFiniteException e) {
            reporter.failed(NodeFailure.of(Kind.DIVERGED, e.getMessage()));
        } catch (ClusterException e) {
            if (e instanceof StoreException failure && DISK_TROUBLE.contains(failure.reason())) {
                reporter.failedHere(Kind.CLUSTER, e.getMessage());
            } else {
                reporter.failed(NodeFailure.of(Kind.CLUSTER, e.getMessage()));
            }
        } catch (ScratchException e) {
            LOG.warn("Could not save a version: %s", e.getMessage());
            reporter.failedHere(Kind.CLUSTER, e.getMessage());
        } catch (InterruptedException _) {
            // The run is closed.
        } catch (RuntimeException e) {
            LOG.warn(e, "Could not save a version");
            reporter.failedHere(Kind.UNEXPECTED, e.toString());
        } catch (Error e) {
            reporter.failedHere(Kind.UNEXPECTED, e.toString());
            throw e;
        } finally {
            close();
        }
    }

    private Optional<VersionPart> write(Task task) {
        try (FrozenVersion version = task.version) {
            if (version.isEmpty()) {
                return Optional.empty();
            }
            try (PartWriter writer =
                    new PartWriter(store.create(task.lease, CopyPlacement.modelVersion()), block, stage)) {
                version.forEachTile(tile -> writer.add(tile.slot(), tile.rect(), tile.values()));
                List<ShardWriter.Written> shards = version.rows().stream()
                        .map(rows -> writerOf(rows.table(), rows.buckets()).write(rows, task.lease))
                        .toList();
                // The executor may want the memory back before the disks are done.
                version.close();
                return Optional.of(writer.finish().with(shards));
            }
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        writing = false;
        tasks.forEach(task -> task.version.close());
        tasks.clear();
        Interrupts.sendWithoutWaitingForDisks(thread::interrupt);
    }
}
