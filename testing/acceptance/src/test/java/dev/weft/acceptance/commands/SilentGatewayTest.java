package dev.weft.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.acceptance.commands.Wire.Delay;
import dev.weft.acceptance.commands.Wire.Fault;
import dev.weft.acceptance.commands.Wire.Reboot;
import dev.weft.acceptance.commands.Wire.Silence;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands whose gateway goes away without closing its connections. They mostly wait, so all are started at once. */
final class SilentGatewayTest {
    private static final int PATIENCE_SECONDS = 10;
    private static final String SILENT = "lost the connection to the gateway (no sign of life for 10 s)";
    private static final String MID_EXPORT = "weft.fingerprint";
    private static final LocalCluster CLUSTER = LocalCluster.shared();
    private static final ExecutorService THREADS = Executors.newVirtualThreadPerTaskExecutor();

    @TempDir
    private static Path folder;

    private static Sql sql;
    private static Future<Command> export, rebooted, slow, movedOn, backup, load, script;

    @BeforeAll
    static void start() throws IOException {
        sql = CLUSTER.connectToNewSchema("silent");
        sql.execute(
                "CREATE TABLE examples AS SELECT id, signal, label FROM TABLE(generate_examples(rows => 100, inputs => 16, classes => 3))");
        sql.execute(
                "CREATE MODEL exported_silently WITH (label = 'label', id = 'id', batch_size = 32) AS SELECT * FROM examples");
        sql.execute("TRAIN MODEL exported_silently TO VERSION 2");
        CLUSTER.weft("export", "exported_silently", file("whole.safetensors")).orThrow();
        Files.writeString(folder.resolve("rows.csv"), "n\n1\n");

        String spare = "," + CLUSTER.server(1);
        var longerThanPatience = new Delay(Duration.ofSeconds(PATIENCE_SECONDS + 3));
        export = weft(MID_EXPORT, new Silence(), "", "export", "exported_silently", file("lost.safetensors"));
        rebooted = weft(MID_EXPORT, new Reboot(), "", "export", "exported_silently", file("rebooted.safetensors"));
        slow = weft(MID_EXPORT, longerThanPatience, "", "export", "exported_silently", file("slow.safetensors"));
        movedOn = weft(MID_EXPORT, new Silence(), spare, "export", "exported_silently", file("moved.safetensors"));
        backup = weft("GET /weft/backups", new Silence(), "", "backup", file("backup"));
        load = weft("PUT /weft/uploads", new Silence(), spare, "load", "silent.loaded", file("rows.csv"));
        script = weft(
                "GET /v1/statement/executing",
                new Silence(),
                spare,
                "sql",
                "-e",
                "SELECT count(*) FROM silent.examples");
    }

    @AfterAll
    static void end() {
        THREADS.close();
        sql.execute("DROP MODEL exported_silently");
        sql.close();
    }

    @Test
    void anExportFailsAndLeavesNoFile() throws Exception {
        assertFails(export, "weft: " + SILENT);
        assertFails(rebooted, "weft: lost the connection to the gateway (Connection reset)");
        assertThat(folder).isDirectoryNotContaining("glob:**/{lost,rebooted}.*");
    }

    @Test
    void aSlowGatewayIsWaitedFor() throws Exception {
        assertThat(slow.get().orThrow().messages()).isEmpty();
        assertThat(folder.resolve("slow.safetensors")).hasSameBinaryContentAs(folder.resolve("whole.safetensors"));
    }

    @Test
    void anExportStartsAgainWithTheNextGateway() throws Exception {
        assertThat(movedOn.get().orThrow().messages())
                .isEqualTo("weft: " + SILENT + "; trying " + CLUSTER.server(1) + "\n");
        assertThat(folder.resolve("moved.safetensors")).hasSameBinaryContentAs(folder.resolve("whole.safetensors"));
    }

    @Test
    void aBackupFails() throws Exception {
        assertFails(backup, "weft: " + SILENT);
        assertThat(folder.resolve("backup/dates")).doesNotExist();
    }

    @Test
    void whatMayWriteIsNotRepeated() throws Exception {
        assertFails(load, "weft: " + SILENT + ". Nothing was loaded");
        assertFails(script, "Error: " + SILENT + ". The statement may or may not have taken effect");
        assertThat(sql.column("SHOW TABLES")).containsExactly("examples");
    }

    private static void assertFails(Future<Command> command, String line) throws Exception {
        assertThat(command.get().messages()).isEqualTo(line + "\n");
        assertThat(command.get().exitCode()).isOne();
    }

    private static Future<Command> weft(String trigger, Fault fault, String moreServers, String... words) {
        return THREADS.submit(() -> {
            try (var wire = new Wire(CLUSTER.server(0), trigger, fault)) {
                List<String> all = new ArrayList<>(List.of(words));
                all.addAll(List.of("--server=" + wire.server() + moreServers, "--patience=" + PATIENCE_SECONDS));
                Command command = Distribution.weft(all, Map.of());
                assertThat(wire.hasStruck()).as("the fault struck %s", command).isTrue();
                return command;
            }
        });
    }

    private static String file(String name) {
        return folder.resolve(name).toString();
    }
}
