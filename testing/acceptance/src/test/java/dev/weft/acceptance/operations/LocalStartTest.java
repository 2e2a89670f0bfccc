package dev.weft.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import org.junit.jupiter.api.Test;

final class LocalStartTest {
    @Test
    void itDoesNotWaitForAWorkerThatIsAwayOrDraining() {
        try (var cluster = LocalCluster.of(2).gateways(1).memory("1G").start();
                Sql sql = Sql.connect(cluster.jdbcUrl(0), "admin")) {
            sql.execute("CREATE TABLE kept AS SELECT 7 AS n");
            sql.run("ANNOUNCE NODE 'node-1' AWAY FOR '15m'");
            startOnceTheEngineAvoidsTheWorker(cluster, sql);
            assertThat(sql.value("SELECT health FROM system.nodes WHERE NOT gateway"))
                    .isEqualTo("away");

            // The drain never ends, since it would leave the table one copy.
            sql.run("DRAIN NODE 'node-1' FORCE");
            sql.run("ANNOUNCE NODE 'node-1' BACK");
            startOnceTheEngineAvoidsTheWorker(cluster, sql);
            assertThat(sql.value("SELECT state FROM system.nodes WHERE NOT gateway"))
                    .isEqualTo("draining");
        }
    }

    private static void startOnceTheEngineAvoidsTheWorker(LocalCluster cluster, Sql sql) {
        Await.until(
                "the worker gets no queries",
                () -> sql.longValue("SELECT count(*) FROM system.runtime.nodes WHERE state = 'active'") == 1);
        cluster.startAll();
    }
}
