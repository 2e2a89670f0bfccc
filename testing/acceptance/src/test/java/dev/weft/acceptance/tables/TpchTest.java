package dev.weft.acceptance.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.io.Resources;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** All 22 TPC-H queries over stored tables of each layout, against DuckDB on rows that never went through our files. */
final class TpchTest {
    private static final String SOURCE = "tpch.\"sf0.05\"";
    private static final Map<String, String> PREFIXES = Map.of(
            "lineitem",
            "l",
            "orders",
            "o",
            "customer",
            "c",
            "part",
            "p",
            "partsupp",
            "ps",
            "supplier",
            "s",
            "nation",
            "n",
            "region",
            "r");
    private static final Map<String, String> LAYOUTS = Map.of(
            "lineitem", "WITH (partitioned_by = ARRAY['l_shipmode'])",
            "orders", "WITH (bucketed_by = ARRAY['o_custkey'], bucket_count = 8)",
            "part", "WITH (partitioned_by = ARRAY['p_brand'], bucketed_by = ARRAY['p_size'], bucket_count = 2)");

    private static List<String> switchingsBefore;
    private static Sql weft;
    private static DuckDBConnection duckDb;

    @BeforeAll
    static void load() throws SQLException {
        switchingsBefore = switchings();
        weft = LocalCluster.shared().connectToNewSchema("tpch_stored");
        duckDb = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:");
        for (String table : PREFIXES.keySet()) {
            List<String> selected = new ArrayList<>();
            List<String> declared = new ArrayList<>();
            for (List<Object> column : weft.rows("DESCRIBE " + SOURCE + "." + table)) {
                // Money is exact, as the specification has it. Query 15 compares sums for equality.
                String type = column.get(1).equals("double") && !column.get(0).equals("quantity")
                        ? "DECIMAL(12, 2)"
                        : (String) column.get(1);
                String name = PREFIXES.get(table) + "_" + column.get(0);
                selected.add("CAST(%s AS %s) AS %s".formatted(column.get(0), type, name));
                declared.add(name + " " + type);
            }
            String rows = "SELECT %s FROM %s.%s".formatted(String.join(", ", selected), SOURCE, table);
            weft.execute("CREATE TABLE %s %s AS %s".formatted(table, LAYOUTS.getOrDefault(table, ""), rows));
            askDuckDb("CREATE TABLE %s (%s)".formatted(table, String.join(", ", declared)));
            copyToDuckDb(rows, table);
        }
    }

    @AfterAll
    static void close() throws SQLException {
        weft.close();
        duckDb.close();
    }

    static IntStream queries() {
        return IntStream.rangeClosed(1, 22);
    }

    /** Ordinary work must not switch them on, since they can double its time. */
    @AfterEach
    void theHotLoopsGotNoCheckpoints() {
        assertThat(switchings()).isEqualTo(switchingsBefore);
    }

    private static List<String> switchings() {
        return LocalCluster.shared().nodes().stream()
                .flatMap(node -> node.log().lines())
                .filter(line -> line.contains("get checkpoints"))
                .toList();
    }

    @ParameterizedTest(name = "query {0}")
    @MethodSource("queries")
    void answersAsDuckDbDoes(int number) throws Exception {
        List<List<Object>> actual = List.of();
        List<List<Object>> expected = List.of();
        for (String statement : Resources.toString(
                        Resources.getResource("io/trino/tpch/queries/q" + number + ".sql"), UTF_8)
                .split(";\\s*\n")) {
            if (!statement.isBlank()) {
                actual = weft.rows(statement);
                expected = askDuckDb(statement);
            }
        }
        assertThat(expected).isNotEmpty();
        assertThat(actual).hasSameSizeAs(expected);
        for (int row = 0; row < expected.size(); row++) {
            assertThat(actual.get(row)).hasSameSizeAs(expected.get(row));
            for (int column = 0; column < expected.get(row).size(); column++) {
                assertSame(actual.get(row).get(column), expected.get(row).get(column));
            }
        }
    }

    /** They too must leave the hot loops alone. */
    @Test
    void theLargestTableIsLoadedAgainAndScored(@TempDir Path folder) {
        String file = folder.resolve("lineitem.csv").toString();
        LocalCluster.shared().weft("unload", "tpch_stored.lineitem", file).orThrow();
        LocalCluster.shared().weft("load", "tpch_stored.loaded", file).orThrow();
        weft.execute(
                "CREATE MODEL tpch_status WITH (label = 'l_linestatus') AS SELECT l_linestatus, l_quantity, l_tax FROM loaded");
        weft.execute("TRAIN MODEL tpch_status FOR 1 ITERATION");

        assertThat(weft.longValue("SELECT count(prediction) FROM TABLE(predict('tpch_status', TABLE(loaded)))"))
                .isEqualTo(weft.longValue("SELECT count(*) FROM lineitem"));
    }

    /** DuckDB averages and divides decimals as doubles, where Trino rounds to a decimal. */
    private static void assertSame(Object actual, Object expected) {
        switch (expected) {
            case Double number
            when actual instanceof BigDecimal rounded ->
                assertThat(rounded.doubleValue())
                        .isCloseTo(number, within(rounded.ulp().doubleValue()));
            case Double number -> assertThat((Double) actual).isCloseTo(number, within(Math.abs(number) * 1e-12));
            case Number number -> assertThat(new BigDecimal(actual.toString())).isEqualByComparingTo(number.toString());
            case null, default -> assertThat(String.valueOf(actual)).isEqualTo(String.valueOf(expected));
        }
    }

    private static void copyToDuckDb(String query, String table) throws SQLException {
        try (Statement statement = weft.connection().createStatement();
                ResultSet rows = statement.executeQuery(query);
                DuckDBAppender appender = duckDb.createAppender(DuckDBConnection.DEFAULT_SCHEMA, table)) {
            int columns = rows.getMetaData().getColumnCount();
            while (rows.next()) {
                appender.beginRow();
                for (int column = 1; column <= columns; column++) {
                    switch (rows.getObject(column)) {
                        case Long value -> appender.append(value);
                        case Integer value -> appender.append(value);
                        case Double value -> appender.append(value);
                        case BigDecimal value -> appender.append(value);
                        case Date value -> appender.append(value.toLocalDate());
                        case Object value -> appender.append((String) value);
                    }
                }
                appender.endRow();
            }
        }
    }

    private static List<List<Object>> askDuckDb(String sql) throws SQLException {
        List<List<Object>> rows = new ArrayList<>();
        try (Statement statement = duckDb.createStatement()) {
            ResultSet result = statement.execute(sql) ? statement.getResultSet() : null;
            while (result != null && result.next()) {
                rows.add(new ArrayList<>());
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    rows.getLast().add(result.getObject(column));
                }
            }
        }
        return rows;
    }
}
