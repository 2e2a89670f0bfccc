package dev.weft.simulation.store;

import dev.weft.cluster.catalog.CatalogState;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.TransactionOutcome;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.MembershipRules;
import dev.weft.cluster.rpc.Address;
import dev.weft.simulation.machine.SimulatedDisk;
import dev.weft.simulation.machine.SimulatedWorld;
import dev.weft.simulation.time.Scheduler;
import dev.weft.store.group.CopyGroup;
import dev.weft.store.group.GroupSize;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The simulated machines, their network, and the catalog's real state machine. */
final class StoreWorld extends SimulatedWorld {
    /** A few of the clients' files fill a group, so groups are sealed, reopened and balanced all the time. */
    static final GroupSize GROUP_SIZE = new GroupSize(500);

    /** A disk with an identity, and whatever process is running on it. */
    static final class Node {
        final Member member;
        SimulatedDisk disk = new SimulatedDisk();
        StoreProcess boot;
        long cutOffUntil;
        long deafUntil;

        private Node(Member member) {
            this.member = member;
        }

        boolean running() {
            return !boot.life.ended;
        }
    }

    final List<Node> nodes = new ArrayList<>();

    /** The nodes whose disks are not mounted just now, and for which empty ones stand in. */
    final List<Node> mislaid = new ArrayList<>();

    /** The nodes that have drained and left, with their disks as they were. */
    final List<Node> departed = new ArrayList<>();

    enum Variant {
        /** No unneeded copy is kept, so none can hide that a file was collected too early. */
        WITHOUT_RETENTION,
        WITH_RETENTION,
        /** A single node's drain is not forced, and gets its spare machine late. */
        WITH_PATIENT_DRAINS,
        /** All the copies of a file that stay go bad just as a move ends, after they have been checked. */
        WITH_AMBUSHES,
        /** Disks are often nearly full, and in some schedules a fault outlasts the store's timers. Drains are patient. */
        WITH_HARD_TIMES,
        /** Clients also write checkpoints, and the catalog is recovered from old copies. */
        WITH_RECOVERIES
    }

    final boolean withRecoveries;
    final boolean withAmbushes;
    final boolean withHardTimes;
    final boolean withPatientDrains;
    final Duration retention;

    /** How far the wall clock has been put forward. */
    Duration wallClockSkip = Duration.ZERO;

    /** When the last mislaid disks were put back. */
    long disksReturnedAt = -1;

    /** While true, some messages take far longer than anyone waits for them. */
    boolean stragglers;

    Consumer<Transaction> beforeDecision = _ -> {};
    Runnable afterDecision = () -> {};

    Node leader;

    /** A former leader that has not noticed yet that it no longer leads. */
    Node deposed;

    private final CatalogState catalog = new CatalogState();
    private final Consumer<StoreProcess> onBoot;
    private int names;

    StoreWorld(long seed, Variant variant, Consumer<StoreProcess> onBoot) {
        super(new Random(seed), new Scheduler(new Random(~seed)));
        this.withRecoveries = variant == Variant.WITH_RECOVERIES;
        this.withAmbushes = variant == Variant.WITH_AMBUSHES;
        this.withHardTimes = variant == Variant.WITH_HARD_TIMES;
        this.withPatientDrains = variant == Variant.WITH_PATIENT_DRAINS || withHardTimes;
        this.retention = variant == Variant.WITHOUT_RETENTION ? Duration.ZERO : Duration.ofDays(1);
        this.onBoot = onBoot;
    }

    Snapshot truth() {
        return catalog.snapshot();
    }

    TransactionOutcome apply(Transaction transaction) {
        return decide(transaction).orElseThrow();
    }

    /** Decides nothing if the transaction is from before a recovery. */
    Optional<TransactionOutcome> decide(Transaction transaction) {
        beforeDecision.accept(transaction);
        Snapshot before = truth();
        Optional<TransactionOutcome> outcome = catalog.apply(transaction);
        for (Entry entry : truth().scan(CopyGroup.PREFIX)) {
            if (entry.revision() > before.revision()) {
                before.get(entry.key(), CopyGroup.class).ifPresent(was -> countChange(was, entry.as(CopyGroup.class)));
            }
        }
        afterDecision.run();
        return outcome;
    }

    private void countChange(CopyGroup was, CopyGroup now) {
        if (was.sealed() != now.sealed()) {
            count(now.sealed() ? "group sealed" : "group reopened");
        }
        if (was.balancing() && !now.balancing()) {
            count(now.equals(was.settled()) ? "group balanced" : "balancing called off");
        }
    }

    /** Goes on from these entries, in a new lineage. */
    void recover(List<Entry> entries) {
        long revision = truth().revision();
        catalog.restore(new CatalogState.Image(revision, entries, Map.of(), 0));
        catalog.enter(Lineage.after(revision, Instant.EPOCH));
    }

    Instant wallClock() {
        return Instant.EPOCH.plusNanos(now()).plus(wallClockSkip);
    }

    String newName(String kind) {
        return "%s%02d".formatted(kind, names++);
    }

    Node add(String machine, boolean gateway, boolean computes) {
        return add(new Address(machine, 1 + names), machine, gateway, computes);
    }

    Node add(Address address, String machine, boolean gateway, boolean computes) {
        String rack = "rack" + machine.hashCode() % 2;
        var node = new Node(
                new Member(newName("n"), address, machine, rack, gateway, computes, 1, 1, Member.State.ACTIVE));
        join(node, node.member);
        return node;
    }

    /** Starts a node, which displaces any other at its address. */
    void join(Node node, Member member) {
        apply(MembershipRules.join(truth(), member));
        nodes.add(node);
        start(node);
    }

    void record(Member member) {
        apply(Transaction.on(truth()).put(Member.key(member.id()), member).build());
    }

    void remove(Node node) {
        node.boot.close();
        nodes.remove(node);
        apply(Transaction.on(truth()).delete(Member.key(node.member.id())).build());
    }

    /** Removes a drained node. A gateway gets a successor that stores nothing, since the catalog needs gateways and a leader. */
    void retire(Node node) {
        remove(node);
        departed.add(node);
        if (node.member.gateway()) {
            Node successor = add(newName("m"), true, false);
            leader = leader == node ? successor : leader;
        }
    }

    /** Starts a worker on the disk of a node that has left, as an operator does who needs its copies. */
    void bringBack(Node left) {
        Member was = left.member;
        var node = new Node(
                new Member(was.id(), was.address(), was.machine(), was.rack(), false, true, 1, 1, Member.State.ACTIVE));
        node.disk = left.disk;
        departed.remove(left);
        join(node, node.member);
    }

    void start(Node node) {
        node.boot = new StoreProcess(this, node);
        scheduler.spawn(node.boot.life, () -> onBoot.accept(node.boot));
    }

    Optional<Node> find(String id) {
        return nodes.stream().filter(node -> node.member.id().equals(id)).findFirst();
    }

    /** The members that take new files, and whose disks work. */
    Stream<Member> soundMembers() {
        return Member.allIn(truth()).stream()
                .filter(member -> member.takesWork() && !find(member.id()).orElseThrow().disk.dead);
    }

    boolean delivers(Node from, Node to) {
        return from == to || Math.max(Math.max(from.cutOffUntil, to.cutOffUntil), to.deafUntil) <= now();
    }

    boolean inTouch(Node node) {
        return node.running() && Math.max(node.cutOffUntil, node.boot.life.pausedUntil) <= now();
    }

    /** The time that one message takes. */
    void travel() {
        int luck = random.nextInt(200);
        int millisMax = stragglers && luck == 0 ? 30_000 : stragglers && luck < 6 ? 4_000 : 20;
        scheduler.sleep(Duration.ofMillis(random.nextInt(millisMax)));
    }

    void sleepUpTo(int seconds) {
        scheduler.sleep(Duration.ofMillis(random.nextInt(1000 * seconds)));
    }

    /** A random time within the next so many seconds. */
    long within(int seconds) {
        return now() + upTo(Duration.ofSeconds(seconds));
    }
}
