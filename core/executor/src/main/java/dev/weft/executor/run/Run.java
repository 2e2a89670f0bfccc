package dev.weft.executor.run;

import com.google.common.base.Suppliers;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.PeerConnection;
import dev.weft.executor.Activity;
import dev.weft.executor.BlockExecutor;
import dev.weft.executor.CriticalPath;
import dev.weft.executor.Deal;
import dev.weft.executor.ForwardSpec;
import dev.weft.executor.FrozenVersion;
import dev.weft.executor.Retiling;
import dev.weft.executor.RunCallbacks;
import dev.weft.executor.RunProfile;
import dev.weft.executor.RunSpec;
import dev.weft.executor.TraceEvent;
import dev.weft.executor.WorkCounters;
import dev.weft.executor.flow.BlockMessage;
import dev.weft.executor.flow.Dataflow;
import dev.weft.executor.flow.FrameExecution;
import dev.weft.executor.flow.ReadyQueue;
import dev.weft.executor.flow.SlotTiles;
import dev.weft.executor.keyed.KeyExchange;
import dev.weft.executor.memory.MemoryPool;
import dev.weft.executor.memory.PinnedBlocks;
import dev.weft.executor.memory.PooledMatrix;
import dev.weft.language.Program;
import dev.weft.language.Slot;
import dev.weft.planner.Planner;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.Tile;
import dev.weft.planner.schedule.ForwardSchedule;
import dev.weft.planner.schedule.FrameScheduler;
import dev.weft.planner.schedule.Schedule;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * This node's part in one attempt of a job. It holds nothing that cannot be recomputed, so it never repairs anything:
 * on any failure it stops, and the job starts another run from the last committed version.
 */
public final class Run implements BlockExecutor.Running, AutoCloseable {
    /** A page of the pool goes back once it has been idle for so long, and for a whole iteration. */
    private static final long PAGE_IDLE_NANOS = 10_000_000_000L;

    private final RunSpec spec;
    private final RunCallbacks runCallbacks;
    private final MemoryPool pool;
    private final RunThreads threads;
    private final ReadyQueue readyQueue;
    private final RunLinks links;
    private final KeyExchange keys;
    private final Supplier<Frame> steady;
    private final RunMeter meter = new RunMeter();
    private final BlockingQueue<ReadyQueue.Finished> reports = new LinkedBlockingQueue<>();

    private final NavigableMap<Long, Retiling> retilings = new ConcurrentSkipListMap<>();
    private final NavigableMap<Long, Deal> deals = new ConcurrentSkipListMap<>();

    /** The unfinished iterations that began with a move of tiles. */
    private final Set<Long> shiftedAt = ConcurrentHashMap.newKeySet();

    private volatile RunProfile profile;

    Run(RunSpec spec, RunCallbacks runCallbacks, Handshake handshake, Path scratch) {
        this.profile = meter.profile(spec.threads(), 0, RunProfile.Spills.NONE);
        this.spec = spec;
        this.steady = Suppliers.memoize(() -> Planner.steadyIteration(spec.program()));
        this.runCallbacks = runCallbacks;
        this.pool = new MemoryPool(spec.memoryBytes(), spec.account(), scratch);
        this.threads = new RunThreads(pool, runCallbacks::failed);
        this.readyQueue =
                new ReadyQueue(spec.fromVersion() + 1, spec.layout().thrift().waitsForSaves() ? 0 : 1, reports::add);
        this.keys = new KeyExchange(spec, runCallbacks, pool, this::sendAboutKeys);
        this.links = new RunLinks(spec, handshake, pool, threads, meter, this::deliver);
        IntStream.range(0, keys.tableCount())
                .forEach(table -> threads.start("keys-" + table, -1, () -> serveKeys(table)));
        threads.start("plan", -1, this::plan);
        threads.start("report", -1, this::report);
        threads.start("feed", -1, () -> worker().work(ReadyQueue.Lane.FEED));
        for (int thread = 0; thread < spec.threads(); thread++) {
            threads.start("compute-" + thread, -1, () -> worker().work(ReadyQueue.Lane.COMPUTE));
        }
    }

    /**
     * Lets the run go as far as an iteration. A version to keep must be named no later than the call that reaches it.
     * Calls may repeat or overtake each other.
     */
    @Override
    public void allow(long upToIteration, Collection<Long> versionsToKeep) {
        readyQueue.allow(upToIteration, versionsToKeep);
    }

    @Override
    public void retile(Retiling retiling) {
        if (retiling.from() <= spec.lastFixedIteration()) {
            throw new IllegalArgumentException("Too early for new shares: " + retiling.from());
        }
        if (retiling.joining().isPresent() && keys.tableCount() > 0) {
            throw new IllegalArgumentException("The rows of keyed tables cannot change hands");
        }
        retiling.joining().ifPresent(joining -> links.admit(joining.before().nodeCount(), joining.newcomers()));
        retilings.put(retiling.from(), retiling);
    }

    @Override
    public Optional<RuntimeException> predict(ForwardSpec order, ForwardSpec.Callbacks callbacks)
            throws InterruptedException {
        var outcome = new CompletableFuture<Optional<RuntimeException>>();
        boolean started = threads.start("forward", -1, () -> {
            try {
                outcome.complete(forward(order, callbacks));
            } finally {
                outcome.cancel(false);
            }
        });
        try {
            if (started) {
                return outcome.get();
            }
        } catch (CancellationException | ExecutionException _) {
            // The run reports why.
        }
        throw new ClusterException("The run has stopped");
    }

    private Optional<RuntimeException> forward(ForwardSpec order, ForwardSpec.Callbacks callbacks)
            throws InterruptedException {
        Program program = order.program().get();
        ForwardSchedule planned = runCallbacks.plan(() -> ForwardSchedule.of(
                order.layout(), steady.get(), program, order.version(), order.rows(), node -> node == spec.self()));
        links.prepare(planned.schedule());
        Dataflow flow = runCallbacks.plan(() -> new Dataflow(planned.schedule(), planned.layout(), spec.threads()));
        return new ForwardShare(order, callbacks, readyQueue, pool, threads).run(flow, planned.roundRows());
    }

    @Override
    public void deal(Deal deal) {
        if (deal.from() <= spec.lastFixedIteration()) {
            throw new IllegalArgumentException("Too early for new turns: " + deal.from());
        }
        deals.put(deal.from(), deal);
    }

    @Override
    public WorkCounters exertion() {
        return WorkCounters.of(meter.profile(spec.threads(), 0, RunProfile.Spills.NONE));
    }

    /**
     * The run's profile as of the end of the latest iteration, so that the difference of two covers whole iterations.
     */
    @Override
    public RunProfile profile() {
        return profile;
    }

    /** The latest operations, oldest first. */
    @Override
    public List<TraceEvent> trace() {
        return meter.trace();
    }

    /** Stops at once, without waiting for the threads. Peers that are still running will report a broken link. */
    @Override
    public void close() {
        threads.stop();
    }

    boolean isStopped() {
        return threads.isStopped();
    }

    boolean accept(PeerConnection channel, int peer) {
        return links.accept(channel, peer);
    }

    private void deliver(BlockMessage message) {
        if (message.transfer() == KeyExchange.TRANSFER) {
            keys.receive(message);
        } else {
            readyQueue.deliver(message);
        }
    }

    private void sendAboutKeys(long iteration, MemoryPool.Block block, int length, int node) {
        int checksum = LinkProtocol.checksum(block.memory().asSlice(0, length));
        BlockMessage message = new BlockMessage(
                iteration,
                KeyExchange.TRANSFER,
                0,
                block,
                length,
                checksum,
                iteration,
                CriticalPath.startingAt(System.nanoTime()));
        message.maySpill();
        links.send(message, List.of(node));
    }

    private void serveKeys(int table) throws InterruptedException {
        RunMeter.Share share = meter.servingKeys();
        keys.serve(table, () -> share.add(0));
    }

    private ComputeThread worker() {
        return new ComputeThread(readyQueue, pool, links, keys, runCallbacks, meter, spec);
    }

    /** Plans frame after frame. It stays a frame ahead of the compute threads, as far as the layout is known. */
    private void plan() throws InterruptedException {
        ScheduleStream scheduleStream = runCallbacks.plan(() -> new ScheduleStream(spec, retilings, deals));
        if (spec.fromVersion() >= 0) {
            load(scheduleStream.scheduler());
        }
        Dataflow flow = null;
        while (true) {
            long iteration = scheduleStream.iteration();
            readyQueue.awaitNeed(iteration, iteration > spec.lastFixedIteration());
            ScheduleStream.Numbered next = runCallbacks.plan(scheduleStream::next);
            Schedule schedule = next.schedule();
            if (schedule.frame().operators().isEmpty() && schedule.frame().completes() == 0) {
                shiftedAt.add(iteration);
            }
            if (flow == null || flow.schedule() != schedule) {
                links.prepare(schedule);
                flow = runCallbacks.plan(() -> new Dataflow(schedule, scheduleStream.layout(), spec.threads()));
            }
            readyQueue.begin(new FrameExecution(next.number(), iteration, flow, pool));
        }
    }

    private void load(FrameScheduler scheduler) {
        List<Runnable> reads = new ArrayList<>();
        scheduler
                .resume(spec.program(), spec.fromVersion())
                .forEach((slot, tiles) -> tiles.stream()
                        .filter(tile -> tile.node() == spec.self())
                        .forEach(tile -> reads.add(read(slot, tile))));
        threads.start("load", -1, () -> reads.forEach(Runnable::run));
    }

    private Runnable read(Slot slot, Tile tile) {
        SlotTiles.Cell cell = readyQueue.promise(slot, tile.rect());
        return () -> {
            PooledMatrix pooledMatrix = pool.patiently(() -> PooledMatrix.allocate(pool, tile.rect()));
            runCallbacks.readState(slot, tile.rect(), pooledMatrix.matrix());
            pooledMatrix.block().maySpill(() -> Long.MAX_VALUE);
            readyQueue.fill(cell, pooledMatrix);
        };
    }

    private void report() throws InterruptedException {
        long sweptAt = System.nanoTime();
        int shifts = 0;
        while (true) {
            ReadyQueue.Finished finished = reports.take();
            KeyExchange.FrozenTables rows = keys.finish(finished.iteration(), finished.tiles() != null);
            shifts += shiftedAt.remove(finished.iteration()) ? 1 : 0;
            meter.countIteration(readyQueue.inputWaitNanos(), finished.path(), shifts);
            profile = meter.profile(spec.threads(), pool.highWater(), pool.spills());
            if (finished.tiles() != null) {
                runCallbacks.keep(freeze(finished.iteration(), finished.tiles(), rows));
            }
            runCallbacks.finished(finished.iteration(), finished.loss());
            if (System.nanoTime() - sweptAt >= PAGE_IDLE_NANOS) {
                pool.giveBackIdlePages();
                sweptAt = System.nanoTime();
            }
        }
    }

    private FrozenVersion freeze(long version, List<ReadyQueue.Kept> kept, KeyExchange.FrozenTables rows) {
        pool.enter();
        long frozenAt = System.nanoTime();
        List<FrozenVersion.Source> tiles = kept.stream().map(this::source).toList();
        return new FrozenVersion(version, tiles, rows.rows(), () -> {
            rows.release().run();
            kept.forEach(tile -> tile.held().release());
            readyQueue.saved(version);
            links.saved();
            meter.add(Activity.COMMIT, System.nanoTime() - frozenAt);
            pool.leave();
        });
    }

    private FrozenVersion.Source source(ReadyQueue.Kept tile) {
        return reader -> {
            try (var _ = PinnedBlocks.of(tile.held().block(), pool)) {
                reader.accept(new FrozenVersion.Tile(
                        tile.slot(), tile.rect(), tile.held().matrix()));
            }
        };
    }
}
