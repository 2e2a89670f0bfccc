package dev.weft.cluster;

import static dev.weft.cluster.TestCluster.await;
import static dev.weft.cluster.TestCluster.succeeds;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Removals;
import dev.weft.cluster.raft.jury.Jury;
import dev.weft.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code weft recover} does and refuses, and gateways that are absent, old, moved or drained. */
@Execution(ExecutionMode.CONCURRENT)
final class CatalogRecoveryTest {
    private TestCluster cluster;

    @TempDir
    Path root;

    private void start(int gateways, int workers) {
        cluster = new TestCluster(root, gateways, workers);
        cluster.put(0, "key", "first");
        IntStream.range(0, gateways).forEach(gateway -> cluster.get(gateway, "key"));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aRecoveryWithoutTheOnlySurvivorIsRefused() throws IOException {
        start(3, 0);
        cluster.stop(0, 1, 2);
        cluster.wipe(1);
        cluster.wipe(2);
        cluster.launch(1, 2);
        await(
                "the refusal",
                () -> cluster.recoveryFailure().contains("none of the gateways that answer has a catalog"));

        cluster.launch(0);
        cluster.recover();
        assertThat(cluster.get(1, "key")).contains("first");
        assertThat(cluster.recoveryFailure()).startsWith("Nothing was recovered");
    }

    /** All gateways were put back and went on. One then gets its newer disk again, on which the history is the shorter. */
    @Test
    void aRecoveryChoosesNeitherOfTwoConfirmedHistories() throws IOException {
        start(3, 0);
        cluster.stop(0, 1, 2);
        for (int gateway = 0; gateway < 3; gateway++) {
            cluster.backUp(gateway);
        }
        cluster.start(0, 1, 2);
        cluster.put(0, "key", "second");
        cluster.get(0, "key");
        cluster.stop(0, 1, 2);
        TestCluster.copy(cluster.directory(0), root.resolve("newer"));
        for (int gateway = 0; gateway < 3; gateway++) {
            cluster.restore(gateway);
        }
        cluster.start(0, 1, 2);
        cluster.count(1, 30);
        cluster.stop(0, 1, 2);
        cluster.start(0, 1, 2);
        cluster.stop(0);
        cluster.wipe(0);
        TestCluster.copy(root.resolve("newer"), cluster.directory(0));
        cluster.withhold((to, _) -> to == 0);
        cluster.launch(0);

        await("the refusal", () -> cluster.recoveryFailure().contains("has parted from"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"cut off", "stopped"})
    void aGatewayThatMissedARecoveryNeverShowsItsHistoryAndRejoins(String absence) throws IOException {
        start(3, 0);
        cluster.stop(2);
        cluster.count(0, 150);
        cluster.put(0, "key", "given up");
        cluster.isolate(0);
        if (absence.equals("stopped")) {
            cluster.stop(0);
        }
        cluster.stop(1);
        cluster.wipe(1);
        cluster.launch(1, 2);
        cluster.recover(List.of(cluster.address(1), cluster.address(2)));
        cluster.put(1, "key", "newest");

        cluster.heal();
        if (absence.equals("stopped")) {
            cluster.start(0);
        }
        Catalog returned = cluster.catalog(0);
        await(
                "a read",
                () -> succeeds(() ->
                        assertThat(returned.snapshot().get("key", String.class)).contains("newest")));
        assertThat(CatalogFiles.of(cluster, 0).setAside())
                .singleElement()
                .asString()
                .startsWith("abandoned-");
    }

    /** The files that were named in between may be gone, so the revisions in between will not do. */
    @ParameterizedTest
    @CsvSource({"entries,cut off", "entries,restarted", "image,restarted"})
    void aRecoveryFromAGatewayThatWasCatchingUpGoesOnFromBeforeItsAbsence(String sent, String absence)
            throws IOException {
        start(3, 0);
        CatalogFiles files = CatalogFiles.of(cluster, 2);
        if (absence.equals("cut off")) {
            cluster.isolate(2);
        } else {
            cluster.stop(2);
        }
        cluster.put(0, "key", "passing");
        if (sent.equals("image")) {
            await("the logs' starts to be dropped", () -> {
                cluster.put(0, "filler", "x".repeat(70_000));
                return IntStream.of(0, 1)
                        .allMatch(gateway -> CatalogFiles.of(cluster, gateway)
                                        .named("log_0-.*")
                                        .isEmpty()
                                && !CatalogFiles.of(cluster, gateway).images().isEmpty());
            });
        } else {
            // One message carries 2 MB.
            IntStream.range(0, 4).forEach(_ -> cluster.put(0, "filler", "x".repeat(800_000)));
        }
        cluster.put(0, "key", "never sent");
        BooleanSupplier partHasArrived = () -> !files.images().isEmpty() || files.logHolds("passing");
        // Until then a new leader must be told that its newest entries come too early.
        cluster.withhold((to, entries) -> to == 2 && entries.contains("never sent") && partHasArrived.getAsBoolean());
        cluster.heal();
        if (absence.equals("restarted")) {
            cluster.launch(2);
        }
        await("a part of the history to arrive", partHasArrived);

        cluster.stop(0, 1);
        cluster.wipe(0);
        cluster.wipe(1);
        cluster.withhold((_, _) -> false);
        cluster.launch(0, 1);
        cluster.recover();
        assertThat(cluster.get(0, "key")).contains("first");
        assertThat(cluster.get(2, "key")).contains("first");
    }

    @Test
    void aGatewayThatBeganEmptyGivesAllThatItWasSentIfNoOtherHasACatalog() throws IOException {
        start(3, 0);
        cluster.stop(2);
        cluster.wipe(2);
        makeAHistoryOfSeveralMessages();
        sendAllButItsEndTo(2);

        cluster.stop(0, 1);
        cluster.wipe(0);
        cluster.wipe(1);
        cluster.withhold((_, _) -> false);
        cluster.launch(0, 1);
        cluster.recover();
        assertThat(cluster.get(0, "key")).contains("further on");
    }

    /** Files were kept for the gateway that was away, but not for the revisions that the empty one has passed through. */
    @Test
    void aWholeCatalogIsPreferredToThePartThatAnEmptyGatewayWasSent() throws IOException {
        start(3, 0);
        cluster.stop(1);
        makeAHistoryOfSeveralMessages();
        cluster.stop(2);
        cluster.wipe(2);
        sendAllButItsEndTo(1, 2);

        cluster.stop(0);
        cluster.wipe(0);
        cluster.withhold((_, _) -> false);
        cluster.launch(0);
        cluster.recover();
        assertThat(cluster.get(0, "key")).contains("first");
    }

    @Test
    void aGatewayThatHasVotedOnAnEmptyDiskStillCountsAsHavingLostIt() throws IOException {
        start(3, 0);
        cluster.stop(1);
        cluster.put(0, "key", "on two disks");
        cluster.stop(2);
        cluster.wipe(2);
        cluster.withhold((_, _) -> true);
        cluster.launch(1, 2);
        await("the empty gateway to vote", CatalogFiles.of(cluster, 2)::hasSavedATerm);

        assertThatTheLossOfTheFirstDiskNeedsTheOperator("a majority of the gateways have lost their disks");
    }

    @ParameterizedTest(name = "the leader has restarted: {0}")
    @ValueSource(booleans = {false, true})
    void gatewaysThatWereToldOfCommitsDoNotGoOnWithoutThem(boolean leaderRestarts) throws IOException {
        start(3, 0);
        cluster.stop(2);
        cluster.backUp(2);
        cluster.start(2);
        cluster.stop(1);
        makeAHistoryOfSeveralMessages();
        cluster.stop(2);
        cluster.restore(2);
        if (leaderRestarts) {
            cluster.stop(0);
            cluster.launch(0);
        }
        sendAllButItsEndTo(1, 2);

        assertThatTheLossOfTheFirstDiskNeedsTheOperator("none of them has every confirmed change");
    }

    private void assertThatTheLossOfTheFirstDiskNeedsTheOperator(String reason) throws IOException {
        cluster.stop(0);
        cluster.wipe(0);
        cluster.withhold((_, _) -> false);
        cluster.launch(0);
        await(
                "the gateway to start, or to give its reason",
                () -> cluster.nodeIfStarted(0).isPresent()
                        || cluster.whyEmptyGatewayWaits(0).contains(reason));
        assertThat(cluster.nodeIfStarted(0))
                .as("a gateway that goes on without confirmed changes")
                .isEmpty();

        cluster.recover();
        assertThat(cluster.get(0, "key")).contains("first");
        assertThat(Lineage.startOf(cluster.catalog(0).latest().revision())).isPositive();
    }

    /** No files were kept for what the damage had left, and the gateway had itself confirmed all that it was sent again. */
    @Test
    void aGatewayWhoseLogWasCutGivesAllThatItWasSentIfNoOtherHasACatalog() throws IOException {
        start(3, 0);
        makeAHistoryOfSeveralMessages();
        cluster.get(2, "key");
        cluster.stop(2);
        for (Path segment : CatalogFiles.of(cluster, 2).named("log_(?!0-).*")) {
            Files.delete(segment);
        }
        sendAllButItsEndTo(2);

        cluster.stop(0, 1);
        cluster.wipe(0);
        cluster.wipe(1);
        cluster.withhold((_, _) -> false);
        cluster.launch(0, 1);
        cluster.recover();
        assertThat(cluster.get(0, "key")).contains("further on");
    }

    /** The recovery would go on from the stump, which is no safer than the part that has been sent since. */
    @Test
    void aGatewayWhoseLogWasCutGivesAllThatItWasSentIfTheWholeCatalogIsOlderThanItsStump() throws IOException {
        start(3, 0);
        cluster.stop(1);
        makeAHistoryOfSeveralMessages();
        cluster.get(2, "key");
        cluster.stop(2);
        damageTheMiddleOfTheHistory(2);
        sendAllButItsEndTo(1, 2);

        cluster.stop(0);
        cluster.wipe(0);
        cluster.withhold((_, _) -> false);
        cluster.launch(0);
        cluster.recover();
        assertThat(cluster.get(0, "key")).contains("further on");
    }

    /** If it went back, the newest log would be the other's stump. */
    @Test
    void aGatewayGivesAllThatItWasSentIfItsOwnCatalogIsOlderThanTheStumpOfAnother() throws IOException {
        leaveOneEmptyOneCatchingUpAndOneCut();
        recoverOnceAllAnswer();
        assertThat(cluster.get(0, "key")).contains("further on");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStumpThatHasLostItsMarkDoesNotPassForAWholeCatalog(boolean segmentsAreLostToo) throws IOException {
        leaveOneEmptyOneCatchingUpAndOneCut();
        CatalogFiles files = CatalogFiles.of(cluster, 2);
        Files.delete(files.root().resolve("confirmed"));
        // Each election begins a segment, so only their contents tell which to lose.
        while (segmentsAreLostToo && files.logHolds("FURTHER ON")) {
            Files.delete(
                    Collections.max(files.named("log_.*"), Comparator.comparingLong(CatalogRecoveryTest::startOf)));
        }
        recoverOnceAllAnswer();
        assertThat(cluster.get(0, "key")).as("the change that was sent").contains("further on");
    }

    private static long startOf(Path segment) {
        return Long.parseLong(segment.getFileName().toString().replaceAll("^\\D+|-.*", ""));
    }

    private void leaveOneEmptyOneCatchingUpAndOneCut() throws IOException {
        start(3, 0);
        cluster.stop(1);
        makeAHistoryOfSeveralMessages();
        cluster.get(2, "key");
        sendAllButItsEndTo(1);

        cluster.stop(0, 2);
        cluster.wipe(0);
        damageTheMiddleOfTheHistory(2);
    }

    private void recoverOnceAllAnswer() {
        cluster.withhold((_, _) -> false);
        cluster.launch(0, 2);
        await(
                "all gateways to answer",
                () -> cluster.whyEmptyGatewayWaits(0).contains("none of them has every confirmed change"));
        cluster.recover();
    }

    private void damageTheMiddleOfTheHistory(int gateway) throws IOException {
        for (Path segment : CatalogFiles.of(cluster, gateway).named("log_.*")) {
            Files.writeString(
                    segment, Files.readString(segment, ISO_8859_1).replace("further on", "FURTHER ON"), ISO_8859_1);
        }
    }

    /** One message carries 2 MB. */
    private void makeAHistoryOfSeveralMessages() {
        for (String value : List.of("passing", "further on")) {
            cluster.put(0, "key", value);
            IntStream.range(0, 3).forEach(_ -> cluster.put(0, "filler", "x".repeat(800_000)));
        }
        cluster.put(0, "key", "never sent");
    }

    private void sendAllButItsEndTo(int... gateways) {
        IntPredicate hasThePart = gateway -> {
            CatalogFiles files = CatalogFiles.of(cluster, gateway);
            return Files.exists(files.logs()) && files.logHolds("further on");
        };
        cluster.withhold((to, entries) -> entries.contains("never sent")
                && IntStream.of(gateways).anyMatch(gateway -> gateway == to)
                && hasThePart.test(to));
        cluster.launch(gateways);
        await("a part of the history to arrive", () -> IntStream.of(gateways).allMatch(hasThePart));
    }

    @Test
    void aRecoveryFromAGatewayThatHasCaughtUpLosesNothing() throws IOException {
        start(3, 0);
        cluster.stop(2);
        IntStream.range(0, 6).forEach(_ -> cluster.put(0, "filler", "x".repeat(800_000)));
        cluster.put(0, "key", "caught up with");
        cluster.start(2);
        cluster.stop(0, 1);
        cluster.wipe(0);
        cluster.wipe(1);
        cluster.launch(0, 1);
        cluster.recover();
        assertThat(cluster.get(0, "key")).contains("caught up with");
        Path kept = CatalogFiles.of(cluster, 2).root().resolve("before-catch-up");
        await("the kept folder to go", () -> Files.notExists(kept));
    }

    /** Within one minute, both recoveries choose the same lineage at first. */
    @Test
    void aRecoveryThatLosesAnEarlierOneEndsInALineageOfItsOwn() throws IOException {
        start(3, 1);
        cluster.stop(2);
        cluster.backUp(2);
        recoverFromTheThirdGateway();
        cluster.count(0, 30);
        long lost = cluster.catalog(0).latest().revision();
        await("the worker to see it", () -> cluster.catalog(3).latest().revision() >= lost);

        cluster.stop(2);
        cluster.restore(2);
        recoverFromTheThirdGateway();
        assertThat(cluster.get(3, "count")).isEmpty();
        assertThat(Lineage.startOf(cluster.catalog(0).latest().revision())).isGreaterThan(lost);
    }

    private void recoverFromTheThirdGateway() throws IOException {
        cluster.stop(0, 1);
        cluster.wipe(0);
        cluster.wipe(1);
        cluster.launch(0, 1, 2);
        cluster.recover();
    }

    @Test
    void aWorkerWhoseJoiningWasGivenUpJoinsAgain() throws IOException {
        start(3, 0);
        cluster.stop(2);
        cluster.start(3);
        cluster.stop(0, 1);
        cluster.wipe(0);
        cluster.wipe(1);
        cluster.launch(0, 1, 2);
        cluster.recover();
        String worker = cluster.node(3).self().id();
        await(
                "the worker to join",
                () -> Member.in(cluster.catalog(2).latest(), worker).isPresent());
    }

    @Test
    void theOnlyGatewayOnAnOldDiskConfirmsNothingUntilTheOperatorDecides() throws IOException {
        start(1, 1);
        putTheGatewayBack(() -> {});
        cluster.launch(0);
        assertThatThrownBy(cluster.catalog(1)::snapshot).isInstanceOf(CatalogUnavailable.class);

        assertThat(cluster.recover()).singleElement().asString().contains("put back to old disks");
        assertThat(cluster.get(1, "key")).contains("first");
        cluster.put(1, "key", "later");
        cluster.stop(0);
        cluster.start(0);
        assertThat(cluster.get(1, "key")).contains("later");
    }

    @Test
    void aWorkerThatComesLateStillShowsUpAnOldDisk() throws IOException {
        putTheGatewayAndAJurorBack();
        cluster.start(0);
        cluster.count(0, 30);
        cluster.launch(1);
        await("the gateway to stop answering", () -> !succeeds(cluster.catalog(0)::snapshot));
        assertThatThrownBy(cluster.catalog(0)::snapshot).hasMessageContaining("put back to old disks");

        cluster.stop(0, 1);
        cluster.launch(0);
        assertThat(cluster.recover()).singleElement().asString().contains("put back to old disks");
        cluster.start(1);
    }

    @Test
    void theOnlyGatewayOnAnOldDiskWaitsForTheOneWorkerThatKnowsBetter() throws IOException {
        startWithAJuryOf(2);
        // The second worker is heard at the start, but saves nothing that it is shown then.
        cluster.stop(2, 0);
        cluster.backUp(0);
        cluster.backUp(2);
        cluster.start(0, 2);
        cluster.stop(2);
        cluster.restore(2);
        cluster.put(0, "key", "forgotten");
        cluster.stop(1, 0);
        cluster.restore(0);
        cluster.launch(2);
        assertThatTheGatewayWaitsForTheFirstWorker();

        cluster.launch(1);
        await("the doubt", () -> CatalogFiles.of(cluster, 0).logHolds("cluster/doubt"));
        assertThat(cluster.nodeIfStarted(0)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"an empty worker takes its place", "the operator recovers"})
    void theOnlyGatewayWaitsForTheSecondOfTwoWorkersUntil(String cure) throws IOException {
        startWithAJuryOf(2);
        cluster.stop(0, 1);
        assertThatTheGatewayWaitsForTheFirstWorker();

        if (cure.equals("the operator recovers")) {
            cluster.recover();
        } else {
            cluster.wipe(1);
            cluster.start(1);
        }
        assertThat(cluster.get(0, "key")).contains("first");
    }

    @Test
    @KnownBug(value = "gateways-serve-until-a-late-worker-objects", failsWith = "a gateway that answers from its past")
    void theOnlyGatewayThatIsPutBackWithOneOfThreeJurorsWaitsForTheOneThatKnowsBetter() throws IOException {
        putTheGatewayAndAJurorBack();
        assertThatTheGatewayWaitsForTheFirstWorker();
    }

    @Test
    void theOnlyGatewayOnAnOldDiskWaitsForAWorkerThatComesLate() throws IOException {
        start(1, 1);
        putTheGatewayBackWhileTheFirstWorkerIsDown();
        assertThatTheGatewayWaitsForTheFirstWorker();

        cluster.launch(1);
        await("the doubt", () -> CatalogFiles.of(cluster, 0).logHolds("cluster/doubt"));
        assertThat(cluster.nodeIfStarted(0)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"an empty worker takes its place", "the operator recovers"})
    void gatewaysThatStartTogetherWaitForTheirOnlyWorkerUntil(String cure) throws IOException {
        start(3, 1);
        cluster.stop(3, 0, 1, 2);
        cluster.launch(0, 1, 2);
        await(
                "a gateway to start, or to name the worker",
                () -> cluster.nodeIfStarted(0).isPresent()
                        || IntStream.range(0, 3)
                                .mapToObj(cluster::whyEmptyGatewayWaits)
                                .anyMatch(why -> why.contains("the workers at " + cluster.address(3))));
        assertThat(cluster.nodeIfStarted(0)).isEmpty();

        if (cure.equals("the operator recovers")) {
            cluster.recover();
        } else {
            cluster.wipe(3);
            cluster.start(3);
        }
        assertThat(cluster.get(0, "key")).contains("first");
    }

    private void startWithAJuryOf(int workers) {
        start(1, workers);
        await(
                "the jury",
                () -> cluster.catalog(0)
                        .latest()
                        .get(Jury.KEY, Jury.class)
                        .filter(jury -> jury.seats().size() == workers
                                && jury.outgoing().isEmpty())
                        .isPresent());
    }

    /** Only the first worker still knows better, and it is down. */
    private void putTheGatewayAndAJurorBack() throws IOException {
        startWithAJuryOf(3);
        cluster.stop(2, 3);
        cluster.backUp(3);
        cluster.launch(3);
        putTheGatewayBackWhileTheFirstWorkerIsDown();
        cluster.stop(3);
        cluster.restore(3);
        cluster.launch(2, 3);
    }

    private void putTheGatewayBackWhileTheFirstWorkerIsDown() throws IOException {
        // A worker tells the gateway what it has seen, and so sees more, each time that it joins.
        putTheGatewayBack(() -> {
            cluster.stop(1);
            cluster.start(1);
            cluster.stop(1);
        });
    }

    private void assertThatTheGatewayWaitsForTheFirstWorker() {
        cluster.launch(0);
        await(
                "the gateway to start, or to name the worker",
                () -> cluster.nodeIfStarted(0).isPresent()
                        || cluster.whyEmptyGatewayWaits(0)
                                .contains(cluster.address(1).toString()));
        assertThat(cluster.nodeIfStarted(0))
                .as("a gateway that answers from its past")
                .isEmpty();
    }

    @Test
    void aWorkerThatComesAfterAnotherRestartStillShowsUpAnOldDisk() throws IOException {
        putTheGatewayAndAJurorBack();
        cluster.start(0);
        cluster.count(0, 30);
        cluster.stop(0);
        cluster.start(0);
        cluster.launch(1);
        assertThatTheWorkerStopsTheGateway();
    }

    private void assertThatTheWorkerStopsTheGateway() {
        await("the worker to join, or the gateway to give its reason", () -> {
            try {
                cluster.catalog(0).snapshot();
                return cluster.nodeIfStarted(1).isPresent();
            } catch (CatalogUnavailable e) {
                return e.getMessage().contains("put back to old disks");
            }
        });
        assertThat(cluster.nodeIfStarted(1)).as("the worker that knows better").isEmpty();
    }

    /** The test itself leaves the marks of so many leaders, since their elections would take minutes. */
    @Test
    void aWorkerThatWasAwayForHundredsOfLeadersStillShowsUpAnOldDisk() throws IOException {
        putTheGatewayAndAJurorBack();
        cluster.start(0);
        cluster.count(0, 30);
        leaveMarksAndRestartTheGateway();
        cluster.launch(1);
        assertThatTheWorkerStopsTheGateway();
    }

    @Test
    void oldMarksAreForgottenOnceEveryWorkerHasBeenHeard() {
        start(1, 1);
        leaveMarksAndRestartTheGateway();
        await("the old marks to go", () -> {
            cluster.put(1, "key", "later");
            return cluster.catalog(0).latest().scan("cluster/reign/").size() < 300;
        });
    }

    private void leaveMarksAndRestartTheGateway() {
        for (int step = 0; step < 3; step++) {
            Transaction.Builder marks = Transaction.on(cluster.catalog(0).latest());
            IntStream.range(0, 150).forEach(_ -> marks.put("cluster/reign/" + UUID.randomUUID(), true));
            Transaction change = marks.build();
            await("a commit", () -> succeeds(() -> cluster.catalog(0).commit(change)));
        }
        cluster.stop(0);
        cluster.start(0);
        cluster.count(0, 2);
    }

    private void putTheGatewayBack(Runnable justBefore) throws IOException {
        cluster.stop(0);
        cluster.backUp(0);
        cluster.start(0);
        cluster.put(0, "key", "forgotten");
        long revision = cluster.catalog(0).latest().revision();
        await("the worker to see it", () -> cluster.catalog(1).latest().revision() >= revision);
        justBefore.run();
        cluster.stop(0);
        cluster.restore(0);
    }

    @Test
    void theOnlyGatewayMovesToAnotherAddress() throws IOException {
        start(1, 0);
        cluster.stop(0);
        Files.move(cluster.directory(0), cluster.directory(1));
        cluster.nameGateways(1);
        cluster.launch(1);
        cluster.recover();
        cluster.put(1, "later", "change");
        cluster.stop(1);
        cluster.start(1);
        assertThat(cluster.get(1, "key")).contains("first");
    }

    @Test
    void aGatewayBecomesAWorkerOnlyOnceItIsDrained() throws IOException {
        start(3, 0);
        String moved = cluster.node(2).self().id();
        cluster.stop(2);
        Files.move(cluster.directory(2), cluster.directory(5));
        assertThatThrownBy(() -> cluster.start(5)).hasMessageContaining("weft drain");

        drain(moved, 0);
        cluster.start(5);
        cluster.nameGateways(0, 1, 3);
        cluster.start(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"the drained gateway", "drained twice", "an empty one"})
    void aWorkerAtTheAddressOfAGatewayDoesNotKeepItsVoteFromTheNext(String worker) throws IOException {
        start(3, 0);
        String former = cluster.node(2).self().id();
        cluster.stop(2);
        if (worker.equals("an empty one")) {
            cluster.wipe(2);
        } else {
            drain(former, 0);
        }
        cluster.nameGateways(0, 1, 3);
        cluster.start(2);
        if (worker.equals("drained twice")) {
            cluster.stop(2);
            drain(former, 0);
        }
        cluster.start(3);

        cluster.stop(0);
        cluster.put(3, "key", "with the new vote");
    }

    @Test
    void aDrainedGatewayThatLeadsHandsTheLeadOver() {
        start(3, 0);
        int drained = cluster.awaitLeaderAmong(0, 1, 2);
        int other = (drained + 1) % 3;
        String id = cluster.node(drained).self().id();
        Catalog catalog = cluster.catalog(other);
        await(
                "its removal",
                () -> succeeds(
                        () -> catalog.update(snapshot -> Member.in(snapshot, id).isPresent()
                                ? Removals.of(snapshot, id)
                                : Transaction.on(snapshot).build())));
        cluster.awaitLeaderAmong(other, (drained + 2) % 3);
    }

    /** A gateway that has been replaced gets no entries either. */
    @Test
    void aDrainedGatewayThatGetsNoEntriesLearnsOfItsRemovalFromTheOthers() {
        start(3, 0);
        ClusterNode drained = cluster.node(2);
        String id = drained.self().id();
        await("it to know the others", () -> drained.membership().members().size() == 3);
        cluster.isolate(2);
        await(
                "its removal",
                () -> succeeds(() -> cluster.catalog(0)
                        .update(snapshot -> Member.in(snapshot, id).isPresent()
                                ? Removals.of(snapshot, id)
                                : Transaction.on(snapshot).build())));

        await("it to hear of that", () -> drained.membership().isDrainedGateway());
        assertThat(cluster.node(0).membership().isDrainedGateway()).isFalse();
    }

    @Test
    void gatewaysThatAreAllOnOldDisksAnswerNothingWhileAWorkerKnowsBetter() throws IOException {
        start(3, 1);
        cluster.stop(0, 1, 2);
        for (int gateway = 0; gateway < 3; gateway++) {
            cluster.backUp(gateway);
        }
        cluster.start(0, 1, 2);
        cluster.count(0, 30);
        cluster.put(0, "key", "forgotten");
        long revision = cluster.catalog(0).latest().revision();
        await("the worker to see it", () -> cluster.catalog(3).latest().revision() >= revision);
        cluster.stop(0, 1, 2);
        for (int gateway = 0; gateway < 3; gateway++) {
            cluster.restore(gateway);
        }
        cluster.launch(0, 1, 2);

        Catalog catalog = cluster.catalog(3);
        await("the gateways to doubt their disks", () -> {
            succeeds(() -> assertThat(catalog.snapshot("key").get("key", String.class))
                    .as("what the gateways answer")
                    .contains("forgotten"));
            return IntStream.range(0, 3)
                    .allMatch(gateway -> CatalogFiles.of(cluster, gateway).logHolds("cluster/doubt"));
        });
        assertThat(cluster.recover()).anyMatch(line -> line.contains("put back to old disks"));
        assertThat(cluster.get(3, "key")).contains("first");
        cluster.put(3, "key", "later");
    }

    /** A worker that the old disks do not name comes late, and has gone again when another gateway takes the lead. */
    @Test
    void aDoubtBindsLaterLeadersAndIsOverruledByTheGatewaysThatRun() throws IOException {
        start(3, 1);
        cluster.stop(3, 0, 1, 2);
        for (int node = 0; node < 4; node++) {
            cluster.backUp(node);
        }
        cluster.start(0, 1, 2, 3, 4);
        cluster.put(0, "key", "forgotten");
        cluster.stop(4);
        cluster.start(4);
        cluster.stop(4, 3, 0, 1, 2);
        for (int node = 0; node < 4; node++) {
            cluster.restore(node);
        }
        cluster.start(0, 1, 2, 3);
        cluster.count(0, 10);

        cluster.launch(4);
        await(
                "every gateway to know of the doubt",
                () -> IntStream.range(0, 3)
                        .allMatch(gateway -> cluster.catalog(gateway)
                                .latest()
                                .get("cluster/doubt")
                                .isPresent()));
        int leader = cluster.awaitLeaderAmong(0, 1, 2);
        cluster.stop(4, leader);
        int next = cluster.awaitLeaderAmong((leader + 1) % 3, (leader + 2) % 3);
        assertThatThrownBy(cluster.catalog(next)::snapshot).isInstanceOf(CatalogUnavailable.class);

        cluster.recover();
        cluster.start(4, leader);
        assertThat(cluster.get(4, "key")).contains("first");
    }

    /** One of them is behind, and the recovery waits for the last, which may be the only one with the newest log. */
    @Test
    void allGatewaysMoveToOtherAddressesAtOnce() throws IOException {
        start(3, 0);
        cluster.stop(2);
        cluster.put(0, "key", "newest");
        cluster.stop(0, 1);
        for (int gateway = 0; gateway < 3; gateway++) {
            Files.move(cluster.directory(gateway), cluster.directory(gateway + 3));
        }
        cluster.nameGateways(3, 4, 5);
        cluster.launch(4, 5);
        await("the gateways to wait", () -> cluster.recoveryFailure().contains("there is no answer from"));

        cluster.launch(3);
        cluster.recover();
        assertThat(cluster.get(5, "key")).contains("newest");
        cluster.stop(3, 4, 5);
        cluster.start(3, 4, 5);
        cluster.put(3, "key", "later");
        assertThat(cluster.node(3).membership().members())
                .extracting(Member::address)
                .containsExactlyInAnyOrderElementsOf(cluster.gateways());
    }

    @Test
    void gatewaysThatHaveMovedAreRecoveredFromTheOneDiskThatIsLeft() throws IOException {
        start(3, 0);
        cluster.stop(0, 1, 2);
        Files.move(cluster.directory(0), cluster.directory(3));
        cluster.nameGateways(3, 4, 5);
        cluster.launch(3, 4, 5);
        await("the warning", () -> {
            try {
                return CatalogRecovery.survivors(cluster.gateways(), TestCluster.SECRET, true)
                        .moveMayLose();
            } catch (ClusterException _) {
                return false;
            }
        });

        cluster.recover();
        assertThat(cluster.get(5, "key")).contains("first");
    }

    private void drain(String dead, int through) {
        await("its death", () -> !cluster.node(through).membership().isAlive(dead));
        cluster.get(through, "key");
        cluster.node(through).membership().remove(dead);
    }
}
