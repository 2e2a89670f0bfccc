package dev.weft.trainer.job.agent;

import com.google.common.base.Suppliers;
import dev.weft.algebra.Operator.BatchPart;
import dev.weft.algebra.Slot;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.store.StoreException;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.trainer.exec.Engine;
import dev.weft.trainer.exec.FrozenVersion;
import dev.weft.trainer.exec.Host;
import dev.weft.trainer.exec.RunSpec;
import dev.weft.trainer.exec.ScratchException;
import dev.weft.trainer.feed.BatchReader;
import dev.weft.trainer.job.protocol.Assignment;
import dev.weft.trainer.job.protocol.Failure;
import dev.weft.trainer.job.protocol.Failure.Kind;
import dev.weft.trainer.job.protocol.Permit;
import dev.weft.trainer.job.protocol.Timeline;
import dev.weft.trainer.version.BlockShape;
import dev.weft.trainer.version.Contents;
import io.airlift.log.Logger;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** This node's part in one epoch: the world as the executor sees it. */
final class Agent implements Host, AutoCloseable {
    private static final Logger LOG = Logger.get(Agent.class);

    private final Store store;
    private final Assignment assignment;
    private final BatchReader batches;
    private final Reporter reporter;
    private final Saver saver;
    private final Supplier<Contents> startingVersion;
    private final Map<Long, Lease> leases = new ConcurrentHashMap<>();

    private Engine.Running run;
    private Thread reporting;
    private long lastKept = -1;
    private volatile long permitted;
    private volatile boolean closed;

    Agent(ClusterNode cluster, Store store, BatchReader batches, Assignment assignment) {
        this.store = store;
        this.assignment = assignment;
        this.batches = batches;
        this.reporter = new Reporter(cluster, assignment);
        int block = assignment.layout().block();
        this.saver = new Saver(store, cluster.clock(), new BlockShape(block, block), reporter);
        this.startingVersion = Suppliers.memoize(
                () -> Contents.read(store, assignment.from().orElseThrow().manifest()));
    }

    /** @param unwanted called when the driver has no more use for the run, or cannot be found */
    synchronized void start(Engine executor, RunSpec spec, Runnable unwanted) {
        Engine.Running started = executor.start(spec, this);
        run = started;
        reporting = Thread.ofVirtual().name("reporter-" + assignment.run()).start(() -> {
            try {
                reporter.reportWhileWanted(started::profile, started::exertion);
                unwanted.run();
            } catch (InterruptedException _) {
                // The run is closed.
            }
        });
    }

    synchronized void permit(Permit permit) {
        if (closed || permit.grant().upTo() < permitted) {
            return;
        }
        new TreeMap<>(permit.leases()).forEach((version, lease) -> {
            if (version > lastKept) {
                leases.put(version, lease);
                lastKept = version;
            }
        });
        permit.changes().forEach(change -> run.retile(change.unpack()));
        permit.grant().spools().forEach(batches::add);
        permitted = permit.grant().upTo();
        run.allow(permit.grant().upTo(), permit.grant().keep());
    }

    synchronized Timeline timeline() {
        return new Timeline(assignment.run().job(), run.trace());
    }

    Assignment assignment() {
        return assignment;
    }

    @Override
    public void readState(Slot slot, Rect rect, Matrix into) {
        startingVersion.get().read(store, slot, rect, into);
    }

    @Override
    public void readBatch(long iteration, BatchPart part, Rect rect, Matrix into) {
        try {
            batches.read(iteration, part, rect, into);
        } catch (StoreException e) {
            reporter.failed(Failure.of(Kind.SPOOL, e.getMessage()));
            throw e;
        }
    }

    @Override
    public void keep(FrozenVersion version) {
        saver.save(version, leases.remove(version.number()));
    }

    @Override
    public void finished(long iteration, OptionalDouble loss) {
        reporter.finished(iteration, loss, iteration >= permitted);
    }

    @Override
    public void failed(int peer, Throwable cause) {
        if (peer >= 0) {
            var other = assignment.seats().get(peer).node();
            String message = "its link to the node at %s broke (%s)".formatted(other.address(), messageOf(cause));
            reporter.failed(new Failure(Kind.CLUSTER, message, Optional.of(other.id())));
        } else if (cause instanceof ScratchException) {
            LOG.warn("Run %s failed: %s", assignment.run(), cause.getMessage());
            reporter.failedHere(Kind.CLUSTER, cause.getMessage());
        } else if (cause instanceof ClusterException || cause instanceof IOException) {
            reporter.failed(Failure.of(Kind.CLUSTER, messageOf(cause)));
        } else {
            LOG.warn(cause, "Run %s failed", assignment.run());
            reporter.failedHere(Kind.UNEXPECTED, messageOf(cause));
        }
    }

    private static String messageOf(Throwable cause) {
        return cause.getMessage() == null ? cause.toString() : cause.getMessage();
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (run != null) {
            run.close();
            reporting.interrupt();
        }
        saver.close();
        batches.close();
    }
}
