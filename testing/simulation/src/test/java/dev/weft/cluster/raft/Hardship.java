package dev.weft.cluster.raft;

import java.util.List;
import java.util.stream.Stream;

/** What a {@link WitnessSchedule} can have on top of its faults: racks, slow and failed disks, and losses that need a recovery. */
final class Hardship {
    private static final int RACKS = 3;
    private static final int PATIENCE = 20_000;

    private final ModelWorld world;

    Hardship(ModelWorld world) {
        this.world = world;
        world.gateways.forEach(gateway -> gateway.rack = "r" + world.gateways.indexOf(gateway) % RACKS);
        world.workers.forEach(worker -> worker.rack = "r" + world.random.nextInt(RACKS));
    }

    void tick() {
        if (!world.workers.isEmpty() && world.random.nextInt(50) == 0) {
            ModelWorker worker = world.workers.get(world.random.nextInt(world.workers.size()));
            switch (world.random.nextInt(3)) {
                case 0 -> worker.syncTicks = world.random.nextBoolean() ? slowSync() : 0;
                case 1 -> worker.diskFails = world.random.nextInt(3) == 0;
                default -> worker.restart(world.now);
            }
        }
    }

    private int slowSync() {
        return ModelGateway.WINDOW + 1 + world.random.nextInt(60);
    }

    void mendDisks() {
        for (ModelWorker worker : world.workers) {
            worker.syncTicks = 0;
            worker.diskFails = false;
        }
    }

    /** Tells whether it did. */
    boolean mayLoseAllWorkersAndSomeGateways() {
        if (world.random.nextBoolean()) {
            return false;
        }
        world.workers.forEach(worker -> worker.up = false);
        for (int lost = world.random.nextInt(world.gateways.size() / 2 + 1); lost > 0; lost--) {
            world.gateways.get(world.random.nextInt(world.gateways.size())).up = false;
        }
        return true;
    }

    /** The leader's whole rack goes with it, if every rack has a worker. */
    void loseTheLeaderBesideSlowDisks() {
        ModelGateway leader = world.gateways.stream()
                .filter(one -> one.memory.leads)
                .findFirst()
                .orElse(world.gateways.getFirst());
        List<String> racks = world.workers.stream()
                .filter(worker -> !worker.draining)
                .map(worker -> worker.rack)
                .toList();
        leader.up = false;
        if (world.gateways.stream().allMatch(gateway -> racks.contains(gateway.rack))) {
            Stream.concat(world.gateways.stream(), world.workers.stream())
                    .filter(node -> node.rack.equals(leader.rack))
                    .forEach(node -> node.up = false);
            world.note(leader, "lost with its rack");
        }
        world.workers.forEach(worker -> worker.syncTicks = slowSync());
        world.writeRate = 0.005;
        int confirmed = world.confirmed.size();
        int reads = world.events.get("read");
        for (long end = world.now + PATIENCE;
                world.confirmed.size() < confirmed + 3 || world.events.get("read") == reads;
                world.tick()) {
            if (world.now == end) {
                throw new AssertionError("The catalog does not serve beside slow witnesses");
            }
        }
    }
}
