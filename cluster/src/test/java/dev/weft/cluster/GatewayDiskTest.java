package dev.weft.cluster;

import static dev.weft.cluster.TestCluster.await;
import static dev.weft.cluster.TestCluster.succeeds;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.CatalogFiles.Fault;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.TransactionOutcome;
import dev.weft.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways whose disks fail, hang or rot, often all at once. None may cost a change, or need a restart. */
@Execution(ExecutionMode.CONCURRENT)
final class GatewayDiskTest {
    private final List<Fault> faults = new ArrayList<>();
    private TestCluster cluster;
    private int[] all;

    @TempDir
    Path root;

    private void start(int gateways) {
        cluster = new TestCluster(root, gateways, 0);
        all = IntStream.range(0, gateways).toArray();
        cluster.put(0, "key", "precious");
    }

    @AfterEach
    void stop() throws IOException {
        lift();
        cluster.close();
    }

    @Test
    void anImageThatHangsOnEveryGatewayCostsOnlyTime() throws Exception {
        start(3);
        for (int gateway : all) {
            faults.add(files(gateway).hangFirstImage());
        }
        CompletableFuture<Void> writes =
                CompletableFuture.runAsync(() -> cluster.count(0, 70), Thread.ofPlatform()::start);
        await(
                "an image to hang",
                () -> IntStream.of(all).anyMatch(gateway -> !succeeds(cluster.catalog(gateway)::snapshot)));
        // A gateway that had applied the last change before its image would rightly go on answering, if no other
        // followed.
        Catalog catalog = cluster.catalog(0);
        Transaction another = Transaction.on(catalog.latest()).put("another", 1).build();
        CompletableFuture<Void> lastWrite =
                CompletableFuture.runAsync(() -> succeeds(() -> catalog.commit(another)), Thread.ofPlatform()::start);
        // Reads that fail for this long make a gateway whose disk is idle take its replica for stuck.
        IntStream.of(all)
                .mapToObj(gateway -> CompletableFuture.runAsync(
                        () -> {
                            await("the image to hang", () -> !succeeds(cluster.catalog(gateway)::snapshot));
                            IntStream.range(0, 6).forEach(_ -> succeeds(cluster.catalog(gateway)::snapshot));
                        },
                        Thread.ofPlatform()::start))
                .toList()
                .forEach(CompletableFuture::join);
        lift();
        assertNothingIsSetAside();
        writes.join();
        lastWrite.join();
        assertServes();
    }

    @Test
    void aStartThatFailsOnEveryGatewayKeepsTheLogsAndIsTriedAgain() throws IOException {
        start(3);
        cluster.stop(all);
        for (int gateway : all) {
            faults.add(CatalogFiles.occupy(files(gateway).logs().resolveSibling("in_use.lock")));
        }
        cluster.launch(all);
        await("a gateway to say why it waits", () -> cluster.recoveryFailure().contains("cannot open the catalog"));
        assertNothingIsSetAside();
        lift();
        assertServes();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void termsThatAFullDiskLeftEmptyCostNothing(int gateways) throws IOException {
        start(gateways);
        cluster.stop(all);
        for (int gateway : all) {
            Files.write(files(gateway).logs().resolve("raft-meta"), new byte[0]);
        }
        cluster.start(all);
        assertServes();
        assertNothingIsSetAside();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aFailedWriteToEveryLogNeedsNoRestart(int gateways) throws IOException {
        start(gateways);
        for (int gateway : all) {
            faults.add(files(gateway).failNextSegment());
        }
        Catalog catalog = cluster.catalog(0);
        await(
                "the log to need a new segment",
                () -> !succeeds(() -> catalog.commit(Transaction.on(catalog.latest())
                        .put("filler", "x".repeat(500_000))
                        .build())));
        lift();
        assertServes();
    }

    @Test
    void gatewaysThatCouldNotSaveTheirTermsElectALeaderWithoutTheThird() throws IOException {
        start(3);
        int leader = cluster.awaitLeaderAmong(all);
        all = IntStream.of(all).filter(gateway -> gateway != leader).toArray();
        for (int gateway : all) {
            faults.add(CatalogFiles.occupy(files(gateway).logs().resolve("raft-meta.tmp")));
        }
        cluster.stop(leader);
        for (int gateway : all) {
            assertThatThrownBy(cluster.catalog(gateway)::snapshot).isInstanceOf(CatalogUnavailable.class);
        }
        lift();
        assertServes();
    }

    /** The damaged gateway has the longest log, so it would win the election if it kept what lies beyond the hole. */
    @Test
    void aGatewayWithAHoleInItsLogDoesNotLead() throws IOException {
        start(3);
        cluster.stop(all);
        cluster.start(all);
        assertServes();
        int leader = cluster.awaitLeaderAmong(all);
        Catalog catalog = cluster.catalog(leader);
        // The others are cut off from each other too, so that they begin no later term.
        cluster.block((_, _) -> true);
        assertThatThrownBy(() -> catalog.commit(
                        Transaction.on(catalog.latest()).put("never", 1).build()))
                .isInstanceOf(CatalogUnavailable.class);
        cluster.stop(all);
        cluster.heal();
        CatalogFiles.edit(files(leader).named("log_0-.*").getFirst(), bytes -> bytes[20] ^= 1);
        cluster.start(all);
        assertServes();
        assertThat(files(leader).setAside()).singleElement().asString().startsWith("damaged-");
    }

    @Test
    void logsThatAreAllCutWaitForTheOperator() throws IOException {
        start(3);
        cluster.put(0, "key", "rotten");
        IntStream.of(all).forEach(gateway -> cluster.get(gateway, "key"));
        cluster.stop(all);
        for (int gateway : all) {
            for (Path segment : files(gateway).named("log_.*")) {
                CatalogFiles.edit(segment, bytes -> {
                    int at = CatalogFiles.find(bytes, "rotten");
                    if (at >= 0) {
                        bytes[at] ^= 1;
                    }
                });
            }
        }
        cluster.launch(all);
        assertThat(cluster.recover()).anyMatch(line -> line.contains("none of them has every confirmed change"));
        assertServes();
    }

    @ParameterizedTest
    @ValueSource(strings = {"snapshot\\.\\d+_\\d+", "log_\\d+-\\d+"})
    void aLeaderWhoseFilesHaveRottedStillFillsAnEmptyGateway(String rotten) throws IOException {
        start(3);
        int leader = cluster.awaitLeaderAmong(all);
        boolean images = rotten.startsWith("snapshot");
        // Either the log's start is dropped, or it has more segments than Ratis keeps in memory.
        for (int round = 0; round < (images ? 90 : 40); round++) {
            cluster.put(leader, "filler", "x".repeat(images ? 60_000 : 500_000));
        }
        await(
                "the files",
                () -> !files(leader).named(rotten).isEmpty()
                        && files(leader).named("log_0-.*").isEmpty() == images);
        for (Path file : files(leader).named(rotten)) {
            CatalogFiles.flipMiddleBit(file);
        }
        int replaced = (leader + 1) % 3;
        cluster.stop(replaced);
        cluster.wipe(replaced);
        cluster.start(replaced);
        assertServes();
    }

    /** The check reads a pipe, and so stands still for as long as the test holds that open. */
    @Test
    void aCheckOfTheFilesThatWasHeldUpDoesNotPutOffTheNext() throws Exception {
        start(1);
        Path pipe = files(0).logs().resolve("log_inprogress_9000");
        CatalogFiles.makePipes(List.of(pipe));
        Path image;
        try (var _ = Files.newOutputStream(pipe)) {
            Files.delete(pipe);
            Thread.sleep(Duration.ofSeconds(2));
            // This check began before there was an image, so only a later one can find the damage.
            cluster.count(0, 70);
            await("an image", () -> !files(0).images().isEmpty());
            image = files(0).images().getFirst();
        }
        Files.write(image, new byte[0]);

        await(
                "a fresh image",
                () -> files(0).images().stream().anyMatch(file -> file.toFile().length() > 0));
    }

    /** The gateway cannot apply a change, first as the only one, and then as a follower of a leader that can. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aCommitWaitsForASlowDiskAndReturnsOnlyOnceItsGatewayShowsIt(int gateways) throws Exception {
        start(gateways);
        int leader = cluster.awaitLeaderAmong(all);
        int slow = (leader + 1) % gateways;
        Catalog catalog = cluster.catalog(slow);
        faults.add(files(slow).hangFirstImage());
        for (int change = 0; change < 70; change++) {
            Transaction transaction =
                    Transaction.on(catalog.latest()).put("change", change).build();
            CompletableFuture<TransactionOutcome> outcome =
                    CompletableFuture.supplyAsync(() -> catalog.commit(transaction), Thread.ofPlatform()::start);
            try {
                outcome.get(8, SECONDS);
            } catch (TimeoutException _) {
                lift();
                assertThat(outcome.join().committed()).isTrue();
            }
            assertThat(catalog.latest().get("change", Integer.class)).contains(change);
            if (gateways == 1) {
                assertThat(Files.readString(files(slow).openSegment(), ISO_8859_1))
                        .containsOnlyOnce(transaction.requestId());
            }
        }
        assertThat(faults).as("the faults that never struck").isEmpty();
    }

    /** A gateway syncs its vote before it answers, so late answers stand for slow syncs. */
    @Test
    @KnownBug(value = "slow-disks-hold-no-leader", failsWith = "gateways with slow disks serve")
    void gatewaysWhoseSyncsTakeTwoSecondsElectALeader() {
        start(3);
        assertServes();
        cluster.delayVotes(Duration.ofSeconds(2));
        cluster.block((_, _) -> true);
        assertThatThrownBy(cluster.catalog(0)::snapshot).isInstanceOf(CatalogUnavailable.class);
        await(
                "no gateway to lead",
                () -> IntStream.of(all)
                        .noneMatch(gateway -> cluster.catalog(gateway).isLeader()));
        cluster.heal();
        assertThat(IntStream.range(0, 4).anyMatch(_ -> succeeds(cluster.catalog(0)::snapshot)))
                .as("gateways with slow disks serve")
                .isTrue();
    }

    private void assertServes() {
        cluster.put(all[0], "later", "change");
        for (int gateway : all) {
            assertThat(cluster.get(gateway, "key")).contains("precious");
        }
    }

    private void assertNothingIsSetAside() throws IOException {
        for (int gateway : all) {
            assertThat(files(gateway).setAside()).isEmpty();
        }
    }

    private void lift() throws IOException {
        while (!faults.isEmpty()) {
            faults.removeLast().lift();
        }
    }

    private CatalogFiles files(int gateway) {
        return CatalogFiles.of(cluster, gateway);
    }
}
