package dev.weft.cluster.raft;

import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a {@link WitnessSchedule} can have on top of its faults: cuts between particular nodes, a leader with a wrong view of who lives,
 * and failed disks. Afterwards such faults pile up with deaths and restarts, and a commit must follow whenever the {@link Manual} says so.
 */
final class Outages {
    private static final int EPISODES = 3;
    private static final int FAULTS_MAX = 8;
    private static final int UNSEEN_TICKS_MAX = 60;
    private static final int SETTLING_TICKS = 120;
    private static final int PATIENCE = 1200;

    private enum Fault {
        KILL_GATEWAY,
        START_GATEWAY,
        RESTART_GATEWAY,
        START_ONE_GATEWAY_AS_ANOTHER_DIES,
        KILL_WORKER,
        KILL_WORKERS,
        START_WORKERS,
        KILL_WORKERS_AND_START_SOME,
        CUT_LINK,
        CUT_FROM_WORKERS,
        HEAL_LINKS,
        MISJUDGE_WORKERS,
        FAIL_DISK
    }

    private final ModelWorld world;
    private Set<ModelNode> lastServing = Set.of();

    Outages(ModelWorld world) {
        this.world = world;
    }

    void tick() {
        if (world.random.nextInt(40) == 0) {
            strike(pick(List.of(
                    Fault.CUT_LINK,
                    Fault.CUT_FROM_WORKERS,
                    Fault.HEAL_LINKS,
                    Fault.HEAL_LINKS,
                    Fault.MISJUDGE_WORKERS,
                    Fault.FAIL_DISK)));
        }
    }

    void mend() {
        world.cuts.clear();
        world.workers.forEach(worker -> worker.diskFails = false);
    }

    void pileUp() {
        world.keeperKnows = true;
        for (int episode = 0; episode < EPISODES; episode++) {
            mend();
            world.gateways.forEach(this::start);
            world.workers.forEach(this::start);
            judge();
            List<Fault> faults = Stream.generate(() -> pick(List.of(Fault.values())))
                    .limit(2 + world.random.nextInt(6))
                    .toList();
            for (int left = 1 + world.random.nextInt(FAULTS_MAX); left > 0; left--) {
                Fault fault = pick(faults);
                world.note(world.gateways.getFirst(), "met " + fault);
                strike(fault);
                if (left > 1 && world.random.nextInt(3) == 0) {
                    pass(world.random.nextInt(ModelGateway.WINDOW));
                } else {
                    judge();
                }
            }
        }
    }

    private void judge() {
        boolean promised = new Manual(world, lastServing).promisesService();
        // A commit may come just before the leader makes a mistake.
        if (serves(promised ? PATIENCE : 2 * SETTLING_TICKS) && settles(promised ? PATIENCE : SETTLING_TICKS)) {
            ModelGateway leader = leader();
            lastServing = Stream.concat(
                            world.gateways.stream().filter(one -> one.memory.caughtUp()),
                            world.workers.stream().filter(one -> !one.diskFails))
                    .filter(leader::reaches)
                    .collect(toSet());
            world.note(leader, promised ? "served as promised" : "served beyond the promise");
        } else if (promised) {
            throw new AssertionError("The nodes that the manual names are up, and no commit follows: %s %s, cut %s"
                    .formatted(
                            world.gateways.stream().map(ModelGateway::describe).toList(),
                            world.workers.stream()
                                    .filter(worker -> worker.up && !worker.diskFails)
                                    .toList(),
                            world.cuts));
        } else {
            world.note(world.gateways.getFirst(), "stopped as the manual allows");
        }
    }

    private boolean settles(int patience) {
        pass(SETTLING_TICKS);
        return serves(patience);
    }

    /** Waits for a read, and for the commit of a change that is made from now on. */
    private boolean serves(int patience) {
        long since = world.nextNumber();
        int reads = world.events.get("read");
        for (int tick = 0; tick < patience; tick++) {
            world.tick();
            if (world.confirmed.getLast().change() > since && world.events.get("read") > reads) {
                return true;
            }
        }
        return false;
    }

    private void strike(Fault fault) {
        ModelGateway gateway = world.random.nextBoolean() ? leader() : pick(world.gateways);
        List<ModelWorker> one = world.workers.isEmpty() ? List.of() : List.of(pick(world.workers));
        List<ModelWorker> some =
                world.workers.stream().filter(_ -> world.random.nextInt(3) > 0).toList();
        switch (fault) {
            case KILL_GATEWAY -> gateway.up = false;
            case START_GATEWAY ->
                world.gateways.stream().filter(other -> !other.up).findFirst().ifPresent(this::start);
            case RESTART_GATEWAY -> {
                gateway.up = false;
                start(gateway);
            }
            case START_ONE_GATEWAY_AS_ANOTHER_DIES -> {
                strike(Fault.START_GATEWAY);
                gateway.up = false;
            }
            case KILL_WORKERS_AND_START_SOME -> {
                strike(Fault.KILL_WORKERS);
                strike(Fault.START_WORKERS);
            }
            case KILL_WORKER -> one.forEach(worker -> worker.up = false);
            case KILL_WORKERS -> some.forEach(worker -> worker.up = false);
            case START_WORKERS -> some.forEach(this::start);
            case CUT_LINK ->
                world.cuts.add(Set.of(
                        gateway,
                        pick(Stream.concat(gateway.others().stream(), one.stream())
                                .toList())));
            case CUT_FROM_WORKERS -> some.forEach(worker -> world.cuts.add(Set.of(gateway, worker)));
            case HEAL_LINKS -> world.cuts.clear();
            case MISJUDGE_WORKERS -> some.forEach(this::hide);
            case FAIL_DISK -> one.forEach(worker -> worker.diskFails = !worker.diskFails);
        }
    }

    private void start(ModelGateway gateway) {
        if (!gateway.up) {
            gateway.memory = gateway.memory.boot();
            gateway.up = true;
        }
    }

    private void start(ModelWorker worker) {
        if (!worker.up) {
            worker.restart(world.now);
            worker.up = true;
            hide(worker);
        }
    }

    private void hide(ModelWorker worker) {
        worker.unseenUntil = world.now + world.random.nextInt(UNSEEN_TICKS_MAX);
    }

    private ModelGateway leader() {
        return world.gateways.stream()
                .filter(one -> one.up && one.memory.leads)
                .max(Comparator.comparingLong(one -> one.memory.term))
                .orElse(world.gateways.getFirst());
    }

    private void pass(int ticks) {
        long end = world.now + ticks;
        world.runUntil(() -> world.now == end);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(world.random.nextInt(choices.size()));
    }
}
