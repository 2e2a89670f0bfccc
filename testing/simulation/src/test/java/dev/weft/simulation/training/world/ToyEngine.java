package dev.weft.simulation.training.world;

import dev.weft.cluster.base.ClusterException;
import dev.weft.executor.Activity;
import dev.weft.executor.BlockExecutor;
import dev.weft.executor.Deal;
import dev.weft.executor.ForwardSpec;
import dev.weft.executor.FrozenVersion;
import dev.weft.executor.Retiling;
import dev.weft.executor.RunCallbacks;
import dev.weft.executor.RunProfile;
import dev.weft.executor.RunSpec;
import dev.weft.executor.WorkCounters;
import dev.weft.language.Operator;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.TurnWeights;
import dev.weft.simulation.time.Scheduler;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Consumer;

/** Stands in for the executor: the planner's own tiles, {@link Arithmetic} on them, and links in a ring that can break. */
final class ToyEngine implements BlockExecutor {
    private static final long LINK_CHECK_NANOS = Duration.ofMillis(500).toNanos();
    private static final long LINK_SILENCE_NANOS = Duration.ofSeconds(8).toNanos();

    private final World world;
    private final Boot boot;

    ToyEngine(World world, Boot boot) {
        this.world = world;
        this.boot = boot;
    }

    @Override
    public Running start(RunSpec spec, RunCallbacks runCallbacks) {
        return new Share(spec, runCallbacks);
    }

    @Override
    public void close() {}

    final class Share implements Running {
        private final RunSpec spec;
        private final RunCallbacks runCallbacks;
        private final Gang gang;
        private final Boot owner = boot;
        private final Set<Long> kept = new HashSet<>();
        private final Thread thread;
        private final long startedAt = world.now();
        private final Map<Long, Retiling> joinings = new HashMap<>();
        private final Map<Long, TurnWeights> deals = new HashMap<>();
        private TurnWeights turns = TurnWeights.EVEN;
        private Layout layout;
        private RunProfile profile = profileAfter(0);
        private long allowed = -1;
        private boolean stopped;

        Share(RunSpec spec, RunCallbacks runCallbacks) {
            this.spec = spec;
            this.runCallbacks = runCallbacks;
            this.gang = world.gangs.computeIfAbsent(spec.id(), _ -> new Gang(spec));
            layout = spec.layout();
            gang.growTo(spec.peers().size());
            gang.members.set(spec.self(), this);
            thread = world.scheduler.spawn(boot.life, this::run);
        }

        @Override
        public void retile(Retiling retiling) {
            world.check(retiling.joining().isPresent(), "These nodes show no speeds to follow");
            if (joinings.putIfAbsent(retiling.from(), retiling) == null) {
                world.check(
                        spec.self() >= layout.nodeCount() || retiling.from() >= Retiling.earliestJoining(allowed),
                        "A node hears too late that others join");
                gang.growTo(retiling.layout().nodeCount());
            }
        }

        @Override
        public Optional<RuntimeException> predict(ForwardSpec order, ForwardSpec.Callbacks callbacks) {
            int nodes = order.layout().nodeCount();
            world.check(nodes <= layout.nodeCount(), "Rows are scored on nodes that have not joined");
            if (stopped || !awaitAll(-order.number(), nodes)) {
                throw new ClusterException("The run has stopped");
            }
            try {
                if (spec.self() == 0) {
                    callbacks.readState(null, null, null);
                    callbacks.predicted(Span.of(1), null);
                }
                return Optional.empty();
            } catch (RuntimeException e) {
                return Optional.of(e);
            }
        }

        @Override
        public void deal(Deal deal) {
            TurnWeights earlier = deals.putIfAbsent(deal.from(), deal.weights());
            if (earlier == null) {
                world.check(
                        deal.from() > Math.max(allowed, spec.lastFixedIteration()), "A node hears too late of a deal");
            } else {
                world.check(earlier.equals(deal.weights()), "An iteration is dealt twice");
                world.count("repeated deal");
            }
        }

        @Override
        public WorkCounters exertion() {
            return WorkCounters.NONE;
        }

        private void run() {
            try {
                List<FrozenVersion.Tile> state = load();
                for (long iteration = spec.fromVersion() + 1; awaitTurn(iteration, state); iteration++) {
                    if (joinings.containsKey(iteration)) {
                        state = takeOver(gang.handedOverAt(iteration));
                    }
                    state = update(state, iteration);
                    if (Plant.DOUBLED_UPDATE.isIn(world) && iteration > 0 && iteration == spec.fromVersion() + 1) {
                        state = update(state, iteration);
                    }
                    world.scheduler.pass(world.iterationTime.plusNanos(world.upTo(world.iterationTime.dividedBy(20))));
                    profile = profileAfter(iteration - spec.fromVersion());
                    // Even if the run has been closed meanwhile, as the executor's threads are not waited for.
                    if (kept.remove(iteration)) {
                        runCallbacks.keep(new FrozenVersion(
                                iteration,
                                state.stream()
                                        .<FrozenVersion.Source>map(tile -> reader -> reader.accept(tile))
                                        .toList(),
                                () -> {}));
                    }
                    runCallbacks.finished(
                            iteration,
                            spec.self() == 0 && iteration > 0 ? OptionalDouble.of(iteration) : OptionalDouble.empty());
                }
            } catch (ClusterException e) {
                fail(-1, e);
            }
        }

        private List<FrozenVersion.Tile> load() {
            return ownTiles(tile -> {
                if (spec.fromVersion() >= 0) {
                    runCallbacks.readState(tile.slot(), tile.rect(), tile.values());
                }
            });
        }

        private List<FrozenVersion.Tile> takeOver(List<FrozenVersion.Tile> before) {
            world.count("tiles taken over");
            return ownTiles(tile -> before.stream()
                    .filter(old -> !world.hollow
                            && old.slot().equals(tile.slot())
                            && old.rect().overlaps(tile.rect()))
                    .forEach(old -> {
                        Rect both = old.rect().intersect(tile.rect());
                        windowOf(old, both).copyTo(windowOf(tile, both));
                    }));
        }

        private static Matrix windowOf(FrozenVersion.Tile tile, Rect part) {
            return tile.values()
                    .window(new Rect(
                            part.rows().shift(-tile.rect().rows().from()),
                            part.cols().shift(-tile.rect().cols().from())));
        }

        private List<FrozenVersion.Tile> ownTiles(Consumer<FrozenVersion.Tile> fill) {
            List<FrozenVersion.Tile> state = new ArrayList<>();
            gang.tilesOf(layout)
                    .forEach((slot, tiles) -> tiles.stream()
                            .filter(tile -> tile.node() == spec.self())
                            .forEach(tile -> {
                                Matrix values = world.hollow ? null : Arithmetic.zeros(tile.rect());
                                state.add(new FrozenVersion.Tile(slot, tile.rect(), values));
                                fill.accept(state.getLast());
                            }));
            // Of several replicas, the last one saves.
            state.removeIf(_ -> spec.self() / layout.nodesPerReplica() < layout.replicas() - 1);
            return state;
        }

        private List<FrozenVersion.Tile> update(List<FrozenVersion.Tile> state, long iteration) {
            if (world.hollow) {
                return state;
            }
            Matrix batch = Matrix.zeros(1, 1);
            if (iteration > 0) {
                runCallbacks.readBatch(iteration, Operator.BatchPart.values()[0], Rect.of(1, 1), batch);
            }
            return state.stream()
                    .map(tile -> new FrozenVersion.Tile(
                            tile.slot(),
                            tile.rect(),
                            Arithmetic.update(tile.slot(), tile.rect(), tile.values(), batch.get(0, 0))))
                    .toList();
        }

        /** False once the run has stopped. */
        private boolean awaitTurn(long iteration, List<FrozenVersion.Tile> state) {
            if (!world.scheduler.await(this, Scheduler.FOREVER, () -> allowed >= iteration)) {
                return false;
            }
            if (joinings.containsKey(iteration)) {
                layout = joinings.get(iteration).layout();
                world.check(
                        gang.members.stream()
                                .limit(layout.nodeCount())
                                .allMatch(peer -> peer == null || peer.joinings.containsKey(iteration)),
                        "Nodes join before all the others know of them");
                gang.handedOverAt(iteration).addAll(state);
                turns = TurnWeights.EVEN;
            }
            takeTurns(iteration);
            return awaitAll(iteration, layout.nodeCount());
        }

        /** Real nodes that differ in their turns would wait for sums that never come. */
        private void takeTurns(long iteration) {
            turns = deals.getOrDefault(iteration, turns);
            world.check(gang.turnsOf(iteration, turns).equals(turns), "Nodes disagree on the turns");
            if (deals.containsKey(iteration)) {
                world.count(
                        spec.self() < spec.layout().nodeCount() ? "dealt iteration" : "dealt iteration of a newcomer");
            }
        }

        /** @param work an iteration, or a negative number for a forward pass */
        private boolean awaitAll(long work, int nodes) {
            gang.begin(work);
            if (gang.hasBegun(work, nodes)) {
                world.scheduler.signal(gang);
            }
            int next = (spec.self() + 1) % nodes;
            long heardAt = world.now();
            while (!world.scheduler.await(
                    gang, LINK_CHECK_NANOS, () -> gang.hasBegun(work, nodes) && hears(gang.members.get(next)))) {
                Share peer = gang.members.get(next);
                heardAt = hears(peer) ? world.now() : heardAt;
                boolean hungUp =
                        peer != null && (peer.stopped || peer.isDead()) && peer.owner.server.powered && reaches(peer);
                if (stopped || hungUp || world.now() - heardAt > LINK_SILENCE_NANOS) {
                    fail(next, new IOException(hungUp ? "closed" : "silent"));
                    return false;
                }
            }
            return true;
        }

        boolean isDead() {
            return boot.life.ended;
        }

        private boolean hears(Share peer) {
            return peer != null && !peer.stopped && !peer.isDead() && peer.owner.server.isAwake() && reaches(peer);
        }

        private boolean reaches(Share peer) {
            return world.network.connects(boot.server, peer.owner.server);
        }

        private void fail(int peer, Throwable cause) {
            if (!stopped) {
                stopped = true;
                runCallbacks.failed(peer, cause);
            }
        }

        private RunProfile profileAfter(long iterations) {
            return new RunProfile(
                    (world.now() - startedAt) / 1e9,
                    1,
                    iterations,
                    Map.of(Activity.WAITING, (world.now() - startedAt) / 1e10),
                    0,
                    Map.of(),
                    0,
                    0,
                    RunProfile.Spills.NONE,
                    0,
                    Map.of(),
                    0);
        }

        @Override
        public void allow(long upToIteration, Collection<Long> versionsToKeep) {
            kept.addAll(versionsToKeep);
            allowed = Math.max(allowed, upToIteration);
            world.scheduler.signal(this);
        }

        @Override
        public RunProfile profile() {
            return profile;
        }

        @Override
        public void close() {
            stopped = true;
            thread.interrupt();
        }
    }
}
