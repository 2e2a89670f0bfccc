package dev.weft.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.PortRange;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The only gateway is in the default rack, and two workers are in another. */
final class RackRestartTest {
    private static final String HEALTH = "SELECT health FROM system.nodes ORDER BY rack";

    @AutoClose
    private final LocalCluster cluster =
            LocalCluster.of(1).memory("1G").threads(1).start();

    @AutoClose
    private final PortRange ports = PortRange.claim(2);

    @AutoClose
    private final Sql sql = cluster.connect();

    private final List<Process> workers = new ArrayList<>();

    @AfterEach
    void killTheWorkers() {
        workers.forEach(worker -> worker.destroyForcibly().onExit().join());
    }

    @Test
    void aRackLeavesAsOneUnlessItHasTheLastCopiesOrWitnesses() throws IOException {
        assertThat(cluster.weft("away", "--rack=default").err()).contains("restart its nodes one at a time");
        assertThat(cluster.weft("away", "--rack=east").err()).contains("No node is in the rack 'east'");
        assertThat(cluster.weft("away", "node-0", "--rack=east").exitCode()).isEqualTo(2);
        startWorker(0);
        awaitServing(2);
        sql.execute("CREATE TABLE t AS SELECT 7 n");

        sql.run("ANNOUNCE NODE 'node-0' AWAY FOR '1h'");
        sql.run("ANNOUNCE RACK 'east' AWAY FOR '1h'");
        Await.until(
                "the rack waits for the gateway",
                () -> sql.column("SELECT stop_waits_for FROM system.nodes WHERE rack = 'east'")
                        .contains("another holder of its files to be back"));
        sql.run("ANNOUNCE NODE 'node-0' BACK");
        cluster.weft("away", "--rack=east", "--cancel").orThrow();
        assertThat(sql.column(HEALTH)).doesNotContain("away");

        startWorker(1);
        awaitServing(3);
        awaitWitnesses(2);
        assertThat(cluster.weft("away", "--rack=east").err()).contains("has witnesses that the catalog needs");
        assertThat(sql.column(HEALTH)).doesNotContain("away");
        sql.execute("CREATE TABLE on_both AS SELECT 8 n");
        sql.run("ANNOUNCE NODE 'east-0' AWAY FOR '1h'");
        sql.run("ANNOUNCE NODE 'east-1' AWAY FOR '1h'");
        Await.until(
                "each waits for the other",
                () -> sql.column("SELECT stop_waits_for FROM system.nodes WHERE rack = 'east'")
                        .equals(Collections.nCopies(2, "another witness to be back")));
        cluster.weft("away", "--rack=east", "--cancel").orThrow();
        assertThat(sql.column(HEALTH)).doesNotContain("away");

        cluster.addNodes(3);
        awaitWitnesses(5);
        assertThat(sql.rows("ANNOUNCE RACK 'east' AWAY FOR '1h'")).hasSize(2);
        assertThat(cluster.weft("away", "--rack=east").orThrow().out())
                .isEqualTo("The rack east can be stopped now.\n");
        killTheWorkers();
        assertThat(sql.column(HEALTH)).endsWith("away", "away");
        assertThat(sql.value("TABLE t")).isEqualTo(7);
        assertThat(sql.value("TABLE on_both")).isEqualTo(8);
    }

    private void awaitServing(int count) {
        Await.until("all serve", () -> sql.longValue("SELECT count_if(serving) FROM system.nodes") == count);
    }

    private void awaitWitnesses(int count) {
        Await.until("the witnesses", () -> sql.longValue("SELECT count_if(witness) FROM system.nodes") == count);
    }

    private void startWorker(int index) throws IOException {
        String name = "east-" + index;
        workers.add(new ProcessBuilder(
                        Distribution.launcher().toString(),
                        "node",
                        "--dir=" + cluster.dir().resolve(name),
                        "--gateways=" + cluster.server(0).getAuthority(),
                        "--port=" + (ports.first() + index),
                        "--machine=" + name,
                        "--rack=east",
                        "--secret-file=" + cluster.dir().resolve("secret"),
                        "--memory=1G",
                        "--threads=1")
                .redirectErrorStream(true)
                .redirectOutput(cluster.dir().resolve(name + ".out").toFile())
                .start());
    }
}
