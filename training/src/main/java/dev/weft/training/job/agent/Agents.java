package dev.weft.training.job.agent;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.executor.BlockExecutor;
import dev.weft.executor.NodeMemory;
import dev.weft.executor.RunSpec;
import dev.weft.executor.run.NodeExecutor;
import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.planner.Planner;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.schedule.FrameScheduler;
import dev.weft.store.Store;
import dev.weft.tensor.calibration.KernelCalibration;
import dev.weft.training.input.Feeds;
import dev.weft.training.job.protocol.AttemptAssignment;
import dev.weft.training.job.protocol.Capacity;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.protocol.JobCalls.JobOfModel;
import dev.weft.training.job.protocol.LeasedGrant;
import dev.weft.training.job.protocol.NodeTrace;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.job.protocol.Seating;
import dev.weft.training.model.PlanningWatchdog;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.Validator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Keeps at most one agent for each job: that of the latest attempt that this node has heard of. */
public final class Agents implements AutoCloseable {
    private static final int JOBS_REMEMBERED = 1_000;
    private static final int SEATINGS_REMEMBERED = 16;

    private final ClusterNode cluster;
    private final Store store;
    private final Feeds feeds;
    private final int threads;
    private final NodeMemory memory;
    private final BlockExecutor executor;
    private final CoreSpeedProbe coreSpeedProbe;
    private final BackgroundStarts starts = new BackgroundStarts();
    private final BackgroundStarts preparations = new BackgroundStarts();
    private final Map<Long, Agent> byJob = new ConcurrentHashMap<>();
    private final Map<Long, NodeMemory.Account> accountByJob = new ConcurrentHashMap<>();

    /**
     * The latest attempt of each job that has been closed, so that an assignment that was held up on its way cannot
     * revive it.
     */
    private final Map<Long, Long> closedAttemptByJob = CacheBuilder.newBuilder()
            .maximumSize(JOBS_REMEMBERED)
            .<Long, Long>build()
            .asMap();

    private final Map<JobOfModel, Supplier<Seating>> seatings = CacheBuilder.newBuilder()
            .maximumSize(SEATINGS_REMEMBERED)
            .<JobOfModel, Supplier<Seating>>build()
            .asMap();

    private volatile NodeTrace lastTimeline = NodeTrace.NONE;

    public Agents(
            ClusterNode cluster,
            Store store,
            Feeds feeds,
            Validator validator,
            BlockExecutor executor,
            int threads,
            NodeMemory memory) {
        this.cluster = cluster;
        this.store = store;
        this.feeds = feeds;
        this.threads = threads;
        this.memory = memory;
        this.executor = executor;
        this.coreSpeedProbe = new CoreSpeedProbe(threads, byJob::isEmpty);
        cluster.rpc().handle(JobCalls.START, packed -> {
            AttemptAssignment assignment = packed.unpack();
            return starts.ask(assignment.run(), () -> {
                Program program = assignment.model().program();
                if (hasIntegerTiles(program)) {
                    // The layers of a pipeline would otherwise meet these kernels, and compile them, one after another.
                    Thread.startVirtualThread(KernelCalibration::warmUpIntegerTiles);
                }
                return start(assignment, program);
            });
        });
        cluster.rpc().handle(JobCalls.PREPARE, packed -> {
            AttemptAssignment assignment = packed.unpack();
            return preparations.ask(assignment.run(), () -> rehearse(assignment));
        });
        cluster.rpc()
                .handle(
                        JobCalls.SEATING,
                        job -> new JobCalls.SeatingAnswer(
                                Optional.ofNullable(seatings.get(job)).map(Supplier::get)));
        cluster.rpc().handle(JobCalls.GRANT, this::permit);
        cluster.rpc()
                .handle(
                        JobCalls.SCORE,
                        scoring -> agentOf(scoring.run())
                                .orElseThrow(() -> new ClusterException("The node has lost its share of the job"))
                                .score(scoring, validator));
        cluster.rpc().handle(JobCalls.TRACE, _ -> timeline());
        cluster.rpc().handle(JobCalls.MEASURE, coreSpeedProbe::sustainedFlops);
        cluster.rpc().handle(JobCalls.CLOSE, run -> {
            close(run);
            return null;
        });
        cluster.membership().publish(Capacity.NAME, this::capacity);
    }

    /** Opens the executor's port. */
    public static BlockExecutor listen(ClusterNode cluster, Path scratch) {
        int port = cluster.self().address().blockPort();
        try {
            return new NodeExecutor(new InetSocketAddress(cluster.bindAddress(), port), cluster.handshake(), scratch);
        } catch (IOException e) {
            throw new ClusterException("Cannot listen on port %d: %s".formatted(port, e.getMessage()), e);
        }
    }

    public boolean isBusy() {
        return !byJob.isEmpty();
    }

    private NodeTrace timeline() {
        return byJob.values().stream()
                .map(Agent::timeline)
                .max(Comparator.comparingLong(NodeTrace::job))
                .orElse(lastTimeline);
    }

    public void warmUp() {
        coreSpeedProbe.start();
    }

    private Capacity capacity() {
        return new Capacity(
                coreSpeedProbe.flops(),
                threads,
                memory.budgetBytes(),
                ImmutableMap.copyOf(Maps.transformValues(accountByJob, NodeMemory.Account::claimedBytes)));
    }

    private static boolean hasIntegerTiles(Program program) {
        return program.step(program.steadyFrom()).operators().stream()
                .anyMatch(operator -> operator instanceof Operator.Orthogonalize tiles && tiles.integers());
    }

    /** Binds the program, plans an iteration so that the planner's code is loaded, and compiles the kernels that are still slow. */
    private static boolean rehearse(AttemptAssignment assignment) {
        Program program = assignment.model().program();
        PlanningWatchdog.inRun(() -> {
            Frame iteration = Planner.steadyIteration(program);
            return new FrameScheduler(assignment.layout(), iteration, node -> node == 0).next(iteration);
        });
        if (hasIntegerTiles(program)) {
            KernelCalibration.warmUpIntegerTiles();
        }
        return true;
    }

    private synchronized boolean start(AttemptAssignment assignment, Program program) {
        RunId run = assignment.run();
        close(new RunId(run.job(), run.attempt() - 1));
        if (closedAttemptByJob.get(run.job()) >= run.attempt()) {
            return false;
        }
        if (agentOf(run).isPresent()) {
            return true;
        }
        List<RunSpec.Peer> peers = assignment.seats().stream()
                .map(AttemptAssignment.AssignedNode::asPeer)
                .toList();
        int self = peers.stream()
                .map(RunSpec.Peer::nodeId)
                .toList()
                .indexOf(cluster.self().id());
        long needed = assignment.seats().get(self).memoryBytes();
        long forChecks = Scorer.bytesBorrowedByChecksOf(assignment.model());
        long free = capacity().bytesFreeFor(run.job()) - forChecks;
        if (needed > free) {
            throw new ClusterException("other jobs have taken its memory");
        }
        NodeMemory.Account account = memory.open(needed);
        account.setAsideForLoans(forChecks);
        RunSpec spec = new RunSpec(
                run.toString(),
                program,
                assignment.layout(),
                self,
                peers,
                assignment.fromVersion(),
                threads,
                free,
                account,
                Geometry.parse(assignment.model().options().geometry()).skipZeros());
        Agent agent = new Agent(cluster, store, feeds.reader(), assignment);
        try {
            agent.start(executor, spec, () -> close(run));
        } catch (RuntimeException e) {
            account.close();
            agent.close();
            throw e;
        }
        byJob.put(run.job(), agent);
        seatings.put(new JobOfModel(run.job(), assignment.model()), agent::seating);
        accountByJob.put(run.job(), account);
        return true;
    }

    private boolean permit(LeasedGrant leasedGrant) {
        Optional<Agent> agent = agentOf(leasedGrant.run());
        agent.ifPresent(found -> {
            Optional.ofNullable(accountByJob.get(leasedGrant.run().job()))
                    .ifPresent(
                            account -> leasedGrant.changes().forEach(change -> account.rebook(change.memoryBytes())));
            found.permit(leasedGrant);
        });
        return agent.isPresent();
    }

    private Optional<Agent> agentOf(RunId run) {
        return Optional.ofNullable(byJob.get(run.job()))
                .filter(agent -> agent.assignment().run().equals(run));
    }

    /** Closes this attempt and all before it. */
    private synchronized void close(RunId run) {
        closedAttemptByJob.merge(run.job(), run.attempt(), Math::max);
        Agent agent = byJob.get(run.job());
        if (agent != null && agent.assignment().run().attempt() <= run.attempt()) {
            lastTimeline = agent.timeline();
            seatings.put(new JobOfModel(run.job(), agent.assignment().model()), Suppliers.ofInstance(agent.seating()));
            byJob.remove(run.job());
            accountByJob.remove(run.job()).close();
            agent.close();
        }
    }

    @Override
    public synchronized void close() {
        coreSpeedProbe.close();
        byJob.values().forEach(agent -> close(agent.assignment().run()));
        try {
            executor.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
