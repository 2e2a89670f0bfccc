package dev.weft.cluster.raft;

import com.google.common.collect.Maps;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.raft.panel.Quorum.Word;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One run of the model under faults that are drawn from a seed. Every commit and read is judged as it happens. Afterwards the
 * faults end, and the cluster must serve again: whole, then after a gateway and a worker fail together, and then after another
 * gateway restarts.
 */
final class WitnessSchedule {
    private static final int FAULTY_TICKS = 1500;
    private static final int PHASE_TICKS_MAX = 130;
    private static final int PATIENCE = 3000;
    private static final int SNAPSHOTS_KEPT = 3;

    /** An assumption that a schedule breaks, to show that it is needed. */
    enum Breach {
        NONE,
        /** Harmless while no gateway is resumed, and none is in such a schedule. */
        WITNESSES_ARE_PUT_BACK_TOO,
        RESUMED_WITHOUT_A_BINDING_PANEL,
        MOST_GATEWAYS_FORGET,
        /** Harmless. There are several gateways and three workers or more, of which none drains and only the first loses its disk. */
        MOST_GATEWAYS_FORGET_UNDER_A_BINDING_PANEL,
        /** Harmless. There are five gateways and one or two workers, which do not drain, and one gateway forgets at a time. */
        RESUMED_BESIDE_A_SIXTH_VOTE,
        /** Harmless. The same with two workers, where two gateways forget at a time. */
        TWO_RESUMED_BESIDE_A_PAIR,
        /** Harmless. There are two workers at first, which keep their disks and do not drain, and no gateway is resumed. */
        MOST_ON_OLD_DISKS_BESIDE_A_PAIR,
        /** Harmless. As under a binding panel, but any worker may lose its disk once the last newcomer has joined. */
        MOST_FORGET_AS_SEATS_ARE_REPLACED,
        /** Harmless. As under a binding panel, but the first worker is resumed or put back too, and no odd panel gets named. */
        A_WITNESS_OF_AN_EVEN_PANEL_FORGETS_TOO,
        A_WITNESS_OF_AN_ODD_PANEL_FORGETS_TOO,
        /** Harmless. There are three gateways and at first at most one worker, and a gateway often stops in order before it starts. */
        ORDERLY_STOPS;

        boolean letsMostForgetUnderABindingPanel() {
            return this == MOST_GATEWAYS_FORGET_UNDER_A_BINDING_PANEL || replacesSeats() || letsAWitnessForget();
        }

        boolean replacesSeats() {
            return this == MOST_FORGET_AS_SEATS_ARE_REPLACED;
        }

        boolean letsAWitnessForget() {
            return this == A_WITNESS_OF_AN_EVEN_PANEL_FORGETS_TOO || this == A_WITNESS_OF_AN_ODD_PANEL_FORGETS_TOO;
        }

        boolean resumesAmongFive() {
            return this == RESUMED_BESIDE_A_SIXTH_VOTE || this == TWO_RESUMED_BESIDE_A_PAIR;
        }
    }

    private enum Fault {
        RESTART,
        CRASH,
        PAUSE,
        WAKE_GATEWAYS,
        CUT_OFF_GATEWAY,
        PARTITION,
        HEAL,
        SNAPSHOT,
        RESUME,
        OLD_DISK,
        EMPTY_DISK,
        STOP_WORKER,
        WAKE_WORKERS,
        WORKER_LOSES_DISK,
        DRAIN_WORKER,
        ADD_WORKER
    }

    /** What a gateway may have forgotten: it is sound again once it has committed something later than all this. */
    private record Lapse(long term, long change) {}

    private final Random random;
    private final Breach breach;
    private final ModelWorld world;
    private final Map<ModelGateway, List<ModelMemory>> snapshots = new HashMap<>();
    private final Map<ModelGateway, Lapse> lapses = new HashMap<>();
    private final List<Fault> faults = new ArrayList<>();
    private Optional<Hardship> hardship = Optional.empty();
    private Optional<Outages> outages = Optional.empty();
    private boolean mostHaveForgotten;

    private WitnessSchedule(long seed, Plant plant, Breach breach) {
        this.random = new Random(new SplittableRandom(seed).nextLong());
        this.breach = breach;
        world = switch (breach) {
            case MOST_GATEWAYS_FORGET_UNDER_A_BINDING_PANEL ->
                new ModelWorld(random, plant, pick(List.of(3, 3, 5)), pick(List.of(3, 3, 4, 5, 7)));
            case RESUMED_BESIDE_A_SIXTH_VOTE -> new ModelWorld(random, plant, 5, pick(List.of(1, 2)));
            case ORDERLY_STOPS -> new ModelWorld(random, plant, 3, pick(List.of(0, 0, 0, 1)));
            case TWO_RESUMED_BESIDE_A_PAIR -> new ModelWorld(random, plant, 5, 2);
            case MOST_ON_OLD_DISKS_BESIDE_A_PAIR -> new ModelWorld(random, plant, pick(List.of(3, 3, 5)), 2);
            case MOST_FORGET_AS_SEATS_ARE_REPLACED, A_WITNESS_OF_AN_ODD_PANEL_FORGETS_TOO ->
                new ModelWorld(random, plant, pick(List.of(3, 3, 5)), pick(List.of(3, 3, 5)));
            case A_WITNESS_OF_AN_EVEN_PANEL_FORGETS_TOO ->
                new ModelWorld(random, plant, pick(List.of(3, 3, 5)), pick(List.of(4, 4, 6, 8)));
            default ->
                new ModelWorld(
                        random,
                        plant,
                        pick(List.of(1, 3, 3, 3, 3, 3, 3, 5, 5)),
                        pick(List.of(0, 1, 1, 2, 3, 3, 4, 4, 5, 7)));
        };
        world.gateways.forEach(gateway -> snapshots.put(gateway, new ArrayList<>()));
        // Each schedule has much of some faults and none of others, which reaches further than a little of each.
        for (Fault fault : Fault.values()) {
            boolean needed = List.of(Fault.WAKE_GATEWAYS, Fault.HEAL, Fault.SNAPSHOT, Fault.WAKE_WORKERS)
                    .contains(fault);
            for (int weight = pick(needed ? List.of(1, 2, 4) : List.of(0, 0, 1, 4)); weight > 0; weight--) {
                faults.add(fault);
            }
        }
        if (breach.letsMostForgetUnderABindingPanel()
                || breach.resumesAmongFive()
                || breach == Breach.MOST_ON_OLD_DISKS_BESIDE_A_PAIR) {
            faults.removeIf(fault -> fault == Fault.DRAIN_WORKER);
        }
        if (breach.replacesSeats()) {
            faults.addAll(Collections.nCopies(12, Fault.WORKER_LOSES_DISK));
        }
        if (breach == Breach.A_WITNESS_OF_AN_EVEN_PANEL_FORGETS_TOO) {
            world.keeperNames = panel -> panel.seats().size() % 2 == 0;
        }
    }

    static Map<String, Integer> run(long seed, Plant plant, Breach breach) {
        WitnessSchedule schedule = new WitnessSchedule(seed, plant, breach);
        schedule.run();
        return schedule.world.events;
    }

    /** The same among racks, with slow and failed disks under the witnesses, and with recoveries. */
    static Map<String, Integer> runInHardship(long seed, Plant plant) {
        WitnessSchedule schedule = new WitnessSchedule(seed, plant, Breach.NONE);
        schedule.hardship = Optional.of(new Hardship(schedule.world));
        schedule.run();
        return schedule.world.events;
    }

    /** The same with cuts between particular nodes and a leader that misjudges, and then under the manual's rule of liveness. */
    static Map<String, Integer> runWithOutages(long seed, Plant plant, Breach breach) {
        WitnessSchedule schedule = new WitnessSchedule(seed, plant, breach);
        schedule.outages = Optional.of(new Outages(schedule.world)).filter(_ -> schedule.world.gateways.size() > 1);
        schedule.run();
        return schedule.world.events;
    }

    private void run() {
        awaitService("at first");
        world.lossRate = pick(List.of(0.0, 0.0, 0.03, 0.15));
        world.lateRate = pick(List.of(0.0, 0.03, 0.15));
        world.writeRate = pick(List.of(0.02, 0.1, 0.4));
        world.leadersGiveUp = random.nextBoolean();
        world.keeperRate = pick(List.of(0.25, 0.02, 0.005));
        if (random.nextInt(3) == 0) {
            strikeAtRandom();
        } else {
            strikeInPhases();
        }
        world.leadersGiveUp = true;
        world.keeperRate = 0.25;
        world.keeperNames = _ -> true;
        world.lossRate = 0;
        world.lateRate = 0;
        world.writeRate = 0.1;
        Stream.of(Fault.HEAL, Fault.WAKE_GATEWAYS, Fault.WAKE_WORKERS).forEach(this::strike);
        hardship.ifPresent(Hardship::mendDisks);
        outages.ifPresent(Outages::mend);
        if (hardship.filter(Hardship::mayLoseAllWorkersAndSomeGateways).isPresent()) {
            if (!serves()) {
                new ModelOperator(world).recoverUntil(this::serves);
            }
            return;
        }
        if (!serves() && mayStop()) {
            world.note(world.gateways.getFirst(), "needs the operator");
            new ModelOperator(world).recoverUntil(this::serves);
            return;
        }
        awaitService("after the faults");
        if (outages.isPresent()) {
            outages.get().pileUp();
        } else if (world.gateways.size() > 1) {
            hardship.ifPresentOrElse(Hardship::loseTheLeaderBesideSlowDisks, this::loseAMinorityAndRestartAnother);
        }
    }

    private void strikeAtRandom() {
        double faultRate = pick(List.of(0.03, 0.08, 0.2));
        for (int tick = 0; tick < FAULTY_TICKS; tick++) {
            tick();
            if (random.nextDouble() < faultRate) {
                strike(pick(faults));
            }
        }
    }

    /**
     * In each phase another bare majority is left to itself, with some of the workers, and the gateways that it shares with
     * the one before may forget. A phase ends just after something has happened, when only some have heard of it.
     */
    private void strikeInPhases() {
        List<ModelGateway> culprits = new ArrayList<>(world.gateways);
        Collections.shuffle(culprits, random);
        int count = switch (breach) {
            case NONE,
                    ORDERLY_STOPS,
                    WITNESSES_ARE_PUT_BACK_TOO,
                    RESUMED_WITHOUT_A_BINDING_PANEL,
                    MOST_GATEWAYS_FORGET,
                    TWO_RESUMED_BESIDE_A_PAIR -> culprits.size() / 2;
            case RESUMED_BESIDE_A_SIXTH_VOTE -> 1;
            default -> culprits.size() - random.nextInt(2);
        };
        culprits.subList(count, culprits.size()).clear();
        double workersReached = pick(List.of(0.5, 0.7, 1.0));
        double forgetRate = pick(List.of(0.2, 0.6));
        Fault lapse = world.workers.size() < 3 && !breach.resumesAmongFive()
                ? Fault.OLD_DISK
                : pick(List.of(Fault.RESUME, Fault.RESUME, Fault.OLD_DISK));
        for (long end = world.now + FAULTY_TICKS; world.now < end; ) {
            List<ModelGateway> others = new ArrayList<>(world.gateways);
            others.removeIf(gateway -> culprits.contains(gateway) && random.nextInt(5) > 0);
            Collections.shuffle(others, random);
            List<ModelGateway> away = others.subList(0, Math.min(others.size(), world.gateways.size() / 2));
            world.gateways.forEach(gateway -> gateway.side = away.contains(gateway) ? 1 : 0);
            world.workers.forEach(worker -> worker.side = random.nextDouble() < workersReached ? 0 : 1);
            world.note(world.gateways.getFirst(), "began a phase");
            for (ModelGateway culprit : culprits) {
                if (random.nextDouble() < forgetRate) {
                    forget(culprit, lapse);
                }
                takeSnapshot(culprit);
            }
            if (random.nextInt(4) == 0) {
                strike(pick(faults));
            }
            if (random.nextInt(6) == 0) {
                strike(Fault.HEAL);
            }
            awaitNews(pick(List.of(0, 1, 1, 2, 3, 5, 10)));
            for (int tick = random.nextInt(6); tick > 0; tick--) {
                tick();
            }
        }
    }

    private void awaitNews(int count) {
        long wanted = world.news + count;
        for (int tick = 0; tick < PHASE_TICKS_MAX && world.news < wanted; tick++) {
            tick();
        }
    }

    private void tick() {
        world.tick();
        hardship.ifPresent(Hardship::tick);
        outages.ifPresent(Outages::tick);
        lapses.entrySet().removeIf(lapse -> hasCaughtUp(lapse.getKey(), lapse.getValue()));
    }

    private void loseAMinorityAndRestartAnother() {
        while (world.gateways.stream().filter(ModelNode::runs).count() > world.gateways.size() / 2 + 1) {
            stop(pick(world.gateways));
        }
        if (!world.workers.isEmpty()) {
            stop(pick(world.workers));
        }
        if (lacksTheSixthVote()) {
            demandAStop();
            world.workers.forEach(worker -> worker.up = true);
        }
        awaitService("after the loss of a minority of the gateways and a worker");
        boolean inOrder = breach == Breach.ORDERLY_STOPS && world.workers.isEmpty();
        if (inOrder || world.workers.stream().anyMatch(worker -> worker.up && !worker.draining)) {
            ModelGateway restarted =
                    pick(world.gateways.stream().filter(ModelNode::runs).toList());
            if (inOrder) {
                restarted.stopInOrder();
                restarted.up = true;
            }
            restarted.memory = restarted.memory.boot();
            awaitService("after a restart while a minority is down");
        }
    }

    private boolean lacksTheSixthVote() {
        return world.gateways.size() == 5
                && !all(one -> !one.up
                        || one.panels().stream()
                                .allMatch(panel -> panel.binds()
                                        || panel.seats().stream().allMatch(seat -> world.worker(seat).up)));
    }

    /** Messages that were under way may still confirm something. */
    private void demandAStop() {
        long settled = world.now + PHASE_TICKS_MAX;
        world.runUntil(() -> world.now == settled);
        int confirmed = world.confirmed.size();
        int reads = world.events.get("read");
        world.runUntil(() -> world.now == settled + 2 * PHASE_TICKS_MAX);
        if (world.confirmed.size() > confirmed || world.events.get("read") > reads) {
            throw new AssertionError("Three of six serve, or four of seven");
        }
        world.note(world.gateways.getFirst(), "stopped without four of six");
    }

    /** Two branches of a resumed leader may stop the catalog if the witnesses are split or one has lost its disk, or if two gateways forgot at once. So does a witnessed entry that all have forgotten. */
    private boolean mayStop() {
        boolean forked = !all(one -> all(other -> !one.memory.log.forksFrom(other.memory.log.lastEntry())));
        boolean witnessesRemember = all(one -> new Quorum(world.voters, one.panels())
                .seats().stream().allMatch(seat -> world.worker(seat).seat().equals(seat)));
        boolean witnessesRefuseAll = all(one -> !couldBeElected(one));
        if (mostHaveForgotten && (forked || witnessesRefuseAll)) {
            return true;
        }
        // The holders of a false branch have dropped it, so to the witnesses that saw it all gateways seem to have
        // forgotten.
        if (!forked
                && witnessesRefuseAll
                && world.events.containsKey("resumed as a leader")
                && world.events.containsKey("dropped its unconfirmed entries")) {
            world.note(world.gateways.getFirst(), "stopped after a dropped branch");
            return !all(one -> !one.memory.log.holds(world.confirmed.getLast().id()));
        }
        return forked && (!witnessesRemember || lapses.size() > 1 || !all(this::witnessesAgreeOn));
    }

    /** Gateways that rejoin wait for the newest log. What a minority of its seats or a retired witness has seen excuses no stop. */
    private boolean couldBeElected(ModelGateway gateway) {
        ModelLog log = gateway.memory.log;
        Quorum quorum = new Quorum(world.voters, gateway.panels());
        boolean newest = all(other -> log.covers(other.memory.log.lastEntry()));
        Map<Seat, Word> words = Maps.asMap(quorum.seats(), seat -> {
            ModelWorker worker = world.worker(seat);
            return worker.recall(seat).wordOn(log, seen -> log.covers(seen.last()));
        });
        // A pair that is heard at a start must not object.
        boolean heardAtAStart =
                world.gateways.stream().filter(one -> !one.memory.caughtUp()).count() > world.gateways.size() / 2;
        return newest
                && quorum.isMet(world.voters.all(), words)
                && !(heardAtAStart
                        && gateway.panels().stream()
                                .filter(Panel::isPair)
                                .flatMap(panel -> panel.seats().stream())
                                .anyMatch(seat -> words.get(seat) == Word.OBJECTS));
    }

    private boolean witnessesAgreeOn(ModelGateway gateway) {
        ModelLog log = gateway.memory.log;
        List<EntryId> seen = world.workers.stream().map(ModelWorker::lastSeen).toList();
        return seen.stream().noneMatch(log::forksFrom)
                || seen.stream().noneMatch(entry -> entry.index() > gateway.memory.commit && log.holds(entry));
    }

    private void awaitService(String when) {
        if (!serves()) {
            throw new AssertionError("The catalog does not serve %s: %s"
                    .formatted(
                            when,
                            world.gateways.stream().map(ModelGateway::describe).toList()));
        }
    }

    /** Waits for a read, and until all that run have kept up with enough new entries for the panel to have settled. */
    private boolean serves() {
        int reads = world.events.getOrDefault("read", 0);
        long since = world.confirmed.size();
        for (int tick = 0; tick < PATIENCE; tick++) {
            world.tick();
            long confirmed = world.confirmed.size();
            if (!all(gateway -> !gateway.up || (gateway.memory.caughtUp() && gateway.memory.commit >= confirmed - 5))) {
                since = confirmed;
            } else if (confirmed >= since + 15 && world.events.getOrDefault("read", 0) > reads) {
                return true;
            }
        }
        return false;
    }

    private void strike(Fault fault) {
        // Half of the faults are aimed at whoever leads, or is a witness.
        ModelGateway gateway = random.nextBoolean()
                ? pick(world.gateways)
                : world.gateways.stream()
                        .filter(one -> one.memory.leads)
                        .findFirst()
                        .orElse(pick(world.gateways));
        switch (fault) {
            case RESTART -> start(gateway, gateway.memory.boot(), "restarted");
            case CRASH -> stop(gateway);
            case PAUSE -> pause(gateway);
            case WAKE_GATEWAYS -> world.gateways.forEach(this::wake);
            case CUT_OFF_GATEWAY -> cutOff(gateway);
            case PARTITION -> partition(2);
            case HEAL -> partition(1);
            case SNAPSHOT -> world.gateways.stream().filter(one -> one.up).forEach(this::takeSnapshot);
            case RESUME, OLD_DISK, EMPTY_DISK -> {
                forget(gateway, fault);
                // To do the most harm, the gateway that is furthest on may be lost at the same moment.
                gateway.others().stream()
                        .max(Comparator.comparing(other -> other.memory.log.last()))
                        .filter(_ -> random.nextInt(3) == 0)
                        .ifPresent(this::cutOff);
            }
            case WAKE_WORKERS -> world.workers.forEach(worker -> worker.up = true);
            case ADD_WORKER -> {
                if (world.workers.size() < 9) {
                    world.addWorker();
                }
            }
            case STOP_WORKER, WORKER_LOSES_DISK, DRAIN_WORKER -> {
                if (!world.workers.isEmpty()) {
                    strike(pick(world.workers), fault);
                }
            }
        }
    }

    private void strike(ModelWorker worker, Fault fault) {
        if (fault == Fault.STOP_WORKER) {
            stop(worker);
        } else if (fault == Fault.DRAIN_WORKER) {
            worker.draining = !worker.draining;
            world.note(worker, "began or ended a drain");
        } else if (mayLoseItsDisk(worker)) {
            worker.loseDisk();
            world.note(worker, "lost what it had witnessed");
        }
    }

    private boolean mayLoseItsDisk(ModelWorker worker) {
        return switch (breach) {
            case MOST_ON_OLD_DISKS_BESIDE_A_PAIR -> false;
            case MOST_FORGET_AS_SEATS_ARE_REPLACED -> world.workers.stream().allMatch(ModelWorker::hasJoined);
            default -> !breach.letsMostForgetUnderABindingPanel() || worker.equals(world.workers.getFirst());
        };
    }

    private void forget(ModelGateway gateway, Fault drawn) {
        boolean withWitnesses = breach == Breach.WITNESSES_ARE_PUT_BACK_TOO;
        boolean resumesNone = withWitnesses || breach == Breach.MOST_ON_OLD_DISKS_BESIDE_A_PAIR;
        Fault fault = resumesNone && drawn == Fault.RESUME ? Fault.OLD_DISK : drawn;
        List<ModelMemory> taken = snapshots.get(gateway);
        boolean minority = lapses.containsKey(gateway) || lapses.size() < world.gateways.size() / 2;
        // Every gateway has heard of a panel that binds, and none that does not has been named since.
        long heardByAll = world.gateways.stream()
                .mapToLong(one -> one.memory.commit)
                .min()
                .orElseThrow();
        boolean bound = all(one -> one.memory.log.panels(heardByAll).stream().allMatch(Panel::binds));
        boolean allowed = switch (breach) {
            case NONE, ORDERLY_STOPS, WITNESSES_ARE_PUT_BACK_TOO -> minority && (bound || fault != Fault.RESUME);
            case RESUMED_WITHOUT_A_BINDING_PANEL -> minority;
            case MOST_GATEWAYS_FORGET -> bound || fault != Fault.RESUME;
            case TWO_RESUMED_BESIDE_A_PAIR -> minority;
            case RESUMED_BESIDE_A_SIXTH_VOTE -> lapses.isEmpty() || lapses.containsKey(gateway);
            // Empty disks and those from before the panel are left to Founding and Hearing, which the model lacks.
            default ->
                (minority && !mostHaveForgotten)
                        || (fault != Fault.EMPTY_DISK
                                && taken.stream()
                                        .flatMap(old -> old.log.panels(old.commit).stream())
                                        .allMatch(panel -> panel.seats().size() > 1));
        };
        if (taken.isEmpty() || !allowed) {
            return;
        }
        mostHaveForgotten |= !minority;
        long term =
                world.gateways.stream().mapToLong(one -> one.memory.term).max().orElseThrow();
        lapses.merge(
                gateway,
                new Lapse(term, world.nextNumber()),
                (before, now) -> new Lapse(Math.max(before.term, now.term), now.change));
        if (withWitnesses) {
            world.workers.stream()
                    .filter(_ -> random.nextInt(4) > 0)
                    .forEach(worker -> worker.restartOnTheCopy(world.now));
        }
        if (breach.letsAWitnessForget()) {
            ModelWorker first = world.workers.getFirst();
            first.resumeFromTheCopy();
            if (random.nextBoolean()) {
                first.restart(world.now);
            }
        }
        ModelMemory old = random.nextBoolean() ? taken.getLast() : pick(taken);
        switch (fault) {
            case RESUME -> start(gateway, old.copy(), old.leads ? "resumed as a leader" : "resumed");
            case OLD_DISK -> start(gateway, old.boot(), "put back to an old disk");
            default -> start(gateway, new ModelMemory(), "started on an empty disk");
        }
    }

    private static boolean hasCaughtUp(ModelGateway gateway, Lapse lapse) {
        ModelMemory memory = gateway.memory;
        if (memory.commit < 0 || !memory.caughtUp()) {
            return false;
        }
        ModelLog.Entry committed = memory.log.entries().get((int) memory.commit);
        return committed.change() > lapse.change && committed.id().term() >= lapse.term;
    }

    private void takeSnapshot(ModelGateway gateway) {
        List<ModelMemory> taken = snapshots.get(gateway);
        taken.add(gateway.memory.copy());
        world.workers.forEach(ModelWorker::copyDisk);
        if (taken.size() > SNAPSHOTS_KEPT) {
            taken.remove(random.nextInt(SNAPSHOTS_KEPT));
        }
    }

    private void start(ModelGateway gateway, ModelMemory memory, String how) {
        if (breach == Breach.ORDERLY_STOPS && memory != gateway.memory && random.nextInt(3) > 0) {
            gateway.stopInOrder();
        }
        gateway.memory = memory;
        gateway.up = true;
        gateway.paused = false;
        world.note(gateway, how);
    }

    private void wake(ModelGateway gateway) {
        if (!gateway.runs()) {
            start(gateway, gateway.up ? gateway.memory : gateway.memory.boot(), "came back");
        }
    }

    private void stop(ModelNode node) {
        node.up = false;
        world.note(node, "crashed");
    }

    private void pause(ModelNode node) {
        node.paused = true;
        world.note(node, "paused");
    }

    private void cutOff(ModelGateway gateway) {
        world.gateways.forEach(one -> one.side = one.equals(gateway) ? 1 : 0);
        boolean withWorkers = random.nextInt(3) == 0;
        world.workers.forEach(worker -> worker.side = withWorkers ? random.nextInt(2) : 0);
        world.note(gateway, "cut off");
    }

    private void partition(int sides) {
        Stream.concat(world.gateways.stream(), world.workers.stream())
                .forEach(node -> node.side = random.nextInt(sides));
        world.note(world.gateways.getFirst(), sides == 1 ? "healed" : "partitioned");
    }

    private boolean all(Predicate<ModelGateway> condition) {
        return world.gateways.stream().allMatch(condition);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
