package dev.weft.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SqlCommandTest {
    private static final String ROWS =
            "SELECT * FROM (VALUES (1, 'a,\"b\"', ARRAY[0.5e0]), (200, NULL, NULL)) t (id, note, xs) ORDER BY id";

    private final LocalCluster cluster = LocalCluster.shared();

    @TempDir
    private Path dir;

    @Test
    void printsThreeFormats() {
        assertThat(cluster.weft("sql", "-e", ROWS).out()).isEqualTo("""
                  id | note  | xs
                -----+-------+-------
                   1 | a,"b" | [0.5]
                 200 | NULL  | NULL
                """);
        assertThat(cluster.weft("sql", "--format=csv", "-e", ROWS).out()).isEqualTo("""
                id,note,xs
                1,"a,""b\""",[0.5]
                200,,
                """);
        assertThat(cluster.weft("sql", "--format=json", "-e", ROWS).out()).isEqualTo("""
                {"id":1,"note":"a,\\"b\\"","xs":[0.5]}
                {"id":200,"note":null,"xs":null}
                """);
    }

    @Test
    void aCommandKeepsNoFileOfCountersOnWhichContainersCouldCollide() {
        assertThat(Distribution.weft(List.of("--version"), Map.of("JAVA_TOOL_OPTIONS", "-XX:+PrintCommandLineFlags"))
                        .orThrow()
                        .out())
                .contains("-XX:+PerfDisableSharedMem");
    }

    @Test
    void decimalsInAnArrayKeepTheirDigitsInCsv() {
        assertThat(cluster.weft("sql", "--format=csv", "-e", "SELECT ARRAY[100.00] AS a")
                        .out())
                .isEqualTo("a\n[100.00]\n");
    }

    @Test
    void printsAMatrixAsItsShapeAndAFewValues() {
        assertThat(cluster.weft("sql", "-e", "SELECT to_matrix(ARRAY[ARRAY[REAL '1', 2, 3], ARRAY[4, 5, 6]])")
                        .out())
                .contains("2 x 3 [1.000, 2.000, 3.000, 4.000, ...]");
    }

    @Test
    void printsDatesAndTimesInsideOtherValuesAsTheServerWroteThem() {
        String query = """
                SELECT ARRAY[TIMESTAMP '2026-03-08 02:30:00.123 Asia/Tokyo'] AS moments,
                    CAST(ROW(DATE '1582-10-10', TIME '10:00:00.123456', 7) AS ROW(x date, y time(6), z integer)) AS r""";

        assertThat(cluster.weft("sql", "--format=json", "-e", query).out()).isEqualTo("""
                {"moments":["2026-03-08 02:30:00.123 Asia/Tokyo"],"r":{"x":"1582-10-10","y":"10:00:00.123456","z":7}}
                """);
    }

    @Test
    void printsADecimalBesideADateAsANumber() {
        String query = "SELECT CAST(ROW(1.50, DATE '2026-01-01') AS ROW(price decimal(3, 2), since date)) AS r";

        assertThat(cluster.weft("sql", "--format=json", "-e", query).out()).contains("\"price\":1.50");
    }

    @Test
    void andEveryOtherValueByItsOwnType() {
        String query = """
                SELECT ROW(DATE '2026-01-01', '1.50', ARRAY[NUMBER '1.5', NUMBER 'NaN', NULL], MAP(ARRAY[1.0], ARRAY[2.0]), X'01',
                    to_matrix(ARRAY[ARRAY[REAL '1']])) AS r""";

        assertThat(cluster.weft("sql", "--format=json", "-e", query).out()).isEqualTo("""
                {"r":{"_0":"2026-01-01","_1":"1.50","_2":[1.5,"NaN",null],"_3":{"1.0":2.0},"_4":"01","_5":"1 x 1 [1.000]"}}
                """);
    }

    @Test
    void aMapWhoseKeysTheDriverCannotReadGetsAdvice() {
        for (String key : List.of("ARRAY[1]", "ROW(1)", "NUMBER '1.5'", "NUMBER '1234'")) {
            Command unreadable = cluster.weft("sql", "-e", "SELECT ARRAY[MAP(ARRAY[%s], ARRAY[1])]".formatted(key));

            assertThat(unreadable.exitCode()).isOne();
            assertThat(unreadable.messages()).contains("map_entries");
        }
        assertThat(cluster.weft("sql", "--format=json", "-e", "SELECT CAST(MAP() AS map(array(integer), integer)) AS m")
                        .out())
                .isEqualTo("{\"m\":{}}\n");
    }

    @Test
    void rowsThatCannotBeWrittenAreAnErrorUnlessTheReaderHasLeft() {
        Command full = inBash("--format=csv -e 'SELECT 1' >/dev/full");
        assertThat(full.exitCode()).isOne();
        assertThat(full.messages()).isEqualTo("weft: cannot write the rows (No space left on device)\n");

        Command head = inBash("--format=csv -e 'SELECT orderkey FROM tpch.sf1.orders' | head -1");
        assertThat(head.orThrow().out()).isEqualTo("orderkey\n");
    }

    /** That is how a command runs under cron, which sets no locale. */
    @Test
    void textIsUtf8WithoutALocaleAndIsNeverGuessedAt() throws IOException {
        assertThat(inBash("--format=csv -e $'SELECT \\'\\xc3\\xa9\\' AS a'").out())
                .isEqualTo("a\né\n");
        assertThat(inBash("-e $'SELECT \\'\\xe9\\''").messages()).contains("could not be read as text");
        assertThat(inBash("<<< $'SELECT \\'\\xe9\\''").messages()).isEqualTo("weft: standard input is not UTF-8\n");

        Path marked = Files.writeString(dir.resolve("marked.sql"), "\uFEFFSELECT 1 AS a");
        assertThat(inBash("--format=csv -f " + marked).out()).isEqualTo("a\n1\n");
    }

    private Command inBash(String arguments) {
        String line = "%s sql --server %s %s".formatted(Distribution.launcher(), cluster.server(0), arguments);
        return Command.run(List.of("bash", "-o", "pipefail", "-c", line), Map.of("LC_ALL", "C"));
    }

    @Test
    void aScriptStopsAtItsFirstErrorAndPointsAtIt() throws IOException {
        Path script = Files.writeString(
                dir.resolve("a.sql"), "SELECT ';' AS first;\n\nSELECT 1,\n  nope;\nSELECT 3 AS third;");
        Command run = cluster.weft("sql", "--format=csv", "-f", script.toString());
        assertThat(run.exitCode()).isOne();
        assertThat(run.out()).isEqualTo("first\n;\n");
        assertThat(run.messages())
                .isEqualTo("Error: " + script + ", line 4:3: Column 'nope' cannot be resolved\n      nope\n      ^\n");
    }

    @Test
    void anUnreachableGatewayIsOneLine() {
        Command run = Distribution.weft("sql", "--server", "127.0.0.1:1", "-e", "SELECT 1");
        assertThat(run.exitCode()).isOne();
        assertThat(run.messages())
                .isEqualTo("weft: cannot reach a gateway at http://127.0.0.1:1 (Connection refused)\n");
    }

    /** The program {@code script} lends the shell a terminal. */
    @Test
    void theShellCompletesCancelsAndRemembers() throws Exception {
        Path screen = dir.resolve("screen");
        String command = "exec " + Distribution.launcher() + " sql --user typist --server " + cluster.server(0);
        var builder = new ProcessBuilder("script", "-qfec", command, "/dev/null").redirectOutput(screen.toFile());
        builder.environment().put("TERM", "xterm");
        builder.environment().put("WEFT_HISTORY", dir.resolve("history").toString());
        builder.environment().put("WEFT_PAGER", "sed s/^/paged:/");
        Process shell = builder.start();
        try (Writer keys = shell.outputWriter();
                Sql sql = cluster.connect(0)) {
            type(keys, screen, 1, "sele\t6 *\r7 AS answer;\r");
            type(keys, screen, 2, "SELECT sum(quantity) FROM tpch.sf1000.lineitem;\r");
            String state =
                    "SELECT state FROM system.runtime.queries WHERE \"user\" = 'typist' AND query LIKE '%sf1000%'";
            Await.until("the long query runs", () -> sql.value(state).equals("RUNNING"));
            type(keys, screen, 2, "\003");
            Await.until("it is cancelled", () -> sql.value(state).equals("FAILED"));
            type(keys, screen, 3, "format vertical\r");
            type(keys, screen, 4, "SELECT 'short' AS size;\r");
            type(keys, screen, 5, "SELECT * FROM UNNEST(sequence(1, 100)) t(n);\r");
            type(keys, screen, 6, "quit\r");
            assertThat(shell.waitFor(Await.PATIENCE)).isTrue();
        } finally {
            shell.destroyForcibly();
        }
        assertThat(Files.readString(screen))
                .contains(" 42\r\n", "Cancelled.", "\nsize | short\r\n", "paged:n | 100\r\n");
        assertThat(dir.resolve("history")).content().contains("select 6 *\\n7 AS answer;");
    }

    private static void type(Writer keys, Path screen, int prompt, String text) throws IOException {
        Await.until(
                "prompt " + prompt + " shows", () -> Files.readString(screen).split("weft:main> ", -1).length > prompt);
        keys.write(text);
        keys.flush();
    }
}
