package dev.weft.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each file of a gateway's catalog is harmed in turn, in a folder that has two images and several segments. */
@Execution(ExecutionMode.CONCURRENT)
final class DamagedCatalogTest {
    enum Harm {
        FLIPPED,
        EMPTIED,
        REMOVED;

        void strike(Path file) throws IOException {
            switch (this) {
                case FLIPPED -> CatalogFiles.flipMiddleBit(file);
                case EMPTIED -> Files.write(file, new byte[0]);
                case REMOVED -> Files.delete(file);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void theOnlyGatewayHasEveryChangeOrRefusesAndTouchesNothing(Harm harm, @TempDir Path root) throws IOException {
        try (var cluster = new TestCluster(root, 1, 0)) {
            CatalogFiles files = CatalogFiles.of(cluster, 0);
            for (Path file : prepare(cluster)) {
                cluster.restore(0);
                harm.strike(file);
                Map<Path, String> harmed = files.contents();
                try {
                    cluster.start(0);
                    assertThat(cluster.get(0, "key")).as("with %s", file).contains("last");
                } catch (CompletionException refusal) {
                    assertThat(file.getFileName().toString()).matches("log_.*|snapshot.*");
                    assertThat(refusal).hasMessageContaining("there is no other gateway");
                    assertThat(files.contents().equals(harmed)).as("untouched").isTrue();
                }
                cluster.stop(0);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void oneGatewayOfThreeNeedsNoOperator(Harm harm, @TempDir Path root) throws IOException {
        try (var cluster = new TestCluster(root, 3, 0)) {
            for (Path file : prepare(cluster)) {
                cluster.restore(0);
                harm.strike(file);
                cluster.start(0);
                assertThat(cluster.get(0, "key")).as("with %s", file).contains("last");
                cluster.stop(0);
            }
        }
    }

    @Test
    void aWorkersDamagedMemoryOfTheCatalogStopsNobodyAndIsWrittenAgain(@TempDir Path root) throws IOException {
        try (var cluster = new TestCluster(root, 1, 1)) {
            Path seen = cluster.directory(1).resolve("cluster/seen.json");
            TestCluster.await("the worker to save what it has seen", () -> Files.exists(seen));
            cluster.stop(1);
            for (Harm harm : Harm.values()) {
                harm.strike(seen);
                cluster.start(1);
                cluster.put(1, "key", harm.name());
                cluster.stop(1);
                assertThat(seen).content().contains("revision");
            }
        }
    }

    /** Leaves the first gateway stopped and backed up, and returns its files. */
    private static List<Path> prepare(TestCluster cluster) throws IOException {
        int[] all = IntStream.range(0, cluster.gateways().size()).toArray();
        for (int changes : new int[] {75, 65}) {
            cluster.count(0, changes);
            cluster.stop(all);
            cluster.start(all);
        }
        cluster.put(0, "key", "last");
        cluster.stop(0);
        cluster.backUp(0);
        CatalogFiles files = CatalogFiles.of(cluster, 0);
        assertThat(files.images()).isNotEmpty();
        return Stream.concat(
                        files.named("(?!in_use).*").stream(),
                        Stream.of(files.cluster().resolve("lives.json")))
                .toList();
    }
}
