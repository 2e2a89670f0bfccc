package dev.weft.trainer.exec.run;

import dev.weft.algebra.Slot;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.Session;
import dev.weft.planner.layout.Tile;
import dev.weft.planner.schedule.Schedule;
import dev.weft.planner.schedule.Scheduler;
import dev.weft.trainer.exec.Activity;
import dev.weft.trainer.exec.Engine;
import dev.weft.trainer.exec.Exertion;
import dev.weft.trainer.exec.FrozenVersion;
import dev.weft.trainer.exec.Host;
import dev.weft.trainer.exec.Profile;
import dev.weft.trainer.exec.Retiling;
import dev.weft.trainer.exec.RunSpec;
import dev.weft.trainer.exec.TraceEvent;
import dev.weft.trainer.exec.flow.Agenda;
import dev.weft.trainer.exec.flow.Dataflow;
import dev.weft.trainer.exec.flow.Pass;
import dev.weft.trainer.exec.flow.Slots;
import dev.weft.trainer.exec.memory.Held;
import dev.weft.trainer.exec.memory.Pins;
import dev.weft.trainer.exec.memory.Pool;
import dev.weft.trainer.model.PlanningWatch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * This node's part in one epoch of a job. It holds nothing that cannot be recomputed, so it never repairs anything:
 * on any failure it stops, and the job starts another run from the last committed version.
 */
public final class Run implements Engine.Running, AutoCloseable {
    private final RunSpec spec;
    private final Host host;
    private final Pool pool;
    private final Threads threads;
    private final Agenda agenda;
    private final Links links;
    private final Meter meter = new Meter();
    private final BlockingQueue<Agenda.Finished> reports = new LinkedBlockingQueue<>();

    private final NavigableMap<Long, Retiling> retilings = new ConcurrentSkipListMap<>();

    private volatile Profile profile;

    Run(RunSpec spec, Host host, Handshake handshake, Path scratch) {
        this.profile = meter.profile(spec.threads(), 0, Profile.Spills.NONE);
        this.spec = spec;
        this.host = host;
        this.pool = new Pool(spec.memoryBytes(), scratch);
        this.threads = new Threads(pool, host::failed);
        this.agenda = new Agenda(spec.fromVersion() + 1, spec.layout().thrift().waitsForSaves() ? 0 : 1, reports::add);
        this.links = new Links(spec, handshake, pool, threads, meter, agenda::deliver);
        threads.start("plan", -1, this::plan);
        threads.start("report", -1, this::report);
        threads.start("feed", -1, () -> worker().work(Agenda.Lane.FEED));
        for (int thread = 0; thread < spec.threads(); thread++) {
            threads.start("compute-" + thread, -1, () -> worker().work(Agenda.Lane.COMPUTE));
        }
    }

    /**
     * Lets the run go as far as an iteration. A version to keep must be named no later than the call that reaches it.
     * Calls may repeat or overtake each other.
     */
    @Override
    public void allow(long upToIteration, Collection<Long> versionsToKeep) {
        agenda.allow(upToIteration, versionsToKeep);
    }

    @Override
    public void retile(Retiling retiling) {
        if (retiling.from() <= spec.lastFixedIteration()) {
            throw new IllegalArgumentException("Too early for new shares: " + retiling.from());
        }
        retilings.put(retiling.from(), retiling);
    }

    @Override
    public Exertion exertion() {
        return Exertion.of(meter.profile(spec.threads(), 0, Profile.Spills.NONE));
    }

    /** As of the end of the latest iteration, so that the difference of two covers whole iterations. */
    @Override
    public Profile profile() {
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

    boolean accept(Session channel, int peer) {
        return links.accept(channel, peer);
    }

    private Worker worker() {
        return new Worker(agenda, pool, links, host, meter, spec.layout().wire());
    }

    /** Stays a frame ahead of the workers, as far as the layout is known. */
    private void plan() throws InterruptedException {
        Course course = PlanningWatch.inRun(() -> new Course(spec));
        if (spec.fromVersion() >= 0) {
            load(course.scheduler());
        }
        Dataflow flow = null;
        for (long number = 0; ; number++) {
            long iteration = course.iteration();
            agenda.awaitNeed(iteration, iteration > spec.lastFixedIteration());
            Schedule schedule = PlanningWatch.inRun(
                    () -> dueAt(iteration).flatMap(course::adopt).orElseGet(course::next));
            if (flow == null || flow.schedule() != schedule) {
                links.prepare(schedule);
                flow = PlanningWatch.inRun(() -> new Dataflow(schedule, course.layout()));
            }
            agenda.begin(new Pass(number, iteration, flow, pool));
        }
    }

    private Optional<Retiling> dueAt(long iteration) {
        Optional<Retiling> due =
                Optional.ofNullable(retilings.floorEntry(iteration)).map(Map.Entry::getValue);
        retilings.headMap(iteration, true).clear();
        return due;
    }

    private void load(Scheduler scheduler) {
        List<Runnable> reads = new ArrayList<>();
        scheduler
                .resume(spec.program(), spec.fromVersion())
                .forEach((slot, tiles) -> tiles.stream()
                        .filter(tile -> tile.node() == spec.self())
                        .forEach(tile -> reads.add(read(slot, tile))));
        threads.start("load", -1, () -> reads.forEach(Runnable::run));
    }

    private Runnable read(Slot slot, Tile tile) {
        Slots.Cell cell = agenda.promise(slot, tile.rect());
        return () -> {
            Held held = pool.patiently(() -> Held.allocate(pool, tile.rect()));
            host.readState(slot, tile.rect(), held.matrix());
            held.block().maySpill(() -> Long.MAX_VALUE);
            agenda.fill(cell, held);
        };
    }

    private void report() throws InterruptedException {
        while (true) {
            Agenda.Finished finished = reports.take();
            meter.countIteration();
            profile = meter.profile(spec.threads(), pool.highWater(), pool.spills());
            if (finished.tiles() != null) {
                host.keep(freeze(finished.iteration(), finished.tiles()));
            }
            host.finished(finished.iteration(), finished.loss());
        }
    }

    private FrozenVersion freeze(long version, List<Agenda.Kept> kept) {
        pool.enter();
        long frozenAt = System.nanoTime();
        List<FrozenVersion.Source> tiles = kept.stream().map(this::source).toList();
        return new FrozenVersion(version, tiles, () -> {
            kept.forEach(tile -> tile.held().release());
            agenda.saved(version);
            meter.add(Activity.COMMIT, System.nanoTime() - frozenAt);
            pool.leave();
        });
    }

    private FrozenVersion.Source source(Agenda.Kept tile) {
        return reader -> {
            try (var _ = Pins.of(tile.held().block(), pool)) {
                reader.accept(new FrozenVersion.Tile(
                        tile.slot(), tile.rect(), tile.held().matrix()));
            }
        };
    }
}
