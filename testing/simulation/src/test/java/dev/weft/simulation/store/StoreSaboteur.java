package dev.weft.simulation.store;

import dev.weft.cluster.membership.Member;
import dev.weft.simulation.machine.SimulatedDisk;
import dev.weft.simulation.store.StoreWorld.Node;
import dev.weft.store.FileRef;
import io.airlift.log.Logger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Causes faults. It destroys copies only within what the store promises to survive: one loss at a time for each file. */
final class StoreSaboteur {
    enum Fault {
        KILL,
        POWER_LOSS,
        POWER_LOSS_EVERYWHERE,
        PAUSE,
        PARTITION,
        ONE_WAY_PARTITION,
        NEW_LEADER,
        FULL_DISK,
        FAILED_SYNC,
        FLIPPED_BIT,
        OLD_DISK,
        LOST_DISK,
        NEW_NODE,
        DRAIN
    }

    private static final Logger log = Logger.get(StoreSaboteur.class);

    private final StoreWorld world;
    private final StoreLedger ledger;
    private final Map<Node, SimulatedDisk> backups = new HashMap<>();

    StoreSaboteur(StoreWorld world, StoreLedger ledger) {
        this.world = world;
        this.ledger = ledger;
    }

    void strike() {
        Fault fault = world.any(List.of(Fault.values()));
        Node node = world.any(world.nodes);
        backups.computeIfAbsent(node, _ -> node.disk.backUp());
        if (cause(fault, node, world.any(List.of(3, 20, 150)))) {
            world.count(fault.name());
            log.info("At %d ms: %s of %s", world.now() / 1_000_000, fault, node.member.id());
        }
    }

    private boolean cause(Fault fault, Node node, int secondsMax) {
        switch (fault) {
            case KILL -> restart(node, secondsMax, false);
            case POWER_LOSS -> restart(node, secondsMax, true);
            case POWER_LOSS_EVERYWHERE -> world.nodes.forEach(each -> restart(each, 10, true));
            case PAUSE -> node.boot.life.pausedUntil = world.within(secondsMax);
            case PARTITION -> node.cutOffUntil = world.within(secondsMax);
            case ONE_WAY_PARTITION -> node.deafUntil = world.within(secondsMax);
            case NEW_LEADER -> {
                world.deposed = world.leader;
                world.leader = world.any(world.nodes.stream()
                        .filter(each -> each.member.gateway())
                        .toList());
                after(secondsMax, () -> world.deposed = null);
            }
            case FULL_DISK -> {
                SimulatedDisk disk = node.disk;
                disk.full = true;
                after(secondsMax, () -> disk.full = false);
            }
            case FAILED_SYNC -> node.disk.failNextSync = true;
            case FLIPPED_BIT -> {
                return flipBit(node);
            }
            case OLD_DISK -> {
                return bringBackOldDisk(node, secondsMax);
            }
            case LOST_DISK -> {
                return replaceDisk(node);
            }
            case NEW_NODE ->
                world.add(world.random.nextInt(3) == 0 ? node.member.machine() : world.newName("m"), false, true);
            case DRAIN -> {
                return drain(node);
            }
        }
        return true;
    }

    private void restart(Node node, int secondsMax, boolean powerLoss) {
        node.boot.close();
        if (powerLoss) {
            node.disk.losePower();
        }
        after(secondsMax, () -> {
            if (world.nodes.contains(node) && !node.running()) {
                world.start(node);
            }
        });
    }

    private boolean flipBit(Node node) {
        List<FileRef> held = ledger.owed().stream()
                .filter(file -> file.size() > 0 && node.disk.keepsSafely(file.toString()))
                .toList();
        if (held.isEmpty()) {
            return false;
        }
        FileRef file = world.any(held);
        if (!canSpare(file::equals)) {
            return false;
        }
        node.disk.flipBit(file.toString(), world.random.nextInt((int) file.size()));
        return true;
    }

    private boolean bringBackOldDisk(Node node, int secondsMax) {
        if (!canSpare(_ -> true)) {
            return false;
        }
        node.disk = backups.remove(node);
        restart(node, secondsMax, false);
        return true;
    }

    private boolean replaceDisk(Node node) {
        if (!canSpare(_ -> true)) {
            return false;
        }
        world.remove(node);
        Node successor = world.add(node.member.machine(), node.member.gateway(), node.member.computes());
        world.leader = world.leader == node ? successor : world.leader;
        return true;
    }

    private boolean drain(Node node) {
        long machinesLeft = Member.allIn(world.truth()).stream()
                .filter(member -> member.takesWork() && !member.id().equals(node.member.id()))
                .map(Member::machine)
                .distinct()
                .count();
        if (machinesLeft < 2) {
            return false;
        }
        world.record(node.member.withState(Member.State.DRAINING));
        return true;
    }

    /** Whether every file has a second copy that is safe. */
    private boolean canSpare(Predicate<FileRef> hit) {
        return ledger.owed().stream()
                .filter(hit)
                .allMatch(file -> ledger.safeCopies(file).stream()
                                .map(copy -> copy.member.machine())
                                .distinct()
                                .count()
                        >= 2);
    }

    private void after(int secondsMax, Runnable action) {
        world.scheduler.spawn(world.ether, () -> {
            world.sleepUpTo(secondsMax);
            action.run();
        });
    }
}
