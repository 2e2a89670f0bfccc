package dev.weft.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LostTerminalTest {
    /** A paused worker keeps the backup busy, as a large database would. */
    @Test
    void aBackupOutlastsItsCommandsTerminal(@TempDir Path target) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(2);
                Sql sql = cluster.connect()) {
            sql.execute(
                    "CREATE TABLE t WITH (partitioned_by = ARRAY['p']) AS SELECT id, id % 50 p FROM UNNEST(sequence(1, 10000)) x(id)");
            cluster.node(1).pause();
            Process client = new ProcessBuilder(
                            "env",
                            "--default-signal=HUP",
                            Distribution.launcher().toString(),
                            "backup",
                            "file://" + target,
                            "--server=" + cluster.server(0))
                    .start();
            try {
                Await.until("the backup is under way", () -> Files.exists(target.resolve("reserve")));
                Command.run("sh", "-c", "kill -HUP " + client.pid()).orThrow();
                client.waitFor(Duration.ofSeconds(5));
                cluster.node(1).resume();
                Await.until(
                        "the backup has ended",
                        () -> namesIn(target.resolve("writers")).isEmpty());
            } finally {
                client.destroyForcibly();
            }

            assertThat(namesIn(target.resolve("dates")))
                    .as("the finished backups")
                    .anyMatch(name -> name.endsWith(".json.gz"));
        }
    }

    private static List<String> namesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.isDirectory(folder) ? Files.list(folder) : Stream.empty()) {
            return files.map(Path::toString).toList();
        }
    }
}
