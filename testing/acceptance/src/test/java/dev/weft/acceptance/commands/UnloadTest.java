package dev.weft.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class UnloadTest {
    private static Sql sql;

    @TempDir
    private Path dir;

    @BeforeAll
    static void connect() {
        sql = LocalCluster.shared().connectToNewSchema("unloading");
        sql.execute("""
                CREATE TABLE typed AS
                SELECT true b, TINYINT '-7' i, BIGINT '9007199254740993' l, REAL '7.038531e-26' r, -infinity() d, DECIMAL '-1.25' p,
                       DECIMAL '12345678901234567890.123' q, 'é, "x"' || chr(10) v, '' e, X'00ff' x, DATE '1960-01-01' dt, TIME '10:00:00.000001' tm,
                       TIMESTAMP '2026-03-01 10:00:00.123456789' t, TIMESTAMP '2026-03-01 10:00:00.123456 +02:00' z,
                       UUID '12151fd2-7586-11e9-8f9e-2a86e4085a59' u, ARRAY[ARRAY[REAL '0.5', NULL]] a, MAP(ARRAY[CAST('k' AS varchar)], ARRAY[1]) m""");
        sql.execute("INSERT INTO typed (b) VALUES NULL");
        sql.execute(
                "CREATE TABLE hashes AS SELECT n, to_base64(sha512(to_big_endian_64(n))) h FROM TABLE(sequence(1, 200000)) t(n)");
    }

    @AfterAll
    static void disconnect() {
        sql.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "csv", "jsonl"})
    void whatIsUnloadedLoadsAgainThroughAPipe(String format) {
        sql.execute("CREATE TABLE again_%s AS TABLE typed WITH NO DATA".formatted(format));
        String pipe = "set -o pipefail; $0 unload $1 unloading.typed - --format $2 | $0 load $1 unloading.again_$2 -";
        Command.run(
                        "bash",
                        "-c",
                        pipe,
                        Distribution.launcher().toString(),
                        "--server=" + LocalCluster.shared().server(0),
                        format)
                .orThrow();
        assertThat(sql.rows("TABLE typed EXCEPT TABLE again_" + format)).isEmpty();
        assertThat(sql.longValue("SELECT count(*) FROM again_" + format)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"orders.parquet", "orders.csv.gz"})
    void duckDbReadsTheFile(String name) throws SQLException {
        unload("--query=SELECT *, CAST(ROW(custkey, clerk) AS ROW(k bigint, c varchar)) s FROM tpch.tiny.orders", name)
                .orThrow();
        String summary =
                "SELECT count(*) || ' ' || sum(orderkey) || ' ' || max(orderdate) || ' ' || sum(length(comment)) || ' ' || max(s.c) FROM ";
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
            String source = name.endsWith("parquet")
                    ? "'%s'"
                    : "(SELECT * REPLACE (s::json::struct(k bigint, c varchar) AS s) FROM '%s')";
            ResultSet row = duck.createStatement().executeQuery(summary + source.formatted(dir.resolve(name)));
            row.next();
            assertThat(row.getString(1))
                    .isEqualTo(
                            sql.value(
                                    "SELECT format('%s %s %s %s %s', count(*), sum(orderkey), max(orderdate), sum(length(comment)), max(clerk)) FROM tpch.tiny.orders"));
        }
    }

    /** The rows are too many for the gateway to encode, and a column and a branch of the union each stand twice. */
    @ParameterizedTest
    @ValueSource(strings = {"many.parquet", "many.csv", "many.jsonl"})
    void thePiecesOfAllNodesMakeOneFile(String name) throws SQLException {
        String half = "SELECT n, n AS again, h, n % 3 AS few FROM unloading.hashes";
        unload("--query=%s UNION ALL %s".formatted(half, half), name).orThrow();
        String summary = "SELECT CAST(sum((n + again + few) * strpos(h, 'A')) AS varchar) FROM ";
        assertThat(askDuckDb(summary + "'%s'".formatted(dir.resolve(name))))
                .isEqualTo(sql.value(summary + "(%s UNION ALL %s)".formatted(half, half)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"sorted.parquet", "sorted.csv"})
    void theOrderHoldsAcrossPieces(String name) throws SQLException {
        unload("--query=SELECT n, h FROM unloading.hashes ORDER BY -n", name).orThrow();
        assertThat(askDuckDb(
                        "SELECT count(*) FROM (SELECT n, row_number() OVER () AS place FROM '%s') WHERE n + place = 200001"
                                .formatted(dir.resolve(name))))
                .isEqualTo("200000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"none.parquet", "none.csv"})
    void aFileWithoutRowsHasItsColumns(String name) throws SQLException {
        unload("--query=SELECT * FROM unloading.hashes WHERE reverse(h) = 'x'", name)
                .orThrow();
        assertThat(askDuckDb("SELECT count(n) + count(h) FROM '%s'".formatted(dir.resolve(name))))
                .isEqualTo("0");
    }

    @Test
    void aVariantIsWrittenAsJson() {
        unload("--query=SELECT ARRAY[CAST(1 AS variant), CAST('a' AS variant)] v", "variants.jsonl")
                .orThrow();
        assertThat(dir.resolve("variants.jsonl")).hasContent("{\"v\":[1,\"a\"]}");
    }

    private static String askDuckDb(String query) throws SQLException {
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
            ResultSet row = duck.createStatement().executeQuery(query);
            row.next();
            return row.getString(1);
        }
    }

    @Test
    void aFailureLeavesTheOldFile() throws IOException {
        Files.writeString(dir.resolve("kept.csv"), "old");
        assertThat(unload(
                                "--query=SELECT IF(orderkey = 60000, fail('too late'), comment) c FROM tpch.tiny.orders",
                                "kept.csv")
                        .messages())
                .endsWith("weft: too late\n");
        assertThat(unload("--query=SELECT TIMESTAMP '2026-10-25 02:30:00 Europe/Oslo' t", "kept.csv")
                        .messages())
                .contains("twice");
        assertThat(dir.toFile().list()).containsExactly("kept.csv");
        assertThat(dir.resolve("kept.csv")).hasContent("old");
    }

    @Test
    void anUnloadChangesNothing() {
        sql.execute("CREATE TABLE balances AS SELECT 100 balance");
        for (String statement : List.of(
                "UPDATE unloading.balances SET balance = 101",
                "EXPLAIN ANALYZE INSERT INTO unloading.balances VALUES 1",
                "EXECUTE IMMEDIATE 'DELETE FROM unloading.balances'",
                "DROP TABLE unloading.balances",
                "TRAIN MODEL absent FOR 1 ITERATIONS",
                "DROP MODEL IF EXISTS absent")) {
            assertThat(unload("--query=" + statement, "count.csv").messages())
                    .as(statement)
                    .contains("an unload only reads");
        }
        assertThat(sql.column("TABLE balances")).containsExactly(100);
        unload("--query=SHOW MODELS", "models.csv").orThrow();
    }

    @Test
    void theDraftOfAKilledUnloadIsHiddenUntilTheNextRemovesIt() {
        unloadInShell("\"$1\" \"$2\" \"$3\" '--query=SELECT * FROM TABLE(sequence(1, 1000000000))' rows.csv &"
                + " until [ -n \"$(ls -A)\" ]; do kill -0 $! || exit 1; done; kill -9 $!; wait $!; true");
        assertThat(dir.toFile().list()).singleElement().asString().startsWith(".rows.csv.");
        unload("--query=SELECT 1 x", "rows.csv").orThrow();
        assertThat(dir.toFile().list()).containsExactly("rows.csv");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TIMESTAMP '2262-04-11 23:47:16.85477581'",
                "ARRAY[TIMESTAMP '2262-04-11 23:47:16.854776000 UTC']",
                "TIMESTAMP '0001-01-01 00:00:00.000000000'"
            })
    void parquetRefusesATimeBeyondItsNanoseconds(String time) {
        assertThat(unload("--query=SELECT " + time + " valid_to", "far.parquet").messages())
                .contains("column valid_to has a time outside", "precision of 6");
    }

    @Test
    void whatCouldNotBeReadBackIsRefused() {
        assertThat(unload("--query=SELECT JSON 'null' j", "null.jsonl").messages())
                .contains("would be read back as NULL");
        assertThat(unload("--query=SELECT MAP(ARRAY[ARRAY['a, b']], ARRAY[1]) m", "keys.csv")
                        .messages())
                .contains("map_entries");
        assertThat(unload("--query=SELECT 'a' a, 'B' b", "header.csv").messages())
                .contains("a second header");
        assertThat(unload("--query=SELECT 'b' a, 'a' b", "header.csv").messages())
                .contains("a second header");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            pivoted @ SELECT 'x' "name", 1 "2025", 2 "# of days" UNION ALL SELECT 'name', 3, 4
            barred  @ SELECT 'x|y' " a|b"
            recast  @ SELECT CAST(ROW(1, 'a b') AS json) j
            """)
    void oddNamesAndValuesComeBackIntoATableOfTheSameColumns(String table, String query) {
        sql.execute("CREATE TABLE %s AS %s WITH NO DATA".formatted(table, query));
        unload("--query=" + query, "odd.csv").orThrow();
        LocalCluster.shared()
                .weft("load", "unloading." + table, dir.resolve("odd.csv").toString())
                .orThrow();
        assertThat(sql.rows("TABLE " + table)).containsExactlyInAnyOrderElementsOf(sql.rows(query));
    }

    @Test
    void oddNamesComeBackIntoANewTableToo() {
        String query = """
                SELECT * FROM (VALUES (BIGINT '1', 'NA', 'x' || chr(10) || '2,3,y'), (2, 'x', 'z'), (3, '2025', 'z'))
                    t("2025", "a;b", "# c")""";
        unload("--query=" + query, "years.csv").orThrow();
        assertThat(LocalCluster.shared()
                        .weft(
                                "load",
                                "unloading.years",
                                dir.resolve("years.csv").toString())
                        .orThrow()
                        .out())
                .contains("with the names 2025, a;b, # c.");
        assertThat(sql.rows("TABLE years")).containsExactlyInAnyOrderElementsOf(sql.rows(query));
    }

    @Test
    void aStatementAboutAQueryDescribesItWithoutTheEncoder() {
        unload("--query=SHOW STATS FOR (SELECT 7 a)", "stats.csv").orThrow();
        assertThat(dir.resolve("stats.csv")).content().contains("\na,,1.0,0.0,,\"7\",\"7\"\n");
        unload("--query=EXPLAIN SELECT 1 a, 2 a", "plan.csv").orThrow();
        assertThat(dir.resolve("plan.csv")).content().contains("columnNames = [a, a]");
    }

    @Test
    void parquetSaysWhichZonesItCannotKeep() {
        assertThat(unload(
                                "--query=SELECT TIMESTAMP '2026-03-01 10:00:00 UTC' u, ARRAY[TIMESTAMP '2026-03-01 10:00:00 Europe/Oslo'] o",
                                "zones.parquet")
                        .orThrow()
                        .messages())
                .contains("cannot keep time zones", "in UTC for: o.");
    }

    @Test
    void aFileIsNotOpenedToAnotherGroup() throws IOException {
        Path file = Files.writeString(dir.resolve("team.csv"), "old");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
        // The superuser may give a file any group, and others one of their own.
        Command.run("bash", "-c", "chgrp 1 \"$0\" || chgrp $(id -G | awk '{print $NF}') \"$0\"", file.toString())
                .orThrow();
        Object group = Files.getAttribute(file, "unix:gid");
        unload("--query=SELECT 1 x", "team.csv").orThrow();
        assertThat(Files.getAttribute(file, "unix:gid")).isEqualTo(group);
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-r-----"));
    }

    @Test
    void aFileKeepsItsLinksAndItsPermissions() throws IOException {
        Path file = Files.writeString(dir.resolve("private.csv"), "old");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-rw----"));
        Path link = Files.createSymbolicLink(dir.resolve("latest.csv"), file);
        unload("--query=SELECT 1 x", "latest.csv").orThrow();
        assertThat(link).isSymbolicLink();
        assertThat(file).hasContent("x\n1\n");
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-rw----"));
    }

    @Test
    void aLinkToAFileThatIsStillToBeMadeIsKept() throws IOException {
        Path link = Files.createSymbolicLink(dir.resolve("next.csv"), Path.of("tomorrow.csv"));
        unload("--query=SELECT 1 x", "next.csv").orThrow();
        assertThat(link).isSymbolicLink();
        assertThat(dir.resolve("tomorrow.csv")).hasContent("x\n1\n");
    }

    @Test
    void aLinkThatIsPlantedUnderTheNameOfTheDraftIsNotWrittenThrough() throws IOException {
        Path victim = Files.writeString(dir.resolve("victim"), "the only copy");
        unloadInShell("ln -s victim .rows.csv.$$.partial; exec \"$@\" rows.csv");
        assertThat(victim).hasContent("the only copy");
        assertThat(dir.resolve("rows.csv")).hasContent("x\n1\n");
    }

    @Test
    void aLinkToTheStandardOutputDoesNotReplaceTheFileBehindThat() throws IOException {
        Path log = Files.writeString(dir.resolve("log"), "earlier lines\n");
        unloadInShell("ln -s /dev/stdout rows.csv; \"$@\" rows.csv >> log");
        assertThat(log).hasContent("earlier lines\nx\n1\n");
    }

    /** Runs a script in the test's folder. Its arguments are an unload of one row that lacks only the file's name. */
    private void unloadInShell(String script) {
        Command.run(
                        "bash",
                        "-c",
                        "cd \"$0\"; " + script,
                        dir.toString(),
                        Distribution.launcher().toString(),
                        "unload",
                        "--server=" + LocalCluster.shared().server(0),
                        "--query=SELECT 1 x")
                .orThrow();
    }

    private Command unload(String source, String file) {
        return LocalCluster.shared().weft("unload", source, dir.resolve(file).toString());
    }
}
