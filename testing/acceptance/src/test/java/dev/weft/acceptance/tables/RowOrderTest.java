package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Files keep the order of their rows, and the encodings that profit from it lose nothing. */
final class RowOrderTest {
    private static final long GROUP_ROWS = 131_072;

    private static Sql sql;

    @BeforeAll
    static void connect() {
        sql = LocalCluster.shared().connectToNewSchema("row_order");
    }

    @AfterAll
    static void close() {
        sql.execute("DROP SCHEMA " + sql.value("SELECT current_schema") + " CASCADE");
        sql.close();
    }

    @Test
    void idsAndRepetitiveTextsTakeLittleRoom() {
        sql.execute(
                "CREATE TABLE ids AS SELECT n, TIMESTAMP '2026-01-01' + n * INTERVAL '1' SECOND AS t FROM TABLE(sequence(1, 200000)) t(n)");
        sql.execute(
                "CREATE TABLE texts AS SELECT to_hex(md5(to_big_endian_64(n))) AS digits FROM TABLE(sequence(1, 200000)) t(n)");

        assertThat(bytesOf("ids")).as("under a byte a row").isLessThan(200_000);
        assertThat(bytesOf("texts")).as("32 digits hold 16 bytes").isLessThan(200_000 * 24);
    }

    /** A chunk's first page chooses deltas, and then come pages of extremes and of NULLs. */
    @Test
    void deltasHoldEveryValueBeforeAndAfterWidening() {
        String value =
                "CAST(CASE WHEN n < 70000 THEN %s WHEN n < 100000 THEN IF(n %% 2 = 0, %d, -%<d - 1) WHEN n > 230000 THEN %1$s END AS %s)";
        String rows =
                "SELECT n, %s AS a, %s AS b, %s AS c, %s AS d, ARRAY[n, NULL, n + 1] AS e, CAST(n AS DECIMAL(9, 2)) AS f, DATE '1900-01-01' + n * INTERVAL '1' DAY AS g FROM TABLE(sequence(0, 250000)) t(n)"
                        .formatted(
                                value.formatted("n % 120", 127, "TINYINT"),
                                value.formatted("n % 32000", 32_767, "SMALLINT"),
                                value.formatted("n", Integer.MAX_VALUE, "INTEGER"),
                                value.formatted("n", Long.MAX_VALUE, "BIGINT"));
        String sum =
                "SELECT to_hex(checksum(ROW(n, CAST(a AS BIGINT), CAST(b AS BIGINT), CAST(c AS BIGINT), d, e, f, g))) FROM ";
        Object expected = sql.value(sum + "(" + rows + ")");
        sql.execute("CREATE TABLE extremes AS " + rows);
        sql.execute("CREATE TABLE keyed WITH (bucketed_by = ARRAY['n'], bucket_count = 2) AS " + rows);

        assertThat(sql.value(sum + "extremes")).isEqualTo(expected);
        assertThat(sql.value(sum + "keyed")).isEqualTo(expected);
        for (int key : new int[] {0, 69_999, 70_000, 70_001, 150_000, 250_000}) {
            assertThat(sql.rows("SELECT a, b, c, d, f, g FROM keyed WHERE n = " + key))
                    .isEqualTo(sql.rows("SELECT a, b, c, d, f, g FROM (%s) WHERE n = %d".formatted(rows, key)));
        }
        sql.execute("ALTER TABLE extremes ALTER COLUMN a SET DATA TYPE SMALLINT");
        sql.execute("ALTER TABLE extremes ALTER COLUMN b SET DATA TYPE BIGINT");
        sql.execute("ALTER TABLE extremes ALTER COLUMN c SET DATA TYPE BIGINT");
        assertThat(sql.value(sum + "extremes")).isEqualTo(expected);
    }

    @Test
    void copiesAndMergesKeepNeighboursTogether() {
        sql.execute("CREATE TABLE first AS SELECT n, n * 7919 % 5000 AS other FROM TABLE(sequence(0, 11999999)) t(n)");
        sql.execute("CREATE TABLE second AS SELECT * FROM first");
        sql.execute("ALTER TABLE second EXECUTE optimize");

        assertThat(sql.value("SELECT to_hex(checksum(ROW(n, other))) FROM second"))
                .isEqualTo(sql.value(
                        "SELECT to_hex(checksum(ROW(n, n * 7919 % 5000))) FROM TABLE(sequence(0, 11999999)) t(n)"));
        // How many stray rows come with the key's group depends on how the splits interleave. Mixed pages would bring
        // most of the table.
        assertThat(rowsReadFor("second", 6_500_000)).isLessThan(12_000_000 / 4);
    }

    @Test
    void aWriteSortsByItsOrderBy() {
        String scattered = "SELECT n * 7919 % 1000000 AS n FROM TABLE(sequence(0, 999999)) t(n)";
        sql.execute("CREATE TABLE created AS " + scattered + " ORDER BY 1");
        sql.execute("CREATE TABLE inserted (n BIGINT)");
        sql.execute("INSERT INTO inserted (" + scattered + " ORDER BY 1 DESC)");

        assertThat(rowsReadFor("created", 500_000)).isLessThan(3 * GROUP_ROWS);
        assertThat(rowsReadFor("inserted", 500_000)).isLessThan(3 * GROUP_ROWS);
    }

    /** A page has one such row, and the ids leap from each to the next. */
    @Test
    void wideRowsKeepTheOrderOfAnOrderBy() {
        String rows = """
                SELECT to_hex(md5(to_big_endian_64(id))) name, id, rpad(CAST(id AS varchar), 600000, 'x') front, rpad(CAST(id AS varchar), 600000, 'y') back
                FROM UNNEST(sequence(1, 20)) t(id) ORDER BY name""";
        sql.execute("CREATE TABLE documents AS " + rows);
        List<Object> created = sql.column("SELECT name FROM documents");
        sql.execute("TRUNCATE TABLE documents");
        sql.execute("INSERT INTO documents " + rows);

        assertThat(created).hasSize(20).isSorted().isEqualTo(sql.column("SELECT name FROM documents"));
    }

    @Test
    void onlyAnOrderByThatIsDroppedDrawsAWarning() throws SQLException {
        String ordered = "SELECT n FROM (VALUES 2, 1) t(n) ORDER BY n";
        assertThat(warningOf("CREATE TABLE warned AS " + ordered)).isNull();
        assertThat(warningOf("INSERT INTO warned (%s)".formatted(ordered))).isNull();
        assertThat(warningOf("INSERT INTO warned VALUES 2, 1 ORDER BY 1")).isNull();
        assertThat(warningOf("EXPLAIN INSERT INTO warned " + ordered)).isNull();

        assertThat(warningOf("SELECT * FROM (%s)".formatted(ordered))).contains("may have no effect");
        assertThat(warningOf("INSERT INTO warned SELECT * FROM (%s) ORDER BY n DESC".formatted(ordered)))
                .contains("may have no effect");
    }

    private static String warningOf(String text) throws SQLException {
        try (Statement statement = sql.connection().createStatement()) {
            if (statement.execute(text)) {
                try (ResultSet rows = statement.getResultSet()) {
                    while (rows.next()) {}
                }
            }
            return statement.getWarnings() instanceof SQLWarning warning ? warning.getMessage() : null;
        }
    }

    @Test
    void sortedBySortsWritesAndFollowsItsColumn() {
        sql.execute(
                "CREATE TABLE sorted WITH (sorted_by = ARRAY['k']) AS SELECT ARRAY[n] AS list, n * 7919 % 1000000 AS k FROM TABLE(sequence(0, 999999)) t(n)");
        sql.execute("ALTER TABLE sorted RENAME COLUMN k TO n");

        assertThat(rowsReadFor("sorted", 500_000)).isLessThan(5 * GROUP_ROWS);
        assertThat((String) sql.value("SHOW CREATE TABLE sorted")).contains("sorted_by = ARRAY['n']");
        assertThatThrownBy(() -> sql.execute("ALTER TABLE sorted DROP COLUMN n"))
                .hasMessageContaining("sorts the table");
        assertThatThrownBy(() -> sql.execute("ALTER TABLE sorted SET PROPERTIES sorted_by = ARRAY['list']"))
                .hasMessageContaining("cannot use 'list'");
        assertThatThrownBy(() -> sql.execute("ALTER TABLE sorted SET PROPERTIES sorted_by = ARRAY['k']"))
                .hasMessageContaining("not a column");
        sql.execute("ALTER TABLE sorted SET PROPERTIES sorted_by = DEFAULT");
        sql.execute("ALTER TABLE sorted DROP COLUMN n");
    }

    @Test
    void mergesInsertsAndCorrectionsSortToo() {
        sql.execute("CREATE TABLE later AS SELECT * FROM (VALUES (1, 'd'), (2, NULL), (3, 'b'), (4, 'x')) t(n, name)");
        sql.execute("INSERT INTO later VALUES (5, 'c'), (6, 'a')");
        sql.execute("DELETE FROM later WHERE name = 'x'");
        sql.execute("ALTER TABLE later SET PROPERTIES sorted_by = ARRAY['name']");
        sql.execute("ALTER TABLE later EXECUTE optimize");
        assertThat(sql.column("SELECT n FROM later")).containsExactly(6, 3, 5, 1, 2);

        sql.execute("UPDATE later SET name = CAST(n AS VARCHAR(1))");
        assertThat(sql.column("SELECT n FROM later")).containsExactly(1, 2, 3, 5, 6);

        sql.execute("TRUNCATE TABLE later");
        sql.execute("INSERT INTO later (name, n) VALUES ('z', 1), ('y', 2)");
        assertThat(sql.column("SELECT n FROM later")).containsExactly(2, 1);
    }

    private static long rowsReadFor(String table, long key) {
        Footprint range =
                Footprint.of(sql, "SELECT count(*) FROM %s WHERE n BETWEEN %d AND %<d + 9".formatted(table, key));
        assertThat(range.answer()).isEqualTo(10L);
        return range.rowsRead();
    }

    private static long bytesOf(String table) {
        return sql.longValue("SELECT sum(bytes) FROM \"%s$files\"".formatted(table));
    }
}
