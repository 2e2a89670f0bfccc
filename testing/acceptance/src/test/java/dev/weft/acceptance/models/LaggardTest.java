package dev.weft.acceptance.models;

import static dev.weft.acceptance.models.Models.awaitJob;
import static dev.weft.acceptance.models.Models.number;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A night is long: a node that was once too slow to be of use must not be written off for all of it. */
final class LaggardTest {
    private static final Duration PAUSED = Duration.ofMillis(300);
    private static final Duration RUNNING = Duration.ofMillis(20);

    @Test
    void aNodeThatCrawlsIsLeftOutAndTakenBackOnceItHasRecovered() {
        try (LocalCluster cluster =
                        LocalCluster.of(3).gateways(1).memory("2G").threads(1).start();
                Sql sql = cluster.connect(0)) {
            sql.execute("""
                    CREATE MODEL patient WITH (label = 'kind', hidden = ARRAY[1024, 1024, 1024, 1024], batch_size = 4096,
                        geometry = 'block = 32, layout = pipeline')
                    AS SELECT sin(i) AS x, cos(i) AS y, i % 3 AS kind FROM UNNEST(sequence(1, 5000)) t(i)""");
            sql.run("TRAIN MODEL patient FOR 1000000 ITERATIONS WITH (wait = false)");
            awaitJob(sql, "patient", "under way", job -> runsOn(job, 3));

            Await.value(
                    "an eviction",
                    Await.PATIENCE,
                    () -> {
                        crawl(cluster.node(2));
                        return cluster.node(0).log();
                    },
                    log -> log.contains("a node is far slower than the rest"));
            awaitJob(sql, "patient", "without the laggard", job -> runsOn(job, 2));
            awaitJob(sql, "patient", "with the node back", job -> runsOn(job, 3));
        }
    }

    private static boolean runsOn(Map<String, Object> job, int nodes) {
        return job.get("iteration") != null && number(job, "nodes") == nodes;
    }

    /** The pauses are too short to make the node look dead. */
    private static void crawl(LocalNode node) throws InterruptedException {
        for (int round = 0; round < 10; round++) {
            node.pause();
            Thread.sleep(PAUSED);
            node.resume();
            Thread.sleep(RUNNING);
        }
    }
}
