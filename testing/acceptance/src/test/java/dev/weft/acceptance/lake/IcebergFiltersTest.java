package dev.weft.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However an Iceberg table is laid out, a condition takes the rows for which it is true as a column, and no others. */
final class IcebergFiltersTest {
    private static final List<String> FLOATING =
            List.of("0e0", "-0e0", "nan()", "infinity()", "-infinity()", "7e0", "1e0", "NULL");

    @TempDir
    private static Path dir;

    private static LocalCluster cluster;
    private static Sql sql;
    private static int tables;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.of(1).threads(4).start();
        sql = cluster.connect(0);
        sql.execute("CREATE CATALOG ice USING iceberg WITH (location = 'file://%s')".formatted(dir));
        sql.execute("USE ice.main");
    }

    @AfterAll
    static void stop() {
        try (var _ = cluster;
                var _ = sql) {
            // Each is closed even if the other fails to.
        }
    }

    @ParameterizedTest
    @CsvSource({"PARQUET, month(c)", "ORC, c", "AVRO, year(c)"})
    void aRangeLeavesThePartitionOfNull(String format, String partition) {
        String table = create(format, partition, "date", List.of("'2020-01-05'", "'2026-01-05'", "NULL"));

        checkReads(table, "c < DATE '2025-01-01'", "c < DATE '2025-01-01' OR c IS NULL", "c <> DATE '2026-01-05'");
        checkChanges(table, "c < DATE '2025-01-01'");
    }

    @Test
    void aRangeLeavesThePartitionOfANestedNull() {
        String table = create("AVRO", "\"c.a\"", "row(a integer)", List.of("ROW(1)", "ROW(9)", "ROW(NULL)", "NULL"));

        checkChanges(table, "c.a < 5");
    }

    @Test
    void optimizingARangeKeepsThePartitionOfNull() {
        String table = create("AVRO", "truncate(c, 10)", "integer", List.of("1", "11", "NULL"));
        sql.execute("INSERT INTO %1$s SELECT id + 10, c, changed FROM %1$s".formatted(table));
        String untouched = "SELECT id, \"$path\" FROM %s WHERE id %% 10 > 0 ORDER BY id".formatted(table);
        List<List<Object>> before = sql.rows(untouched);

        sql.execute("ALTER TABLE %s EXECUTE optimize WHERE c < 10".formatted(table));

        assertThat(sql.rows(untouched)).hasSize(4).isEqualTo(before);
        checkChanges(table, "c < 10");
    }

    @ParameterizedTest
    @CsvSource({"PARQUET, c", "AVRO, c", "ORC, 'truncate(c, 1)'", "AVRO, 'bucket(c, 4)'"})
    void aListOfTextsPassesThePartitionOfNull(String format, String partition) {
        String table = create(format, partition, "varchar", List.of("'DE'", "'FR'", "'SE'", "NULL"));

        checkReads(table, "c IN ('DE', 'FR') OR c IS NULL", "c NOT IN ('DE', 'FR')");
        assertThat(sql.column("SELECT a.id FROM %1$s a JOIN %1$s b ON a.c = b.c AND b.id < 2".formatted(table)))
                .containsExactlyInAnyOrder(0, 1);
        checkChanges(table, "c IN ('DE', 'FR')");
    }

    @ParameterizedTest
    @CsvSource({"month(c), date", "day(c), timestamp(6)"})
    void aRangeBefore1970EndsWhereItSays(String partition, String type) {
        String table = create(
                "AVRO", partition, type, List.of("'1969-05-31'", "'1969-06-01'", "'1969-12-31'", "'1970-01-01'"));

        checkReads(table, "c < DATE '1969-06-01'", "c < DATE '1970-01-01'");
        checkChanges(table, "c >= DATE '1970-01-01'");
        checkChanges(table, "c < DATE '1969-06-01'");
    }

    @ParameterizedTest
    @CsvSource({"PARQUET, double", "AVRO, real"})
    void aFloatingPartitionKeepsItsValue(String format, String type) {
        String table = create(format, "c", type, FLOATING);
        String values = "SELECT CAST(CAST(c AS double) AS varchar) FROM %s ORDER BY id".formatted(table);
        String[] written = {"0E0", "-0E0", "NaN", "Infinity", "-Infinity", "7.0E0", "1.0E0", null};
        assertThat(sql.column(values)).containsExactly((Object[]) written);

        assertThat(sql.execute("UPDATE %s SET id = id + 10".formatted(table))).isEqualTo(written.length);

        assertThat(sql.column(values)).containsExactly((Object[]) written);
    }

    /** With {@code id} for the partition, each value has a file of its own, which is skipped by its bounds. */
    @ParameterizedTest
    @CsvSource({"PARQUET, c, double", "AVRO, c, real", "PARQUET, id, real", "ORC, id, double"})
    void nanIsInNoRangeAndTheZerosAreEqual(String format, String partition, String type) {
        String table = create(format, partition, type, FLOATING);

        checkReads(table, "c = 0", "c >= 0", "c <= -0e0", "c < 0", "c > -0e0", "c <> 7", "c > 5 OR c IS NULL");
        checkChanges(table, "c > 5");
        checkChanges(table, "c = 0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"PARQUET", "ORC"})
    void aBloomFilterHidesNoRow(String format) {
        String table = "bloom_" + format;
        sql.execute("""
                CREATE TABLE %s WITH (format = '%2$s', %2$s_bloom_filter_columns = ARRAY['c', 'x', 'y']) AS
                SELECT id, CAST(id * 7 AS integer) c, (id - 2500) * -1e0 x, CAST(id AS real) y, false changed
                FROM UNNEST(sequence(1, 5000)) t(id)
                """.formatted(table, format));
        sql.execute("ALTER TABLE %s ALTER COLUMN c SET DATA TYPE bigint".formatted(table));

        checkReads(table, "x = 0", "c = 70", "c BETWEEN 70 AND 80");
        sql.execute("ALTER TABLE %s ALTER COLUMN y SET DATA TYPE double".formatted(table));
        checkReads(table, "y = 70");
        checkChanges(table, "c = 77");
    }

    @ParameterizedTest
    @CsvSource({
        "PARQUET, , real, double",
        "ORC, , real, double",
        "AVRO, c, real, double",
        "PARQUET, , 'decimal(9, 2)', 'decimal(20, 2)'",
        "ORC, c, 'decimal(9, 2)', 'decimal(20, 2)'"
    })
    void aWidenedColumnCanBeFiltered(String format, String partition, String narrow, String wide) {
        String table = create(format, partition, narrow, List.of("1", "2", "2", "4", "NULL"));
        sql.execute("ALTER TABLE %s ALTER COLUMN c SET DATA TYPE %s".formatted(table, wide));

        checkReads(table, "c > 1", "c = 2");
        sql.execute("INSERT INTO %s VALUES (9, 3, false)".formatted(table));
        checkChanges(table, "c > 1");
    }

    /** Makes a table whose column {@code c} has these values. One statement writes them, so they share a manifest. */
    private static String create(String format, String partition, String type, List<String> values) {
        String table = "t" + tables++;
        String rows = IntStream.range(0, values.size())
                .mapToObj(id -> "(%d, CAST(%s AS %s), false)".formatted(id, values.get(id), type))
                .collect(Collectors.joining(", "));
        sql.execute(
                "CREATE TABLE %s WITH (format = '%s', partitioning = ARRAY[%s]) AS SELECT * FROM (VALUES %s) t(id, c, changed)"
                        .formatted(table, format, partition == null ? "" : "'" + partition + "'", rows));
        return table;
    }

    /** The rows for which a condition is true, found without a filter that could skip any. */
    private static List<Object> matching(String table, String condition) {
        return sql.rows("SELECT id, %s FROM %s ORDER BY id".formatted(condition, table)).stream()
                .filter(row -> Boolean.TRUE.equals(row.get(1)))
                .map(List::getFirst)
                .toList();
    }

    private static void checkReads(String table, String... conditions) {
        for (String condition : conditions) {
            assertThat(sql.column("SELECT id FROM %s WHERE %s ORDER BY id".formatted(table, condition)))
                    .as(condition)
                    .isNotEmpty()
                    .isEqualTo(matching(table, condition));
        }
    }

    /** Reads, updates, and then deletes the rows that meet a condition. */
    private static void checkChanges(String table, String condition) {
        List<Object> matching = matching(table, condition);
        List<Object> others = new ArrayList<>(matching(table, "true"));
        others.removeAll(matching);
        checkReads(table, condition);

        sql.execute("UPDATE %s SET changed = true WHERE %s".formatted(table, condition));
        assertThat(matching(table, "changed")).as("updated").isEqualTo(matching);

        sql.execute("DELETE FROM %s WHERE %s".formatted(table, condition));
        assertThat(matching(table, "true")).as("left").isEqualTo(others);
    }
}
