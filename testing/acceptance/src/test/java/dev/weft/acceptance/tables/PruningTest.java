package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Scans read no more than they must, on no more nodes than they must. */
final class PruningTest {
    private static Sql sql;

    @BeforeAll
    static void connect() {
        sql = LocalCluster.shared().connectToNewSchema("pruning");
    }

    @AfterAll
    static void close() {
        sql.close();
    }

    @Test
    void aLookupByBucketKeyReadsOneBucketOnOneNode() {
        sql.execute(
                "CREATE TABLE bucketed WITH (bucketed_by = ARRAY['custkey'], bucket_count = 16) AS SELECT * FROM tpch.tiny.orders");
        sql.execute("INSERT INTO bucketed SELECT * FROM tpch.tiny.orders");
        sql.execute("INSERT INTO bucketed SELECT * FROM tpch.tiny.orders");

        assertThat(Footprint.of(sql, "SELECT count(*) FROM bucketed WHERE custkey = 370")
                        .splits())
                .as("its bucket, and the one file of each append")
                .isLessThanOrEqualTo(3);
        sql.execute("ALTER TABLE bucketed EXECUTE optimize");

        Footprint lookup = Footprint.of(sql, "SELECT count(*) FROM bucketed WHERE custkey = 370");

        assertThat(lookup.answer())
                .isEqualTo(3 * sql.longValue("SELECT count(*) FROM tpch.tiny.orders WHERE custkey = 370"));
        assertThat(lookup.nodes()).isEqualTo(1);
        assertThat(lookup.splits()).isOne();
        assertThat(sql.longValue("SELECT max(row_count) FROM \"bucketed$files\""))
                .as("rows in each such file")
                .isLessThan(3 * 15_000 / 10);
        assertThat(lookup.rowsRead())
                .as("the engine sees only the rows with the key")
                .isEqualTo(lookup.answer());
    }

    @Test
    void aModelsFiltersReadOnlyTheirBlocks() {
        sql.execute("""
                CREATE MODEL pruned WITH (label = 'odd', hidden = ARRAY[512, 512], optimizer = 'sgd')
                AS SELECT n, n % 2 AS odd FROM UNNEST(sequence(1, 100)) t(n)""");
        sql.execute("TRAIN MODEL pruned FOR 1 ITERATION");
        String blocks = "SELECT count(norm(block)) FROM pruned.weights WHERE layer = 2";

        assertThat(Footprint.of(sql, blocks).rowsRead()).isEqualTo(16);
        assertThat(Footprint.of(sql, blocks + " AND row_block = 1 AND col_block = 2"))
                .isEqualTo(new Footprint(1L, 1, 1, 1));
    }

    /** With so many files of so many columns, each writer lists its own in a manifest. */
    @Test
    void filesThatTheirWritersHaveListedAreSkippedChangedAndMerged() {
        String columns = IntStream.range(0, 200)
                .mapToObj(n -> "day + " + n + " AS c" + n)
                .collect(Collectors.joining(", "));
        sql.execute(
                "CREATE TABLE days WITH (partitioned_by = ARRAY['day']) AS SELECT day, %s FROM UNNEST(sequence(1, 400)) t(day)"
                        .formatted(columns));
        String lookup = "SELECT sum(c9) FROM days WHERE day = 77";

        assertThat(Footprint.of(sql, lookup)).isEqualTo(new Footprint(86L, 1, 1, 1));
        assertThat(sql.execute("UPDATE days SET c9 = 0 WHERE day IN (77, 78)")).isEqualTo(2);
        sql.execute("ALTER TABLE days EXECUTE optimize");
        assertThat(sql.rows("SELECT operation, file_count FROM \"days$versions\" WHERE version > 1"))
                .containsExactly(List.of("CHANGE", 400L));
        assertThat(Footprint.of(sql, lookup)).isEqualTo(new Footprint(0L, 1, 1, 1));
        assertThat(sql.longValue("SELECT sum(c0) FROM days")).isEqualTo(400 * 401 / 2);
    }

    @Test
    void aPartitionIsReadAlone() {
        sql.execute(
                "CREATE TABLE partitioned WITH (partitioned_by = ARRAY['orderstatus']) AS SELECT * FROM tpch.tiny.orders");

        Footprint scan = Footprint.of(sql, "SELECT count_if(orderkey > 0) FROM partitioned WHERE orderstatus = 'P'");

        assertThat(scan.splits()).isEqualTo(1);
        assertThat(scan.rowsRead()).isEqualTo(scan.answer()).isEqualTo(363L);
    }

    /** The table is too small for its scan to wait for the keys. */
    @Test
    void rowsThatAJoinWillDropGoNoFurtherThanTheirScan() {
        sql.execute(
                "CREATE TABLE items AS SELECT orderkey, nullif(CAST(partkey AS integer), 7) - 900 AS part, quantity FROM tpch.tiny.lineitem");
        sql.execute("CREATE TABLE parts AS SELECT CAST(partkey AS integer) - 900 AS part, name FROM tpch.tiny.part");
        String join = "SELECT count(*) FROM parts p JOIN items i ON p.part = i.part WHERE name LIKE '%green%'";

        assertThat(sql.longValue(join))
                .isEqualTo(
                        sql.longValue(
                                "SELECT count(*) FROM items WHERE contains((SELECT array_agg(part) FROM parts WHERE name LIKE '%green%'), part)"));
        assertThat((String) sql.value("EXPLAIN ANALYZE " + join))
                .containsPattern("Input: 60175 rows .*Filtered: 9\\d\\.");
    }

    @Test
    void rowsAreNotGroupedBeforeAJoinThatKeepsFewOfThem() {
        sql.execute("CREATE TABLE lines AS SELECT orderkey, quantity FROM tpch.tiny.lineitem");
        sql.execute("CREATE TABLE chosen AS SELECT orderkey, orderstatus FROM tpch.tiny.orders WHERE custkey < 20");

        assertThat((String) sql.value(
                        "EXPLAIN SELECT orderstatus, sum(quantity) FROM lines JOIN chosen USING (orderkey) GROUP BY 1"))
                .contains("PARTIAL, keys = [orderstatus]");
    }

    @Test
    void rowGroupsAreSkippedByTheirBounds() {
        sql.execute(
                "CREATE TABLE sorted AS SELECT a * 1000 + b AS n FROM UNNEST(sequence(0, 999)) s(a), UNNEST(sequence(0, 999)) t(b)");

        Footprint lookup = Footprint.of(sql, "SELECT count(*) FROM sorted WHERE n BETWEEN 500000 AND 500001");

        assertThat(lookup.answer()).isEqualTo(2L);
        assertThat(lookup.rowsRead()).isLessThan(1_000_000 / 2);
    }
}
