package dev.weft.trainer.job.agent;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.store.Lease;
import dev.weft.store.Placement;
import dev.weft.store.Store;
import dev.weft.store.StoreException;
import dev.weft.store.StoreException.Reason;
import dev.weft.trainer.exec.FrozenVersion;
import dev.weft.trainer.exec.ScratchException;
import dev.weft.trainer.job.protocol.Failure;
import dev.weft.trainer.job.protocol.Failure.Kind;
import dev.weft.trainer.job.protocol.Report;
import dev.weft.trainer.version.BlockShape;
import dev.weft.trainer.version.Part;
import dev.weft.trainer.version.PartWriter;
import io.airlift.log.Logger;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;

/** Writes a node's share of each kept version, in order, while later iterations run. */
final class Saver implements AutoCloseable {
    private static final Logger LOG = Logger.get(Saver.class);

    private static final Set<Reason> DISK_TROUBLE = Set.of(Reason.DISK_FULL, Reason.DISK_FAILED);

    private record Task(FrozenVersion version, Lease lease) {}

    private final Store store;
    private final Clock clock;
    private final BlockShape block;
    private final Reporter reporter;
    private final MemorySegment stage;
    private final Queue<Task> tasks = new ArrayDeque<>();
    private final Thread thread;
    private boolean closed;

    Saver(Store store, Clock clock, BlockShape block, Reporter reporter) {
        this.store = store;
        this.clock = clock;
        this.block = block;
        this.reporter = reporter;
        this.stage = PartWriter.newStage(block);
        // Not a virtual thread: it would keep a small node's only carrier, and with it the heartbeats, for seconds.
        this.thread = Thread.ofPlatform().daemon().name("train-save").unstarted(this::saveUntilClosed);
        thread.start();
    }

    /** Takes over the duty to close the version. The driver bounds how many wait. */
    synchronized void save(FrozenVersion version, Lease lease) {
        if (closed) {
            version.close();
        } else {
            tasks.add(new Task(version, lease));
            notifyAll();
        }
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
                Optional<Part> part = write(task);
                reporter.saved(new Report.Saved(task.version.number(), part, (clock.nanos() - start) / 1_000_000));
            }
        } catch (PartWriter.NotFiniteException e) {
            reporter.failed(Failure.of(Kind.DIVERGED, e.getMessage()));
        } catch (ClusterException e) {
            if (e instanceof StoreException failure && DISK_TROUBLE.contains(failure.reason())) {
                reporter.failedHere(Kind.CLUSTER, e.getMessage());
            } else {
                reporter.failed(Failure.of(Kind.CLUSTER, e.getMessage()));
            }
        } catch (ScratchException e) {
            LOG.warn("Could not save a version: %s", e.getMessage());
            reporter.failedHere(Kind.CLUSTER, e.getMessage());
        } catch (InterruptedException _) {
            // The run is closed.
        } catch (RuntimeException e) {
            LOG.warn(e, "Could not save a version");
            reporter.failedHere(Kind.UNEXPECTED, e.toString());
        } finally {
            close();
        }
    }

    private Optional<Part> write(Task task) {
        try (FrozenVersion version = task.version) {
            if (version.isEmpty()) {
                return Optional.empty();
            }
            try (PartWriter writer = new PartWriter(store.create(task.lease, Placement.modelVersion()), block, stage)) {
                version.forEachTile(tile -> writer.add(tile.slot(), tile.rect(), tile.values()));
                // The executor may want the memory back before the disks are done.
                version.close();
                return Optional.of(writer.finish());
            }
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        tasks.forEach(task -> task.version.close());
        tasks.clear();
        thread.interrupt();
    }
}
