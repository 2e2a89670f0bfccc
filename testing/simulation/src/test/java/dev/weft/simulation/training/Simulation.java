package dev.weft.simulation.training;

import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.MembershipRules;
import dev.weft.simulation.training.world.Plant;
import dev.weft.simulation.training.world.Server;
import dev.weft.simulation.training.world.World;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.JobDrawings;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.model.Models;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** One schedule: a cluster, its users, a minute of faults, and then a recovery that must finish all that was begun. */
final class Simulation {
    private static final Duration RECOVERY_MAX = Duration.ofMinutes(3);

    private final World world;
    private final Referee referee;
    private final Clients clients;

    Simulation(long seed, Optional<Plant> plant, boolean verbose) {
        this(seed, plant, verbose, false);
    }

    /** @param publishing whether the users also use holdouts, tags, restores and clones */
    Simulation(long seed, Optional<Plant> plant, boolean verbose, boolean publishing) {
        world = new World(seed);
        referee = new Referee(world);
        clients = new Clients(world, referee, publishing);
        world.witness = referee;
        world.plant = plant;
        world.verbose = verbose;
        world.scheduler.preemption = world.any(List.of(0.0, 0.002, 0.02));
        world.iterationTime = Duration.ofMillis(world.any(List.of(50, 300, 1_000)));
    }

    Simulation withSickNodes() {
        world.withSickNodes = true;
        return this;
    }

    Simulation withPieces() {
        world.withPieces = true;
        return withSickNodes();
    }

    Simulation withSearches() {
        world.withSearches = true;
        return withSickNodes();
    }

    /** How often each thing happened. */
    Map<String, Integer> run() {
        world.run(() -> {
            startCluster();
            clients.start();
            new StallWatch(world).start();
            new Saboteur(world, referee).strikeFor(Duration.ofSeconds(world.withSearches ? 90 : 45));
            clients.stop();
            world.log("all faults have ended");
            recover();
        });
        world.counts.put("seconds", (int) (world.now() / 1_000_000_000));
        world.counts.put("thousand steps", (int) (world.scheduler.steps() / 1_000));
        return world.counts;
    }

    /**
     * A scripted schedule, whose one fault is that a scan's first piece loses all its copies once it is kept. The referee is not told, so it
     * excuses nothing.
     */
    Map<String, Integer> runAndLoseAKeptPiece() {
        world.withPieces = true;
        world.run(() -> {
            startCluster();
            new StallWatch(world).start();
            long target = 3;
            insist("train", statements -> statements.train(new TrainRequest.ToVersion(target), 0, 0));
            world.check(world.within(RECOVERY_MAX, () -> world.pieces.size() > 1), "No second piece is made");
            world.servers.forEach(
                    server -> server.disk.lose(world.pieces.getFirst().toString()));
            awaitIdle();
            world.check(clients.latestVersion() == target, "A lost piece has cost the job its result");
            recover();
        });
        return world.counts;
    }

    /** A scripted schedule, whose one fault is that one node's first order to score is lost. */
    Map<String, Integer> runAndLoseAnOrderToScore() {
        world.run(() -> {
            startCluster();
            Map<String, Object> options = Map.of(
                    "label",
                    "y",
                    "hidden",
                    List.of(8L, 8L),
                    "optimizer",
                    "sgd",
                    "batch_size",
                    16L,
                    "geometry",
                    "block = 2, layout = pipeline",
                    "holdout",
                    0.1,
                    "validate_every",
                    5L);
            insist("replace", statements -> statements.createOrReplace(options, 4, 2));
            world.network.callsToLose.add(JobCalls.SCORE.name());
            insist("train", statements -> statements.train(new TrainRequest.ToVersion(12), 0, 2));
            awaitIdle();
            world.check(world.network.callsToLose.isEmpty(), "No order was lost");
        });
        return world.counts;
    }

    long steps() {
        return world.scheduler.steps();
    }

    private void startCluster() {
        int size = 4 + world.random.nextInt(6);
        boolean dedicatedGateways = size > 6 && world.random.nextBoolean();
        boolean sharedMachines = size > 4 && world.random.nextInt(4) == 0;
        for (int index = 0; index < size; index++) {
            world.add("machine-" + (sharedMachines ? index / 2 : index), index < 3, index >= 3 || !dedicatedGateways)
                    .start();
        }
        world.within(RECOVERY_MAX, () -> world.servers.stream().allMatch(Server::isReady));
        insist("insert", Statements::rewriteSource);
        insist("replace", clients::create);
    }

    private void recover() {
        if (referee.isAnyDestroyed(referee.filesOf(world.consensus.truth(), ""))
                && !world.within(RECOVERY_MAX, () -> clients.send("insert", Statements::rewriteSource))) {
            // Machines that have lost the last copy of a file take no new ones, until their disks are back or what is
            // lost is dropped. Too few others are left, so the user does as the refusal says.
            Set<String> replacements = MembershipRules.displacers(world.consensus.truth());
            world.check(
                    Member.allIn(world.consensus.truth()).stream()
                            .filter(Member::takesWork)
                            .allMatch(member -> replacements.contains(member.id())),
                    "Writes are refused, though a node that stores files still has its first disk");
            world.count("lost nearly all disks");
            if (Models.find(world.consensus.truth(), Statements.MODEL).isPresent()) {
                insist("stop", Statements::stop);
            }
            awaitIdle();
            insist("drop", Statements::dropEverything);
            insist("insert", Statements::rewriteSource);
        }
        if (referee.isAnyDestroyed(referee.filesOf(world.consensus.truth(), "job/", "recipe/", "model/", "table/"))) {
            // More disks were lost than a table has copies. A job must end by itself, and only the user can go on from
            // there.
            world.count("lost source");
            awaitIdle();
            insist("insert", Statements::rewriteSource);
            insist("replace", clients::create);
        }
        awaitIdle();
        if (Models.find(world.consensus.truth(), Statements.MODEL).isEmpty()) {
            insist("replace", clients::create);
        }
        long target = clients.latestVersion() + 3;
        insist("train", statements -> statements.train(new TrainRequest.ToVersion(target), 0, 0));
        awaitIdle();
        if (Jobs.all(world.consensus.truth())
                .getLast()
                .ending()
                .orElseThrow()
                .error()
                .isEmpty()) {
            insist("read", clients::read);
        }
        world.check(
                world.within(RECOVERY_MAX, () -> garbage().isEmpty()),
                "These files are never collected: %s",
                garbage());
    }

    private void awaitIdle() {
        boolean idle = world.within(
                RECOVERY_MAX, () -> Jobs.all(world.consensus.truth()).stream().noneMatch(Job::isActive));
        world.check(idle, "A job does not end after the faults have");
    }

    private void insist(String name, Consumer<Statements> statement) {
        world.check(
                world.within(RECOVERY_MAX, () -> clients.send(name, statement)), "'%s' fails without a fault", name);
    }

    /** While a live manifest is lost, nobody can know what it listed, so nothing as old as it may be collected. */
    private List<String> garbage() {
        world.check(
                world.consensus.truth().scan(JobDrawings.PREFIX).isEmpty(), "What a job has drawn outlasts the job");
        Set<String> alive = referee.filesOf(world.consensus.truth(), "");
        if (referee.isAnyDestroyed(alive)) {
            return List.of();
        }
        return world.servers.stream()
                .flatMap(server -> server.disk.names().stream())
                .filter(file -> !alive.contains(file))
                .toList();
    }
}
