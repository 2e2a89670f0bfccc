package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** What can be undone within the default retention, whatever else happens in that time. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class UndoTest {
    private static LocalCluster cluster;
    private static Sql sql;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.of(1).memory("1G").options("--retention", "1d").start();
        sql = cluster.connect();
    }

    @AfterAll
    static void stop() {
        sql.close();
        cluster.close();
    }

    @AfterEach
    void dropAll() {
        sql.column("SHOW TABLES").forEach(table -> sql.execute("DROP TABLE " + table));
    }

    /** It comes first, since it counts the cluster's files. */
    @Test
    @Order(1)
    void largeDropsPushOutNoOther() {
        sql.execute("CREATE TABLE precious AS SELECT 7 id");
        sql.execute("DROP TABLE precious");
        sql.execute("CREATE SCHEMA bulky");
        String comment = "x".repeat(400_000);
        for (int table = 0; table < 8; table++) {
            sql.execute("CREATE TABLE bulky.t%d COMMENT '%s' AS SELECT %d id".formatted(table, comment, table));
        }
        String files = "SELECT sum(files) FROM system.copy_groups";
        long before =
                Await.value("all files are counted", Await.PATIENCE, () -> sql.longValue(files), count -> count >= 18);
        sql.execute("DROP SCHEMA bulky CASCADE");
        Await.until(
                "their definitions are in files, or some table is gone",
                () -> sql.longValue(files) >= before + 8
                        || sql.longValue("SELECT count(*) FROM system.dropped_tables WHERE table_schema = 'bulky'")
                                < 8);

        sql.execute("UNDROP TABLE precious");
        assertThat(sql.longValue("SELECT id FROM precious")).isEqualTo(7);
        for (int table = 0; table < 8; table++) {
            sql.execute("UNDROP TABLE bulky.t%d AS main.t%<d".formatted(table));
            assertThat(sql.longValue("SELECT id FROM t" + table)).isEqualTo(table);
        }
        assertThat(sql.column("SHOW CREATE TABLE t0").toString().contains(comment))
                .isTrue();
    }

    @Test
    void aWholeRestoreLeavesTheDroppedTablesWithTheirVersions() {
        String target = cluster.dir().resolve("whole").toString();
        sql.execute("CREATE TABLE orders AS SELECT 1 id");
        cluster.weft("backup", target).orThrow();
        sql.execute("INSERT INTO orders VALUES 2");
        sql.execute("INSERT INTO orders VALUES 4");
        sql.execute("CREATE TABLE payments AS SELECT 8 id");
        dropAll();

        cluster.weft("restore", target).orThrow();

        sql.execute("UNDROP TABLE orders AS today");
        sql.execute("UNDROP TABLE payments");
        assertThat(Stream.of("orders", "today", "today FOR VERSION AS OF 2", "payments")
                        .map(table -> sql.longValue("SELECT sum(id) FROM " + table)))
                .containsExactly(1L, 7L, 3L, 8L);
        assertThat(sql.column("SELECT version FROM \"orders$versions\"")).containsExactly(1L);
    }

    @Test
    void aBackupHoldsNoVersionBeyondThoseThatAreCounted() {
        String target = cluster.dir().resolve("counted").toString();
        for (int version = 1; version <= 20; version++) {
            sql.execute(
                    "CREATE OR REPLACE TABLE people WITH (keep_versions = 14) AS SELECT %d AS c%<d".formatted(version));
        }
        cluster.weft("backup", target).orThrow();
        cluster.weft("restore", target, "--table", "people", "--as", "again").orThrow();

        assertThat(sql.longValue("SELECT min(version) FROM \"again$versions\"")).isEqualTo(7);
        assertThat(sql.longValue("SELECT c7 FROM again FOR VERSION AS OF 7")).isEqualTo(7);
    }
}
