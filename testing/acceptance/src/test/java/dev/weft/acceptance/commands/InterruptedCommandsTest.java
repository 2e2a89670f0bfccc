package dev.weft.acceptance.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.acceptance.commands.Wire.Delay;
import dev.weft.harness.Await;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A command that a signal ends says what may have happened. The signal is TERM, since a test that runs in the background ignores INT. */
final class InterruptedCommandsTest {
    @TempDir
    private static Path folder;

    private static Sql sql;

    @BeforeAll
    static void start() throws IOException {
        sql = LocalCluster.shared().connectToNewSchema("interrupted");
        Files.writeString(folder.resolve("rows.csv"), "n\n1\n");
    }

    @AfterAll
    static void end() {
        sql.close();
    }

    @Test
    void aLoadTellsWhetherItHadComeToItsWrite() throws IOException {
        sql.execute("CREATE TABLE loaded (n bigint)");
        String[] load = {
            "load", "interrupted.loaded", folder.resolve("rows.csv").toString()
        };

        assertThat(lastWordsAt("PUT /weft/uploads", load)).isEqualTo("Nothing was loaded");
        assertThat(lastWordsAt("INSERT INTO", load)).startsWith("All rows or none were loaded: send SETTLE WRITES");
    }

    @Test
    void aScriptTellsHowFarItHasCome() throws IOException {
        assertThat(lastWordsAt(
                        "VALUES 2",
                        "sql",
                        "--schema=interrupted",
                        "--format=csv",
                        "-e",
                        "CREATE TABLE t AS SELECT 1 n; INSERT INTO t VALUES 2; DROP TABLE t"))
                .startsWith("Statement 2 was under way, and those before it have run.")
                .contains("may or may not have taken effect; send SETTLE WRITES");
        assertThat(sql.column("TABLE t")).contains(1);
    }

    @ParameterizedTest
    @CsvSource({
        "PUT /weft, import nothing #/rows.csv, All or nothing was imported",
        "POST /v1, unload nothing #/out.csv, out.csv is either whole or as it was",
        "POST /weft, backup #/backup, The backup may or may not get finished",
        "POST /weft, restore #/backup, Restore again",
        "POST /v1, drain nobody, may or may not be draining"
    })
    void soDoTheOthersThatWrite(String trigger, String command, String advice) throws IOException {
        assertThat(lastWordsAt(trigger, command.replace("#", folder.toString()).split(" ", -1)))
                .contains(advice);
    }

    /** Holds back the message that has some text, and ends the command meanwhile. */
    private static String lastWordsAt(String trigger, String... words) throws IOException {
        try (var wire = new Wire(LocalCluster.shared().server(0), trigger, new Delay(Duration.ofHours(1)))) {
            List<String> all = new ArrayList<>(List.of(Distribution.launcher().toString()));
            all.addAll(List.of(words));
            all.add("--server=" + wire.server());
            Process command = new ProcessBuilder(all).redirectErrorStream(true).start();
            try {
                Await.until("the command has sent " + trigger, wire::hasStruck);
                command.toHandle().destroy();
                String said = new String(command.getInputStream().readAllBytes(), UTF_8);
                assertThat(command.onExit().join().exitValue()).isEqualTo(143);
                assertThat(said).containsOnlyOnce("weft: ").doesNotContain("Loaded", "Error");
                return said.replaceFirst("(?s).*weft: interrupted. ", "").strip();
            } finally {
                command.destroyForcibly();
            }
        }
    }
}
