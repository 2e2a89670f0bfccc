package dev.weft.simulation.training;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.simulation.training.world.Server;
import dev.weft.simulation.training.world.Traffic;
import dev.weft.simulation.training.world.World;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.model.Models;
import dev.weft.training.version.Versions;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** A night's job on a cluster of one size, with one worker killed on the way, and what each phase cost the nodes. */
final class Growth {
    private static final int GATEWAYS = 3;
    private static final int LAYERS = 12;

    /** What the leading gateway and the busiest worker did in one phase. Processor times are real. */
    record Phase(String name, double seconds, Load gateway, Load worker, double gatewayCpuInBusiestSecond) {}

    record Load(long calls, long bytes, long connections, double cpuSeconds) {
        static Load of(Server server) {
            Traffic traffic = server.traffic;
            return new Load(
                    traffic.calls,
                    traffic.bytes,
                    traffic.connections,
                    server.isRunning() ? server.boot.life.cpuNanos / 1e9 : 0);
        }

        Load since(Load earlier) {
            return new Load(calls - earlier.calls, bytes - earlier.bytes, connections, cpuSeconds - earlier.cpuSeconds);
        }

        Load max(Load other) {
            return new Load(
                    Math.max(calls, other.calls),
                    Math.max(bytes, other.bytes),
                    Math.max(connections, other.connections),
                    Math.max(cpuSeconds, other.cpuSeconds));
        }
    }

    final Map<String, Phase> phases = new LinkedHashMap<>();
    final int workers;

    private final World world = new World(1);

    Growth(int workers) {
        this.workers = workers;
        world.hollow = true;
        // This prints the simulation's log. It is off to keep the output short; turn it on to trace a failure. See
        // journal/simulation.md.
        world.verbose = Boolean.getBoolean("simulation.verbose");
        world.iterationTime = Duration.ofSeconds(8);
        world.run(this::script);
    }

    private void script() {
        for (int index = 0; index < GATEWAYS + workers; index++) {
            world.add("machine-" + index, index < GATEWAYS, index >= GATEWAYS);
        }
        measure(
                "join",
                () -> world.servers.forEach(this::start),
                () -> world.servers.stream().allMatch(Server::isReady));
        measure("settle", () -> {}, after(Duration.ofSeconds(5)));
        measure("idle", () -> {}, after(Duration.ofSeconds(10)));
        measure("start", () -> world.scheduler.spawn(leader().boot.life, this::train), () -> version() >= 1);
        long started = version();
        measure("steady", () -> {}, () -> version() >= started + 8);
        world.check(job().attempt() == 1, "Without a fault, the job took %d attempts", job().attempt());
        long beforeKill = version();
        measure(
                "kill",
                () -> world.servers.get(GATEWAYS + workers / 2).kill(),
                () -> job().attempt() > 1 && version() > beforeKill);
        world.check(job().attempt() == 2, "One kill cost %d attempts", job().attempt() - 1);
        System.out.printf(
                "%d workers: the gateway's bytes by endpoint are %s%n", workers, leader().traffic.bytesByEndpoint);
        System.out.printf(
                "%d workers: the gateway holds %.1f MB of heap, and a worker %.2f MB%n",
                workers,
                heapFreedByKilling(List.of(leader())) / 1e6,
                heapFreedByKilling(world.servers.subList(GATEWAYS, GATEWAYS + workers)) / 1e6 / workers);
    }

    private void start(Server server) {
        server.start();
        server.boot.life.metered = true;
        server.boot.life.pausedUntil = server.gateway ? 0 : world.upTo(Duration.ofSeconds(5));
    }

    /** As many parameters for each node as 6 billion are for 400. */
    private void train() {
        long width = Math.round(Math.sqrt(6e9 * workers / 400 / (LAYERS - 1)) / 128) * 128;
        var statements = new Statements(world, leader().boot);
        statements.rewriteSource();
        statements.createOrReplace(
                Map.of(
                        "label",
                        "y",
                        "hidden",
                        Collections.nCopies(LAYERS, width),
                        "batch_size",
                        8192L,
                        "optimizer",
                        "sgd"),
                256,
                16);
        statements.train(new TrainRequest.Iterations(1_000), 4, workers - workers / 50);
    }

    private void measure(String name, Runnable begin, BooleanSupplier over) {
        Map<Server, Load> before = new HashMap<>();
        world.servers.forEach(server -> before.put(server, Load.of(server)));
        long start = world.now();
        begin.run();
        double busiest = 0;
        while (!over.getAsBoolean()) {
            Load earlier = Load.of(leader());
            world.scheduler.pass(Duration.ofSeconds(1));
            busiest = Math.max(busiest, Load.of(leader()).since(earlier).cpuSeconds);
            world.check(world.now() - start < Duration.ofMinutes(3).toNanos(), "The phase '%s' does not end", name);
        }
        Load worker = world.servers.stream()
                .filter(server -> !server.gateway)
                .map(server -> Load.of(server).since(before.get(server)))
                .reduce(Load::max)
                .orElseThrow();
        Phase phase = new Phase(
                name, (world.now() - start) / 1e9, Load.of(leader()).since(before.get(leader())), worker, busiest);
        phases.put(name, phase);
        System.out.printf(
                "%d workers, %-6s %3.0f s | gateway %s, %.2f s in its busiest second | worker %s%n",
                workers, name, phase.seconds, describe(phase.gateway), busiest, describe(worker));
    }

    private static String describe(Load load) {
        return "%d calls, %.2f MB, %d connections, %.2f s of processor"
                .formatted(load.calls, load.bytes / 1e6, load.connections, load.cpuSeconds);
    }

    private long heapFreedByKilling(List<Server> servers) {
        long before = heapInUse();
        servers.forEach(Server::losePower);
        world.forgetTheDead();
        return before - heapInUse();
    }

    private static long heapInUse() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private BooleanSupplier after(Duration duration) {
        long end = world.now() + duration.toNanos();
        return () -> world.now() >= end;
    }

    private Server leader() {
        return world.consensus.leader().orElse(world.servers.getFirst());
    }

    private Job job() {
        return Jobs.all(world.consensus.truth()).getLast();
    }

    private long version() {
        Snapshot truth = world.consensus.truth();
        return Models.find(truth, Statements.MODEL)
                .map(model -> Versions.latestNumber(truth, model))
                .orElse(-1L);
    }
}
