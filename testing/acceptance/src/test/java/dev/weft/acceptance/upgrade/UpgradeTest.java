package dev.weft.acceptance.upgrade;

import static dev.weft.acceptance.upgrade.StoredCluster.FIXTURES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.acceptance.Script;
import dev.weft.cluster.base.DataFormat;
import dev.weft.harness.Await;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Folders and a backup that an older build wrote must open, read and score the same, and train on.
 * {@code src/test/upgrade/README.md} says how they were made.
 */
final class UpgradeTest {
    private static final List<String> RELEASES =
            List.of("93ebad7", "ad0d0f4c", "19a2af73", "377fade0", "45dc9e81", "bcc05fe3");

    /** The bits of a classifier that {@code check.sql} trains on. They are format 5's, since older builds divided each batch by its own weights. */
    private static final Map<String, String> TRAINED_ON_WITH_WEIGHTS =
            Map.of("93ebad7", "70b1dbc0012c3c64", "ad0d0f4c", "df549c0b1b747e5b");

    @TempDir
    private Path folder;

    @ParameterizedTest
    @FieldSource("RELEASES")
    void oldFoldersOpenAndTheirJobEndsAtItsLastCommit(String release) throws IOException {
        StoredCluster.unpack(release, "folders.tar.gz", folder);
        List<Path> spools =
                storedFiles(file -> Files.readString(file, ISO_8859_1).contains("\"shuffle\""));
        assertThat(spools).isNotEmpty();
        try (var cluster = new StoredCluster(Distribution.launcher(), folder);
                Sql admin = cluster.admin();
                Sql ann = cluster.connect("ann", "her first password")) {
            theInterruptedJobHasEnded(admin);

            assertThat(ann.value("SELECT total FROM shop.takings")).hasToString("31.49");
            assertThatThrownBy(() -> ann.run("SELECT * FROM shop.orders")).hasMessageContaining("Access Denied");
            assertThatThrownBy(() -> cluster.connect("ann", "a wrong password").run("SELECT 1"))
                    .hasMessageContaining("Authentication failed");

            assertThat(folder.resolve("node-0/cluster/identity.json"))
                    .as("the old release would refuse the folder now")
                    .content()
                    .contains("\"format\":" + DataFormat.CURRENT);

            printsWhatTheOldBuildPrinted(release, admin);
            showCreateReproduces(release, admin, "regression", 20);
            showCreateReproduces(release, admin, "program", 20);
            showCreateReproduces(release, admin, "untrained", 10);
            weightedModelsDivideByTheMeanOfAllRows(release, admin);
            oldWorkIsNotDoneAgain(admin);
            noRowChangesSides(release, admin);
            if (release.equals("377fade0")) {
                textsBeyondTheirTypeCountAsTheyRead(admin);
            }
            oldViewsKeepTheirMeaning(release, admin);
            Await.until("the old spools are freed", () -> spools.stream().noneMatch(Files::exists));
        }
    }

    @ParameterizedTest
    @FieldSource("RELEASES")
    void anOldBackupRestores(String release) throws IOException {
        StoredCluster.unpack(release, "backup.tar.gz", folder);
        try (var cluster = LocalCluster.of(2).memory("2G").start()) {
            cluster.weft("restore", folder.toString()).orThrow();
            try (Sql admin = Sql.connect(cluster.jdbcUrl(0), "admin")) {
                assertThat(admin.rows("SHOW GRANTS ON TABLE shop.takings").toString())
                        .contains("analysts");
                if (isBeforeFormat3(release)) {
                    assertThat(
                                    admin.column(
                                            "SELECT DISTINCT published_version IS NOT DISTINCT FROM version FROM system.models WHERE model <> 'withheld'"))
                            .as("the latest version of an old model is its first published one")
                            .containsExactly(true);
                }
                showCreateTrains(release, admin, "classifier", 30);
                showCreateReproduces(release, admin, "regression", 20);
                printsWhatTheOldBuildPrinted(release, admin);
                weightedModelsDivideByTheMeanOfAllRows(release, admin);
                if (release.equals("377fade0")) {
                    weightsForWholeTimesAreNotPublishedForCutOnes(cluster, admin);
                    norAreThoseWhoseQueryCutsTimes(admin);
                }
                if (release.equals("45dc9e81")) {
                    anOldTransformTrimsAsItDid(cluster, admin);
                    rowsOfAMovedMidnightDoNotChangeSidesInSilence(cluster, admin);
                }
                oldViewsKeepTheirMeaning(release, admin);
            }
        }
    }

    /** Only a bound view knows in which table to look for a lost column, and so does not look elsewhere. */
    private static void oldViewsKeepTheirMeaning(String release, Sql sql) {
        assertThat(sql.value("SELECT view_definition FROM information_schema.views WHERE table_name = 'takings'"))
                .isEqualTo("SELECT sum(price) total\nFROM\n  shop.orders\n");
        if (isSince("19a2af73", release)) {
            String all = "SELECT * FROM kinds_view WHERE id = 1";
            String before = sql.rows(all).toString();
            String reversed = sql.column("SHOW COLUMNS FROM kinds").reversed().stream()
                    .map(name -> "\"" + name + "\"")
                    .collect(Collectors.joining(", "));
            sql.execute("CREATE OR REPLACE TABLE kinds AS SELECT 0 AS added, %s FROM kinds".formatted(reversed));
            assertThat(sql.rows(all)).hasToString(before);
        }
        if (isSince("bcc05fe3", release)) {
            String hottest = "SELECT max(heat) FROM first_heats";
            Object before = sql.value(hottest);
            sql.execute(
                    "CREATE OR REPLACE TABLE logged AS SELECT id, transform(readings, r -> ROW(0e0 AS added, r.open AS open, r.heat AS heat)) AS readings FROM logged");
            assertThat(sql.value(hottest)).isEqualTo(before).isNotEqualTo(0.0);
        }
        sql.execute("ALTER TABLE shop.orders RENAME COLUMN price TO cost");
        assertThatThrownBy(() -> sql.run("SELECT * FROM shop.takings"))
                .hasMessageContaining("Column 'weft.shop.orders.price' cannot be resolved");
    }

    private void weightsForWholeTimesAreNotPublishedForCutOnes(LocalCluster cluster, Sql sql) {
        String scores =
                "SELECT to_hex(checksum((id, probabilities))) FROM TABLE(predict(model => '%s', input => TABLE(kinds), tag => 'published'))";
        Object before = sql.value(scores.formatted("daily"));
        String file = folder.resolve("daily.safetensors").toString();
        cluster.weft("export", "daily", file).orThrow();
        sql.execute(((String) sql.value("SHOW CREATE MODEL daily")).replaceFirst("daily", "daily_imported"));
        cluster.weft("import", "daily_imported", file).orThrow();
        assertThat(sql.value(scores.formatted("daily_imported"))).isEqualTo(before);

        assertThatThrownBy(() -> sql.execute("TRAIN MODEL daily TO VERSION 20"))
                .hasMessageContainingAll("since the upgrade", "REFIT");
        assertThat(sql.rows("ALTER MODEL daily REFIT").toString())
                .contains(
                        "day: starts afresh",
                        "week: starts afresh",
                        "month: starts afresh",
                        "weeks: starts afresh",
                        "code: starts afresh");
        assertThat(sql.value(scores.formatted("daily"))).isEqualTo(before);
        sql.execute("TRAIN MODEL daily TO VERSION 20");
    }

    /** The old build trimmed the space too, so the categories of its export are "a.", "b." and "c.". */
    private static void anOldTransformTrimsAsItDid(LocalCluster cluster, Sql sql) {
        sql.execute("""
                CREATE TABLE marked AS SELECT CAST(chr(97 + i % 3) || ' *' AS char(8)) AS code, i % 3 * 10e0 AS y
                FROM UNNEST(sequence(1, 300)) t(i)""");
        sql.execute("""
                CREATE MODEL trimmed WITH (label = 'y', task = 'regression', hidden = ARRAY[4], activation = 'relu', optimizer = 'adam', batch_size = 32)
                TRANSFORM (rtrim(code, '*') || '.' AS word, y) AS SELECT code, y FROM marked""");
        cluster.weft(
                        "import",
                        "trimmed",
                        StoredCluster.FIXTURES
                                .resolve("45dc9e81/trimmed.safetensors")
                                .toAbsolutePath()
                                .toString())
                .orThrow();

        assertThat(
                        sql.column(
                                "SELECT DISTINCT round(prediction, 1) FROM TABLE(predict(model => 'trimmed', input => TABLE(marked))) ORDER BY 1"))
                .containsExactly(0.2, 9.7, 19.8);
        assertThatThrownBy(() -> sql.execute("TRAIN MODEL trimmed FOR 1 ITERATIONS"))
                .hasMessageContainingAll("'word'", "since the upgrade", "REFIT");
        assertThat(sql.rows("ALTER MODEL trimmed REFIT").toString()).contains("word: starts afresh");
        sql.execute("TRAIN MODEL trimmed FOR 1 ITERATIONS");
    }

    /** The old build began 5 October an hour early in Sydney, and a row without an id is hashed by its values. */
    private static void rowsOfAMovedMidnightDoNotChangeSidesInSilence(LocalCluster cluster, Sql sql) {
        sql.execute("""
                CREATE TABLE week AS SELECT date_add('day', i % 8, DATE '2025-10-01') AS d, i % 7 * 1e0 AS x, i * 1e0 AS y
                FROM UNNEST(sequence(1, 300)) t(i)""");
        String midnight = "CAST(d AS timestamp with time zone) AS t, x, y";
        String transformed = "TRANSFORM (%s) AS SELECT d, x, y FROM week".formatted(midnight);
        importZoned(cluster, sql, "berlin", "Europe/Berlin", transformed);
        importZoned(cluster, sql, "in_transform", "Australia/Sydney", transformed);
        importZoned(cluster, sql, "in_query", "Australia/Sydney", "AS SELECT %s FROM week".formatted(midnight));

        sql.execute("TRAIN MODEL berlin FOR 1 ITERATIONS");
        for (String model : List.of("in_transform", "in_query")) {
            assertThatThrownBy(() -> sql.execute("TRAIN MODEL %s FOR 1 ITERATIONS".formatted(model)))
                    .hasMessageContainingAll("'t'", "since the upgrade", "REFIT");
            assertThat(sql.rows("ALTER MODEL %s REFIT".formatted(model)).toString())
                    .contains("holdout: split anew");
        }

        String columns = "AS SELECT with_timezone(CAST(d AS timestamp), 'UTC') AS t, x, y FROM week ";
        importZoned(cluster, sql, "plain", "UTC", columns + "JOIN (SELECT DISTINCT d FROM week WHERE x < 9) USING (d)");
        sql.execute("TRAIN MODEL plain FOR 1 ITERATIONS");
        List<String> choices = List.of(
                "JOIN (SELECT DISTINCT d FROM week WHERE rtrim(CAST(CAST(d AS varchar) AS char(12)), '1') <> '') USING (d)",
                "WHERE hour(date_trunc('day', with_timezone(CAST(d AS timestamp), 'America/Havana'))) = 0",
                "JOIN (SELECT min(y) AS least FROM week) ON x > least");
        for (int number = 0; number < choices.size(); number++) {
            String model = "choosing" + number;
            importZoned(cluster, sql, model, "UTC", columns + choices.get(number));
            assertThatThrownBy(() -> sql.execute("TRAIN MODEL %s FOR 1 ITERATIONS".formatted(model)))
                    .as(choices.get(number))
                    .hasMessageContainingAll("other rows since the upgrade", "REFIT");
        }
        assertThat(sql.rows("ALTER MODEL choosing0 REFIT").toString()).contains("may be split anew by the upgrade");
        sql.execute("TRAIN MODEL choosing0 FOR 1 ITERATIONS");
    }

    private static void importZoned(LocalCluster cluster, Sql sql, String model, String zone, String input) {
        sql.execute("SET TIME ZONE '%s'".formatted(zone));
        sql.execute("""
                CREATE MODEL %s WITH (label = 'y', task = 'regression', hidden = ARRAY[4], activation = 'relu', optimizer = 'adam', batch_size = 32, holdout = 0.3)
                %s""".formatted(model, input));
        sql.execute("SET TIME ZONE LOCAL");
        Path export = StoredCluster.FIXTURES.resolve("45dc9e81/zoned.safetensors");
        cluster.weft("import", model, export.toAbsolutePath().toString()).orThrow();
    }

    /** A view with such a cast takes the place of the model's table. */
    private static void norAreThoseWhoseQueryCutsTimes(Sql sql) {
        sql.execute("ALTER TABLE examples RENAME TO stored");
        String view =
                "CREATE OR REPLACE VIEW examples AS SELECT signal, x1 + 0 * length(%s AS varchar(%d))) AS x1 FROM stored";
        for (String cast : List.of("CAST(", "TRY_CAST(")) {
            sql.execute(view.formatted(cast + "CAST(day AS timestamp with time zone)", 10));
            assertThatThrownBy(() -> sql.execute("TRAIN MODEL program FOR 1 ITERATIONS"))
                    .hasMessageContainingAll("'x1'", "since the upgrade", "REFIT");
        }
        sql.execute(view.formatted("CAST(CAST(day AS timestamp with time zone)", 255));
        sql.execute("TRAIN MODEL program FOR 1 ITERATIONS");
    }

    private static void weightedModelsDivideByTheMeanOfAllRows(String release, Sql sql) {
        for (String model : isSince("45dc9e81", release) ? List.of("classifier", "weighed") : List.of("classifier")) {
            assertThat(sql.rows("EXPLAIN (TYPE LOGICAL) TRAIN MODEL %s WITH (derived = false)".formatted(model))
                            .toString())
                    .contains("relative_weights[i]");
        }
        if (TRAINED_ON_WITH_WEIGHTS.containsKey(release)) {
            assertThat(sql.value("SELECT fingerprint FROM classifier.versions WHERE version = 70"))
                    .isEqualTo(TRAINED_ON_WITH_WEIGHTS.get(release));
        }
    }

    private static boolean isBeforeFormat3(String release) {
        return !isSince("377fade0", release);
    }

    private static boolean isSince(String first, String release) {
        return RELEASES.indexOf(release) >= RELEASES.indexOf(first);
    }

    private static void theInterruptedJobHasEnded(Sql sql) {
        long last = sql.longValue("SELECT max(version) FROM interrupted.versions");
        assertThat(last).isBetween(20L, 999L);
        assertThat(sql.rows("SELECT state, error FROM system.jobs WHERE model = 'interrupted' ORDER BY job_id")
                        .getLast())
                .containsExactly(
                        "failed",
                        "An upgrade ended this job at its last commit, version %d; a new TRAIN goes on from there"
                                .formatted(last));
        sql.execute("TRAIN MODEL interrupted FOR 1 ITERATIONS");
        assertThat(sql.column("SELECT id % 2 FROM TABLE(training_batch('interrupted', " + (last + 1) + "))"))
                .as("the new job reads the table as it is now")
                .hasSize(16)
                .containsOnly(1L);
    }

    private void oldWorkIsNotDoneAgain(Sql sql) throws IOException {
        assertThatThrownBy(() -> sql.run("SELECT * FROM TABLE(training_batch('classifier', 30))"))
                .hasMessageContaining("An older release trained iteration 30");

        List<Object> names =
                sql.column("SELECT file FROM system.placement WHERE model = 'classifier' AND version >= 30");
        for (Path copy : storedFiles(file -> names.contains(file.getFileName().toString()))) {
            Files.deleteIfExists(copy);
        }
        assertThatThrownBy(() -> sql.run("TRAIN MODEL classifier FOR 1 ITERATIONS"))
                .hasMessageContaining("an older release made version 30, so it cannot be computed again");
    }

    /** Both models have a holdout and no id. A rate this low leaves the weights alone, so only other rows could change the loss. */
    private static void noRowChangesSides(String release, Sql sql) {
        if (isSince("19a2af73", release)) {
            double before = sql.doubleValue("SELECT holdout_loss FROM repeated.versions WHERE version = 10");
            sql.execute("ALTER MODEL repeated SET (learning_rate = 1e-30)");
            sql.execute("TRAIN MODEL repeated TO VERSION 20");
            assertThat(sql.doubleValue("SELECT holdout_loss FROM repeated.versions WHERE version = 20"))
                    .isEqualTo(before);
        } else if (release.equals("ad0d0f4c")) {
            sql.execute("INSERT INTO examples SELECT * FROM examples");
            assertThatThrownBy(() -> sql.run("TRAIN MODEL nameless FOR 10 ITERATIONS"))
                    .hasMessageContaining("would move rows between the sides")
                    .hasMessageContaining("SHOW CREATE MODEL");
            showCreateTrains(release, sql, "nameless", 10);
        }
    }

    private static void textsBeyondTheirTypeCountAsTheyRead(Sql sql) {
        String all = "SELECT day, months FROM days ORDER BY id";
        List<List<Object>> shown = sql.rows(all);
        daysAreFoundAsTheyRead(sql);
        sql.execute("ALTER TABLE days ALTER COLUMN day SET DATA TYPE varchar");
        sql.execute("ALTER TABLE days ALTER COLUMN months SET DATA TYPE array(varchar(30))");
        assertThat(sql.rows(all)).isEqualTo(shown);
        daysAreFoundAsTheyRead(sql);

        sql.execute("INSERT INTO days (id, day) VALUES (-1, '2026-01-01 08:00:00')");
        assertThat(sql.column("SELECT id FROM days WHERE day > '2026-01-01' AND day < '2026-01-02'"))
                .containsExactly(-1L);
        sql.execute("DELETE FROM days WHERE day > '2026-01-01'");
        assertThat(sql.rows(all))
                .isEqualTo(
                        shown.stream().filter(row -> row.contains("2026-01-01")).toList());
    }

    private static void daysAreFoundAsTheyRead(Sql sql) {
        List<Object> days = sql.column("SELECT day FROM days");
        for (String day : List.of("2026-01-01", "2026-01-02", "2026-01-09")) {
            assertThat(sql.rows("SELECT id FROM days WHERE day = '%s'".formatted(day)))
                    .isNotEmpty()
                    .hasSize(Collections.frequency(days, day));
            assertThat(sql.longValue("SELECT count(*) FROM days WHERE day > '%s'".formatted(day)))
                    .isEqualTo(days.stream()
                            .filter(other -> day.compareTo((String) other) < 0)
                            .count());
        }
        assertThat(sql.value("SELECT min(day) FROM days")).isEqualTo("2026-01-01");
    }

    private List<Path> storedFiles(DirectoryStream.Filter<Path> wanted) throws IOException {
        List<Path> files = new ArrayList<>();
        for (int node = 0; node < 3; node++) {
            try (var store = Files.newDirectoryStream(
                    folder.resolve("node-" + node).resolve("store"),
                    file -> Files.isRegularFile(file) && wanted.accept(file))) {
                store.forEach(files::add);
            }
        }
        return files;
    }

    private static void printsWhatTheOldBuildPrinted(String release, Sql sql) throws IOException {
        Path check = FIXTURES.resolve(release).resolve("check.sql");
        assertThat(check).hasContent(Script.replay(Files.readString(check), sql));
        assertThat(sql.column("SHOW SCHEDULES")).containsExactly("classifier");
    }

    /** The statement must spell out whatever the stored model does differently from today's defaults. */
    private static void showCreateReproduces(String release, Sql sql, String model, int version) {
        sql.execute("TRAIN MODEL %s TO VERSION %d".formatted(model, version));
        String statement = showCreateTrains(release, sql, model, version);

        String fingerprint = "SELECT fingerprint FROM %s.versions WHERE version = " + version;
        assertThat(sql.value(fingerprint.formatted(model + "_again")))
                .as(statement)
                .isEqualTo(sql.value(fingerprint.formatted(model)));
    }

    private static String showCreateTrains(String release, Sql sql, String model, int version) {
        String statement = (String) sql.value("SHOW CREATE MODEL " + model);
        // A model that is created again is fitted again, and would mask. One from before format 3 keeps an encoding
        // that does not.
        String masking = isBeforeFormat3(release) ? "mask_rate = 0," : "";
        sql.execute(statement.replaceFirst("(CREATE MODEL %s) WITH \\(".formatted(model), "$1_again WITH (" + masking));
        sql.execute("TRAIN MODEL %s_again TO VERSION %d".formatted(model, version));
        return statement;
    }
}
