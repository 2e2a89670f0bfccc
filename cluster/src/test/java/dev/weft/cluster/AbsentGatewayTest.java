package dev.weft.cluster;

import static dev.weft.cluster.TestCluster.await;
import static dev.weft.cluster.TestCluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three gateways, numbered 0 to 2, of which one is absent while workers witness the commits. */
@Execution(ExecutionMode.CONCURRENT)
final class AbsentGatewayTest {
    private TestCluster cluster;

    @TempDir
    Path root;

    private void start(int workers) {
        cluster = new TestCluster(root, 3, workers);
        cluster.put(0, "key", "old");
        if (workers > 0) {
            awaitPanel(panel -> panel.get("seats").size() == workers, 0, 1, 2);
        }
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void twoGatewaysWithSoundDisksServeWhileTheThirdIsDown(int workers) {
        start(workers);
        cluster.stop(2);
        cluster.put(0, "key", "new");
        awaitPanel(panel -> workers == 3 || !panel.get("core").isEmpty(), 0, 1);
        for (int restarted : List.of(1, 0)) {
            cluster.stop(restarted);
            cluster.start(restarted);
            assertThat(cluster.get(restarted, "key")).contains("new");
        }
        cluster.put(1, "key", "newer");
        cluster.start(2);
        assertThat(cluster.get(2, "key")).contains("newer");
        assertThat(Lineage.startOf(cluster.catalog(2).latest().revision())).isZero();
    }

    @Test
    void twoGatewaysRestartInTurnBesideOneOfTwoWorkers() {
        start(2);
        cluster.stop(2, 4);
        cluster.put(0, "key", "new");
        awaitPanel(panel -> !panel.get("core").isEmpty(), 0, 1);
        for (int restarted : List.of(1, 0)) {
            cluster.stop(restarted);
            cluster.start(restarted);
            assertThat(cluster.get(restarted, "key")).contains("new");
        }
        assertThat(cluster.panelAt(0).get("seats")).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "2, 1"})
    void aGatewayReturnsAfterAnotherHasDiedInItsAbsence(int workers, int deadWorkers) {
        start(workers);
        cluster.stop(IntStream.range(3, 3 + deadWorkers).toArray());
        cluster.stop(0);
        cluster.put(1, "key", "new");
        awaitPanel(panel -> panel.get("core").size() == 2 + deadWorkers, 1, 2);
        cluster.stop(1);

        cluster.start(0);
        assertThat(cluster.get(0, "key")).contains("new");
        cluster.put(0, "key", "newer");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theLeaderOfFiveRestartsBesideADeadGatewayAndADeadWorker(int workers) {
        cluster = new TestCluster(root, 5, workers);
        awaitPanel(panel -> panel.get("seats").size() == workers, 0, 1, 2, 3, 4);
        cluster.stop(4, 5);
        cluster.put(0, "key", "new");
        IntStream.range(0, 4).forEach(gateway -> cluster.get(gateway, "key"));
        int leader = cluster.awaitLeaderAmong(0, 1, 2, 3);
        cluster.stop(leader);

        cluster.start(leader);
        assertThat(cluster.get(leader, "key")).contains("new");
        cluster.put(leader, "key", "newer");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aLeaderThatIsCutOffFromTheWitnessesHandsOver(int workers) {
        start(workers);
        int leader = cluster.awaitLeaderAmong(0, 1, 2);
        cluster.block((from, to) -> from == leader && (to == 3 || to == 4));

        cluster.put((leader + 1) % 3, "key", "new");
        assertThat(cluster.get(leader, "key")).contains("new");
    }

    /** The restarted gateway cannot know that its disk is not an old copy, which lacks a commit that only the dead one has. */
    @Test
    @KnownBug(value = "restart-with-a-gateway-down-stops-the-catalog", failsWith = "two gateways of three serve")
    void twoGatewaysWithSoundDisksServeWithoutWorkers() {
        start(0);
        cluster.stop(2, 1);
        cluster.launch(1);
        assertThat(IntStream.range(0, 3).anyMatch(_ -> succeeds(cluster.catalog(0)::snapshot)))
                .as("two gateways of three serve")
                .isTrue();
    }

    @Test
    void twoGatewaysWithoutWorkersRestartInTurnIfTheyStopInOrder() {
        start(0);
        cluster.stop(2);
        for (int restarted : List.of(1, 0, 1)) {
            cluster.put(0, "key", "before " + restarted);
            cluster.stopInOrder(restarted);
            cluster.start(restarted);
            assertThat(cluster.get(restarted, "key")).contains("before " + restarted);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFarewellVouchesForNoDiskThatLacksAChange(boolean stopsInOrderAgain) throws IOException {
        start(0);
        cluster.stop(0);
        cluster.put(1, "key", "old");
        cluster.stopInOrder(1);
        cluster.backUp(1);
        cluster.start(1, 0);
        cluster.isolate(2);
        cluster.put(0, "key", "new");
        cluster.stop(0);
        cluster.withhold((_, _) -> true);
        cluster.block((_, _) -> !stopsInOrderAgain);
        cluster.stopInOrder(1);
        cluster.restore(1);
        cluster.withhold((_, _) -> false);
        cluster.heal();
        cluster.launch(1);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(cluster.catalog(2)::snapshot).isInstanceOf(CatalogUnavailable.class);
        }

        cluster.start(0);
        assertThat(cluster.get(1, "key")).contains("new");
    }

    @Test
    void aGatewayRestartsBesideOneThatHasTheLongestLogAndCannotBeElected() {
        start(3);
        int leader = cluster.awaitLeaderAmong(0, 1, 2);
        int restarted = (leader + 1) % 3;
        int third = (leader + 2) % 3;
        cluster.put(leader, "key", "last");
        cluster.stop(restarted);
        Transaction unconfirmed = Transaction.on(cluster.catalog(leader).latest())
                .put("key", "unconfirmed")
                .build();
        cluster.block((from, to) -> (from == leader && to != restarted) || (from == third && to == leader));
        assertThatThrownBy(() -> cluster.catalog(leader).commit(unconfirmed)).isInstanceOf(CatalogUnavailable.class);

        cluster.start(restarted);
        assertThat(cluster.get(third, "key")).contains("last");
    }

    @Test
    void anOldDiskThatLacksAWitnessedChangeWaitsForTheGatewayThatHasIt() throws IOException {
        start(3);
        cluster.stop(1);
        cluster.backUp(1);
        cluster.start(1);
        cluster.isolate(2);
        cluster.put(0, "key", "new");
        cluster.stop(0, 1, 3, 4, 5);
        cluster.restore(1);
        cluster.heal();
        cluster.launch(1, 3, 4, 5);

        await("its reason", () -> cluster.whyEmptyGatewayWaits(1).contains("only an absent gateway has"));
        assertThat(cluster.nodeIfStarted(1)).isEmpty();
        cluster.start(0);
        assertThat(cluster.get(1, "key")).contains("new");
    }

    @Test
    void witnessesThatArePutBackWithAGatewayDoNotVouchForIt() throws IOException {
        start(3);
        int[] rack = {1, 3, 4};
        cluster.stop(rack);
        for (int node : rack) {
            cluster.backUp(node);
        }
        cluster.start(rack);
        awaitPanel(panel -> panel.get("seats").size() == 3, 0, 1, 2);
        cluster.isolate(2);
        cluster.put(0, "key", "new");
        cluster.stop(0, 1, 3, 4, 5);
        for (int node : rack) {
            cluster.restore(node);
        }
        cluster.heal();
        cluster.launch(rack);

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(cluster.catalog(2)::snapshot).isInstanceOf(CatalogUnavailable.class);
        }
        cluster.start(0);
        assertThat(cluster.get(1, "key")).contains("new");
    }

    /** The gateway that was cut off does not know that the other two went on, and the one worker was out of their reach. */
    @Test
    void aSingleWitnessVouchesForNoGatewayThatTheOthersMayHaveLeftOut() throws IOException {
        start(1);
        cluster.stop(1);
        cluster.backUp(1);
        cluster.start(1);
        awaitPanel(panel -> panel.get("core").isEmpty(), 0, 1, 2);
        cluster.block((from, to) -> from >= 2 || to >= 2);
        cluster.put(0, "key", "new");
        cluster.stop(0, 1);
        cluster.restore(1);
        cluster.heal();
        cluster.launch(1);

        assertThatThrownBy(cluster.catalog(2)::snapshot).isInstanceOf(CatalogUnavailable.class);
        assertThat(cluster.whyEmptyGatewayWaits(1)).contains("there is no answer from");
        cluster.start(0);
        assertThat(cluster.get(1, "key")).contains("new");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void theLeaderAndAWitnessFailTogetherAndTheOtherWorkersAfterThem(int workers) {
        start(workers);
        int leader = cluster.awaitLeaderAmong(0, 1, 2);
        int survivor = (leader + 1) % 3;
        cluster.stop(leader);
        for (int worker = 3; worker < 3 + workers; worker++) {
            String id = cluster.node(worker).self().id();
            cluster.stop(worker);
            cluster.put(survivor, "key", id);
            if (worker < 2 + workers) {
                // Two or three seats stay until a drain leaves fewer workers.
                cluster.catalog(survivor)
                        .update(snapshot ->
                                Transaction.on(snapshot).delete(Member.key(id)).build());
            }
            awaitPanel(panel -> !panel.toString().contains(id), survivor);
        }
        cluster.put(survivor, "key", "without workers");
        assertThat(cluster.get((leader + 2) % 3, "key")).contains("without workers");
    }

    @Test
    void aSecondDeathAmongThreeWitnessesStopsTwoGatewaysUntilOneReturns() {
        start(3);
        cluster.stop(2, 3);
        cluster.put(0, "key", "new");
        cluster.stop(4);
        assertThatThrownBy(cluster.catalog(0)::snapshot).isInstanceOf(CatalogUnavailable.class);
        cluster.start(3);
        assertThat(cluster.get(1, "key")).contains("new");
    }

    /** The gateway that is cut off from the log still sends heartbeats. */
    @Test
    void noNodeMayLeaveThatTheCatalogNeeds() {
        start(3);
        await("leave to go", () -> leaverWaitsFor(1).isEmpty());
        cluster.isolate(2);
        cluster.put(0, "key", "new");
        assertThat(leaverWaitsFor(1)).contains("another gateway to be back");
        await("leave to go", () -> leaverWaitsFor(4).isEmpty());

        String dead = cluster.node(3).self().id();
        cluster.stop(3);
        await("its death", () -> !cluster.node(0).membership().isAlive(dead));
        assertThat(leaverWaitsFor(4)).contains("another witness to be back");
        String needed = cluster.node(4).self().id();
        assertThatThrownBy(() -> cluster.node(0).membership().remove(needed))
                .as("the end of a drain")
                .hasMessageContaining("another witness to be back");
        cluster.heal();
        cluster.put(2, "key", "newer");
        assertThat(leaverWaitsFor(4)).as("beside all gateways").contains("another witness to be back");
        cluster.start(3);
        await("leave to go", () -> leaverWaitsFor(4).isEmpty());
        assertThat(leaverWaitsFor(4, 5)).contains("another witness to be back");
    }

    @Test
    void aGatewayThatIsCutOffFromTheLogIsShownAsInTrouble() {
        start(0);
        String id = cluster.node(2).self().id();
        Membership membership = cluster.node(0).membership();
        await("its heartbeat", () -> membership.isAlive(id));
        cluster.isolate(2);
        cluster.put(0, "key", "new");
        await(
                "the gateway's trouble",
                () -> membership.verdict(id).reason().orElse("").contains("catalog"));

        cluster.heal();
        await("its end", () -> !membership.verdict(id).reason().orElse("").contains("catalog"));
    }

    private Optional<String> leaverWaitsFor(int... leavers) {
        cluster.get(0, "key");
        Membership membership = cluster.node(0).membership();
        return membership.catalogWaitsFor(
                IntStream.of(leavers)
                        .mapToObj(leaver -> cluster.node(leaver).self())
                        .toList(),
                membership::isAlive);
    }

    @Test
    void witnessesThatReturnAtOtherAddressesEndTheStop() throws IOException {
        start(3);
        cluster.stop(2, 3, 4);
        Files.move(cluster.directory(3), cluster.directory(6));
        Files.move(cluster.directory(4), cluster.directory(7));
        cluster.launch(6, 7);
        cluster.put(0, "key", "new");
        assertThat(cluster.get(6, "key")).contains("new");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a witness returns", "the operator recovers"})
    void aGatewayAndMostWitnessesThatAreLostAtOnceStopTheCatalogUntil(String cure) {
        start(3);
        int leader = cluster.awaitLeaderAmong(0, 1, 2);
        int survivor = (leader + 1) % 3;
        cluster.block((from, to) -> IntStream.of(leader, 3, 4).anyMatch(lost -> lost == from || lost == to));
        cluster.stop(leader, 3, 4);
        await(
                "a gateway's reason",
                () -> IntStream.of(survivor, (leader + 2) % 3)
                        .anyMatch(gateway -> whyUnavailable(gateway).contains("which witness the commits")));

        cluster.heal();
        if (cure.equals("a witness returns")) {
            cluster.start(3);
        } else {
            assertThat(cluster.recover()).anyMatch(line -> line.contains("which witness the commits"));
        }
        assertThat(cluster.get(survivor, "key")).contains("old");
        cluster.put(survivor, "key", "new");
    }

    @Test
    void aGatewayThatStartsWhileMostWitnessesAreAbsentTellsItsClientsWhy() {
        start(3);
        int follower = (cluster.awaitLeaderAmong(0, 1, 2) + 1) % 3;
        cluster.stop(3, 4, follower);
        cluster.launch(follower);
        await(
                "its notice",
                () -> cluster.noticeOf(follower)
                        .filter(notice -> notice.full()
                                        .contains(cluster.address(3).toString())
                                && notice.brief().contains("witnesses")
                                && !notice.brief().contains(cluster.address(3).host()))
                        .isPresent());

        cluster.start(3);
        assertThat(cluster.get(follower, "key")).contains("old");
        assertThat(cluster.noticeOf(follower)).isEmpty();
    }

    @Test
    void aWitnessThatHasLostItsFileGetsANewSeat() throws IOException {
        start(1);
        String before = cluster.panelAt(0).findPath("token").asText();
        cluster.stop(3);
        Files.delete(cluster.directory(3).resolve("cluster/witnessed"));
        cluster.start(3);
        awaitPanel(panel -> panel.get("seats").size() == 1, 0);
        await(
                "another token",
                () -> !List.of("", before)
                        .contains(cluster.panelAt(0).findPath("token").asText()));
    }

    private String whyUnavailable(int gateway) {
        try {
            return "it has revision " + cluster.catalog(gateway).snapshot().revision();
        } catch (CatalogUnavailable e) {
            return e.getMessage();
        }
    }

    private void awaitPanel(Predicate<JsonNode> condition, int... gateways) {
        await(
                "the panel",
                () -> IntStream.of(gateways).mapToObj(cluster::panelAt).allMatch(condition));
    }
}
