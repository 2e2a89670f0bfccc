package dev.weft.trainer.simulation.world;

import dev.weft.algebra.Operator;
import dev.weft.cluster.base.ClusterException;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.trainer.exec.Activity;
import dev.weft.trainer.exec.Engine;
import dev.weft.trainer.exec.Exertion;
import dev.weft.trainer.exec.FrozenVersion;
import dev.weft.trainer.exec.Host;
import dev.weft.trainer.exec.Profile;
import dev.weft.trainer.exec.Retiling;
import dev.weft.trainer.exec.RunSpec;
import dev.weft.trainer.simulation.time.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;

/** Stands in for the executor: the planner's own tiles, {@link Arithmetic} on them, and links in a ring that can break. */
final class ToyEngine implements Engine {
    private static final long LINK_CHECK_NANOS = Duration.ofMillis(500).toNanos();
    private static final long LINK_SILENCE_NANOS = Duration.ofSeconds(8).toNanos();

    private final World world;
    private final Boot boot;

    ToyEngine(World world, Boot boot) {
        this.world = world;
        this.boot = boot;
    }

    @Override
    public Running start(RunSpec spec, Host host) {
        return new Share(spec, host);
    }

    @Override
    public void close() {}

    final class Share implements Running {
        private final RunSpec spec;
        private final Host host;
        private final Gang gang;
        private final Boot owner = boot;
        private final Set<Long> kept = new HashSet<>();
        private final Thread thread;
        private final long startedAt = world.now();
        private Profile profile = profileAfter(0);
        private long allowed = -1;
        private boolean stopped;

        Share(RunSpec spec, Host host) {
            this.spec = spec;
            this.host = host;
            this.gang = world.gangs.computeIfAbsent(spec.id(), _ -> new Gang(spec));
            gang.members[spec.self()] = this;
            thread = world.scheduler.spawn(boot.life, this::run);
        }

        @Override
        public void retile(Retiling retiling) {
            throw new AssertionError("These nodes show no speeds to follow");
        }

        @Override
        public Exertion exertion() {
            return Exertion.NONE;
        }

        private void run() {
            try {
                List<FrozenVersion.Tile> state = load();
                for (long iteration = spec.fromVersion() + 1; awaitTurn(iteration); iteration++) {
                    state = update(state, iteration);
                    if (Plant.DOUBLED_UPDATE.isIn(world) && iteration > 0 && iteration == spec.fromVersion() + 1) {
                        state = update(state, iteration);
                    }
                    world.scheduler.pass(world.iterationTime.plusNanos(world.upTo(world.iterationTime.dividedBy(20))));
                    profile = profileAfter(iteration - spec.fromVersion());
                    // Even if the run has been closed meanwhile, as the executor's threads are not waited for.
                    if (kept.remove(iteration)) {
                        host.keep(new FrozenVersion(
                                iteration,
                                state.stream()
                                        .<FrozenVersion.Source>map(tile -> reader -> reader.accept(tile))
                                        .toList(),
                                () -> {}));
                    }
                    host.finished(
                            iteration,
                            spec.self() == 0 && iteration > 0 ? OptionalDouble.of(iteration) : OptionalDouble.empty());
                }
            } catch (ClusterException e) {
                fail(-1, e);
            }
        }

        private List<FrozenVersion.Tile> load() {
            List<FrozenVersion.Tile> state = new ArrayList<>();
            gang.tiles.forEach((slot, tiles) -> tiles.stream()
                    .filter(tile -> tile.node() == spec.self())
                    .forEach(tile -> {
                        Matrix values = world.hollow ? null : Arithmetic.zeros(tile.rect());
                        if (spec.fromVersion() >= 0) {
                            host.readState(slot, tile.rect(), values);
                        }
                        state.add(new FrozenVersion.Tile(slot, tile.rect(), values));
                    }));
            // Of several replicas, the last one saves.
            state.removeIf(_ -> spec.self() / spec.layout().nodesPerReplica()
                    < spec.layout().replicas() - 1);
            return state;
        }

        private List<FrozenVersion.Tile> update(List<FrozenVersion.Tile> state, long iteration) {
            if (world.hollow) {
                return state;
            }
            Matrix batch = Matrix.zeros(1, 1);
            if (iteration > 0) {
                host.readBatch(iteration, Operator.BatchPart.values()[0], Rect.of(1, 1), batch);
            }
            return state.stream()
                    .map(tile -> new FrozenVersion.Tile(
                            tile.slot(),
                            tile.rect(),
                            Arithmetic.update(tile.slot(), tile.rect(), tile.values(), batch.get(0, 0))))
                    .toList();
        }

        /** False once the run has stopped. */
        private boolean awaitTurn(long iteration) {
            if (!world.scheduler.await(this, Scheduler.FOREVER, () -> allowed >= iteration)) {
                return false;
            }
            gang.begin(iteration);
            if (gang.hasBegun(iteration)) {
                world.scheduler.signal(gang);
            }
            int next = (spec.self() + 1) % gang.members.length;
            long heardAt = world.now();
            while (!world.scheduler.await(
                    gang, LINK_CHECK_NANOS, () -> gang.hasBegun(iteration) && hears(gang.members[next]))) {
                Share peer = gang.members[next];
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
                host.failed(peer, cause);
            }
        }

        private Profile profileAfter(long iterations) {
            return new Profile(
                    (world.now() - startedAt) / 1e9,
                    1,
                    iterations,
                    Map.of(Activity.WAITING, (world.now() - startedAt) / 1e10),
                    0,
                    Map.of(),
                    0,
                    0,
                    Profile.Spills.NONE,
                    0);
        }

        @Override
        public void allow(long upToIteration, Collection<Long> versionsToKeep) {
            kept.addAll(versionsToKeep);
            allowed = Math.max(allowed, upToIteration);
            world.scheduler.signal(this);
        }

        @Override
        public Profile profile() {
            return profile;
        }

        @Override
        public void close() {
            stopped = true;
            thread.interrupt();
        }
    }
}
