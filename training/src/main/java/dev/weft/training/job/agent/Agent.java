package dev.weft.training.job.agent;

import com.google.common.base.Suppliers;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.rpc.Peer;
import dev.weft.executor.BlockExecutor;
import dev.weft.executor.ForwardSpec;
import dev.weft.executor.FrozenVersion;
import dev.weft.executor.Retiling;
import dev.weft.executor.RunCallbacks;
import dev.weft.executor.RunSpec;
import dev.weft.executor.ScratchException;
import dev.weft.language.KeyedTable;
import dev.weft.language.Operator.BatchPart;
import dev.weft.language.Slot;
import dev.weft.planner.layout.Layout;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.store.StoreException;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.sparse.SparseRows;
import dev.weft.training.input.BatchReader;
import dev.weft.training.job.protocol.AttemptAssignment;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.protocol.LeasedGrant;
import dev.weft.training.job.protocol.NodeFailure;
import dev.weft.training.job.protocol.NodeFailure.Kind;
import dev.weft.training.job.protocol.NodeTrace;
import dev.weft.training.job.protocol.Seating;
import dev.weft.training.model.Model;
import dev.weft.training.model.PlanningWatchdog;
import dev.weft.training.scoring.ScoringNodes;
import dev.weft.training.scoring.Validator;
import dev.weft.training.version.BlockShape;
import dev.weft.training.version.VersionManifest;
import io.airlift.log.Logger;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** This node's part in one attempt. It connects the executor to the batches, the store and the driver. */
final class Agent implements RunCallbacks, AutoCloseable {
    private static final Logger LOG = Logger.get(Agent.class);

    private final Store store;
    private final AttemptAssignment assignment;
    private final BatchReader batches;
    private final ProgressReporter reporter;
    private final VersionSaver saver;
    private final Supplier<VersionManifest> startingVersion;
    private final Map<Long, Lease> leases = new ConcurrentHashMap<>();
    private final ScoringOrders orders = new ScoringOrders();

    private BlockExecutor.Running run;
    private Thread reporting;
    private long lastKept = -1;
    private volatile Seating seating;
    private volatile long permitted;
    private volatile boolean closed;

    Agent(ClusterNode cluster, Store store, BatchReader batches, AttemptAssignment assignment) {
        this.store = store;
        this.assignment = assignment;
        this.batches = batches;
        this.seating = new Seating(
                assignment.layout(),
                assignment.nodes().subList(0, assignment.layout().nodeCount()));
        this.reporter = new ProgressReporter(cluster, assignment);
        int block = assignment.layout().block();
        this.saver = new VersionSaver(store, cluster.clock(), new BlockShape(block, block), reporter);
        this.startingVersion = Suppliers.memoize(() ->
                VersionManifest.read(store, assignment.from().orElseThrow().manifest()));
    }

    /** @param unwanted called when the driver has no more use for the run, or cannot be found */
    synchronized void start(BlockExecutor executor, RunSpec spec, Runnable unwanted) {
        BlockExecutor.Running started = executor.start(spec, this);
        run = started;
        reporting = Thread.ofVirtual().name("reporter-" + assignment.run()).start(() -> {
            try {
                reporter.reportWhileWanted(started::profile, started::exertion, saver::standstillMillis);
                unwanted.run();
            } catch (InterruptedException _) {
                // The run is closed.
            }
        });
    }

    synchronized void permit(LeasedGrant leasedGrant) {
        if (closed || leasedGrant.grant().upTo() < permitted) {
            return;
        }
        new TreeMap<>(leasedGrant.leases()).forEach((version, lease) -> {
            if (version > lastKept) {
                leases.put(version, lease);
                lastKept = version;
            }
        });
        leasedGrant.changes().forEach(this::retile);
        leasedGrant.deals().forEach(run::deal);
        leasedGrant.grant().spools().forEach(batches::add);
        permitted = leasedGrant.grant().upTo();
        run.allow(leasedGrant.grant().upTo(), leasedGrant.grant().keep());
    }

    private void retile(LeasedGrant.Change change) {
        Retiling retiling = change.unpack();
        List<Peer.Named> nodes = Stream.concat(seating.nodes().stream(), change.newcomers().stream())
                .distinct()
                .toList();
        // A call that is repeated may bring a layout from before some nodes joined.
        if (nodes.size() == retiling.layout().nodeCount()) {
            seating = new Seating(retiling.layout(), nodes);
        }
        run.retile(retiling);
    }

    JobCalls.ScoreAnswer score(JobCalls.Scoring scoring, Validator validator) throws InterruptedException {
        return orders.ask(scoring, JobCalls.SCORE_ANSWERED_WITHIN, () -> scoreShare(scoring, validator));
    }

    private JobCalls.Scored scoreShare(JobCalls.Scoring scoring, Validator validator) throws InterruptedException {
        ScoringNodes.Order order = Json.unpack(scoring.order(), ScoringNodes.Order.class);
        ScoringNodes.Share share = validator.shareOf(order);
        Model model = order.subject().model();
        var forward = new ForwardSpec(
                scoring.number(),
                model::program,
                order.subject().version().number(),
                Json.unpack(scoring.layout(), Layout.class),
                order.size());
        Optional<String> trouble = running().predict(forward, share).map(Agent::messageOf);
        return new JobCalls.Scored(share.pieces(), trouble);
    }

    private synchronized BlockExecutor.Running running() {
        return run;
    }

    Seating seating() {
        return seating;
    }

    synchronized NodeTrace timeline() {
        // A node that joins has its peers' addresses before it is seated among them.
        List<String> nodes = Stream.concat(assignment.nodes().stream(), seating.nodes().stream())
                .distinct()
                .map(node -> node.address().toString())
                .toList();
        return new NodeTrace(assignment.run().job(), nodes, run.trace());
    }

    AttemptAssignment assignment() {
        return assignment;
    }

    @Override
    public <T> T plan(Supplier<T> step) {
        return PlanningWatchdog.inRun(step);
    }

    @Override
    public void readState(Slot slot, Rect rect, Matrix into) {
        startingVersion.get().read(store, slot, rect, into);
    }

    @Override
    public void readBatch(long iteration, BatchPart part, Rect rect, Matrix into) {
        fromSpool(() -> {
            batches.read(iteration, part, rect, into);
            return into;
        });
    }

    private <T> T fromSpool(Supplier<T> read) {
        try {
            return read.get();
        } catch (StoreException e) {
            reporter.failed(NodeFailure.of(Kind.SPOOL, e.getMessage()));
            throw e;
        }
    }

    @Override
    public SparseRows readNonZeros(long iteration, Rect rect) {
        return fromSpool(() -> batches.readNonZeros(iteration, rect));
    }

    @Override
    public SparseRows readKeys(long iteration, int input, Span rows) {
        return fromSpool(() -> batches.readKeys(iteration, input, rows));
    }

    @Override
    public void readRows(KeyedTable table, Span buckets, ObjLongConsumer<Matrix> consumer) {
        saver.writerOf(table, buckets).resume(startingVersion.get(), consumer);
    }

    @Override
    public void keep(FrozenVersion version) {
        saver.save(version, leases.remove(version.number()));
    }

    /** What is not finite in the standard network stays so, and is found when it is saved. Other programs may get over it. */
    @Override
    public boolean watchesState() {
        return assignment.model().options().network().isEmpty();
    }

    @Override
    public void finished(long iteration, OptionalDouble loss) {
        reporter.finished(iteration, loss, iteration >= permitted);
    }

    @Override
    public void failed(int peer, Throwable cause) {
        if (peer >= 0) {
            var other = seating.nodes().get(peer);
            String message = "its link to the node at %s broke (%s)".formatted(other.address(), messageOf(cause));
            reporter.failed(new NodeFailure(Kind.CLUSTER, message, Optional.of(other.id())));
        } else if (cause instanceof ScratchException) {
            LOG.warn("Run %s failed: %s", assignment.run(), cause.getMessage());
            reporter.failedHere(Kind.CLUSTER, cause.getMessage());
        } else if (cause instanceof ClusterException || cause instanceof IOException) {
            reporter.failed(NodeFailure.of(Kind.CLUSTER, messageOf(cause)));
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
