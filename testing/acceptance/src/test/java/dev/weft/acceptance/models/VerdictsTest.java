package dev.weft.acceptance.models;

import static dev.weft.acceptance.models.Models.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.nio.file.Path;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A version hands on its verdict, its counts, its held-out rows and its classes, so that no statement switches off a guard. */
final class VerdictsTest {
    private static final String QUICK =
            "label = 'y', id = 'id', hidden = ARRAY[], learning_rate = 0.05, batch_size = 100";
    private static Sql sql;

    @BeforeAll
    static void makeRows() {
        sql = LocalCluster.shared().connectToNewSchema("verdicts");
        sql.execute(
                "CREATE TABLE clean AS SELECT id, sin(id) AS x, sin(7919e0 * id) AS z, sin(id) + sin(7919e0 * id) > 0 AS y FROM UNNEST(sequence(1, 2000)) t(id)");
        sql.execute("CREATE TABLE lookalike AS SELECT id, z AS x, y FROM clean");
    }

    @AfterAll
    static void dropAll() {
        List.of("judged", "judged_copy").forEach(model -> sql.execute("DROP MODEL IF EXISTS " + model));
        sql.execute("DROP SCHEMA verdicts CASCADE");
        sql.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        holdout = 0.3                   | IF(y = 'a', 'b', 'a')     | kept with the published version
        holdout = 0.3, holdout_rows = 0 | IF(y = 'a', 'b', 'a')     | kept with the published version
        holdout = 0.3                   | IF(id % 2 = 0, 'junk', y) | kept with the published version
        seed = 1                        | IF(id % 2 = 0, y)         | for a NULL label""")
    void refitsDoNotMakeABadNightUsual(String options, String damaged, String reason) {
        train(options, "id, x, CAST(IF(y, 'a', 'b') AS varchar) AS y");
        sql.execute("UPDATE nights SET y = " + damaged);
        assertPublished("ALTER MODEL judged REFIT", true);
        assertPublished("ALTER MODEL judged REFIT", true);
        assertThat(nextObjection()).contains(reason);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNightWithANewColumnIsPublishedOnlyIfItsRowsAreSound(boolean sound) {
        train("holdout = 0.3", "id, x, y");
        sql.execute("CREATE OR REPLACE TABLE nights AS SELECT id, x, z, y = %s AS y FROM clean".formatted(sound));
        assertPublished("ALTER MODEL judged REFIT", true);
        assertPublished("TRAIN MODEL judged FOR 300 ITERATIONS", sound);
    }

    /** The first leaves the published version's loss about as it was, and the second lowers it and keeps the classes' shares. */
    @ParameterizedTest
    @ValueSource(strings = {"y AND id % 4 > 0", "x > 0"})
    void aNewColumnDoesNotExcuseWrongLabelsThatAreEasyToPredict(String damaged) {
        train("holdout = 0.5", "id, x, 0.8 * x + z > 0 AS y");
        sql.execute("UPDATE nights SET y = " + damaged);
        assertPublished("ALTER MODEL judged REFIT AS SELECT *, cos(31e0 * id) AS noise FROM nights", true);
        assertThat(nextObjection()).contains("kept with the published version");
    }

    @Test
    void aFeatureThatIsDerivedOtherwiseStartsAfreshAndIsPublishedOnceItIsLearned() {
        train("holdout = 0.3", "id, x, y");
        assertPublished("ALTER MODEL judged REFIT TRANSFORM (id, x + 0 AS x, y)", true);
        Map<String, Object> refit = row(sql, "ALTER MODEL judged REFIT TRANSFORM (id, 100 - x AS x, y)");
        assertThat(refit).containsEntry("published", false);
        assertThat(refit.toString()).contains("x: starts afresh, since it is derived in another way");
        assertThat(publishedOfClone("")).isNull();
        assertPublished("TRAIN MODEL judged FOR 2 ITERATIONS", false);
        assertPublished("TRAIN MODEL judged FOR 300 ITERATIONS", true);
    }

    @Test
    void theEmptyTextKeepsTheWeightsOfNull() {
        train("seed = 1", "id, IF(y, 'depot ' || CAST(id % 3 AS varchar)) AS depot, y");
        sql.execute("INSERT INTO nights SELECT id + 2000, '', false FROM clean");
        String risk =
                "SELECT probabilities[2] FROM TABLE(predict(model => 'judged', input => TABLE(SELECT '' AS depot), tag => 'published'))";
        Object before = sql.value(risk);
        assertPublished("ALTER MODEL judged REFIT", true);
        assertThat(sql.value(risk)).isEqualTo(before);
    }

    @Test
    void newTermsThatMovePredictionsAreNotPublished() {
        train(
                "seed = 1",
                "id, MAP(ARRAY['x', 'probe ' || CAST(IF(id % 40 = 0, id, 0) AS varchar)], ARRAY[x, z]) AS readings, y");
        sql.execute(
                "INSERT INTO nights SELECT id + 2000, MAP(ARRAY['x', 'rpm', 'volts'], ARRAY[x, 3000, -230]), y FROM clean");
        assertPublished("ALTER MODEL judged REFIT", false);
    }

    @Test
    void aVersionStaysWithheldInEveryCopyUntilAPersonPublishesIt(@TempDir Path folder) {
        train("holdout = 0.3, keep_versions = 20", "id, x, y");
        sql.execute("UPDATE nights SET y = NOT y");
        sql.run("TRAIN MODEL judged TO VERSION 200 WITH (publish = false)");
        assertThat(publishedOfClone("")).isNull();
        assertPublished("TRAIN MODEL judged TO VERSION 240 WITH (commit_every = 20)", false);
        sql.execute("ALTER MODEL judged RESTORE VERSION 'published'");
        assertThat(publishedOfClone("")).isEqualTo(241L);
        assertThat(publishedOfClone("FOR VERSION AS OF 220")).isNull();
        assertThat(publishedOfClone("FOR VERSION AS OF 240")).isNull();

        String file = folder.resolve("withheld.safetensors").toString();
        LocalCluster.shared()
                .weft("export", "judged", file, "--model-version", "240")
                .orThrow();
        sql.run("CREATE OR REPLACE MODEL judged_copy WITH (%s) AS TABLE nights".formatted(QUICK));
        LocalCluster.shared().weft("import", "judged_copy", file).orThrow();
        assertThat(published("judged_copy")).isNull();

        sql.execute("ALTER MODEL judged RESTORE VERSION 240");
        assertThat(publishedOfClone("")).isEqualTo(242L);
    }

    @Test
    void aRefittedVersionIsImportedByAModelOfItsOwnDefinition(@TempDir Path folder) {
        train("seed = 1", "id, x, CAST(IF(id % 9 = 0, 'gone', IF(y, 'late', 'on time')) AS varchar) AS y");
        sql.execute(
                "CREATE OR REPLACE TABLE nights AS SELECT id, sin(3 * id) AS z, x, IF(y = 'gone', 'early', y) AS y FROM nights");
        sql.run("ALTER MODEL judged REFIT");
        sql.run("TRAIN MODEL judged FOR 300 ITERATIONS");
        // A class has gone, which takes the owner's word.
        sql.execute("ALTER MODEL judged PUBLISH");
        String file = folder.resolve("refitted.safetensors").toString();
        LocalCluster.shared().weft("export", "judged", file).orThrow();
        sql.run(((String) sql.value("SHOW CREATE MODEL judged"))
                .replaceFirst("MODEL \\S+", "OR REPLACE MODEL judged_copy"));
        LocalCluster.shared().weft("import", "judged_copy", file).orThrow();

        String scores = "SELECT prediction, probabilities FROM TABLE(predict('%s', TABLE(nights))) ORDER BY id";
        assertThat(sql.rows(scores.formatted("judged_copy"))).isEqualTo(sql.rows(scores.formatted("judged")));
        assertPublished("TRAIN MODEL judged_copy FOR 1 ITERATION", true);
    }

    @Test
    void aJobThatOnlyRestoresItsBestVersionGoesByTheCountsOfThat() {
        train("holdout = 0.3, validate_every = 20, min_delta = 9", "id, x, CAST(IF(y, 'a', 'b') AS varchar) AS y");
        sql.execute("ALTER MODEL judged SET (patience = 1)");
        sql.execute("UPDATE nights SET y = 'junk' WHERE id % 2 = 0");
        assertThat(row(sql, "TRAIN MODEL judged TO VERSION 140")).containsEntry("stopped_early", true);
        assertThat(nextObjection()).contains("skipped 50.0% of the labelled rows");
        assertThat(sql.value("SELECT max(restored_from) FROM judged.versions")).isEqualTo(120L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH (sample_weight = 'w') AS SELECT *, IF(y, 3, 1) AS w FROM nights",
                "TRANSFORM (id, -x AS x, y)"
            })
    void aSoundNightFollowsARefitThatChangesWhatRowsMean(String refit) {
        train("holdout = 0.3", "id, x, y");
        sql.run("ALTER MODEL judged REFIT " + refit);
        sql.execute("ALTER MODEL judged PUBLISH");
        assertPublished("TRAIN MODEL judged FOR 300 ITERATIONS", true);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        NOT y | y
        y     | NOT y""")
    void aRefitThatAddsWeightsExcusesNoWrongLabels(String stored, String selected) {
        train("holdout = 0.3", "id, x, y");
        sql.execute("UPDATE nights SET y = " + stored);
        sql.run(
                "ALTER MODEL judged REFIT WITH (sample_weight = 'w') AS SELECT id, x, %s AS y, IF(y, 3, 1) AS w FROM nights"
                        .formatted(selected));
        assertThat(nextObjection()).contains("kept with the published version");
    }

    @Test
    void aNewColumnExcusesNoLeakIntoAnOldOne() {
        train("holdout = 0.3, max_bins = 0", "id, x, cos(3 * id) AS weak, y");
        sql.execute(
                "CREATE OR REPLACE TABLE nights AS SELECT id, x, IF(y, 1, -1) * abs(weak) AS weak, cos(5 * id) AS extra, y FROM nights");
        assertPublished("ALTER MODEL judged REFIT", true);
        assertThat(nextObjection()).contains("kept with the published version");
    }

    @Test
    void aModelWithoutALabelIsNotPromotedToAClassifier() {
        train("seed = 1", "id, x, y");
        sql.run("""
        CREATE OR REPLACE MODEL judged_copy AS SELECT x FROM clean USING RECURSIVE
        w[0] AS (random_blocks(feature_width, feature_width, stream => 1, scale => 0.1)), o[i:1...] AS (matmul(features[i], w[i-1])),
        cost[i:1...] AS (mean(pow(o[i] - features[i], 2))) MINIMIZE cost[i] OVER w PREDICT o[i]""");
        sql.run("TRAIN MODEL judged_copy FOR 1 ITERATION");
        assertThatThrownBy(() -> sql.run("ALTER MODEL judged PROMOTE judged_copy"))
                .hasMessageContaining("has no label");
    }

    @Test
    void aRefitWhoseQueryHasOtherIdsSaysThatItSplitsAnew() {
        train("holdout = 0.3", "id, x, y");
        assertThat(row(sql, "ALTER MODEL judged REFIT AS SELECT id + 1000000 AS id, x, y FROM nights")
                        .toString())
                .as("the changes of the refit")
                .contains("split anew");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, 1 - x AS x, y FROM nights",
                "SELECT id, least(x, 0.99) AS x, y FROM nights WHERE id > 500",
                "WITH turned AS (SELECT id, -x AS x, y FROM nights) TABLE turned",
                "SELECT id, z AS x, nights.y FROM nights JOIN clean USING (id)",
                "SELECT id, lag(x) OVER (ORDER BY id) AS x, y FROM nights"
            })
    void aFeatureThatTheQueryDerivesOtherwiseStartsAfresh(String query) {
        train("holdout = 0.3", "id, x, y");
        Map<String, Object> refit = row(sql, "ALTER MODEL judged REFIT AS " + query);
        assertThat(refit).containsEntry("published", false);
        assertThat(refit.toString())
                .contains("x: starts afresh, since it is derived in another way")
                .doesNotContain("holdout");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, x, y FROM nights WHERE id BETWEEN 500 AND 1500",
                "SELECT CAST(id AS varchar) AS id, x + 0 AS x, y FROM nights",
                "SELECT CAST(id AS decimal(20, 0)) AS id, x, y FROM nights WHERE x > 0",
                "SELECT id, x, y FROM clean WHERE id > 100",
                "SELECT id, x, y FROM nights JOIN (SELECT id FROM clean WHERE z > 0) USING (id)",
                "TABLE nights UNION ALL SELECT -id, z, y FROM clean",
                "SELECT id, x, y FROM nights JOIN (SELECT id + 10 AS id FROM clean) USING (id)",
                "SELECT id, x, y FROM TABLE(exclude_columns(TABLE(clean), DESCRIPTOR(z))) WHERE id > 100",
                "SELECT id, sin(id) AS x, y FROM clean"
            })
    void aQueryThatOnlyChoosesOtherRowsOrWordsChangesNothing(String query) {
        train("holdout = 0.3", "id, x, y");
        assertThat(row(sql, "ALTER MODEL judged REFIT AS " + query))
                .containsEntry("changes", List.of())
                .containsEntry("published", true);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        id % 4 = 1                               | id % 4 = 2
        id / 700                                 | CAST(id AS double) / 700
        TRY_CAST(x AS bigint)                    | TRY_CAST(x AS double)
        id IN (SELECT id / 2 FROM clean)         | 2 * id IN (SELECT id / 2 FROM clean)
        lag(IF(y, x)) OVER (ORDER BY id)         | lag(IF(y, x)) IGNORE NULLS OVER (ORDER BY id)""")
    void formulasThatLookAlikeAreToldApart(String was, String now) {
        train("holdout = 0.3", "id, x, y");
        String refit = "ALTER MODEL judged REFIT AS SELECT id, x, %s AS f, y FROM nights";
        sql.run(refit.formatted(was));
        assertThat(row(sql, refit.formatted(now)).toString()).contains("f: starts afresh");
    }

    @Test
    void aFormulaStaysWhenAUnionBelowItGainsABranch() {
        train("holdout = 0.3", "id, x, y");
        String refit = "ALTER MODEL judged REFIT AS SELECT id, x, 2 * x AS f, y FROM (%s)";
        sql.run(refit.formatted("TABLE nights"));
        assertThat(row(sql, refit.formatted("TABLE nights UNION ALL SELECT -id, z, y FROM clean")))
                .containsEntry("changes", List.of())
                .containsEntry("published", true);
    }

    @Test
    void anIdFromTheOtherSideOfAJoinSplitsAnew() {
        train("holdout = 0.3", "id, x, y");
        String refit =
                "ALTER MODEL judged REFIT AS SELECT %s.id, n.x, n.y FROM nights n JOIN clean c ON c.id = n.id %% 300 + 1";
        sql.run(refit.formatted("n"));
        assertThat(row(sql, refit.formatted("c")).toString())
                .as("the changes of the refit")
                .contains("split anew");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        n.x FROM nights n JOIN clean c ON c.id = n.id % 300 + 1     | c.x FROM nights n JOIN clean c ON c.id = n.id % 300 + 1       | f: starts afresh
        n.x FROM nights n JOIN nights c ON c.id = n.id % 300 + 1    | c.x FROM nights n JOIN nights c ON c.id = n.id % 300 + 1      | f: starts afresh
        c.x FROM nights n LEFT JOIN clean c ON c.id = n.id % 30 + 1 | c.x FROM nights n LEFT JOIN clean c ON c.id = n.id % 50 + 1   | f: starts afresh
        c.x FROM nights n, clean c WHERE c.id = n.id % 30 + 1       | c.x FROM nights n, clean c WHERE c.id = n.id % 50 + 1         | f: starts afresh
        n.x - c.x FROM nights n JOIN clean c ON c.id = n.id / 9 + 1 | c.x - n.x FROM nights n JOIN clean c ON c.id = n.id / 9 + 1   | f: starts afresh
        (SELECT x FROM clean WHERE id = n.id / 9 + 1) FROM nights n | (SELECT x FROM clean WHERE id = n.id / 7 + 1) FROM nights n   | f: starts afresh
        a FROM nights n, (VALUES (1, 5), (2, 9)) v(a, b)            | b FROM nights n, (VALUES (1, 5), (2, 9)) v(a, b)              | f: starts afresh
        c.x FROM nights n JOIN clean c ON c.id = n.id / 9 + 1       | c.x FROM nights n JOIN lookalike c ON c.id = n.id / 9 + 1     | f: may be derived
        n.x FROM nights n JOIN clean c ON c.id = n.id % 300 + 1     | c.x FROM nights n JOIN clean c ON c.id = n.id / 2 + 1500      | f: may be derived
        n.x FROM nights n                                           | n.x FROM lookalike n                                          | f: may be derived""")
    void aColumnOfTheSameNameFromElsewhereIsAChange(String was, String now, String change) {
        train("holdout = 0.3", "id, x, y");
        String refit = "ALTER MODEL judged REFIT AS SELECT * FROM (SELECT n.id, n.y, n.x, %s) t(id, y, x, f)";
        assertPublished(refit.formatted(was), true);
        Map<String, Object> outcome = row(sql, refit.formatted(now));
        assertThat(outcome).containsEntry("published", false);
        assertThat(outcome.toString()).contains(change);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "clean c JOIN nights n ON n.id / 9 + 1 = c.id",
                "clean c, nights n WHERE n.id / 9 + 1 = c.id AND n.id > 700",
                "nights n JOIN clean c ON c.id = n.id / 9 + 1 AND c.x > 0",
                "nights n JOIN clean c ON c.id = n.id / 9 + 1 JOIN lookalike o ON o.id = c.id"
            })
    void aJoinThatIsWrittenOtherwiseChangesNothing(String tables) {
        train("holdout = 0.3", "id, x, y");
        String refit = "ALTER MODEL judged REFIT AS SELECT n.id, n.x, c.x AS f, n.y FROM ";
        sql.run(refit + "nights n JOIN clean c ON c.id = n.id / 9 + 1");
        assertThat(row(sql, refit + tables)).containsEntry("changes", List.of()).containsEntry("published", true);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        c.x FROM nights n JOIN lookalike c ON c.id = n.id | false
        -n.x AS x FROM nights n                           | false
        n.x FROM clean n                                  | true
            n.x FROM nights n LEFT JOIN clean c ON c.z > 1     | true
            n.x FROM nights n WHERE id > 300                  | false""")
    void aViewThatHasComeToTakeAColumnFromElsewhereIsAChange(String rest, boolean published) {
        train("holdout = 0.3", "id, x, y");
        sql.execute("CREATE OR REPLACE VIEW features AS TABLE nights");
        assertPublished("ALTER MODEL judged REFIT AS TABLE features", true);
        sql.execute("CREATE OR REPLACE VIEW features AS SELECT n.id, n.y, " + rest);
        Map<String, Object> outcome = row(sql, "ALTER MODEL judged REFIT");
        assertThat(outcome).containsEntry("published", published);
        assertThat(outcome.toString().contains("x: may be derived")).isEqualTo(!published);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        c.x FROM clean c JOIN dated n ON n.id = c.id WHERE n.day = DATE '2026-01-0%d'                                    | 1
        c.x FROM clean c JOIN dated n ON n.id = c.id WHERE CAST(n.day AS varchar) = '2026-01-0%d'                        | 1
        c.x FROM clean c JOIN nights n ON n.id = c.id WHERE n.id BETWEEN %1$d AND %1$d + 1000                            | 300""")
    void aWindowThatSlidesOverAJoinedTableChangesNothing(String rest, int step) {
        train("holdout = 0.3", "id, x, y");
        createDated();
        String refit = "ALTER MODEL judged REFIT AS SELECT * FROM (SELECT n.id, n.y, n.x, %s) t(id, y, x, f)";
        sql.run(refit.formatted(rest.formatted(step)));
        sql.execute("ALTER MODEL judged PUBLISH");
        assertThat(row(sql, refit.formatted(rest.formatted(2 * step))))
                .containsEntry("changes", List.of())
                .containsEntry("published", true);
    }

    @Test
    void twoJoinsThatDifferOnlyInTheirDatesAreToldApart() {
        train("holdout = 0.3", "id, x, y");
        createDated();
        String refit = """
                ALTER MODEL judged REFIT AS SELECT n.id, n.x, %s.x AS f, n.y FROM nights n
                LEFT JOIN dated a ON a.id = n.id AND a.day = DATE '2026-01-01'
                LEFT JOIN dated b ON b.id = n.id AND b.day = DATE '2026-01-02'""";
        sql.run(refit.formatted("a"));
        assertThat(row(sql, refit.formatted("b")).toString()).contains("f: starts afresh");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT id, sum(x) AS x, bool_or(y) AS y FROM items WHERE part = %s GROUP BY id                                               | 0          | 1
            SELECT id, x, y FROM items WHERE part = %s                                                                                   | 0          | 1
            SELECT id, sum(x) AS x, bool_or(y) AS y FROM items GROUP BY id, part / %s                                                    | 1          | 2
            SELECT id, x, y FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY part %s) AS n FROM items) WHERE n = 1            | ASC        | DESC
            SELECT id, r.x, y FROM nights JOIN (SELECT id, sum(x) AS x FROM items WHERE day >= DATE '%s' GROUP BY id) r USING (id)       | 2026-01-02 | 2026-01-01
            SELECT id, (SELECT sum(x) FROM items WHERE id = n.id AND day < DATE '%s') AS x, y FROM nights n                              | 2026-01-02 | 2026-01-03
            SELECT id, x, y FROM items WHERE part = IF(id = 7, %s, 0)                                                                    | 0          | 1""")
    void aColumnThatIsMadeOfOtherRowsIsAChange(String query, String was, String now) {
        train("holdout = 0.3", "id, x, y");
        sql.execute("""
                CREATE TABLE IF NOT EXISTS items AS SELECT id, part, IF(part = 0, x, z) AS x, y, date_add('day', part, DATE '2026-01-01') AS day
                FROM clean, (VALUES 0, 1) t(part)""");
        sql.run("ALTER MODEL judged REFIT AS " + query.formatted(was));
        sql.execute("ALTER MODEL judged PUBLISH");
        Map<String, Object> refit = row(sql, "ALTER MODEL judged REFIT AS " + query.formatted(now));
        assertThat(refit).containsEntry("published", false);
        assertThat(refit.toString()).containsPattern("x: (may be derived|starts afresh)");
    }

    private static void createDated() {
        sql.execute(
                "CREATE TABLE IF NOT EXISTS dated AS SELECT *, date_add('day', id % 2, DATE '2026-01-01') AS day FROM clean");
    }

    @Test
    void aLabelFromElsewhereIsListed() {
        train("holdout = 0.3", "id, x, y");
        String refit =
                "ALTER MODEL judged REFIT AS SELECT n.id, n.x, %s.y FROM nights n JOIN clean c ON c.id = n.id / 9 + 1";
        sql.run(refit.formatted("n"));
        assertThat(row(sql, refit.formatted("c"))).containsEntry("changes", List.of("y: is derived in another way"));
    }

    @Test
    void aFormulaThatStaysIsKnownAgainAmongOtherRows() {
        train("holdout = 0.3", "id, x, y");
        String refit = """
        ALTER MODEL judged REFIT AS SELECT id, reduce(ARRAY[x], 0e0, (%1$s, v) -> %1$s + v * x, s -> s) AS x, y,
        avg(x) OVER (PARTITION BY id %% 5) AS usual, CASE id %% 2 WHEN 0 THEN x END AS even FROM nights WHERE id > %2$d""";
        sql.run(refit.formatted("a", 0));
        assertThat(row(sql, refit.formatted("b", 100)).toString()).doesNotContain("afresh", "not known");
    }

    @Test
    void aColumnThatCannotBeComparedKeepsItsWeightsButIsNotPublished() {
        train("holdout = 0.3", "id, x, y");
        sql.execute("CREATE OR REPLACE TABLE nights AS SELECT id AS n, x AS w, y FROM clean");
        assertPublished("ALTER MODEL judged REFIT AS SELECT n AS id, w AS x, y FROM nights", true);
        sql.execute("CREATE OR REPLACE TABLE nights AS SELECT id + 5 AS m, -x AS v, y FROM clean");
        Map<String, Object> refit = row(sql, "ALTER MODEL judged REFIT AS SELECT m AS id, v AS x, y FROM nights");
        assertThat(refit).containsEntry("published", false);
        assertThat(refit.toString()).contains("may be split anew").doesNotContain("afresh");
    }

    @Test
    void idsThatBecomeOtherTextsSplitAnew() {
        train("holdout = 0.3", "id, x, y");
        assertThat(row(sql, "ALTER MODEL judged REFIT TRANSFORM (format('n%d', id) AS id, x, y)")
                        .toString())
                .contains("split anew");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sgd", "adam"})
    void aJobAfterTheRateHasDecayedToNothingIsWithheld(String optimizer) {
        train("optimizer = '%s', decay_iterations = 50, decay_to = 0".formatted(optimizer), "id, x, y");
        assertThat(nextObjection()).contains("moved no weight");
        assertThat(sql.value("SELECT predict('judged', ROW(0.5 AS x)).model_version"))
                .isEqualTo(400L);
        sql.run("ALTER MODEL judged REFIT AS SELECT *, cos(id) AS noise FROM nights");
        assertThat(row(sql, "TRAIN MODEL judged FOR 9 ITERATIONS WITH (commit_every = 2)")
                        .toString())
                .contains("moved no weight");
    }

    @Test
    void aJobThatMovesNoWeightLeavesABadNightWithheld() {
        train("holdout = 0.3", "id, x, y");
        sql.execute("UPDATE nights SET y = NOT y");
        assertPublished("TRAIN MODEL judged TO VERSION 200", false);
        sql.execute("ALTER MODEL judged SET (learning_rate = 0)");
        assertThat(nextObjection()).contains("moved no weight");
        assertThatThrownBy(() -> sql.run("SELECT predict('judged', ROW(0.5 AS x))"))
                .hasMessageContaining("withheld");
    }

    @Test
    void aJobThatMovesWeightsOnlyAtFirstIsPublished() {
        sql.run("CREATE OR REPLACE MODEL judged WITH (%s, decay_iterations = 3, decay_to = 0) AS TABLE clean"
                .formatted(QUICK));
        assertPublished("TRAIN MODEL judged TO VERSION 20 WITH (commit_every = 2)", true);
    }

    @Test
    void aRateThatMovesOnlyTheMomentsPublishesNothing() {
        sql.run(
                "CREATE OR REPLACE MODEL judged WITH (label = 'y', optimizer = 'adam', learning_rate = 1e-46) AS SELECT x, y FROM clean");
        assertPublished("TRAIN MODEL judged TO VERSION 2", false);
    }

    @Test
    void aCommentDoesNotUndoAnEarlyStop() {
        train("holdout = 0.3, validate_every = 20, patience = 1, min_delta = 0.9", "id, x, y");
        Object stoppedAt = published("judged");
        sql.execute("COMMENT ON TABLE nights IS 'loaded daily'");
        sql.execute("COMMENT ON COLUMN nights.x IS 'a reading'");
        sql.execute("ALTER TABLE nights SET PROPERTIES keep_versions = 7");
        assertThat(row(sql, "TRAIN MODEL judged TO VERSION 100").get("version"))
                .as("the version after a comment")
                .isEqualTo(stoppedAt);
        sql.execute("DELETE FROM nights WHERE id = 1");
        sql.execute("COMMENT ON TABLE nights IS 'loaded weekly'");
        assertThat(row(sql, "TRAIN MODEL judged TO VERSION 100").get("version")).isNotEqualTo(stoppedAt);
    }

    @Test
    void norDoesACommentOnAView() {
        train("holdout = 0.3, validate_every = 20, patience = 1, min_delta = 0.9", "id, x, y");
        sql.execute("CREATE OR REPLACE VIEW shown AS TABLE nights");
        sql.run("ALTER MODEL judged REFIT AS TABLE shown");
        Object stoppedAt = row(sql, "TRAIN MODEL judged TO VERSION 300").get("version");
        sql.execute("COMMENT ON VIEW shown IS 'all nights'");
        sql.execute("COMMENT ON COLUMN shown.x IS 'a reading'");
        assertThat(row(sql, "TRAIN MODEL judged TO VERSION 300")).containsEntry("version", stoppedAt);
        sql.execute("CREATE OR REPLACE VIEW shown AS SELECT * FROM nights WHERE id > 1");
        assertThat(row(sql, "TRAIN MODEL judged TO VERSION 300").get("version")).isNotEqualTo(stoppedAt);
    }

    @Test
    void heldOutRowsWithoutLabelsAreUsualIfTheModelBeganWithThem() {
        train("holdout = 'id > 1000'", "id, x, IF(id <= 1700, y) AS y");
        sql.execute("UPDATE nights SET y = NULL WHERE id > 1300");
        assertThat(nextObjection()).contains("35.0% of the rows for a NULL label, where 15.0% is usual");
    }

    @Test
    void rowsThatAConditionHoldsOutAreCounted() {
        train("holdout = 'id > 1500'", "id, x, CAST(IF(y, 'a', 'b') AS varchar) AS y");
        sql.execute("INSERT INTO nights SELECT id + 2000, x + 2, IF(y, 'a', 'new') FROM clean");
        assertThat(row(sql, "TRAIN MODEL judged FOR 1 ITERATION"))
                .containsEntry("source_rows", 4000L)
                .containsEntry("unknown_labels", sql.value("SELECT count_if(NOT y) FROM clean"))
                .containsEntry("drifted_columns", List.of("x"))
                .containsEntry("published", false);
    }

    @ParameterizedTest
    @ValueSource(strings = {"provisional_update = true", "learning_rate = 0"})
    void anIterationThatMovesNoWeightPublishesNothing(String option) {
        sql.run("CREATE OR REPLACE MODEL judged WITH (label = 'y', %s) AS SELECT x, y FROM clean".formatted(option));
        assertThat(row(sql, "TRAIN MODEL judged FOR 1 ITERATION").get("not_published_because"))
                .asString()
                .contains("initial weights");
        sql.execute("ALTER MODEL judged SET (learning_rate = 0.01)");
        assertPublished("TRAIN MODEL judged FOR 1 ITERATION", true);
    }

    @Test
    void aCommonFactorInTheWeightsChangesNothing() {
        var risks = new DoubleSummaryStatistics();
        for (int exponent : List.of(-160, 124, 900, 0)) {
            train("sample_weight = 'w'", "id, x, y, (1 + id %% 5) * pow(2, %d) AS w".formatted(exponent));
            risks.accept(
                    sql.doubleValue("SELECT probabilities[2] FROM TABLE(predict('judged', TABLE(SELECT 0.9 AS x)))"));
        }
        assertThat(risks.getMax() - risks.getMin()).isLessThan(0.05);
        Map.of("0", "weight of 0", "1e-60", "too small to count", "1e37", "far larger")
                .forEach((weight, refusal) -> {
                    sql.execute("UPDATE nights SET w = " + weight);
                    assertThatThrownBy(VerdictsTest::nextObjection).hasMessageContaining(refusal);
                });
    }

    @Test
    void aClassKeepsItsPositionThroughARestore() {
        train("seed = 1", "id, x, CAST(IF(y, 'late', 'on time') AS varchar) AS y");
        sql.execute("INSERT INTO nights VALUES (0, 0, 'lost')");
        sql.run("ALTER MODEL judged REFIT");
        sql.execute("ALTER MODEL judged RESTORE VERSION 100");
        assertThat(sql.value("SELECT max(probabilities[3]) FROM TABLE(predict('judged', TABLE(clean)))"))
                .isEqualTo(0.0);
        sql.execute("UPDATE nights SET y = 'damaged' WHERE id = 0");
        sql.run("ALTER MODEL judged REFIT");
        assertThat(sql.value("SELECT classes FROM TABLE(evaluate('judged', TABLE(nights)))"))
                .isEqualTo(List.of("late", "on time", "lost", "damaged"));
    }

    @Test
    void refitsDoNotAddUpToTooManyClasses() {
        String source = " AS SELECT sin(i) AS x, CAST(i AS varchar) AS y FROM TABLE(sequence(%d, %d)) t(i)";
        sql.run("CREATE OR REPLACE MODEL judged WITH (label = 'y', hidden = ARRAY[], batch_size = 2)"
                + source.formatted(1, 33_000));
        sql.run("TRAIN MODEL judged TO VERSION 0");
        assertThatThrownBy(() -> sql.run("ALTER MODEL judged REFIT" + source.formatted(33_001, 66_000)))
                .hasMessageContaining("would have 66000");
    }

    /** The weights hardly move, so the loss tells whether the held-out rows are the same. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        id = 'id' | CAST(id AS decimal(20, 0)) AS id, n, r, v, m
        id = 'id' | CAST(id AS varchar) AS id, n, r, v, m
        seed = 1  | CAST(id AS double) AS id, CAST(n AS real) AS n, CAST(r AS decimal(3, 1)) AS r, CAST(v AS array(double)) AS v, CAST(m AS map(varchar, decimal(3, 1))) AS m""")
    void rowsKeepTheirSidesInOtherTypes(String option, String retyped) {
        sql.execute("""
        CREATE OR REPLACE TABLE nights AS SELECT id, id % 7 AS n, r, ARRAY[CAST(x AS real), r] AS v, MAP(ARRAY['r'], ARRAY[r]) AS m, y
        FROM (SELECT *, CAST(id % 9 * 0.1 AS real) AS r FROM clean)""");
        sql.run(
                "CREATE OR REPLACE MODEL judged WITH (label = 'y', holdout = 0.3, learning_rate = 1e-20, %s) AS TABLE nights"
                        .formatted(option));
        double before = nextHeldOutLoss();
        sql.execute("CREATE OR REPLACE TABLE nights AS SELECT %s, y FROM nights".formatted(retyped));
        assertThat(nextHeldOutLoss() - before).isBetween(-1e-6, 1e-6);
        sql.run("ALTER MODEL judged REFIT");
        assertThat(nextHeldOutLoss() - before).isBetween(-1e-6, 1e-6);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        format('%06d', id)                            | bigint         | false
        format('%d.50', id)                           | decimal(9, 2)  | false
        format('00000000-0000-0000-0000-%012X', id)   | uuid           | false
        format('00000000-0000-0000-0000-%012x', id)   | uuid           | true
        format('%d', 10 * id - 10)                    | double         | true
        format('%d', id)                              | decimal(20, 0) | true""")
    void textIdsKeepTheirSidesInAnotherTypeOrAreRefused(String spelling, String type, boolean kept) {
        String texts = "CREATE OR REPLACE TABLE nights AS SELECT %s AS id, x, y FROM clean".formatted(spelling);
        sql.execute(texts);
        sql.run(
                "CREATE OR REPLACE MODEL judged WITH (label = 'y', id = 'id', holdout = 0.3, learning_rate = 1e-20) AS TABLE nights");
        double before = nextHeldOutLoss();
        sql.execute("CREATE OR REPLACE TABLE nights AS SELECT CAST(id AS %s) AS id, x, y FROM nights".formatted(type));
        if (!kept) {
            for (String statement : List.of("TRAIN MODEL judged FOR 1 ITERATION", "ALTER MODEL judged REFIT")) {
                assertThatThrownBy(() -> sql.run(statement))
                        .hasMessageContainingAll("'id' was varchar", "rows would change sides");
            }
            sql.execute(texts);
        }
        assertThat(nextHeldOutLoss() - before).isBetween(-1e-6, 1e-6);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        holdout = 0.3            | n / 4              | alters 'f', so that rows would change sides
        holdout = 0.3, id = 'id' | n / 4              | alters 'f';
        seed = 1                 | CAST(n AS varchar) | alters 'f';
        seed = 1                 | ARRAY[r, n / 4]    | alters 'f';
        holdout = 0.3, id = 'id' | sqrt(r * r + r)    |
        holdout = 0.3            | n * 4              |""")
    void aTransformThatNewTypesAlterNeedsARefit(String options, String derived, String refusal) {
        sql.execute(
                "CREATE OR REPLACE TABLE nights AS SELECT id, id % 6 AS n, CAST(abs(x) AS real) AS r, y FROM clean");
        sql.run("CREATE OR REPLACE MODEL judged WITH (label = 'y', %s) TRANSFORM (id, %s AS f, y) AS TABLE nights"
                .formatted(options, derived));
        sql.run("TRAIN MODEL judged TO VERSION 1");
        sql.execute(
                "CREATE OR REPLACE TABLE nights AS SELECT id, CAST(n AS double) AS n, CAST(r AS double) AS r, y FROM nights");
        if (refusal != null) {
            assertThatThrownBy(() -> sql.run("TRAIN MODEL judged TO VERSION 5"))
                    .hasMessageContainingAll("'n' was bigint and is now double", refusal, "REFIT");
            assertThat(row(sql, "ALTER MODEL judged REFIT").toString()).contains("f: starts afresh");
        }
        assertThat(row(sql, "TRAIN MODEL judged TO VERSION 5")).containsEntry("version", 5L);
    }

    @Test
    void aCategoryThatOnlyHeldOutIdsHaveIsScoredAsAnUnknownOne() {
        train("holdout = 0.3", "id % 20 AS id, 'town ' || CAST(id % 20 AS varchar) AS town, x, y");
        String risks = """
        SELECT count(DISTINCT town), count(DISTINCT probabilities[2]) FROM TABLE(predict('judged', TABLE(
        SELECT town, 0e0 AS x FROM nights WHERE id IN (8, 14, 18) UNION VALUES ('new', 0e0))))""";
        assertThat(row(sql, risks).values()).containsExactlyInAnyOrder(4L, 1L);
        sql.run("ALTER MODEL judged REFIT");
        sql.run("TRAIN MODEL judged FOR 20 ITERATIONS");
        assertThat(row(sql, risks).values()).containsExactlyInAnyOrder(4L, 1L);
    }

    @Test
    void soIsSuchATermAmongMoreThanASurveyCounts() {
        train(
                "holdout = 0.3, max_terms = 20",
                "id % 20 AS id, transform(sequence(1, 60), n -> format('%d %d', id, n)) || format('town %d', id % 20) AS terms, x, y");
        String risks = """
        SELECT count(DISTINCT probabilities[2]) FROM TABLE(predict('judged', TABLE(
        SELECT ARRAY[town] AS terms, 0e0 AS x FROM (VALUES %s) t(town))))""";
        assertThat(sql.value(risks.formatted("'town 8', 'town 14', 'town 18', 'new'")))
                .isEqualTo(1L);
        assertThat(sql.value(risks.formatted("'town 7', 'town 13', 'new'"))).isEqualTo(3L);
    }

    @Test
    void aTypeThatHasLostDigitsOfTheIdIsRefused() {
        train("holdout = 0.3", "id + 100000000 AS id, x, y");
        sql.execute("CREATE OR REPLACE TABLE nights AS SELECT CAST(id AS real) AS id, x, y FROM nights");
        assertThatThrownBy(VerdictsTest::nextObjection)
                .hasMessageContaining("'id' was bigint when the holdout was split");
    }

    private static void train(String options, String columns) {
        sql.execute("CREATE OR REPLACE TABLE nights AS SELECT %s FROM clean".formatted(columns));
        sql.run("CREATE OR REPLACE MODEL judged WITH (%s, %s) AS TABLE nights".formatted(QUICK, options));
        assertPublished("TRAIN MODEL judged TO VERSION 100", true);
    }

    private static void assertPublished(String statement, boolean published) {
        assertThat(row(sql, statement)).as(statement).containsEntry("published", published);
    }

    private static String nextObjection() {
        return String.valueOf(row(sql, "TRAIN MODEL judged FOR 300 ITERATIONS").get("not_published_because"));
    }

    private static double nextHeldOutLoss() {
        return (Double) row(sql, "TRAIN MODEL judged FOR 1 ITERATION").get("holdout_loss");
    }

    private static Object publishedOfClone(String version) {
        sql.run("CREATE OR REPLACE MODEL judged_copy CLONE judged " + version);
        return published("judged_copy");
    }

    private static Object published(String model) {
        return sql.value("SELECT published_version FROM system.models WHERE model = '%s'".formatted(model));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ARRAY[r / 255 * 3]", "MAP(ARRAY['a'], ARRAY[r / 255 * 3])"})
    void aDerivedVectorThatOnlyRoundsOtherwiseNeedsNoRefit(String derived) {
        aTransformThatNewTypesAlterNeedsARefit("seed = 1", derived, null);
    }
}
