package dev.weft.acceptance.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * No version is committed while half of the nodes are away, and an imported one must not seem to have been. Those are a gateway of
 * three and the worker, without which the catalog goes on.
 */
final class ImportWithoutMajorityTest {
    @Test
    void anImportThatWaitedForTheMajorityIsDatedAfterIt(@TempDir Path folder) {
        try (LocalCluster cluster =
                        LocalCluster.of(4).threads(1).memory("1536M").start();
                Sql sql = cluster.connect()) {
            String create =
                    "CREATE MODEL %s WITH (label = 'odd', hidden = ARRAY[2]) AS SELECT n, n %% 2 odd FROM UNNEST(sequence(1, 9)) t(n)";
            sql.execute(create.formatted("original"));
            sql.execute(create.formatted("imported"));
            sql.execute("TRAIN MODEL original FOR 1 ITERATION WITH (nodes = 1)");
            String file = folder.resolve("m.safetensors").toString();
            cluster.weft("export", "original", file).orThrow();

            // An import waits only five seconds for the majority, so on a slow machine it may take several tries.
            long awayUntil =
                    Await.value("an import has waited and succeeded", () -> importWhileAway(cluster, sql, file));

            assertThat(sql.doubleValue("SELECT to_unixtime(committed_at) * 1000 FROM imported.versions"))
                    .isGreaterThanOrEqualTo(awayUntil - 1);
        }
    }

    /** Returns the last time at which the majority was still away. */
    private static long importWhileAway(LocalCluster cluster, Sql sql, String file) {
        List<LocalNode> away = cluster.nodes().subList(2, 4);
        away.forEach(LocalNode::pause);
        CompletableFuture<Command> imported;
        long awayUntil;
        try {
            Await.until("they are missed", () -> sql.longValue("SELECT count_if(NOT alive) FROM system.nodes") == 2);
            imported = CompletableFuture.supplyAsync(
                    () -> cluster.weft("import", "imported", file), Thread::startVirtualThread);
            Await.until("the import asks for them", () -> imported.isDone() || isImportProbing(cluster.node(0)));
            awayUntil = System.currentTimeMillis();
        } finally {
            away.forEach(LocalNode::resume);
        }
        imported.join().orThrow();
        return awayUntil;
    }

    private static boolean isImportProbing(LocalNode gateway) {
        return Stream.of(gateway.threadDump().split("\n\n"))
                .anyMatch(thread -> thread.contains("ModelImport") && thread.contains("probeMajority"));
    }
}
