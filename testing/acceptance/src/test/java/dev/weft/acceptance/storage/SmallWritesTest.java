package dev.weft.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import org.junit.jupiter.api.Test;

/** Small writes leave few files. */
final class SmallWritesTest {
    @Test
    void aWorkerMergesBeforeAnyQueryHasReachedIt() {
        try (var cluster = LocalCluster.of(3)
                        .gateways(1)
                        .dedicatedGateways()
                        .threads(1)
                        .memory("1G")
                        .start();
                Sql sql = cluster.connect()) {
            sql.execute("CREATE TABLE t (id bigint)");
            sql.execute("INSERT INTO t VALUES 1");
            sql.execute("INSERT INTO t VALUES 2");
            sql.execute("ALTER TABLE t EXECUTE optimize");

            assertThat(sql.longValue("SELECT count(*) FROM \"t$files\"")).isOne();
        }
    }

    @Test
    void aSmallInsertIntoATableWithoutALayoutWritesOneFile() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("small_writes")) {
            sql.execute("CREATE TABLE totals (k bigint, n bigint)");
            sql.execute("INSERT INTO totals SELECT orderkey % 1000, count(*) FROM tpch.tiny.lineitem GROUP BY 1");

            assertThat(sql.longValue("SELECT count(*) FROM \"totals$files\""))
                    .as("the files of one small insert")
                    .isOne();
            assertThat(sql.rows("TABLE totals"))
                    .containsExactlyInAnyOrderElementsOf(
                            sql.rows("SELECT orderkey % 1000, count(*) FROM tpch.tiny.lineitem GROUP BY 1"));
        }
    }
}
