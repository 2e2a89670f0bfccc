package dev.weft.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A dedicated gateway by itself, as after a loss of power. */
final class NoWorkersTest {
    @Test
    void theSystemTablesAnswerWhileOtherQueriesWait() {
        try (var cluster = LocalCluster.of(2)
                        .gateways(1)
                        .dedicatedGateways()
                        .memory("1G")
                        .start();
                Sql operator = cluster.connect();
                Sql analyst = cluster.connect()) {
            analyst.execute("CREATE TABLE kept AS SELECT 7 AS n");
            cluster.node(1).kill();
            Await.until(
                    "the worker counts as down",
                    () -> operator.longValue("SELECT count(*) FROM system.nodes WHERE alive OR serving") == 1);

            var waiting = CompletableFuture.supplyAsync(() -> analyst.longValue("SELECT sum(n) FROM kept"));
            Command status = cluster.weft("status");
            assertThat(status.out()).contains("DOWN", "1 of 2 nodes are up");
            assertThat(status.exitCode()).isOne();
            assertThat(operator.rows("SELECT * FROM system.jobs")).isEmpty();

            cluster.startAll();
            assertThat(waiting.join()).isEqualTo(7);
        }
    }
}
