package dev.weft.simulation.store;

import dev.weft.cluster.catalog.CatalogState;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.MembershipRules;
import dev.weft.simulation.machine.SimulatedDisk;
import dev.weft.simulation.store.StoreWorld.Node;
import dev.weft.store.FileRef;
import dev.weft.store.group.CopyGroup;
import io.airlift.log.Logger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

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
        DRAIN,
        ENDLESS_DRAIN,
        DEAD_DISK,
        MISLAID_DISKS
    }

    private static final Logger log = Logger.get(StoreSaboteur.class);

    private static final String KEPT_TABLE = "kept";
    private static final int LONG_SECONDS_MAX = 1200;

    private final StoreWorld world;
    private final StoreLedger ledger;
    private final Map<Node, SimulatedDisk> backups = new HashMap<>();
    private Optional<Snapshot> oldCatalog = Optional.empty();
    private int awaitedCures;

    StoreSaboteur(StoreWorld world, StoreLedger ledger) {
        this.world = world;
        this.ledger = ledger;
    }

    void strike() {
        if (world.withRecoveries && world.random.nextInt(4) == 0) {
            copyOrRecoverCatalog();
            return;
        }
        if (world.withHardTimes && world.random.nextInt(4) == 0) {
            fillDisksNearly();
            return;
        }
        Fault fault = world.any(List.of(Fault.values()));
        Node node = world.any(world.nodes);
        backups.computeIfAbsent(node, _ -> node.disk.backUp());
        if (cause(fault, node, world.any(List.of(3, 20, 150)))) {
            world.count(fault.name());
            log.info("At %d ms: %s of %s", world.now() / 1_000_000, fault, node.member.id());
        }
    }

    /** Causes an outage of up to twenty minutes, beside which other faults go on. */
    void strikeForLong() {
        Fault fault =
                world.any(List.of(Fault.KILL, Fault.PAUSE, Fault.PARTITION, Fault.FULL_DISK, Fault.MISLAID_DISKS));
        List<Node> victims = fault == Fault.MISLAID_DISKS ? List.of(world.leader) : someNodes();
        for (Node node : victims) {
            if (cause(fault, node, LONG_SECONDS_MAX)) {
                world.count("long outage");
                log.info("At %d ms: a long %s of %s", world.now() / 1_000_000, fault, node.member.id());
            }
        }
    }

    boolean hasFaultsUnderWay() {
        return awaitedCures > 0 || world.nodes.stream().anyMatch(node -> !world.inTouch(node));
    }

    private void fillDisksNearly() {
        for (Node node : someNodes()) {
            node.disk.fillNearly(world.random.nextInt(3000));
            after(150, node.disk::unfill);
            world.count("nearly full disk");
            log.info("At %d ms: the disk of %s is nearly full", world.now() / 1_000_000, node.member.id());
        }
    }

    private List<Node> someNodes() {
        Node one = world.any(world.nodes);
        return world.nodes.stream()
                .filter(node -> node == one || world.random.nextInt(3) == 0)
                .toList();
    }

    /** If the transaction is about to end a move, spoils one file on every holder that stays. Only leavers have it then. */
    void ambush(Transaction transaction) {
        var trial = new CatalogState();
        trial.restore(
                new CatalogState.Image(world.truth().revision(), world.truth().scan(""), Map.of(), 0));
        trial.apply(transaction);
        for (FileRef file : ledger.reachable(world.truth())) {
            List<String> staying = CopyGroup.in(trial.snapshot(), file.group())
                    .map(CopyGroup::nodes)
                    .orElse(List.of());
            List<Node> copies = ledger.safeCopies(file);
            List<Node> victims = copies.stream()
                    .filter(node -> staying.contains(node.member.id()))
                    .toList();
            if (file.size() > 0
                    && victims.size() == staying.size()
                    && victims.size() < copies.size()
                    && world.mislaid.isEmpty()
                    && copies.stream().noneMatch(node -> node.disk.full)
                    && !ledger.anyAwaitsKeptCopy()) {
                for (Node victim : victims) {
                    ledger.strike(victim, file::equals);
                    victim.disk.flipBit(file.toString(), 0);
                }

                world.count("ambush");
            }
        }
    }

    private boolean cause(Fault fault, Node node, int secondsMax) {
        switch (fault) {
            case KILL -> restart(node, secondsMax, false);
            case POWER_LOSS -> restart(node, secondsMax, true);
            case POWER_LOSS_EVERYWHERE -> world.nodes.forEach(each -> restart(each, 10, true));
            // A pause cannot be cut short, since the threads that have met it sleep until its end.
            case PAUSE -> node.boot.life.pausedUntil = Math.max(node.boot.life.pausedUntil, world.within(secondsMax));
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
                if (ledger.anyAwaitsKeptCopy()) {
                    return false;
                }
                SimulatedDisk disk = node.disk;
                disk.full = true;
                after(secondsMax, disk::unfill);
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
                return drain(node, secondsMax);
            }
            case ENDLESS_DRAIN -> {
                return drainAllBut(node, secondsMax);
            }
            case DEAD_DISK -> {
                return killDisk(node);
            }
            case MISLAID_DISKS -> {
                return mislayDisks(secondsMax);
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
        if (!canSpare(node, file::equals)) {
            return false;
        }
        node.disk.flipBit(file.toString(), world.random.nextInt((int) file.size()));
        return true;
    }

    private boolean bringBackOldDisk(Node node, int secondsMax) {
        if (!canSpare(node, _ -> true)) {
            return false;
        }
        node.disk = backups.remove(node);
        restart(node, secondsMax, false);
        return true;
    }

    private boolean replaceDisk(Node node) {
        if (!canSpare(node, _ -> true)) {
            return false;
        }
        replace(node);
        return true;
    }

    private Node replace(Node node) {
        world.remove(node);
        Node successor =
                world.add(node.member.address(), node.member.machine(), node.member.gateway(), node.member.computes());
        world.leader = world.leader == node ? successor : world.leader;
        return successor;
    }

    private boolean drain(Node node, int secondsMax) {
        long machinesLeft = world.soundMembers()
                .filter(member -> !member.id().equals(node.member.id()))
                .map(Member::machine)
                .distinct()
                .count();
        if (machinesLeft < 2) {
            return false;
        }
        if (world.withPatientDrains) {
            world.record(node.member.withState(Member.State.DRAINING));
            after(secondsMax, () -> world.add(world.newName("m"), false, true));
        } else {
            world.record(node.member.withState(Member.State.DRAINING_BY_FORCE));
        }
        return true;
    }

    /** Leaves one machine that is not draining, so that the drain must wait until another is added. */
    private boolean drainAllBut(Node node, int secondsMax) {
        List<CopyGroup> groups = world.truth().scan(CopyGroup.PREFIX, CopyGroup.class);
        boolean someGroupHoldsTwoBack = groups.stream()
                .anyMatch(group -> !group.moving()
                        && group.nodes().size() > 1
                        && group.nodes().stream().allMatch(id -> world.find(id).isPresent()));
        if (!someGroupHoldsTwoBack || world.soundMembers().noneMatch(node.member::equals)) {
            return false;
        }
        world.nodes.stream()
                .filter(other -> other != node)
                .forEach(other -> world.record(other.member.withState(Member.State.DRAINING_BY_FORCE)));
        after(secondsMax, () -> world.add(world.newName("m"), false, true));
        return true;
    }

    /** The disk dies for good under a process that lives on, and a spare machine is added. */
    boolean killDisk(Node node) {
        if (!canSpare(node, _ -> true)) {
            return false;
        }
        node.disk.dead = true;
        world.add(world.newName("m"), false, true);
        return true;
    }

    /**
     * Every storing node starts on an empty folder while clients go on writing, and later gets its disk back. One table is
     * kept from being dropped meanwhile, since dropping all that is lost is how an operator gives the disks up.
     */
    private boolean mislayDisks(int secondsMax) {
        List<Entry> tables = world.truth().scan("table/");
        if (tables.isEmpty()) {
            return false;
        }
        world.apply(Transaction.on(world.truth())
                .put(KEPT_TABLE, "", tables.getFirst().roots())
                .build());
        List<Member> members =
                Member.allIn(world.truth()).stream().filter(Member::computes).toList();
        List<Node> standIns = new ArrayList<>();
        for (Member member : members) {
            Node node = world.find(member.id()).orElseThrow();
            world.mislaid.add(node);
            standIns.add(replace(node));
        }
        world.sleepUpTo(secondsMax);
        for (int index = 0; index < members.size(); index++) {
            Node node = world.mislaid.get(index);
            world.remove(standIns.get(index));
            world.leader = world.leader == standIns.get(index) ? node : world.leader;
            world.join(node, members.get(index));
        }
        world.mislaid.clear();
        world.disksReturnedAt = world.now();
        world.apply(Transaction.on(world.truth()).delete(KEPT_TABLE).build());
        return true;
    }

    /**
     * Takes a copy of the catalog, or goes back to the last one. The nodes join it again, and the operator drops the tables
     * whose files may be gone: those with checkpoints, or whose kept copies went with a disk or for room.
     */
    private void copyOrRecoverCatalog() {
        if (oldCatalog.isEmpty() || world.nodes.stream().anyMatch(node -> node.disk.full)) {
            oldCatalog = Optional.of(world.truth());
            return;
        }
        Predicate<Entry> isOfNodes = entry ->
                entry.key().startsWith(Member.PREFIX) || entry.key().startsWith(MembershipRules.ADDRESS_PREFIX);
        Predicate<Entry> isWhole =
                entry -> ledger.reachable(Snapshot.EMPTY.advance(0, List.of(entry), List.of())).stream()
                        .allMatch(file -> file.id().isKept()
                                && world.nodes.stream()
                                        .anyMatch(node -> node.disk.keepsSafelyAnywhere(file.toString())));
        world.recover(Stream.concat(
                        oldCatalog.get().scan("").stream()
                                .filter(isOfNodes.negate().and(isWhole)),
                        world.truth().scan("").stream().filter(isOfNodes))
                .toList());
        ledger.namedAgain(ledger.reachable(world.truth()));
        oldCatalog = Optional.empty();
        world.count("recovery");
        log.info("At %d ms: a recovery", world.now() / 1_000_000);
    }

    /** Whether every file has a second copy that is safe. If so, the node's copies count as destroyed. */
    private boolean canSpare(Node node, Predicate<FileRef> hit) {
        boolean spare = !ledger.anyAwaitsKeptCopy()
                && ledger.owedNowOrSoon().stream()
                        .filter(hit)
                        .allMatch(file -> ledger.safeCopies(file).stream()
                                        .map(copy -> copy.member.machine())
                                        .distinct()
                                        .count()
                                >= 2);
        if (spare) {
            ledger.strike(node, hit);
        }
        return spare;
    }

    private void after(int secondsMax, Runnable action) {
        awaitedCures++;
        world.scheduler.spawn(world.ether, () -> {
            world.sleepUpTo(secondsMax);
            action.run();
            awaitedCures--;
        });
    }
}
