package dev.weft.cluster;

import static dev.weft.cluster.TestCluster.await;
import static dev.weft.cluster.TestCluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.raft.Seats;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the witnesses prevent even while all gateways are up, and how each stop that they cause ends. */
@Execution(ExecutionMode.CONCURRENT)
final class WitnessedGatewayTest {
    private TestCluster cluster;

    @TempDir
    Path root;

    private void start(int gateways, int workers, int seats) {
        cluster = new TestCluster(root, gateways, workers);
        await(
                "the panel",
                () -> IntStream.range(0, gateways)
                        .allMatch(
                                gateway -> cluster.panelAt(gateway).get("seats").size() == seats));
        cluster.put(0, "key", "old");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a witness returns", "empty workers take their places", "the operator recovers"})
    void allGatewaysStopWithoutMostWitnessesUntil(String cure) throws IOException {
        start(3, 3, 3);
        cluster.stop(3, 4);
        int leader = cluster.awaitLeaderAmong(0, 1, 2);
        Transaction change = Transaction.on(cluster.catalog(leader).latest())
                .put("other", "value")
                .build();
        assertThat(succeeds(() -> cluster.catalog(leader).commit(change)))
                .as("a commit")
                .isFalse();
        assertThatThrownBy(cluster.catalog(leader)::snapshot)
                .hasMessageContaining("or of their witnesses")
                .hasMessageContaining(
                        "%s, %s, which witness the commits, are absent", cluster.address(3), cluster.address(4));

        switch (cure) {
            case "a witness returns" -> cluster.start(3);
            case "the operator recovers" ->
                assertThat(cluster.recover()).anyMatch(line -> line.contains("which witness the commits"));
            default -> {
                cluster.wipe(3);
                cluster.wipe(4);
                cluster.start(3, 4);
            }
        }
        assertThat(cluster.get(0, "key")).contains("old");
        cluster.put(0, "key", "new");
    }

    @Test
    void gatewaysRestartInTurnWithoutOneWitness() {
        start(3, 3, 3);
        cluster.stop(3);
        cluster.put(0, "key", "new");
        for (int gateway = 0; gateway < 3; gateway++) {
            cluster.stop(gateway);
            cluster.start(gateway);
        }
        assertThat(cluster.get(0, "key")).contains("new");
    }

    @Test
    void aColdStartWaitsForMostSeatsAndForNoOtherWorker() {
        start(3, 7, 6);
        cluster.put(0, "key", "new");
        int[] seated = IntStream.range(3, 10)
                .filter(worker -> Seats.isSeated(
                        cluster.catalog(0).latest(), cluster.node(worker).self().id()))
                .toArray();
        cluster.stop(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);

        cluster.launch(0, 1, 2, seated[0], seated[1], seated[2]);
        awaitReason("which witness the commits, are absent");
        cluster.start(seated[3]);
        assertThat(cluster.get(0, "key")).contains("new");
    }

    /** The change is confirmed without one worker, and the old gateways start without another. */
    @ParameterizedTest
    @CsvSource({
        "the newer disks return, 3",
        "the operator recovers, 3",
        "the newer disks return, 2",
        "the operator recovers, 2"
    })
    void allGatewaysOnOldDisksBesideADeadWorkerStopUntil(String cure, int workers) throws IOException {
        start(3, workers, workers);
        int last = 2 + workers;
        cluster.stop(last);
        for (int gateway = 0; gateway < 3; gateway++) {
            cluster.stop(gateway);
            cluster.backUp(gateway);
            cluster.start(gateway);
        }
        cluster.put(0, "key", "new");
        cluster.stop(IntStream.range(0, last).toArray());
        for (int gateway = 0; gateway < 3; gateway++) {
            TestCluster.copy(cluster.directory(gateway), root.resolve("newer-" + gateway));
            cluster.restore(gateway);
        }

        cluster.launch(IntStream.rangeClosed(0, last).filter(node -> node != 3).toArray());
        if (workers == 2) {
            awaitReason("the workers at %s are absent".formatted(cluster.address(3)));
            cluster.launch(3);
        }
        awaitReason("have witnessed a change that these gateways lack");
        if (cure.equals("the operator recovers")) {
            cluster.recover();
            assertThat(cluster.get(0, "key")).contains("old");
        } else {
            cluster.stop(0, 1, 2);
            for (int gateway = 0; gateway < 3; gateway++) {
                cluster.wipe(gateway);
                TestCluster.copy(root.resolve("newer-" + gateway), cluster.directory(gateway));
            }
            cluster.start(0, 1, 2);
            assertThat(cluster.get(0, "key")).contains("new");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"it returns", "an empty worker takes its place", "the operator recovers"})
    void aColdStartWaitsForTheSecondOfTwoWorkersUntil(String cure) throws IOException {
        start(3, 2, 2);
        cluster.stop(4);
        cluster.put(0, "key", "new");
        cluster.stop(0, 1, 2);
        cluster.launch(0, 1, 2);
        awaitReason("the workers at %s are absent, and only both".formatted(cluster.address(4)));

        if (cure.equals("an empty worker takes its place")) {
            cluster.wipe(4);
        }
        if (cure.equals("the operator recovers")) {
            cluster.recover();
        } else {
            cluster.start(4);
        }
        assertThat(cluster.get(0, "key")).contains("new");
        cluster.put(0, "key", "newer");
    }

    @Test
    void aColdStartGoesOnOnceAllWitnessesHaveBeenWiped() throws IOException {
        start(3, 3, 3);
        cluster.stop(0, 1, 2, 3, 4, 5);
        for (int worker = 3; worker < 6; worker++) {
            cluster.wipe(worker);
        }
        cluster.start(0, 1, 2, 3, 4, 5);
        assertThat(cluster.get(3, "key")).contains("old");
        String seated = cluster.node(3).self().id();
        await("a new panel", () -> cluster.panelAt(0).toString().contains(seated));
    }

    @Test
    void fiveGatewaysAndAWorkerGoOnWithAnyFourAndNoFewer() {
        start(5, 1, 1);
        cluster.stop(4, 5);
        cluster.put(0, "key", "new");
        cluster.stop(3);
        assertThatThrownBy(cluster.catalog(0)::snapshot).isInstanceOf(CatalogUnavailable.class);
        cluster.start(5);
        assertThat(cluster.get(0, "key")).contains("new");
        cluster.put(0, "key", "newer");
    }

    @Test
    void fiveGatewaysAndTwoWorkersGoOnWithFiveAndNoFewer() {
        start(5, 2, 2);
        cluster.stop(4, 5);
        cluster.put(0, "key", "new");
        cluster.stop(3);
        assertThatThrownBy(cluster.catalog(0)::snapshot).isInstanceOf(CatalogUnavailable.class);
        cluster.start(5);
        assertThat(cluster.get(0, "key")).contains("new");
        cluster.put(0, "key", "newer");
    }

    /** Waits for a gateway to give the reason, while none starts. */
    private void awaitReason(String reason) {
        await(
                "a gateway's reason",
                () -> IntStream.range(0, 3)
                        .peek(gateway ->
                                assertThat(cluster.nodeIfStarted(gateway)).isEmpty())
                        .mapToObj(cluster::whyEmptyGatewayWaits)
                        .anyMatch(why -> why.contains(reason)));
    }
}
