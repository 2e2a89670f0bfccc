package dev.weft.cluster;

import static dev.weft.cluster.TestCluster.await;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.TransactionOutcome;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.membership.NoMajority;
import dev.weft.cluster.rpc.Secret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Three gateways and four workers, which each test leaves as it found them. */
@Isolated("It expects a sound cluster, and the tests of faults would start and stop theirs in the same JVM")
final class RunningClusterTest {
    private static final int NODES = 7;
    private static TestCluster cluster;

    @BeforeAll
    static void start(@TempDir Path root) {
        cluster = new TestCluster(root, 3, NODES - 3);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aCommitOnOneNodeIsSeenAtOnceOnTheNext() {
        for (int round = 0; round < 100; round++) {
            cluster.put(round % NODES, "relay", "round " + round);
            assertThat(cluster.get((round + 1) % NODES, "relay")).contains("round " + round);
        }
    }

    @Test
    void concurrentUpdatesLoseNothing() {
        List<Future<?>> updates = new ArrayList<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int update = 0; update < 70; update++) {
                Catalog catalog = cluster.catalog(update % NODES);
                updates.add(threads.submit(() -> catalog.update(snapshot -> Transaction.on(snapshot)
                        .requireUnchanged("counter")
                        .put("counter", snapshot.get("counter", Integer.class).orElse(0) + 1)
                        .build())));
            }
        }
        // An update that was refused must not be taken for one that was lost.
        assertThat(updates).allSatisfy(Future::get);
        assertThat(cluster.catalog(0).snapshot().get("counter", Integer.class)).contains(70);
    }

    @Test
    void aResendThroughAnotherNodeGetsTheFirstAnswer() {
        Transaction create = Transaction.on(cluster.catalog(0).snapshot())
                .requireAbsent("once")
                .put("once", 1)
                .build();
        TransactionOutcome first = cluster.catalog(1).commit(create);
        assertThat(first.committed()).isTrue();
        assertThat(cluster.catalog(4).commit(create)).isEqualTo(first);
    }

    @Test
    void aWorkerFollowsWritesAndDeletesUnderItsPrefixesOnly() {
        Catalog worker = cluster.catalog(3);
        worker.follow("group/");
        cluster.put(0, "group/a", "first");
        cluster.put(0, "group/b", "second");
        await("both groups", () -> worker.latest().scan("group/").size() == 2);
        cluster.catalog(0)
                .update(snapshot -> Transaction.on(snapshot)
                        .delete("group/a")
                        .put("group/c", "third")
                        .build());
        await("the swap", () -> worker.latest().scan("group/", String.class).equals(List.of("second", "third")));
        assertThatThrownBy(() -> worker.latest().get("relay")).hasMessageContaining("covers only");
    }

    @Test
    void reportsReachEveryGateway() {
        ClusterNode worker = cluster.node(4);
        worker.membership().publish("speed", () -> 42);
        for (int gateway = 0; gateway < 3; gateway++) {
            Membership view = cluster.node(gateway).membership();
            await(
                    "the report",
                    () -> view.lastReport(worker.self().id())
                            .flatMap(last -> last.report("speed", Integer.class))
                            .equals(Optional.of(42)));
        }
        Member leader = cluster.node(cluster.awaitLeaderAmong(0, 1, 2)).self();
        await("the leader's name", () -> worker.membership().leader().equals(Optional.of(leader)));
    }

    @Test
    void aStoppedWorkerIsDownButStaysAMemberAndKeepsItsIdAndState() {
        String id = cluster.node(5).self().id();
        Membership gateway = cluster.node(0).membership();
        gateway.setState(id, Member.State.DRAINING);
        await("a heartbeat", () -> gateway.lastReport(id).isPresent());
        assertThat(gateway.isAlive(id)).isTrue();

        cluster.stop(5);
        await("the gateway to notice", () -> !gateway.isAlive(id));
        await("a worker to hear", () -> !cluster.node(3).membership().isAlive(id));
        assertThat(gateway.member(id)).isPresent();

        cluster.start(5);
        assertThat(cluster.node(5).self())
                .extracting(Member::id, Member::state)
                .containsExactly(id, Member.State.DRAINING);
        await("its return", () -> gateway.isAlive(id));
        gateway.setState(id, Member.State.ACTIVE);
    }

    @Test
    void anEmptyDiskIsANewNodeInTheOldOnesPlace() throws IOException {
        String old = cluster.node(6).self().id();
        cluster.stop(6);
        cluster.wipe(6);
        cluster.start(6);
        assertThat(Member.allIn(cluster.catalog(0).snapshot()))
                .extracting(Member::id)
                .hasSize(NODES)
                .doesNotContain(old)
                .contains(cluster.node(6).self().id());
    }

    @Test
    void refusesACloneOfARunningNodeButNotItsMove() throws IOException {
        Files.createDirectories(cluster.directory(7).resolve("cluster"));
        Path identity = Path.of("cluster", "identity.json");
        for (int original : new int[] {0, 6}) {
            Member before = cluster.node(original).self();
            Files.copy(
                    cluster.directory(original).resolve(identity),
                    cluster.directory(7).resolve(identity),
                    REPLACE_EXISTING);
            assertThatThrownBy(
                            () -> ClusterNode.start(cluster.settings(7).build()).close())
                    .hasMessageContaining("is already running at " + before.address());
            assertThat(Member.in(cluster.catalog(0).snapshot(), before.id())).contains(before);
        }

        String id = cluster.node(6).self().id();
        cluster.stop(6);
        cluster.start(7);
        assertThat(Member.in(cluster.catalog(0).snapshot(), id).map(Member::address))
                .contains(cluster.address(7));
        cluster.stop(7);
        cluster.wipe(7);
        cluster.start(6);
    }

    @Test
    void allTheGatewaysAreNotAMajorityOfTheNodes() {
        Membership gateway = cluster.node(0).membership();
        String silent = cluster.node(6).self().id();
        Snapshot before = cluster.catalog(0).snapshot();
        cluster.stop(3, 4, 5, 6);
        assertThatThrownBy(() -> gateway.probeMajority(before))
                .isInstanceOf(NoMajority.class)
                .hasMessageContaining("3 of the cluster's 7");
        assertThatThrownBy(() -> gateway.remove(silent)).isInstanceOf(CatalogUnavailable.class);

        cluster.start(3, 4, 5);
        gateway.remove(silent);
        assertThat(gateway.members()).hasSize(NODES - 1);
        cluster.start(6);
    }

    /** Two of three gateways answer without their only worker. */
    @Test
    void aNodeIsRemovedOnlyOnceAMajorityOfTheNodesAnswers(@TempDir Path elsewhere) {
        try (var small = new TestCluster(elsewhere, 3, 1)) {
            Membership gateway = small.node(0).membership();
            String silent = small.node(3).self().id();
            small.stop(2, 3);
            small.put(0, "key", "value");
            assertThatThrownBy(() -> gateway.remove(silent)).isInstanceOf(NoMajority.class);

            small.start(2);
            gateway.remove(silent);
            assertThat(gateway.members()).hasSize(3);
        }
    }

    @Test
    void refusesToStartWithOneClearLine(@TempDir Path elsewhere) {
        assertThatThrownBy(() -> ClusterNode.start(
                        cluster.settings(7).secret(Secret.of("x".repeat(32))).build()))
                .hasMessageEndingWith("it has a different secret");
        assertThatThrownBy(() ->
                        ClusterNode.start(cluster.settings(7).encrypt(false).build()))
                .hasMessageEndingWith("it encrypts, and this node does not");
        assertThatThrownBy(() -> ClusterNode.start(cluster.settings(7)
                        .secret(Secret.NONE)
                        .host("192.0.2.1")
                        .build()))
                .hasMessageContaining("needs the cluster's secret");
        assertThatThrownBy(() -> ClusterNode.start(cluster.settings(0).build()))
                .hasMessageEndingWith("another node is running in it");
        assertThatThrownBy(() -> ClusterNode.start(NodeSettings.builder(
                                elsewhere,
                                cluster.gateways(),
                                cluster.address(3).port())
                        .build()))
                .hasMessageStartingWith("Cannot listen on port");
        assertThatThrownBy(() -> ClusterNode.start(
                        NodeSettings.builder(elsewhere, cluster.gateways().subList(0, 2), 9)
                                .build()))
                .hasMessageContaining("one, three or five");
    }

    @Test
    void refusesTheDiskOfAnotherCluster(@TempDir Path elsewhere) {
        Path foreign;
        try (TestCluster single = new TestCluster(elsewhere, 1, 0)) {
            single.put(0, "kept", "yes");
            single.stop(0);
            single.start(0);
            assertThat(single.get(0, "kept")).contains("yes");
            foreign = single.directory(0);
        }
        NodeSettings settings = NodeSettings.builder(
                        foreign, cluster.gateways(), cluster.address(7).port())
                .secret(TestCluster.SECRET)
                .encrypt(true)
                .build();
        assertThatThrownBy(() -> ClusterNode.start(settings)).hasMessageContaining("belongs to cluster");
    }
}
