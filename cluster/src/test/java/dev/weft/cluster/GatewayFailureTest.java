package dev.weft.cluster;

import static dev.weft.cluster.TestCluster.await;
import static dev.weft.cluster.TestCluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.TransactionOutcome;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.MembershipRules;
import dev.weft.cluster.membership.Removals;
import dev.weft.cluster.membership.SqlReadiness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test has three gateways to itself, and spends most of its time waiting for elections. */
@Execution(ExecutionMode.CONCURRENT)
final class GatewayFailureTest {
    private TestCluster cluster;
    private int leader;
    private int second;
    private int third;

    @BeforeEach
    void start(@TempDir Path root) {
        cluster = new TestCluster(root, 3, 0);
        cluster.put(0, "key", "old");
        leader = cluster.awaitLeaderAmong(0, 1, 2);
        second = (leader + 1) % 3;
        third = (leader + 2) % 3;
    }

    @Test
    void aGatewayThatCannotRunSqlYetHandsTheLeadToOneThatCan() {
        SqlReadiness.announce(cluster.node(third).membership());
        TestCluster.await(
                "the gateway that runs SQL leads", () -> cluster.catalog(third).isLeader());
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    /** A worker's list may be from before the leader took another gateway's place. */
    @Test
    void aWorkerThatKnowsOnlyAFollowerStartsAgain() {
        cluster.nameGateways(second);
        cluster.start(3);
        cluster.stop(3);
        cluster.start(3);
        assertThat(cluster.get(3, "key")).contains("old");
    }

    @Test
    void aLeaderThatIsCutOffStopsAnsweringAtOnce() {
        assertThat(cluster.get(leader, "key")).contains("old");
        cluster.isolate(leader);
        // It still believes that it leads, and has committed nothing since its last read.
        assertThatThrownBy(() -> cluster.catalog(leader).snapshot()).isInstanceOf(CatalogUnavailable.class);
        cluster.put(second, "key", "new");
        cluster.heal();
        assertThat(cluster.get(leader, "key")).contains("new");
    }

    @Test
    void anUnknownOutcomeIsResolvedByResending() {
        Catalog catalog = cluster.catalog(leader);
        Transaction create = Transaction.on(catalog.snapshot())
                .requireAbsent("once")
                .put("once", "yes")
                .build();
        cluster.block((_, to) -> to == leader);
        assertThatThrownBy(() -> catalog.commit(create)).isInstanceOf(CatalogUnavailable.class);
        cluster.heal();
        await("an answer", () -> succeeds(() -> catalog.commit(create)));
        assertThat(catalog.commit(create))
                .isEqualTo(new TransactionOutcome.Committed(
                        catalog.snapshot().get("once").orElseThrow().revision()));
    }

    /** The second gateway helps to commit, forgets, and could then elect the third, which never heard of the commit. */
    @ParameterizedTest
    @ValueSource(strings = {"old disk", "empty disk"})
    void aGatewayThatForgetsACommitCannotUndoIt(String disk) throws IOException {
        commitWithoutTheThirdAndStop();
        if (disk.equals("old disk")) {
            cluster.restore(second);
        } else {
            cluster.wipe(second);
        }
        cluster.launch(second);
        assertThatThrownBy(() -> cluster.catalog(third).snapshot()).isInstanceOf(CatalogUnavailable.class);
        assertThat(cluster.nodeIfStarted(second)).isEmpty();

        cluster.start(leader);
        assertThat(cluster.get(second, "key")).contains("new");
        assertThat(cluster.get(third, "key")).contains("new");
    }

    @Test
    void onlyTheOperatorMayGiveUpACommit() throws IOException {
        commitWithoutTheThirdAndStop();
        cluster.wipe(leader);
        cluster.wipe(second);
        cluster.launch(leader, second);
        assertThatThrownBy(() -> cluster.catalog(third).snapshot()).isInstanceOf(CatalogUnavailable.class);

        assertThat(CatalogRecovery.force(cluster.gateways(), TestCluster.SECRET, true)
                        .get(second))
                .contains("have lost their disks");
        assertThat(cluster.get(second, "key")).contains("old");
    }

    private void commitWithoutTheThirdAndStop() throws IOException {
        cluster.stop(second);
        cluster.backUp(second);
        cluster.start(second);
        cluster.isolate(third);
        cluster.put(leader, "key", "new");
        cluster.stop(leader, second);
        cluster.heal();
    }

    /** The second gateway helps to replace the leader, forgets, and could then help the old leader to commit. */
    @Test
    void aGatewayThatForgetsAnElectionCannotServeTheOldLeader() throws IOException {
        cluster.stop(second);
        cluster.backUp(second);
        cluster.start(second);
        cluster.isolate(leader);
        cluster.put(third, "key", "new");
        cluster.stop(second);
        cluster.restore(second);
        cluster.isolate(third);
        cluster.launch(second);
        assertThatThrownBy(() -> cluster.catalog(leader).snapshot()).isInstanceOf(CatalogUnavailable.class);
        cluster.heal();
        assertThat(cluster.get(leader, "key")).contains("new");
    }

    @Test
    void allComeBackByThemselvesEvenIfOneHasLostItsDisk() throws IOException {
        cluster.stop(0, 1, 2);
        cluster.start(0, 1, 2);
        cluster.put(0, "key", "new");
        cluster.stop(0, 1, 2);
        cluster.wipe(leader);
        cluster.start(0, 1, 2);
        assertThat(cluster.get(leader, "key")).contains("new");
    }

    @Test
    void anEmptyDiskIsRefilledFromAnImageAndCanThenKeepTheClusterGoing() throws IOException {
        Transaction early = Transaction.on(cluster.catalog(0).snapshot())
                .requireAbsent("once")
                .put("once", 1)
                .build();
        TransactionOutcome outcome = cluster.catalog(0).commit(early);
        fillTheLog();
        await(
                "the log's start to be dropped",
                () -> files(leader, "log_0-").isEmpty()
                        && !files(leader, "snapshot.").isEmpty());
        cluster.stop(second);
        cluster.wipe(second);
        cluster.start(second);

        cluster.stop(leader);
        cluster.put(second, "key", "new");
        assertThat(cluster.catalog(second).latest().scan("filler/")).hasSize(60);
        assertThat(cluster.catalog(second).commit(early)).isEqualTo(outcome);

        cluster.stop(second);
        flipAByte(
                files(second, "snapshot.").stream()
                        .filter(file -> !file.toString().endsWith(".md5"))
                        .max(Path::compareTo)
                        .orElseThrow(),
                100);
        cluster.start(leader, second);
        assertThat(cluster.get(second, "key")).contains("new");
        assertThat(cluster.catalog(second).latest().scan("filler/")).hasSize(60);
    }

    private void fillTheLog() {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int writer = 0; writer < 60; writer++) {
                String key = "filler/" + writer;
                threads.execute(() -> {
                    for (int round = 0; round < 5; round++) {
                        cluster.put(leader, key, "x".repeat(20_000) + round);
                    }
                });
            }
        }
    }

    @Test
    void aDamagedLogIsMendedFromTheOthers() throws IOException {
        cluster.put(second, "key", "precious");
        cluster.put(second, "later", "entry");
        cluster.stop(second);
        Path log = files(second, "log_inprogress").getFirst();
        flipAByte(log, new String(Files.readAllBytes(log), StandardCharsets.ISO_8859_1).indexOf("precious"));
        cluster.start(second);
        assertThat(cluster.get(second, "key")).contains("precious");
    }

    @Test
    void aCatalogOfAnotherFormatIsRefusedAndNotSetAside() throws IOException {
        cluster.stop(second);
        Path image = files(second, "log_inprogress").getFirst().getParent().resolveSibling("sm/snapshot.99_9999");
        try (var out = new GZIPOutputStream(Files.newOutputStream(image))) {
            out.write(9);
        }
        assertThatThrownBy(() -> cluster.start(second))
                .hasMessageContaining("The catalog has format 9, and this release reads format 1");
        assertThat(image).exists();
    }

    @Test
    void aRemovedGatewayIsReplacedAtANewAddress() {
        cluster.start(4);
        String dead = cluster.node(leader).self().id();
        cluster.stop(leader);
        await("its death", () -> !cluster.node(second).membership().isAlive(dead));
        cluster.awaitLeaderAmong(second, third);
        cluster.node(second).membership().remove(dead);

        cluster.nameGateways(second, third, 3);
        cluster.start(3);
        cluster.stop(second);
        cluster.put(4, "key", "new");
        assertThat(cluster.get(3, "key")).contains("new");

        cluster.stop(third, 3);
        cluster.start(second, third, 3);
        assertThat(cluster.get(second, "key")).contains("new");
        assertThat(cluster.node(3).membership().members())
                .filteredOn(Member::gateway)
                .extracting(Member::address)
                .containsExactlyInAnyOrderElementsOf(cluster.gateways());
    }

    /** A removed gateway that starts again can join while its vote is passing to a newcomer. The test writes that joining itself. */
    @Test
    void aGatewayThatJoinedAsItLostItsVoteGetsThatOfARemovedOne() {
        Member returning = cluster.node(second).self();
        remove(returning);
        cluster.nameGateways(leader, third, 3);
        cluster.start(3);
        change(snapshot -> MembershipRules.join(snapshot, returning));

        Member dead = cluster.node(third).self();
        cluster.stop(third);
        remove(dead);

        cluster.put(3, "key", "new");
        await(
                "the returning gateway follows again",
                () -> cluster.catalog(second).latest().get("key", String.class).equals(Optional.of("new")));
        assertThat(cluster.get(second, "key")).contains("new");
    }

    private void remove(Member gateway) {
        change(snapshot -> Member.in(snapshot, gateway.id()).isPresent()
                ? Removals.of(snapshot, gateway.id())
                : Transaction.on(snapshot).build());
    }

    private void change(Function<Snapshot, Transaction> change) {
        await(
                "the change",
                () -> TestCluster.succeeds(() -> cluster.catalog(leader).update(change)));
    }

    private List<Path> files(int node, String namePrefix) {
        try (Stream<Path> paths = Files.walk(cluster.directory(node))) {
            return paths.filter(path -> path.getFileName().toString().startsWith(namePrefix))
                    .toList();
        } catch (IOException | UncheckedIOException _) {
            return files(node, namePrefix); // A file went while we looked.
        }
    }

    private static void flipAByte(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 1;
        Files.write(file, bytes);
    }
}
