package dev.weft.cluster;

import static dev.weft.cluster.TestCluster.await;
import static dev.weft.cluster.TestCluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Transaction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Each write, sync, rename and deletion that a running replica makes fails in turn, Ratis's own included. No confirmed
 * change may be lost, and no gateway may need a restart or an operator.
 */
@Execution(ExecutionMode.CONCURRENT)
final class FailedStepsTest {
    /** Each failure costs some seconds of waiting, so the kinds of step are shared among so many clusters. */
    private static final int SHARES = 3;

    @Test
    void onOneGatewayAndOnThree(@TempDir Path root) throws Exception {
        ClassLoader loader = new SteppingLoader();
        var constructor = loader.loadClass(Life.class.getName()).getConstructor(Path.class, int.class, int.class);
        List<Future<?>> lives = new ArrayList<>();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int gateways : new int[] {1, 3}) {
                for (int share = 0; share < SHARES; share++) {
                    var life = (Callable<?>)
                            constructor.newInstance(root.resolve(gateways + "-" + share), gateways, share);
                    lives.add(threads.submit(() -> {
                        Thread.currentThread().setContextClassLoader(loader);
                        return life.call();
                    }));
                }
            }
        }
        Set<String> failed = new TreeSet<>();
        for (Future<?> life : lives) {
            ((Set<?>) life.get()).forEach(kind -> failed.add(kind.toString()));
        }
        for (String kind : List.of(
                "write in BufferedWriteChannel.*",
                "force in BufferedWriteChannel.*",
                "move in .*FinalizeLogSegment.*",
                "move in RaftStorageMetadataFileImpl.*",
                "force in ImageFile.write.*",
                "write in SnapshotManager.*")) {
            assertThat(failed).as(kind).anyMatch(one -> one.matches(kind));
        }
    }

    /** Takes a cluster through all that makes it write, and returns the kinds of step that failed. */
    public static final class Life implements Callable<Set<String>> {
        private final Path root;
        private final int[] all;
        private final List<DiskSteps> disks;
        private TestCluster cluster;
        private int confirmed;

        public Life(Path root, int gateways, int share) {
            this.root = root;
            this.all = IntStream.range(0, gateways).toArray();
            this.disks = IntStream.of(all)
                    .mapToObj(_ -> new DiskSteps(kind -> Math.floorMod(kind.hashCode(), SHARES) == share))
                    .toList();
        }

        @Override
        public Set<String> call() throws IOException {
            try (var started = new TestCluster(root, all.length, 0)) {
                cluster = started;
                confirm(1, 10);
                cluster.stop(all);
                start(all);
                if (all.length == 1) {
                    fillSegmentsAndImages();
                } else {
                    overwriteAnEntryThatWasNotCommitted();
                    cluster.stop(2);
                    fillSegmentsAndImages();
                    start(2);
                }
                assertNothingIsLost();

                disks.forEach(DiskSteps::heal);
                cluster.stop(all);
                cluster.start(all);
                assertNothingIsLost();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("After failures of " + failed(), e);
            }
            return failed();
        }

        private Set<String> failed() {
            Set<String> failed = new TreeSet<>();
            disks.forEach(disk -> failed.addAll(disk.failed()));
            return failed;
        }

        private void start(int... gateways) {
            IntStream.of(gateways).forEach(gateway -> disks.get(gateway).putUnder(() -> cluster.launch(gateway)));
            IntStream.of(gateways).forEach(cluster::node);
        }

        private void fillSegmentsAndImages() {
            // The log's start is dropped after each image, though its files stay if their deletion fails.
            while (IntStream.of(all).limit(2).anyMatch(this::lacksAnImageBeyondEntry100)) {
                assertThat(confirmed).as("the changes made in wait for images").isLessThan(1000);
                confirm(10, 70_000);
            }
            confirm(5, 10);
        }

        private boolean lacksAnImageBeyondEntry100(int gateway) {
            return CatalogFiles.of(cluster, gateway)
                    .named("snapshot\\.\\d+_\\d{3,}")
                    .isEmpty();
        }

        private void overwriteAnEntryThatWasNotCommitted() {
            confirm(1, 10);
            // A gateway that has not caught up needs both others.
            assertNothingIsLost();
            int leader = cluster.awaitLeaderAmong(all);
            Catalog catalog = cluster.catalog(leader);
            cluster.isolate(leader);
            succeeds(() -> catalog.commit(
                    Transaction.on(catalog.latest()).put("never", 1).build()));
            cluster.put((leader + 1) % 3, "instead", "of it");
            cluster.heal();
            assertNothingIsLost();
        }

        private void confirm(int changes, int padding) {
            for (int change = 0; change < changes; change++) {
                String key = "confirmed/" + confirmed;
                await(
                        "a commit",
                        () -> succeeds(() -> cluster.catalog(0)
                                .update(snapshot -> Transaction.on(snapshot)
                                        .put(key, true)
                                        .put("padding", "x".repeat(padding))
                                        .build())));
                confirmed++;
            }
        }

        private void assertNothingIsLost() {
            for (int gateway : all) {
                await(
                        "a read on gateway " + gateway,
                        () -> succeeds(() -> assertThat(
                                        cluster.catalog(gateway).snapshot().scan("confirmed/"))
                                .hasSize(confirmed)));
            }
        }
    }
}
