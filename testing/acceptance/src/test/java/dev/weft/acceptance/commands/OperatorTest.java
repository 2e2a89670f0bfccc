package dev.weft.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.PortRange;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OperatorTest {
    private static final String GENERATED = "TABLE(generate_examples(rows => 50000))";
    private static final String CHECKSUM = "SELECT to_hex(checksum((id, account, signal, x1, label))) FROM ";

    @TempDir
    private Path dir;

    @Test
    void aClusterStopsStartsGrowsAndShrinks() throws IOException {
        try (var cluster = LocalCluster.of(2).gateways(1).start()) {
            String folder = cluster.dir().toString();
            Object checksum;
            try (Sql sql = cluster.connect()) {
                sql.execute("CREATE TABLE examples AS SELECT * FROM " + GENERATED);
                checksum = sql.value(CHECKSUM + "examples");
            }

            assertThat(Distribution.weft("local", "stop", "--dir", folder).out())
                    .isEqualTo("Stopped 2 of 2 nodes.\n");
            assertThat(cluster.nodes()).noneMatch(node -> node.log().isEmpty() || node.isRunning());
            cluster.addNodes(1);
            assertThat(cluster.weft("status").out())
                    .contains("3 of 3 nodes are up", "gateway, leader", "fewer than three workers witness the catalog");

            long gateway = cluster.node(0).pid();
            Path temporary = cluster.node(2).dir().resolve("jvm-temp");
            assertThat(Path.of("/proc/" + cluster.node(2).pid() + "/maps"))
                    .content()
                    .as("the native libraries")
                    .contains(temporary.toString());
            cluster.node(2).kill();
            Path litter = Files.createFile(temporary.resolve("litter"));
            Await.until(
                    "status shows the death", () -> cluster.weft("status").out().contains("DOWN"));
            assertThat(cluster.weft("status").exitCode()).isOne();
            assertThat(Distribution.weft("local", "start", "--dir", folder).out())
                    .startsWith("Started 1 of 3 nodes");
            assertThat(cluster.node(0).pid()).isEqualTo(gateway);
            assertThat(litter).doesNotExist();

            Await.until(
                    "the table has its third copy", () -> cluster.weft("status").exitCode() == 0);
            assertThat(cluster.weft("drain", "node-1").err())
                    .contains("Files have 3 copies", "would leave only 2", "Add a machine first", "--force");
            assertThat(cluster.weft("status").out()).doesNotContain("draining");
            assertThat(cluster.weft("drain", "--force", "node-1").orThrow().out())
                    .contains("has left the cluster");
            assertThat(Distribution.weft("local", "start", "--dir", folder)
                            .orThrow()
                            .out())
                    .as("with a drained node still running")
                    .startsWith("Started 0 of 3 nodes");
            cluster.node(1).wipe();
            try (Sql sql = cluster.connect()) {
                assertThat(sql.column("SELECT machine FROM system.nodes"))
                        .containsExactlyInAnyOrder("node-0", "node-2");
                assertThat(sql.value(CHECKSUM + "examples")).isEqualTo(checksum);
            }
            try (Sql otherCluster = LocalCluster.shared().connect()) {
                assertThat(otherCluster.value(CHECKSUM + GENERATED)).isEqualTo(checksum);
            }
        }
    }

    @Test
    void aCommandPassesOverAWorker() {
        try (var cluster = LocalCluster.of(2).gateways(1).start()) {
            Command query = Distribution.weft(
                    "sql", "--server=" + cluster.server(1) + "," + cluster.server(0), "-e", "SELECT 42");

            assertThat(query.err()).contains("it is a worker");
            assertThat(query.out()).contains("42");
        }
    }

    @Test
    void aGatewayIsDrainedOnlyWhenItIsDown() {
        try (var cluster = LocalCluster.start(3);
                Sql sql = cluster.connect(0)) {
            sql.execute("CREATE TABLE numbers AS SELECT 42 AS n");
            assertThat(cluster.weft("drain", "node-2").err())
                    .isEqualTo("weft: 'node-2' is a running gateway; stop it first\n");
            cluster.node(2).wipe();
            Await.until("it is seen to be down", () -> sql.longValue("SELECT count_if(alive) FROM system.nodes") == 2);
            assertThat(cluster.weft("drain", "node-2").err()).contains("would leave only 2");
            cluster.weft("drain", "--force", "node-2").orThrow();
            assertThat(sql.column("SELECT machine FROM system.nodes")).containsExactlyInAnyOrder("node-0", "node-1");
            assertThat(sql.longValue("SELECT n FROM numbers")).isEqualTo(42);
            Await.until("status shows the vacancy", () -> {
                Command status = cluster.weft("status");
                return status.out().contains("Only 2 of the 3 gateways' seats are taken") && status.exitCode() == 1;
            });
        }
    }

    @Test
    void aDrainSaysThatItWaitsForAMajorityOfTheNodes() throws IOException {
        try (var cluster = LocalCluster.of(2).gateways(1).start();
                Sql sql = cluster.connect(0)) {
            cluster.node(1).wipe();
            Await.until("it is seen to be down", () -> sql.longValue("SELECT count_if(alive) FROM system.nodes") == 1);
            Path messages = dir.resolve("messages");
            Process drain = new ProcessBuilder(
                            Distribution.launcher().toString(), "drain", "--server=" + cluster.server(0), "node-1")
                    .redirectError(messages.toFile())
                    .start();
            try {
                Await.until("it says why", () -> Files.readString(messages).contains("waits for most of the nodes"));
            } finally {
                drain.destroyForcibly();
            }
        }
    }

    @Test
    void aTakenPortIsOneLine() throws IOException {
        try (var ports = PortRange.claim(1);
                var _ = new ServerSocket(ports.first(), 1, InetAddress.getLoopbackAddress())) {
            Command start = Distribution.weft("local", "start", "--nodes=1", "--dir=" + dir, "--port=" + ports.first());
            assertThat(start.exitCode()).isOne();
            assertThat(start.err())
                    .hasLineCount(1)
                    .contains("node-0 did not start", String.valueOf(ports.first()), "in use");

            Stopwatch starting = Stopwatch.createStarted();
            Command node =
                    Distribution.weft("node", "--dir=" + dir, "--memory=2G", "--gateways=127.0.0.1:" + ports.first());
            boolean slow = starting.elapsed().toSeconds() >= 30;
            assertThat(node.exitCode()).isOne();
            // On busy cores the node may rightly say first that it has been starting for half a minute.
            assertThat(node.err()
                            .lines()
                            .filter(line -> !line.startsWith("WARNING: Using incubator"))
                            .filter(line -> !(slow && line.startsWith("weft: not serving yet"))))
                    .singleElement()
                    .asString()
                    .contains(String.valueOf(ports.first()), "in use");
        }
    }

    @Test
    void aRecoveryThatReachesNoGatewayFails() {
        Command recover = Distribution.weft("recover", "--gateways=127.0.0.1:1");

        assertThat(recover.exitCode()).isOne();
        assertThat(recover.err()).startsWith("weft: No gateway was told").hasLineCount(1);
    }

    @Test
    void aSecretIsPrivateAndNeverReplaced() throws IOException {
        Path secret = dir.resolve("secret");
        Distribution.weft("secret", secret.toString()).orThrow();
        assertThat(Files.getPosixFilePermissions(secret)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(Distribution.weft("secret", secret.toString()).err())
                .isEqualTo("weft: " + secret + " already exists\n");
    }
}
