package dev.weft.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code ./weft build --archive} packs must work where it is unpacked, although it leaves libraries out. */
final class ArchiveTest {
    @TempDir
    private static Path dir;

    private static String listing;
    private static Path launcher;

    @BeforeAll
    static void packAndUnpack() {
        String script = Distribution.sourceRoot().resolve("weft").toString();
        String archive =
                Command.run(script, "build", "--archive").orThrow().out().strip();
        listing = Command.run("tar", "-xvzf", archive, "-C", dir.toString())
                .orThrow()
                .out();
        launcher = dir.resolve("weft/bin/weft");
    }

    @Test
    void hasWhatAnOperatorInstallsAndNoTestTools() {
        assertThat(listing.lines())
                .contains("weft/etc/node.conf", "weft/etc/weft.service", "weft/LICENSE", "weft/licenses/NOTICE.txt")
                .noneMatch(name -> name.matches(
                        ".*/(weft-(bench|faults|harness|testkit|simulation|fuzz|acceptance)|junit|assertj)-.*"));
        assertThat(Command.run(launcher.toString(), "bench", "peak").err()).contains("this copy has no benchmarks");
    }

    @Test
    void passesOverALaterJava() throws IOException {
        Path later = dir.resolve("java-26");
        Path java = Files.createDirectories(later.resolve("bin")).resolve("java");
        Files.writeString(java, "#!/bin/sh\necho 'the untested Java ran' >&2\nexit 1\n");
        assertThat(java.toFile().setExecutable(true)).isTrue();
        Files.writeString(later.resolve("release"), "JAVA_VERSION=\"26.0.1\"\n");
        String path = Path.of(System.getProperty("java.home"), "bin") + ":" + System.getenv("PATH");

        Command help = Command.run(
                List.of(launcher.toString(), "--help"), Map.of("JAVA_HOME", later.toString(), "PATH", path));
        assertThat(help.orThrow().out()).contains("recover");
    }

    @Test
    void makesTheCredentialsOfARealCluster() {
        String secret = dir.resolve("secret").toString();
        Command.run(launcher.toString(), "secret", secret).orThrow();

        assertThat(Command.run(launcher.toString(), "credentials", "certificate", "--secret-file", secret)
                        .orThrow()
                        .out())
                .startsWith("-----BEGIN CERTIFICATE-----");
    }

    @Test
    void startsAClusterThatLoadsTrainsScoresAndAttaches() throws IOException, InterruptedException {
        Path rows = Files.writeString(dir.resolve("points.csv"), "x,above\n" + "1,true\n-1,false\n".repeat(50));
        Path lake = Files.createDirectory(dir.resolve("lake"));
        try (LocalCluster cluster = LocalCluster.of(2).launcher(launcher).start();
                Sql sql = cluster.connect()) {
            assertThat(cluster.nodes())
                    .allSatisfy(node -> assertThat(Files.readString(Path.of("/proc/" + node.pid() + "/cmdline")))
                            .contains(dir.toRealPath().resolve("weft/lib").toString()));
            Await.until(
                    "both nodes use oneDNN",
                    () -> sql.doubleValue("SELECT count(*) FROM system.nodes WHERE int8_kernel LIKE 'onednn %'") == 2);
            cluster.weft("load", "points", rows.toString()).orThrow();

            sql.run("CREATE MODEL side WITH (label = 'above') AS TABLE points");
            sql.run("TRAIN MODEL side FOR 50 ITERATIONS");
            sql.execute("CREATE CATALOG lake USING iceberg WITH (location = '%s')".formatted(lake));
            sql.execute(
                    "CREATE TABLE lake.main.scores AS SELECT above, prediction FROM TABLE(predict('side', TABLE(points)))");

            assertThat(cluster.weft(
                                    "sql",
                                    "--format=csv",
                                    "-e",
                                    "SELECT count(*) n FROM lake.main.scores WHERE prediction = above")
                            .orThrow()
                            .out())
                    .isEqualTo("n\n100\n");
            cluster.weft("unload", "points", dir.resolve("points.parquet").toString())
                    .orThrow();
            cluster.weft("export", "side", dir.resolve("side.onnx").toString()).orThrow();
            assertThat(Pages.metric(cluster.node(0), "weft_leader")).containsExactly(1.0);
            assertThat(Pages.get(cluster.node(0), "/console/uPlot.min.css").statusCode())
                    .isEqualTo(200);
        }
    }
}
