package dev.weft.acceptance.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** What an operator and clients see of gateways that have no cluster yet. */
final class FirstStartTest {
    private static final String ADVICE = "run 'weft found'";

    @Test
    void anEmptyGatewayTellsEveryoneWhatToDoUntilItIsFoundedOnce() throws Exception {
        try (var cluster = new GuardedCluster()) {
            cluster.launchUnfounded(1, 1);
            Await.until(
                    "the advice",
                    () -> Files.readString(cluster.dir.resolve("node-0.out")).contains(ADVICE));
            Command status = cluster.weft("admin", cluster.adminPassword, "status");
            assertThat(status.exitCode()).isOne();
            assertThat(status.err()).contains(ADVICE).hasLineCount(1);
            assertThatThrownBy(() -> cluster.admin(0).run("SELECT 1")).hasStackTraceContaining(ADVICE);
            assertThat(cluster.http("https", cluster.port(0), "GET", "/ready").statusCode())
                    .isEqualTo(503);
            assertThat(Distribution.weft("found", "--gateways=" + cluster.host + ":" + cluster.port(0))
                            .err())
                    .contains("different secret");

            cluster.found(false);
            cluster.awaitServing(1);
            cluster.admin(0).execute("CREATE TABLE t AS SELECT 1 n");
            assertThatThrownBy(() -> cluster.found(false)).hasMessageContaining("Nothing was founded");
            assertThat(cluster.admin(0).value("TABLE t")).isEqualTo(1);
        }
    }

    @Test
    void aLocalClusterIsFoundedAtItsFirstStartOnly() {
        try (var cluster = LocalCluster.start(1)) {
            cluster.node(0).wipe();
            Distribution.weft("local", "start", "--dir=" + cluster.dir(), "--no-wait")
                    .orThrow();

            Await.until("the advice", () -> cluster.weft("status").err().contains(ADVICE));
        }
    }
}
