package dev.weft.acceptance.upgrade;

import static dev.weft.acceptance.upgrade.StoredCluster.FIXTURES;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.acceptance.Script;
import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Has an old build write what {@link UpgradeTest} opens. It runs only when named: see the fixture's README. */
final class MakeUpgradeFixture {
    private static final String COMMITTED = "SELECT max(version) FROM interrupted.versions";

    private final Path fixture =
            FIXTURES.resolve(requireNonNull(System.getProperty("old.release"), "Give -Dold.release=COMMIT"));

    @Test
    void make(@TempDir Path folders, @TempDir Path backup) throws IOException {
        Path old = Path.of(requireNonNull(System.getProperty("old.weft"), "Give -Dold.weft=PATH/bin/weft"));
        Command.run(old.toString(), "secret", folders.resolve("secret").toString())
                .orThrow();
        try (var cluster = new StoredCluster(old, folders);
                Sql sql = cluster.admin()) {
            for (Path fill : List.of(FIXTURES.resolve("fill.sql"), fixture.resolve("fill.sql"))) {
                if (Files.exists(fill)) {
                    assertThat(Script.replay(Files.readString(fill), sql)).doesNotContain("> ERROR");
                }
            }
            cluster.backUpTo(backup);

            sql.execute("TRAIN MODEL interrupted TO VERSION 1000 WITH (commit_every = 20, wait = false)");
            sql.execute("DELETE FROM arrivals WHERE id % 2 = 0");
            Await.until("the job has committed", () -> sql.longValue(COMMITTED) >= 20);
            assertThat(sql.longValue(COMMITTED)).as("the job is far from done").isLessThan(700);
        }
        pack("backup.tar.gz", backup, ".");
        pack("folders.tar.gz", folders, "--exclude=logs --exclude=jvm-temp secret node-?");

        try (var cluster = new StoredCluster(old, folders);
                Sql sql = cluster.admin()) {
            Path check = fixture.resolve("check.sql");
            Files.writeString(check, Script.replay(Files.readString(check), sql));
            assertThat(check).content().doesNotContain("> ERROR");
        }
    }

    private void pack(String archive, Path folder, String what) {
        Path target = fixture.resolve(archive).toAbsolutePath();
        Command.run("bash", "-c", "cd '%s' && tar -czf '%s' --owner=0 --group=0 %s".formatted(folder, target, what))
                .orThrow();
    }
}
