package dev.weft.store.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.simulation.machine.SimulatedDisk;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.store.StoreStatus;
import dev.weft.store.disk.KeptCopies;
import dev.weft.store.group.CopyGroup;
import dev.weft.store.group.GroupSize;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Sealing, repair and balancing among whole store nodes, on disks in memory. */
final class GroupUpkeepTest {
    private record Node(ClusterNode cluster, StoreNode store, SimulatedDisk disk) {
        String id() {
            return cluster.self().id();
        }
    }

    private final AtomicLong nanos = new AtomicLong();
    private final MemoryCluster cluster = new MemoryCluster(new Clock() {
        @Override
        public long nanos() {
            return nanos.get();
        }

        @Override
        public void sleep(Duration duration) {
            beforeSleep.run();
            nanos.addAndGet(duration.toNanos());
        }
    });
    private final List<Node> nodes = new ArrayList<>();
    private final Map<FileRef, byte[]> written = new HashMap<>();
    private final Random random = new Random(1);
    private GroupSize size = new GroupSize(2_000);
    private Runnable beforeSleep = () -> {};

    @Test
    void manyNodesShareTheRepairOfALostDiskAndItsGroupsAreFoldedBack() {
        start(24);
        writeEverywhere(50);
        Map<Node, Integer> before = new HashMap<>();
        nodes.forEach(node -> before.put(node, node.disk().names().size()));
        Member lost = nodes.getLast().cluster().self();
        nodes.removeLast().cluster().close();
        runRounds(12);
        assertAllIsWhole();
        assertThat(nodes)
                .filteredOn(node -> node.disk().names().size() > before.get(node))
                .hasSizeGreaterThanOrEqualTo(8);
        assertThat(triplesInUse()).hasSizeBetween(25, 21 + 3 * 4);

        var successor =
                new Member("new", lost.address(), lost.machine(), lost.rack(), false, true, 1, 1, Member.State.ACTIVE);
        nodes.add(open(cluster.start(successor), new SimulatedDisk()));
        runUntilNothingMoves();
        assertAllIsWhole();
        assertThat(triplesInUse()).hasSize(24);
        assertThat(fullestOverMean()).isLessThan(1.2);
    }

    @Test
    void aDoubledClusterEvensOutAndReadersAreSentToTheNewNodes() {
        start(24);
        writeEverywhere(50);
        start(24);
        runUntilNothingMoves();
        assertAllIsWhole();
        assertThat(fullestOverMean()).isLessThan(1.2);
        assertThat(triplesInUse()).hasSizeLessThanOrEqualTo(48);
        assertThat(written.keySet().stream()
                        .flatMap(file -> first().holders(file).stream())
                        .distinct())
                .hasSize(48);
    }

    @Test
    void aNewNodeThatCannotFetchIsLeftAloneForAnHour() {
        start(12);
        writeEverywhere(50);
        start(2);
        Node cutOff = nodes.getLast();
        String leader = nodes.getFirst().id();
        cluster.network().deliverIf((from, to) -> !from.equals(cutOff.id()) || to.equals(leader));
        runRounds(100);
        for (int round = 0; round < 30; round++) {
            runRounds(1);
            assertThat(groups()).noneMatch(CopyGroup::moving);
        }

        cluster.network().deliverIf((_, _) -> true);
        runRounds(360);
        runUntilNothingMoves();
        assertAllIsWhole();
        assertThat(cutOff.disk().names()).hasSizeGreaterThan(written.size() / 14);
    }

    @Test
    void aRollingRestartMakesNoFurtherTriple() {
        start(12);
        for (int index = 1; index < 12; index++) {
            Node stopped = nodes.remove(index);
            stopped.cluster().close();
            writeEverywhere(3);
            nodes.add(index, open(cluster.start(stopped.cluster().self()), stopped.disk()));
        }
        assertThat(triplesInUse()).hasSize(12);
    }

    @Test
    void aNodeThatStaysAwayLosesItsSeatsAndGetsOthersWhenItReturns() {
        start(8);
        writeEverywhere(60);
        Node stopped = nodes.removeLast();
        stopped.cluster().close();
        runRounds(365);
        runUntilNothingMoves();
        assertThat(triplesInUse()).hasSize(7);

        nodes.add(open(cluster.start(stopped.cluster().self()), stopped.disk()));
        runUntilNothingMoves();
        assertAllIsWhole();
        assertThat(triplesInUse()).hasSize(8);
        assertThat(fullestOverMean()).isLessThan(1.2);
    }

    @Test
    void aVersionStaysOnTheDiskOfItsWriter() {
        start(6);
        Map<FileRef, Node> writers = new HashMap<>();
        nodes.forEach(node -> writers.put(commit(node, CopyPlacement.modelVersion(), 100_000), node));
        writeEverywhere(30);
        start(6);
        runUntilNothingMoves();
        writers.forEach(
                (file, writer) -> assertThat(writer.disk().has(file.toString())).isTrue());
    }

    @Test
    void checkpointsWithThreeCopiesCauseNoMoves() {
        start(6);
        writeEverywhere(5);
        runUntilNothingMoves();
        for (int version = 0; version < 12; version++) {
            commit(nodes.getFirst(), CopyPlacement.upTo(3), 100_000);
            runRounds(1);
            assertThat(groups()).noneMatch(CopyGroup::moving);
        }
    }

    @Test
    void aLargeGroupThatWasNeverSealedTakesOneMoreFileAndIsStillRepaired() {
        GroupSize small = size;
        size = new GroupSize(1L << 40);
        start(3);
        writeEverywhere(30);
        CopyGroup large = groups().getFirst();
        assertThat(groups()).containsExactly(large);

        size = small;
        nodes.replaceAll(node -> open(cluster.start(node.cluster().self()), node.disk()));
        writeEverywhere(5);
        assertThat(written.keySet())
                .filteredOn(file -> file.group() == large.id())
                .hasSize(91);
        nodes.removeLast().cluster().close();
        start(1);
        runRounds(12);
        assertAllIsWhole();
    }

    @Test
    void aFileThatIsOnItsWayWhenItsGroupIsSealedIsNotSentAgain() {
        start(3);
        int group = commit(nodes.getFirst(), CopyPlacement.table(), 1).group();
        var overtaken = new AtomicBoolean();
        cluster.network().deliverIf((_, _) -> {
            if (!overtaken.getAndSet(true)) {
                commit(nodes.getLast(), CopyPlacement.table(), 10_000);
            }
            return true;
        });
        assertThat(commit(nodes.getFirst(), CopyPlacement.table(), 1).group()).isEqualTo(group);
        assertThat(groups()).singleElement().matches(CopyGroup::sealed);
        assertThat(commit(nodes.getFirst(), CopyPlacement.table(), 1).group()).isNotEqualTo(group);
    }

    @Test
    void lastCopiesAreFetchedFirstAndAtOnceAndOthersAtThePace() {
        start(3);
        List<FileRef> pairs = new ArrayList<>();
        for (int file = 0; file < 4; file++) {
            commit(nodes.getFirst(), CopyPlacement.table(), 4 << 20);
            pairs.add(commit(nodes.getFirst(), CopyPlacement.modelVersion(), 2 << 20));
        }
        assertThat(first().holders(pairs.getFirst()))
                .map(Member::id)
                .contains(nodes.get(1).id());
        nodes.remove(1).cluster().close();
        // The other survivor takes nothing, so one newcomer must fetch both kinds.
        nodes.getLast().disk().full = true;
        start(1);
        beforeSleep = () -> assertThat(nodes.getLast().disk().names()).containsAll(FileRef.names(pairs));
        long began = nanos.get();
        runRounds(12);
        assertThat(Duration.ofNanos(nanos.get() - began).minusSeconds(120))
                .isBetween(Duration.ofMillis(900), Duration.ofMillis(1000));
        assertAllIsWhole();
    }

    private void start(int count) {
        for (int started = 0; started < count; started++) {
            nodes.add(open(cluster.addNode(), new SimulatedDisk()));
        }
    }

    private Node open(ClusterNode node, SimulatedDisk disk) {
        return new Node(
                node,
                new StoreNode(node, KeptCopies.none(disk.mount()), Runnable::run, Runnable::run, size, random),
                disk);
    }

    private void writeEverywhere(int files) {
        for (int file = 0; file < files; file++) {
            nodes.forEach(node -> commit(node, CopyPlacement.table(), random.nextInt(1_000)));
        }
    }

    private FileRef commit(Node writer, CopyPlacement placement, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        try (OpenLease open = writer.store().openLease("test")) {
            FileRef file = writer.store()
                    .write(open.lease(), placement, ByteBuffer.wrap(bytes))
                    .ref();
            cluster.catalog()
                    .update(snapshot -> open.lease()
                            .guardAndEnd(Transaction.on(snapshot))
                            .put("table/" + file, "", FileRef.names(List.of(file)))
                            .build());
            written.put(file, bytes);
            return file;
        }
    }

    private void runRounds(int rounds) {
        for (int round = 0; round < rounds; round++) {
            nanos.addAndGet(Duration.ofSeconds(10).toNanos());
            nodes.forEach(node ->
                    node.store().periodicTasks().forEach(task -> task.step().run()));
        }
    }

    private void runUntilNothingMoves() {
        int quietRounds = 0;
        for (int round = 0; quietRounds < 6; round++) {
            assertThat(round).as("rounds").isLessThan(500);
            runRounds(1);
            quietRounds = groups().stream().anyMatch(CopyGroup::moving) ? 0 : quietRounds + 1;
        }
    }

    private void assertAllIsWhole() {
        assertThat(first().status().missingCopies()).isZero();
        written.forEach((file, bytes) -> {
            assertThat(first().readAll(file)).isEqualTo(bytes);
            assertThat(nodes.stream().filter(node -> node.disk().keepsSafely(file.toString())))
                    .hasSize(CopyGroup.in(cluster.catalog().snapshot(), file.group())
                            .orElseThrow()
                            .copies());
        });
    }

    private double fullestOverMean() {
        LongSummaryStatistics held = first().status().nodes().stream()
                .mapToLong(StoreStatus.Node::bytes)
                .summaryStatistics();
        return held.getMax() / held.getAverage();
    }

    private Set<Set<String>> triplesInUse() {
        Set<Set<String>> triples = new HashSet<>();
        groups().forEach(group -> triples.add(Set.copyOf(group.nodes())));
        return triples;
    }

    private List<CopyGroup> groups() {
        return cluster.catalog().snapshot().scan(CopyGroup.PREFIX, CopyGroup.class);
    }

    private StoreNode first() {
        return nodes.getFirst().store();
    }
}
