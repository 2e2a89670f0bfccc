package dev.weft.acceptance.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backs up the shared cluster, with whatever other tests have left in it, while it is being written to. */
final class BackupTest {
    private static final List<String> QUERIES = List.of(
            "SELECT count(*), to_hex(checksum((id, signal, label))) FROM examples",
            "SELECT count_if(random() < 2) FROM examples FOR VERSION AS OF 1",
            "SELECT * FROM labels ORDER BY 1",
            "SELECT to_hex(checksum((id, signal))) FROM in_several_pieces",
            "SELECT * FROM saved.versions ORDER BY 1",
            "SELECT * FROM saved.history ORDER BY 1",
            "SELECT * FROM saved_trial.versions ORDER BY 1",
            "SELECT to_hex(checksum(to_array(block))) FROM saved_trial.weights FOR VERSION AS OF 'published'",
            "SELECT to_hex(checksum((layer, row_offset, col_offset, to_array(block)))) FROM saved.weights",
            "SELECT id FROM TABLE(training_batch(model => 'saved', iteration => 200)) ORDER BY position",
            "SELECT log_loss FROM TABLE(evaluate(model => 'saved', input => TABLE(examples)))");

    @TempDir
    private Path secondFolder;

    @TempDir
    private Path folder;

    private final LocalCluster old = LocalCluster.shared();
    private final AtomicLong written = new AtomicLong();
    private volatile boolean writing = true;

    @Test
    void aFreshClusterGoesOnFromABackup() throws Exception {
        var starting = CompletableFuture.supplyAsync(() -> LocalCluster.start(2), Thread::startVirtualThread);
        try (Sql before = old.connectToNewSchema("backed_up");
                AutoCloseable _ = () -> starting.join().close()) {
            fill(before);
            assertThat(old.weft("backup", folder.toString()).orThrow().out()).startsWith("Backed up to " + folder);
            long confirmed = backUpAgainWhileWriting();

            LocalCluster fresh = starting.join();
            assertThat(fresh.weft("backup", folder.toString()).messages())
                    .as("a nightly backup that runs before anyone has restored")
                    .startsWith("weft: " + folder + " holds a backup of another cluster");
            refusesDamage(fresh);
            assertThat(fresh.weft("restore", folder.toString()).orThrow().out()).startsWith("Restored the backup of ");
            assertThat(fresh.weft("restore", folder.toString()).messages())
                    .isEqualTo(
                            "weft: A backup can be restored only into a cluster with no schemas, tables or models\n");
            assertThat(Pages.metric(fresh.node(1), "weft_training_budget_bytes"))
                    .as("a worker's metrics")
                    .singleElement()
                    .matches(bytes -> bytes > 0);

            try (Sql after = fresh.connect()) {
                after.execute("USE backed_up");
                long first = after.column("SELECT n FROM first").size();
                assertThat(first)
                        .isGreaterThanOrEqualTo(confirmed)
                        .isEqualTo(after.longValue("SELECT max(n) FROM first"));
                assertThat((long) after.column("SELECT n FROM second").size())
                        .as("of the same moment")
                        .isBetween(first - 1, first);
                QUERIES.forEach(query -> assertThat(after.rows(query)).as(query).isEqualTo(before.rows(query)));
                assertThat(after.rows("SHOW USERS").toString()).contains("backed_up_user", "backed_up_role");
                assertThat(after.rows("SHOW GRANTS ON TABLE examples").toString())
                        .contains("backed_up_role");
                assertThat(after.column("SHOW SCHEDULES")).contains("saved");

                String training = "TRAIN MODEL saved FOR 100 ITERATIONS";
                String outcome =
                        "SELECT version, fingerprint, best_version, holdout_loss, tags FROM saved.versions ORDER BY 1 DESC LIMIT 1";
                before.execute(training);
                after.execute(training);
                assertThat(after.rows(outcome)).isEqualTo(before.rows(outcome));

                String withVectors = "TRAIN MODEL saved_vectors FOR 5 ITERATIONS";
                before.execute(withVectors);
                after.execute(withVectors);
                String vectors =
                        "SELECT count(*), to_hex(checksum((key_id, to_array(block)))) FROM saved_vectors.embeddings";
                assertThat(after.rows(vectors)).isEqualTo(before.rows(vectors));
            }
            bringsBackSingleThings(before);
            before.execute("DROP MODEL saved");
            before.execute("DROP MODEL saved_trial");
            before.execute("DROP MODEL saved_vectors");
        }
    }

    @Test
    void aBackupOfAnotherFormatIsRefused() throws IOException {
        try (var index = new GZIPOutputStream(Files.newOutputStream(folder.resolve("backup.json.gz")))) {
            index.write("{\"format\": 9}".getBytes(UTF_8));
        }
        assertThat(old.weft("restore", folder.toString()).messages())
                .isEqualTo("weft: the backup in " + folder + " has format 9, and this release reads formats 1 to 6\n");
    }

    private void bringsBackSingleThings(Sql sql) {
        String target = folder.toString();
        assertThat(old.weft("restore", target, "--table", "backed_up.examples").messages())
                .startsWith("weft: The name 'backed_up.examples' is taken");
        assertThat(old.weft("restore", target, "--table", "backed_up.absent").messages())
                .endsWith(" has no table 'backed_up.absent'\n");
        old.weft("restore", target, "--table", "backed_up.examples", "--as", "twin")
                .orThrow();
        for (String query : QUERIES.subList(0, 2)) {
            assertThat(sql.rows(query.replace("examples", "twin"))).isEqualTo(sql.rows(query));
        }
        assertThat(sql.rows("SHOW GRANTS ON TABLE twin").toString()).doesNotContain("backed_up_role");
        sql.execute("DROP TABLE twin");
        assertThat(sql.longValue(QUERIES.get(1))).as("the original's history").isEqualTo(500);

        old.weft("restore", target, "--model", "saved", "--as", "saved_twin").orThrow();
        sql.execute("TRAIN MODEL saved_twin FOR 100 ITERATIONS");
        String latest = "SELECT version, fingerprint, best_version, tags FROM saved.versions ORDER BY 1 DESC LIMIT 1";
        assertThat(sql.rows(latest.replace("saved", "saved_twin"))).isEqualTo(sql.rows(latest));
        sql.execute("DROP MODEL saved_twin");

        old.weft("restore", target, "--model", "saved_trial", "--as", "saved_twin")
                .orThrow();
        String origins = "SELECT version, restored_from, cloned_from FROM %s.versions ORDER BY 1";
        assertThat(sql.rows(origins.formatted("saved_twin"))).isEqualTo(sql.rows(origins.formatted("saved_trial")));
        sql.execute("DROP MODEL saved_twin");
        aModelThatIsRestoredAloneListsItsBatches(sql);
    }

    /** Version 20 has expired, so only the recipe knows that batch 15 was of the run of version 10. */
    private void aModelThatIsRestoredAloneListsItsBatches(Sql sql) {
        sql.execute(
                "CREATE MODEL brief WITH (label = 'label', id = 'id', hidden = ARRAY[8], batch_size = 32, keep_jobs = 1) AS SELECT * FROM examples");
        sql.execute("TRAIN MODEL brief TO VERSION 20 WITH (commit_every = 10)");
        sql.execute("ALTER MODEL brief SET TAG audit TO VERSION 10");
        sql.execute("TRAIN MODEL brief TO VERSION 60 WITH (commit_every = 10)");
        String batch = "SELECT id FROM TABLE(training_batch('brief', 15)) ORDER BY id";
        List<Object> ids = sql.column(batch);
        old.weft("backup", secondFolder.toString()).orThrow();
        sql.execute("DROP MODEL brief");

        old.weft("restore", secondFolder.toString(), "--model", "brief").orThrow();
        assertThat(sql.column(batch)).hasSize(32).isEqualTo(ids);
        sql.execute("DROP MODEL brief");
    }

    private static void fill(Sql sql) {
        String examples =
                "SELECT id, signal, label FROM TABLE(generate_examples(rows => %d, inputs => 16, classes => 3, first_id => %d))";
        sql.execute("CREATE TABLE examples AS " + examples.formatted(500, 1));
        sql.execute("INSERT INTO examples " + examples.formatted(500, 501));
        sql.execute(
                "CREATE TABLE in_several_pieces AS SELECT * FROM TABLE(generate_examples(rows => 12000)) LIMIT 11000");
        sql.execute("CREATE VIEW labels AS SELECT DISTINCT label FROM examples");
        sql.execute("CREATE USER backed_up_user PASSWORD 'a long password'");
        sql.execute("CREATE ROLE backed_up_role");
        sql.execute("GRANT backed_up_role TO backed_up_user");
        sql.execute("GRANT SELECT ON TABLE examples TO backed_up_role");
        sql.execute("CREATE TABLE first (n bigint)");
        sql.execute("CREATE TABLE second (n bigint)");
        sql.execute(
                "CREATE MODEL saved WITH (label = 'label', id = 'id', batch_size = 32, holdout = 0.2) AS SELECT * FROM examples");
        sql.execute("TRAIN MODEL saved TO VERSION 200 WITH (nodes = 3)");
        sql.execute("ALTER MODEL saved SET TAG audit TO VERSION 200");
        sql.execute("CREATE MODEL saved_trial CLONE saved");
        sql.execute(
                "CREATE MODEL saved_vectors WITH (label = 'label', embed = ARRAY['id'], batch_size = 32) AS SELECT id, label FROM examples");
        sql.execute("TRAIN MODEL saved_vectors TO VERSION 20 WITH (nodes = 2, commit_every = 3)");
        sql.execute("ALTER MODEL saved_trial RESTORE VERSION 200");
        sql.execute("ALTER MODEL saved SET SCHEDULE '0 0 29 2 *' FOR 1 ITERATIONS");
    }

    /** Returns how many rows were confirmed before it began. */
    private long backUpAgainWhileWriting() {
        var writer = CompletableFuture.runAsync(this::write, Thread::startVirtualThread);
        try {
            Await.until("rows arrive", () -> written.get() > 1);
            long confirmed = written.get();
            old.weft("backup", folder.toString()).orThrow();
            return confirmed;
        } finally {
            writing = false;
            writer.join();
        }
    }

    private void write() {
        try (Sql sql = old.connect()) {
            for (long n = 1; writing; n++) {
                sql.execute("INSERT INTO backed_up.first VALUES " + n);
                sql.execute("INSERT INTO backed_up.second VALUES " + n);
                written.set(n);
            }
        }
    }

    private void refusesDamage(LocalCluster fresh) throws IOException {
        Path file;
        try (Stream<Path> files = Files.list(folder.resolve("files"))) {
            file = files.filter(path -> path.toFile().length() > 0)
                    .sorted()
                    .findFirst()
                    .orElseThrow();
        }
        byte[] bytes = Files.readAllBytes(file);
        bytes[0] ^= 1;
        Files.write(file, bytes);
        assertThat(Distribution.weft("backups", "check", folder.toString(), "--server=" + fresh.server(0))
                        .messages())
                .contains(file + " is missing or damaged\n", " has 1 missing or damaged files");
        assertThat(fresh.weft("restore", folder.toString()).messages())
                .isEqualTo("weft: " + file + " is missing or damaged; nothing was restored\n");
        bytes[0] ^= 1;
        Files.write(file, bytes);
    }
}
