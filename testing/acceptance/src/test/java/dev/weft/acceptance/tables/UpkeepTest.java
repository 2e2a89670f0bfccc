package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files are merged and history is kept, with nobody asking. */
final class UpkeepTest {
    private static final String BUCKETS = " WITH (bucketed_by = ARRAY['id'], bucket_count = 16)";

    private static LocalCluster cluster;
    private static Sql sql;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.of(3).options("--retention", "1h").start();
        sql = cluster.connect();
    }

    @AfterAll
    static void stop() {
        sql.close();
        cluster.close();
    }

    @Test
    void smallAppendsAreMergedAndEveryVersionCanStillBeReadAfterADrop() {
        sql.execute("CREATE TABLE readings (id BIGINT)" + BUCKETS);
        for (int append = 0; append < 40; append++) {
            sql.execute(
                    "INSERT INTO readings SELECT %d + n FROM UNNEST(sequence(1, 100)) t(n)".formatted(100 * append));
        }
        Await.until(
                "they are merged",
                () -> sql.longValue("SELECT count(*) FROM \"readings$files\" WHERE writes = 1") < 10);
        assertThat(sql.rows("SELECT bucket, row_count FROM \"readings$files\" FOR VERSION AS OF 2"))
                .containsExactly(Arrays.asList(null, 100L));
        assertThat(sql.column("SELECT id FROM readings WHERE id IN (7, 3999)")).containsExactlyInAnyOrder(7L, 3999L);

        sql.execute("DROP TABLE readings");
        sql.execute("CREATE TABLE readings AS SELECT 0 id");
        assertThatThrownBy(() -> sql.execute("UNDROP TABLE readings"))
                .hasMessageContaining("give another name with AS");
        assertThat(sql.column("SELECT row_count FROM system.dropped_tables WHERE table_name = 'readings'"))
                .containsExactly(4000L);
        sql.execute("UNDROP TABLE readings AS back");

        assertThat(sql.rows("SELECT count(*), max(version) FROM \"back$versions\""))
                .containsExactly(List.of(41L, 41L));
        String third = "SELECT sum(id) FROM back FOR TIMESTAMP AS OF " + timeOf("back", 3);
        assertThat(sql.longValue(third)).isEqualTo(200 * 201 / 2);
        assertThat(sql.longValue(third + " - INTERVAL '0.001' SECOND")).isEqualTo(100 * 101 / 2);
        assertThatThrownBy(() -> sql.rows(third + " - INTERVAL '1' DAY"))
                .hasMessageContaining("no version of that time");
    }

    @Test
    void aFileThatLosesManyRowsIsRewrittenUnaskedAndOneThatLosesFewWhenAsked() {
        sql.execute(
                "CREATE TABLE worn WITH (partitioned_by = ARRAY['part']) AS SELECT n % 2 part, n, sha512(to_big_endian_64(n)) filler FROM TABLE(sequence(0, 199999)) t(n)");
        sql.execute("ALTER TABLE worn EXECUTE optimize");
        sql.execute("DELETE FROM worn WHERE n % 4 = 0 OR n = 1");
        String deleted = "SELECT sum(deleted_rows) FROM \"worn$files\"";
        Await.until("the deletions are folded", () -> sql.longValue(deleted) <= 1);
        assertThat(sql.longValue(deleted)).isOne();
        sql.execute("ALTER TABLE worn EXECUTE optimize");
        assertThat(sql.longValue(deleted)).isZero();
        assertThat(sql.rows("SELECT count(*), sum(n) FROM worn")).containsExactly(List.of(149_999L, 14_999_999_999L));
    }

    @Test
    void scatteredCorrectionsMakeOneFileWhateverTheLayout() {
        for (String layout : List.of("", BUCKETS, "WITH (partitioned_by = ARRAY['part'])")) {
            sql.execute(
                    "CREATE OR REPLACE TABLE late %s AS SELECT n id, n %% 20 part, 0 x FROM TABLE(sequence(1, 50000)) t(n)"
                            .formatted(layout));
            sql.execute(
                    "MERGE INTO late USING TABLE(sequence(1, 1000)) s(k) ON id = 49 * k WHEN MATCHED THEN UPDATE SET x = 1");
            assertThat(
                            sql.rows(
                                    "SELECT sum(deleted_rows), count_if(deleted_rows = 0 AND row_count <= 1000) FROM \"late$files\""))
                    .containsExactly(List.of(1000L, 1L));
            assertThat(sql.longValue("SELECT sum(x) FROM late WHERE part = 3")).isEqualTo(50);
        }
        sql.execute("ALTER TABLE late EXECUTE optimize");
        assertThat(sql.column("SELECT row_count FROM \"late$files\""))
                .hasSize(20)
                .containsOnly(2500L);
    }

    @Test
    void aModelGetsTheSameWeightsFromMergedFilesAndFromAnEarlierTime() {
        sql.execute("CREATE TABLE examples (id BIGINT, x DOUBLE, y BOOLEAN)" + BUCKETS);
        String append = "INSERT INTO examples SELECT n, sin(n), sin(n) > 0 FROM UNNEST(sequence(%d, %d)) t(n)";
        sql.execute(append.formatted(1, 300));
        sql.execute(append.formatted(301, 600));
        Object unmerged = weights("unmerged", "examples");
        sql.execute("ALTER TABLE examples EXECUTE optimize");

        assertThat(weights("merged", "examples")).isEqualTo(unmerged);

        sql.execute("TRUNCATE TABLE examples");
        IntStream.range(0, 12).forEach(count -> sql.execute("COMMENT ON TABLE examples IS '%d'".formatted(count)));
        assertThat(weights("earlier", "examples FOR TIMESTAMP AS OF " + timeOf("examples", 3)))
                .isEqualTo(unmerged);
    }

    /** One client changes the table, so any conflict would be a merge's doing. */
    @Test
    void changesThatRaceWithMergesSucceedAndKillsLoseAndDoubleNoRow() {
        sql.execute("CREATE TABLE raced (id BIGINT, hits BIGINT)" + BUCKETS);
        Map<Long, Long> expected = new TreeMap<>();
        AtomicBoolean over = new AtomicBoolean();

        CompletableFuture<Void> merging =
                CompletableFuture.runAsync(() -> optimizeUntil(over), Thread::startVirtualThread);
        try {
            for (int turn = 0; turn < 10; turn++) {
                if (turn == 5) {
                    cluster.node(1).kill();
                    cluster.node(1).start();
                }
                long first = 50L * turn;
                sql.execute("INSERT INTO raced SELECT n, 0 FROM UNNEST(sequence(%d, %d)) t(n)"
                        .formatted(first, first + 49));
                LongStream.range(first, first + 50).forEach(id -> expected.put(id, 0L));
                sql.execute("UPDATE raced SET hits = hits + 1 WHERE id IN (1, %d)".formatted(first + 2));
                List.of(1L, first + 2).forEach(id -> expected.merge(id, 1L, Long::sum));
                sql.execute("DELETE FROM raced WHERE id = " + (first + 3));
                expected.remove(first + 3);
                sql.execute(
                        "MERGE INTO raced USING (VALUES %d, %d) s(k) ON id = k WHEN MATCHED THEN UPDATE SET hits = 7 WHEN NOT MATCHED THEN INSERT VALUES (k, 7)"
                                .formatted(first + 4, -1 - turn));
                expected.putAll(Map.of(first + 4, 7L, -1L - turn, 7L));
            }
        } finally {
            over.set(true);
            merging.join();
        }

        assertThat(sql.longValue("SELECT max(writes) FROM \"raced$files\"")).isGreaterThan(1);
        assertThat(sql.rows("SELECT id, hits FROM raced ORDER BY id"))
                .isEqualTo(expected.entrySet().stream()
                        .map(row -> List.<Object>of(row.getKey(), row.getValue()))
                        .toList());
    }

    /** {@code -Dseed} plays another game, and {@code -Dgames} several. Only tables of odd seeds have buckets. */
    @Test
    void randomChangesOfSeveralWritersAreReadAlikeInEveryWay(@TempDir Path backups) {
        LongStream.iterate(Long.getLong("seed", 1), seed -> seed + 1)
                .limit(Long.getLong("games", 1))
                .forEach(seed -> {
                    List<RandomChanges.Event> events = Arrays.asList(RandomChanges.Event.values());
                    Collections.shuffle(events, new Random(seed));
                    try (var game = new RandomChanges(cluster, backups, seed)) {
                        for (RandomChanges.Event event : events) {
                            game.round(event);
                        }
                        game.compareTraining();
                    }
                });
    }

    private static void optimizeUntil(AtomicBoolean over) {
        while (!over.get()) {
            try (Sql other = cluster.connect(1)) {
                other.run("ALTER TABLE raced EXECUTE optimize");
            } catch (Sql.Failure _) {
                cluster.awaitHealthy();
            }
        }
    }

    private static String timeOf(String table, int version) {
        return "TIMESTAMP '%s'"
                .formatted(sql.value("SELECT CAST(committed_at AS VARCHAR) FROM \"%s$versions\" WHERE version = %d"
                        .formatted(table, version)));
    }

    private static Object weights(String model, String source) {
        sql.execute(
                "CREATE MODEL %s WITH (label = 'y', id = 'id', hidden = ARRAY[8], seed = 1, batch_size = 32) AS SELECT * FROM %s"
                        .formatted(model, source));
        sql.execute("TRAIN MODEL %s FOR 5 ITERATIONS".formatted(model));
        return sql.column("SELECT norm(block) FROM %s.weights ORDER BY 1".formatted(model));
    }
}
