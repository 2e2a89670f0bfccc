package dev.weft.acceptance.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster that reads even small tables in pieces must train what one does that reads them whole. */
@TestMethodOrder(MethodOrderer.MethodName.class)
final class KeptSamplesTest {
    private static final String TABLES = """
            CREATE TABLE parcels WITH (bucketed_by = ARRAY['id'], bucket_count = 6) AS
            SELECT n AS id, n % 50 AS depot, sin(n % 9000) AS x, n % 9000 % 97 = 0 AS lost FROM TABLE(sequence(1, 30000)) t(n);
            CREATE TABLE depots WITH (bucketed_by = ARRAY['depot'], bucket_count = 3) AS SELECT n AS depot, cos(n) AS size FROM TABLE(sequence(10, 55)) t(n);
            CREATE TABLE bulk AS SELECT n AS id, sin(n) AS x, n % 3 = 0 AS lost FROM TABLE(sequence(1, 600000)) t(n)""";

    private static final String SCANS =
            "SELECT query_id FROM system.runtime.queries WHERE source = 'weft' AND state = 'FINISHED' AND query LIKE '%feed_scan%'";

    private static final Set<Object> SCANS_SEEN = new HashSet<>();

    @TempDir
    static Path holds;

    private static LocalCluster cluster;
    private static Sql whole;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.of(4)
                .gateways(3)
                .coresPerNode(1)
                .javaOptions("-Dweft.scan-pieces=8 -Dweft.scan-holds=" + holds)
                .start();
        whole = LocalCluster.shared().connectToNewSchema("kept_samples");
        try (Sql sql = cluster.connect()) {
            for (String table : Splitter.on(';').split(TABLES)) {
                sql.execute(table);
                whole.execute(table);
            }
        }
    }

    @AfterAll
    static void stop() {
        whole.close();
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            8 | SELECT x, size, lost FROM parcels LEFT JOIN depots USING (depot)
            8 | SELECT x, lost FROM parcels UNION ALL SELECT size, true FROM depots
            1 | SELECT x, size, coalesce(lost, true) AS lost FROM parcels RIGHT JOIN depots USING (depot)
            1 | SELECT x, size, coalesce(lost, true) AS lost FROM parcels FULL JOIN depots USING (depot)
            1 | SELECT x, lost FROM parcels UNION ALL VALUES (0, true)
            1 | SELECT x, lost FROM parcels WHERE depot NOT IN (SELECT id FROM parcels WHERE id < 9)
            1 | SELECT x, sum(1e0) OVER (PARTITION BY depot) AS alike, lost FROM parcels
            """)
    void piecesHaveEveryRowOnce(int pieces, String source) {
        try (Sql sql = cluster.connect(leader().index())) {
            long before = scansAt(sql);
            assertThat(train(sql, ") AS " + source)).isEqualTo(train(whole, ") AS " + source));
            assertThat(scansAt(sql) - before)
                    .as("queries, with that of CREATE MODEL")
                    .isEqualTo(pieces + 1);
        }
    }

    @Test
    void copiesInDifferentPiecesAreNumberedTogether() {
        String definition =
                ", sample_weight = 'w', holdout = 0.2, holdout_rows = 1000) AS SELECT x, 2 + x AS w, lost FROM parcels";
        try (Sql sql = cluster.connect()) {
            assertThat(train(sql, definition)).isEqualTo(train(whole, definition));
        }
    }

    @Test
    void aJobOfEpochsTakesOverWhatItsStatementDrewWhileItCounted() {
        String definition = ", holdout = 0.2, batch_size = 6100) AS SELECT id * 1e0 AS n, x, lost FROM parcels";
        try (Sql sql = cluster.connect((leader().index() + 1) % 3);
                Sql atLeader = cluster.connect(leader().index())) {
            sql.execute("CREATE OR REPLACE MODEL m WITH (label = 'lost', hidden = ARRAY[4]" + definition);
            long before = scansAt(atLeader);
            for (int job = 0; job < 2; job++) {
                sql.execute("TRAIN MODEL m FOR 0.5 EPOCHS");
            }
            assertThat(scansAt(atLeader) - before)
                    .as("one scan of eight pieces for each job")
                    .isEqualTo(2 * 8);
            assertThat(resultIn(sql)).hasSize(1).isEqualTo(train(whole, definition));
        }
    }

    /** A gateway forgets all but its last hundred queries after ten seconds, and polling makes many. So a plain count could fall. */
    private static long scansAt(Sql gateway) {
        SCANS_SEEN.addAll(gateway.column(SCANS));
        return SCANS_SEEN.size();
    }

    private static LocalNode leader() {
        try (Sql sql = cluster.connect()) {
            String machine = (String) sql.value("SELECT machine FROM system.nodes WHERE leader");
            return cluster.node(Integer.parseInt(machine.substring("node-".length())));
        }
    }

    /** It comes last, and leaves a node down. A kill usually strikes a running query, and the holds keep the scan from passing a late one. */
    @Test
    void whenANodeAndThenTheLeaderAreKilledAScanGoesOnFromItsPieces() throws IOException {
        String definition =
                ", id = 'id', holdout = 'id > 500000') AS SELECT id, reduce(sequence(1, 20), x, (s, k) -> sin(s + x), s -> s) AS x, lost FROM bulk";
        LocalNode leader = leader();
        try (Sql sql = cluster.connect((leader.index() + 1) % 3);
                Sql atLeader = cluster.connect(leader.index())) {
            Path third = Files.createFile(holds.resolve("2"));
            Path last = Files.createFile(holds.resolve("7"));
            // CREATE MODEL scans too, and that must not pass for a piece.
            create(sql, definition);
            long before = scansAt(atLeader);
            sql.execute("TRAIN MODEL m TO VERSION 4 WITH (wait = false)");
            Await.until("a piece is kept", () -> scansAt(atLeader) >= before + 2);
            cluster.node(3).kill();
            long afterKill = scansAt(atLeader);
            Files.delete(third);
            Await.until("another piece is kept", () -> scansAt(atLeader) >= afterKill + 2);
            leader.kill();
            Files.delete(last);
            cluster.node(3).start();
            Await.until(
                    "the job ends",
                    () -> sql.longValue("SELECT count(*) FROM system.jobs WHERE ended_at IS NULL") == 0);

            assertThat(resultIn(sql)).isEqualTo(train(whole, definition));
            assertThat(cluster.nodes())
                    .filteredOn(node -> node.index() != leader.index())
                    .anyMatch(node -> node.log().contains("Going on with a scan"));
        }
    }

    private static void create(Sql sql, String definition) {
        sql.execute("CREATE OR REPLACE MODEL m WITH (label = 'lost', hidden = ARRAY[4]" + definition);
    }

    private static List<List<Object>> train(Sql sql, String definition) {
        create(sql, definition);
        sql.execute("TRAIN MODEL m TO VERSION 4");
        return resultIn(sql);
    }

    private static List<List<Object>> resultIn(Sql sql) {
        return sql.rows(
                "SELECT fingerprint, v.holdout_loss, source_rows FROM m.versions v JOIN system.jobs USING (job_id) WHERE v.version = 4");
    }
}
