package dev.weft.simulation.training;

import com.google.common.collect.ImmutableList;
import dev.weft.cluster.health.Measure;
import dev.weft.simulation.machine.SimulatedDisk;
import dev.weft.simulation.time.Life;
import dev.weft.simulation.training.world.Boot;
import dev.weft.simulation.training.world.Network;
import dev.weft.simulation.training.world.Server;
import dev.weft.simulation.training.world.World;
import dev.weft.training.version.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Strikes at random moments, and just when a version or an attempt is being recorded. Every fault ends by itself. */
final class Saboteur {
    enum Fault {
        KILL,
        KILL_LEADER,
        PAUSE,
        PAUSE_LEADER,
        TWO_LEADERS,
        LATE_COMMITS,
        PARTITION,
        GATEWAYS_WITH_A_MINORITY,
        ONE_WAY_CUT,
        BROKEN_LINK,
        BAD_NETWORK,
        POWER_LOSS,
        POWER_LOSS_EVERYWHERE,
        LOST_DISK,
        TWO_LOST_DISKS,
        LOST_VERSION,
        OLD_DISK,
        FULL_DISK,
        CLOCK_JUMP,
        SLOW_READS,
        SLOW_SYNCS,
        SLOW_LINK,
        STUTTER,
        ANNOUNCED_RESTART;

        static final ImmutableList<Fault> USUAL = ImmutableList.copyOf(EnumSet.range(KILL, CLOCK_JUMP));
        static final ImmutableList<Fault> OF_SICK_NODES =
                ImmutableList.copyOf(EnumSet.range(SLOW_READS, ANNOUNCED_RESTART));
    }

    private static final Duration SICKNESS = Duration.ofSeconds(30);

    private final World world;
    private final Referee referee;
    private final List<Fault> repertoire = new ArrayList<>();
    private int unhealed;

    /** Each schedule has a few kinds of fault, so that rare combinations are not drowned by the rest. */
    Saboteur(World world, Referee referee) {
        this.world = world;
        this.referee = referee;
        for (int kinds = 1 + world.random.nextInt(6); kinds > 0; kinds--) {
            repertoire.add(world.any(world.withSickNodes && kinds % 2 == 1 ? Fault.OF_SICK_NODES : Fault.USUAL));
        }
        if (world.withSearches) {
            repertoire.addAll(List.of(Fault.LOST_DISK, Fault.LOST_DISK, Fault.ANNOUNCED_RESTART));
        }
    }

    void strikeFor(Duration duration) {
        Duration gapMax = Duration.ofSeconds(3 + world.random.nextInt(20));
        for (long end = world.now() + duration.toNanos(); world.now() < end; ) {
            world.scheduler.pass(world.upTo(gapMax));
            if (world.random.nextBoolean()) {
                world.scheduler.await(referee, Duration.ofSeconds(3).toNanos(), referee.afterNextManifest());
                world.scheduler.pass(world.upTo(Duration.ofMillis(20)));
            }
            Fault fault = world.any(repertoire);
            world.count(fault.name());
            strike(fault, world.any(world.servers));
        }
        world.within(Duration.ofMinutes(5), () -> unhealed == 0);
    }

    private void strike(Fault fault, Server victim) {
        Server leader = world.consensus.leader().orElse(victim);
        world.log("FAULT %s; the victim is %s and the leader %s", fault, victim, leader);
        switch (fault) {
            case KILL -> crash(victim, Server::kill);
            case KILL_LEADER -> crash(leader, Server::kill);
            case PAUSE -> pause(victim);
            case PAUSE_LEADER -> pause(leader);
            case TWO_LEADERS -> world.consensus.depose(world.upTo(Duration.ofSeconds(15)));
            case LATE_COMMITS -> {
                world.consensus.commitsHeldUp++;
                after(world.upTo(Duration.ofSeconds(2)), () -> world.consensus.commitsHeldUp--);
            }
            case PARTITION -> isolate(some(world.servers, 1 + world.random.nextInt(world.servers.size() - 1)));
            case GATEWAYS_WITH_A_MINORITY -> {
                List<Server> workers =
                        world.servers.stream().filter(server -> !server.gateway).toList();
                Set<Server> side = some(
                        workers,
                        Math.max(0, world.servers.size() / 2 - world.gateways().size()));
                side.addAll(world.gateways());
                isolate(side);
            }
            case ONE_WAY_CUT -> {
                Set<Server> all = Set.copyOf(world.servers);
                cut(
                        world.random.nextBoolean()
                                ? new Network.Cut(Set.of(victim), all)
                                : new Network.Cut(all, Set.of(victim)));
            }
            case BROKEN_LINK -> {
                Set<Server> ends = some(world.servers, 2);
                cut(new Network.Cut(ends, ends));
            }
            case BAD_NETWORK -> {
                world.network.mischief = world.any(List.of(0.003, 0.02, 0.1));
                later(() -> world.network.mischief = 0);
            }
            case POWER_LOSS -> crash(victim, Server::losePower);
            case POWER_LOSS_EVERYWHERE -> world.servers.forEach(server -> crash(server, Server::losePower));
            case LOST_DISK -> swapDisk(victim, Server::replaceDisk);
            case TWO_LOST_DISKS -> some(world.servers, 2).forEach(server -> swapDisk(server, Server::replaceDisk));
            case LOST_VERSION -> holdersOfTheLatestVersion().forEach(server -> swapDisk(server, Server::replaceDisk));
            case OLD_DISK -> {
                SimulatedDisk backup = victim.disk.backUp();
                String id = victim.id;
                later(() -> swapDisk(victim, server -> server.disk = server.id.equals(id) ? backup : server.disk));
            }
            case FULL_DISK -> {
                SimulatedDisk disk = victim.disk;
                disk.full = true;
                later(() -> disk.full = false);
            }
            case SLOW_READS -> slow(victim, Measure.READ, 100);
            case SLOW_SYNCS -> slow(victim, Measure.SYNC, world.any(List.of(300, 3_000, 8_000)));
            case SLOW_LINK -> slow(victim, Measure.TRANSFER, 50);
            case STUTTER -> {
                for (int second = 0; second < SICKNESS.toSeconds(); second += 4) {
                    after(
                            Duration.ofSeconds(second).toNanos(),
                            () -> pause(victim, () -> Duration.ofSeconds(3).toNanos()));
                }
            }
            case ANNOUNCED_RESTART -> restartAnnounced(victim);
            case CLOCK_JUMP ->
                Stream.of(victim, leader).filter(Server::isRunning).forEach(server -> {
                    server.boot.life.wallClockError = Duration.ofSeconds(world.random.nextInt(-60, 60));
                    server.boot.life.monotonicOffsetNanos += world.upTo(Duration.ofMinutes(3));
                });
        }
    }

    /** The holders of one of the latest version's parts. */
    private List<Server> holdersOfTheLatestVersion() {
        return world.consensus.truth().last("version/").stream()
                .map(entry ->
                        referee.filesOf(entry.as(Version.class).manifest()).get(1))
                .flatMap(part -> world.servers.stream().filter(server -> server.disk.has(part)))
                .toList();
    }

    private void crash(Server server, Consumer<Server> how) {
        how.accept(server);
        later(server::start);
    }

    private void swapDisk(Server server, Consumer<Server> how) {
        crash(server, Server::losePower);
        List<String> files = server.disk.names();
        how.accept(server);
        referee.noteWiped(server, files);
    }

    private void slow(Server server, Measure what, long millis) {
        server.delays.put(what, Duration.ofMillis(millis));
        after(SICKNESS.toNanos(), () -> server.delays.remove(what));
    }

    /** The operator does not wait for ever, since other faults may keep a job from leaving the node. */
    private void restartAnnounced(Server server) {
        if (server.isReady()) {
            Boot leaving = server.boot;
            leaving.announceAbsence(Duration.ofSeconds(world.any(List.of(10, 90))));
            after(Duration.ofSeconds(2).toNanos(), () -> {
                world.within(SICKNESS, () -> server.boot != leaving || !leaving.computes);
                crash(server, Server::kill);
            });
        }
    }

    private void pause(Server server) {
        pause(server, this::length);
    }

    private void pause(Server server, LongSupplier nanos) {
        if (server.isRunning()) {
            Life life = server.boot.life;
            life.pausedUntil = Math.max(life.pausedUntil, world.now() + nanos.getAsLong());
            after(life.pausedUntil - world.now(), () -> {});
        }
    }

    private void isolate(Set<Server> side) {
        Set<Server> others = new HashSet<>(world.servers);
        others.removeAll(side);
        world.log("cutting off %s", side);
        cut(new Network.Cut(side, others), new Network.Cut(others, side));
    }

    private void cut(Network.Cut... cuts) {
        world.network.cuts.addAll(List.of(cuts));
        later(() -> Stream.of(cuts).forEach(world.network.cuts::remove));
    }

    private Set<Server> some(List<Server> servers, int count) {
        List<Server> shuffled = new ArrayList<>(servers);
        Collections.shuffle(shuffled, world.random);
        return new LinkedHashSet<>(shuffled.subList(0, count));
    }

    /**
     * The length of a fault. It is mostly around the timeouts of seconds, and sometimes beyond the store's minute of
     * grace.
     */
    private long length() {
        return world.upTo(Duration.ofSeconds(world.any(List.of(1, 3, 6, 6, 12, 12, 12, 25, 25, 100))));
    }

    private void later(Runnable action) {
        after(length(), action);
    }

    private void after(long nanos, Runnable action) {
        unhealed++;
        world.troubledAt = Long.MAX_VALUE;
        world.scheduler.spawn(world.ether, () -> {
            world.scheduler.pass(nanos);
            action.run();
            if (--unhealed == 0) {
                world.troubledAt = world.now();
            }
        });
    }
}
