package dev.weft.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Nodes that are up and cannot do their work. Disks that are really full or halted need root: see {@code weft faults}. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class TroubledNodesTest {
    /** Takes n³ steps within one row. */
    private static final String SPIN = """
            reduce(sequence(1, n), 0e0, (s, x) -> reduce(sequence(1, n), s,
                (t, y) -> reduce(sequence(1, n), t, (u, z) -> u + z, u -> u), t -> t), s -> s)""";

    private static LocalCluster cluster;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.of(3).gateways(3).threads(1).memory("2G").start();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    @Order(1)
    void theLeadAndTheJobLeaveAGatewayWhoseDiskCannotBeWritten() throws IOException, InterruptedException {
        LocalNode troubled = leader();
        try (Sql sql = cluster.connect(troubled.index())) {
            sql.execute(
                    "CREATE TABLE t AS SELECT * FROM TABLE(generate_examples(rows => 500, inputs => 8, classes => 2))");
            sql.execute("CREATE MODEL m WITH (label = 'label', hidden = ARRAY[8]) AS SELECT signal, label FROM t");

            Path probe = troubled.dir().resolve("disk-probe");
            Await.until(
                    "the probe's file is a folder",
                    () -> Files.deleteIfExists(probe) && probe.toFile().mkdir());
            Await.until("another gateway leads", () -> leader().index() != troubled.index());

            assertThat(Pages.get(troubled, "/ready").statusCode()).isEqualTo(503);
            assertThat(Pages.get(troubled, "/metrics").body())
                    .contains("weft_node_trouble{trouble=\"disk_failing\"} 1");
            Command status = cluster.weft("status");
            assertThat(status.out()).contains(troubled.port() + ", because its disk fails");
            assertThat(status.exitCode()).isOne();

            Object id = sql.value("SELECT node_id FROM system.nodes WHERE trouble IS NOT NULL");
            sql.execute("CREATE TABLE written AS SELECT 7 n");
            assertThat(sql.value("SELECT n FROM written")).isEqualTo(7);
            assertThat((List<?>) sql.value("SELECT nodes FROM \"written$files\""))
                    .hasSize(2)
                    .noneMatch(id::equals);
            // Each of these is more than the node could draft in its memory.
            String large =
                    "SELECT n, sha512(to_big_endian_64(n)) h FROM TABLE(sequence(start => 1, stop => 1500000)) t(n)";
            sql.execute("CREATE TABLE large AS " + large);
            // A sequence has a part for each million, so no restart could spare one of three nodes by luck.
            sql.execute("CREATE TABLE spread AS " + large.replace("1500000", "3000000") + " WHERE n % 2 = 0");
            sql.execute(
                    "CREATE TABLE bucketed WITH (bucketed_by = ARRAY['n'], bucket_count = 3) AS SELECT * FROM large");
            assertThat(sql.execute("UPDATE large SET n = -n")).isEqualTo(1_500_000);
            sql.execute("ALTER TABLE large EXECUTE optimize");
            sql.execute("TRAIN MODEL m TO VERSION 20");
            assertThat(sql.longValue("SELECT attempt FROM system.jobs WHERE model = 'm'"))
                    .isOne();

            Files.delete(probe);
            Await.until("it is ready again", () -> Pages.get(troubled, "/ready").statusCode() == 200);
            Await.until("all is well", () -> cluster.weft("status").exitCode() == 0);
        }
    }

    @Test
    @Order(2)
    void theAuditLogOutlivesItsGatewaysProcessAndDisk() {
        String granted = "SELECT 1 FROM system.audit WHERE event = 'grant' AND statement = 'CREATE ROLE remembered'";
        try (Sql sql = cluster.connect(0)) {
            sql.execute("CREATE ROLE remembered");
            sql.execute("CREATE SCHEMA last_deed");
        }
        cluster.node(0).restart();
        try (Sql other = cluster.connect(1)) {
            assertThat(other.rows(granted)).hasSize(1);
            Await.until(
                    "the last write has its line",
                    () -> !other.rows(
                                    "SELECT 1 FROM system.audit WHERE statement = 'CREATE SCHEMA last_deed' AND outcome IN ('finished', 'unknown')")
                            .isEmpty());
        }
        cluster.node(0).wipe();
        cluster.startAll();
        cluster.awaitHealthy();
        try (Sql sql = cluster.connect(0)) {
            assertThat(sql.rows(granted)).hasSize(1);
        }
    }

    /** It comes last, since it leaves threads spinning and blocked. */
    @Test
    @Order(3)
    void aJobWhoseSourceStandsStillIsStalledAndANodeWithNoFreeThreadIsNotReady()
            throws IOException, InterruptedException {
        LocalNode leader = leader();
        LocalNode clogged = cluster.node((leader.index() + 1) % 3);
        try (Sql sql = cluster.connect(leader.index())) {
            sql.execute("CREATE TABLE slow AS SELECT * FROM (VALUES (1, 'a'), (2, 'b')) t(n, label)");
            sql.execute("CREATE MODEL frozen WITH (label = 'label') AS SELECT %s x, label FROM slow".formatted(SPIN));
            sql.execute("UPDATE slow SET n = 9999");
            sendAndForget(leader, "admin", "TRAIN MODEL frozen TO VERSION 5");

            // Opening a named pipe never returns, like a read from a disk that hangs. No copy is left to turn to.
            sql.execute("CREATE TABLE hanging AS SELECT 1 n");
            Object file = sql.value("SELECT file FROM \"hanging$files\"");
            for (LocalNode holder : cluster.nodes()) {
                Path copy = holder.dir().resolve("store/" + file);
                Await.until("the node has a copy", () -> Files.deleteIfExists(copy));
                Command.run("mkfifo", copy.toString()).orThrow();
            }
            for (int user = 0; user < 8; user++) {
                sendAndForget(clogged, "user" + user, "SELECT n FROM hanging");
            }

            Await.until(
                    "the node is not ready",
                    () -> Pages.get(clogged, "/ready").body().contains("are stuck"));
            assertThat(Pages.get(clogged, "/ready").statusCode()).isEqualTo(503);

            Await.value(
                    "the job is stalled, and says why",
                    Await.PATIENCE,
                    () -> (String) sql.value(
                            "SELECT stalled_because FROM system.jobs WHERE model = 'frozen' AND state = 'stalled'"),
                    reason -> reason.matches(
                            "No progress for \\d+ s in sampling the source: waiting for query \\w+, which has work left on .*"));
            Await.until(
                    "the metrics say so",
                    () -> Pages.get(leader, "/metrics").body().contains("step=\"sampling the source\"} 1"));
            Command status = Distribution.weft(
                    "status", "--server", cluster.server(leader.index()).toString());
            assertThat(status.out())
                    .contains("stalled: No progress for", "because all its threads for queries are stuck");
            assertThat(status.exitCode()).isOne();
        }
    }

    private static void sendAndForget(LocalNode gateway, String user, String statement) {
        Thread.startVirtualThread(() -> {
            try (Sql sql = Sql.connect(cluster.jdbcUrl(gateway.index()), user)) {
                sql.run(statement);
            } catch (Sql.Failure _) {
                // The cluster is closed under it.
            }
        });
    }

    private static LocalNode leader() {
        return Await.value("a gateway leads", () -> {
            for (LocalNode node : cluster.nodes()) {
                if (Pages.metric(node, "weft_leader").contains(1.0)) {
                    return node;
                }
            }
            throw new IllegalStateException("none does");
        });
    }
}
