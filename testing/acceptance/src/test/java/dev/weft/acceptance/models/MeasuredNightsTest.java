package dev.weft.acceptance.models;

import static dev.weft.acceptance.models.Models.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bad night is withheld and a sound one is published, across changes of the definition, and with or without held-out rows. */
final class MeasuredNightsTest {
    private static final String QUICK =
            "label = 'y', hidden = ARRAY[], max_bins = 0, learning_rate = 0.03, batch_size = 200";
    private static final String HELD_OUT = "id = 'id', holdout = 'id % 4 = 0', holdout_rows = 1500";

    private static Sql sql;

    /** The label depends much on x, a little on z, and not on the gate. */
    @BeforeAll
    static void makeRows() {
        sql = LocalCluster.shared().connectToNewSchema("measured");
        sql.execute("""
                CREATE TABLE clean AS SELECT id, x, z, gate, draw < 0.5 + 0.25 * x + 0.15 * z AS y FROM (
                  SELECT id, sin(id) AS x, sin(7919e0 * id) AS z, id % 9 AS gate, from_big_endian_64(xxhash64(to_big_endian_64(id))) / 1.8446744e19 + 0.5 AS draw
                  FROM TABLE(sequence(1, 16000)) t(id))""");
    }

    @AfterAll
    static void dropAll() {
        List.of("measured_m", "measured_other").forEach(model -> sql.execute("DROP MODEL IF EXISTS " + model));
        sql.execute("DROP SCHEMA measured CASCADE");
        sql.close();
    }

    @Test
    void thePublishedVersionReadsAFeatureThatWasDropped() {
        train(HELD_OUT, "id, x, z, y");
        sql.run("ALTER MODEL measured_m REFIT AS SELECT id, z, gate, y FROM nights");

        assertThat(nextObjection()).contains("On tonight's held-out rows", "more than publish_margin");
    }

    @Test
    void aFeatureInOtherUnitsIsPublishedOnceItIsLearned() {
        train(HELD_OUT, "id, x, z, y");
        sql.execute("DELETE FROM nights WHERE id < 100");
        sql.run("ALTER MODEL measured_m REFIT AS SELECT id, 60 * x AS x, z, y FROM nights");

        assertThat(nextObjection()).isEmpty();
    }

    /** Two samples of so few rows would differ by more than the margin. */
    @Test
    void anotherTransformIsJudgedOnTheSameRows() {
        train(HELD_OUT.replace("1500", "400"), "id, x, z, y");
        for (int factor : new int[] {10, 60, 360, 3600, 86400}) {
            sql.run("CREATE OR REPLACE MODEL measured_other CLONE measured_m");
            sql.run("ALTER MODEL measured_other REFIT TRANSFORM (id, %d * x AS x, z, y)".formatted(factor));
            assertThat(row(sql, "TRAIN MODEL measured_other FOR 300 ITERATIONS"))
                    .containsEntry("published", true);
        }
    }

    @Test
    void otherUnitsExcuseNoCorruptNight() {
        train(HELD_OUT, "id, x, z, y");
        sql.execute("UPDATE nights SET y = NOT y");
        sql.run("ALTER MODEL measured_m REFIT AS SELECT id, 60 * x AS x, z, y FROM nights");

        assertThat(nextObjection()).contains("kept with the published version");
    }

    @Test
    void versionsThatCannotBeComparedWaitForTheOwner() {
        train(HELD_OUT, "id, x, z, y");
        sql.run("ALTER MODEL measured_m REFIT AS SELECT id, 60 * x AS x, z, NOT y AS y FROM nights");
        assertThat(nextObjection()).contains("cannot be compared");
        sql.execute("ALTER MODEL measured_m PUBLISH");
        assertThat(nextObjection()).isEmpty();

        sql.execute("ALTER TABLE nights DROP COLUMN z");
        sql.run("ALTER MODEL measured_m REFIT AS SELECT id, 60 * x AS x, NOT y AS y FROM nights");
        assertThat(nextObjection()).contains("cannot be compared");
    }

    @Test
    void aJobThatEndsBetweenChecksReportsTheLossOfAllRowsIfItIsAskedTo() {
        Map<String, Object> job =
                train("id = 'id', holdout = 'id % 2 = 0', holdout_rows = 0, validate_every = 70", "id, x, z, y");

        assertThat((Double) job.get("holdout_loss"))
                .isCloseTo(
                        sql.doubleValue(
                                "SELECT log_loss FROM TABLE(evaluate('measured_m', TABLE(SELECT * FROM nights WHERE id % 2 = 0)))"),
                        within(1e-6));
    }

    /** The held-out days are mostly bad ones, which the features tell only in part. */
    @Test
    void theConstantKnowsOnlyTheTrainingRows() {
        assertThat(train("id = 'id', holdout = 'x > 0.8'", "id, x, z, y OR (x > 0.8 AND gate > 3) AS y"))
                .containsEntry("not_published_because", null);
    }

    @Test
    void aPromotionAndARestoreListWhatTheyChange() {
        train(HELD_OUT, "id, x, z, y");
        sql.run(
                "CREATE OR REPLACE MODEL measured_other WITH (label = 'on_time') AS SELECT x, NOT y AS on_time FROM nights");
        sql.run("TRAIN MODEL measured_other TO VERSION 20");

        assertThat(row(sql, "ALTER MODEL measured_m PROMOTE measured_other").toString())
                .contains("Option label was y, and is now on_time", "Option holdout was id % 4 = 0", "z: dropped");
        assertThat(row(sql, "ALTER MODEL measured_m RESTORE VERSION 200").toString())
                .contains("Option label was on_time, and is now y", "z: added");
        assertThat(row(sql, "ALTER MODEL measured_m REFIT WITH (class_weights = MAP(ARRAY[true], ARRAY[2]))")
                        .toString())
                .contains("Option class_weights was not set");
    }

    @Test
    void aNightThatDivergesIsWithheldWithoutHeldOutRows() {
        train("seed = 1", "x, z, y");
        sql.execute("ALTER MODEL measured_m SET (learning_rate = 300)");

        assertThat(nextObjection()).contains("far above");
    }

    @Test
    void flippedLabelsAreWithheldWithoutHeldOutRowsUntilTheOwnerAcceptsThem() {
        train("seed = 1", "x, z, x + z > 0 AS y");
        sql.execute("UPDATE nights SET y = NOT y");

        assertThat(nextObjection()).contains("no longer mean what they did");
        assertThat(nextObjection()).contains("no longer mean what they did");
        sql.execute("ALTER MODEL measured_m PUBLISH");
        assertThat(nextObjection()).isEmpty();
    }

    /** Tonight's constant loses less than the published version ever did. */
    @Test
    void labelsThatShrinkAreWithheldWithoutHeldOutRows() {
        train("task = 'regression'", "x, z, 10 + 5 * x + gate AS y");
        assertThat(nextObjection()).isEmpty();
        sql.execute("UPDATE nights SET y = y / 4");

        assertThat(nextObjection()).contains("no longer mean what they did");
    }

    @Test
    void flippedLabelsAreWithheldThoughThePublishedVersionHardlyBeatAConstant() {
        train("seed = 1", "x, z, id % 100 < 27 + 5 * x AS y");
        assertThat(nextObjection()).isEmpty();
        sql.execute("UPDATE nights SET y = NOT y");

        assertThat(nextObjection()).contains("no longer mean what they did");
    }

    /** The label is a coin's toss, and the features tell the rows apart. */
    @Test
    @KnownBug(value = "rows-learned-by-heart-are-published", failsWith = "the loss on new rows")
    void aResultThatHasOnlyLearnedItsRowsByHeartIsWithheldWithoutHeldOutRows() {
        sql.execute("""
                CREATE TABLE tosses AS SELECT id, transform(sequence(1, 40), k -> sin(1e0 * id * id * k + k)) AS x,
                  from_big_endian_64(xxhash64(to_big_endian_64(id))) > 0 AS y
                FROM TABLE(sequence(1, 2000)) t(id)""");
        sql.run("CREATE OR REPLACE MODEL measured_m WITH (label = 'y') AS SELECT x, y FROM tosses WHERE id <= 200");

        if (row(sql, "TRAIN MODEL measured_m TO VERSION 200").get("not_published_because") == null) {
            assertThat(
                            sql.doubleValue(
                                    "SELECT log_loss FROM TABLE(evaluate('measured_m', TABLE(SELECT * FROM tosses WHERE id > 200)))"))
                    .as("the loss on new rows")
                    .isLessThan(1.5 * Math.log(2));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {HELD_OUT, "id = 'id'"})
    void aRareClassThatGoesIsMissedUntilTheOwnerAcceptsThat(String options) {
        train(options, "id, x, z, CAST(IF(id % 401 = 0, 'lost', IF(y, 'late', 'fine')) AS varchar) AS y");
        sql.execute("UPDATE nights SET y = 'fine' WHERE y = 'lost'");
        sql.run("ALTER MODEL measured_m REFIT");

        assertThat(nextObjection()).contains("class at position 3");
        sql.execute("ALTER MODEL measured_m PUBLISH");
        assertThat(nextObjection()).isEmpty();
    }

    @Test
    void heldOutRowsWhoseCopiesWereTrainedOnAreNoEvidence() {
        train("holdout = 0.2", "x, z, y");
        sql.execute(
                "CREATE OR REPLACE TABLE nights AS SELECT x, z, y FROM clean, TABLE(sequence(1, 60)) WHERE id <= 1000");

        sql.run("CREATE OR REPLACE MODEL measured_other CLONE measured_m WITH (publish_margin = 9)");
        assertThat(row(sql, "TRAIN MODEL measured_other FOR 200 ITERATIONS").toString())
                .contains("have copies that were trained on");
    }

    @Test
    void copiesThatAreSeparateObservationsAreEvidence() {
        train("holdout = 0.2, publish_margin = 9", "x, z, y");
        sql.execute("UPDATE nights SET x = round(x, 1), z = round(z)");

        assertThat(nextObjection()).isEmpty();
    }

    private static Map<String, Object> train(String options, String columns) {
        sql.execute("CREATE OR REPLACE TABLE nights AS SELECT %s, gate FROM clean".formatted(columns));
        sql.run("CREATE OR REPLACE MODEL measured_m WITH (%s, %s) AS SELECT %sx, z, y FROM nights"
                .formatted(QUICK, options, columns.startsWith("id") ? "id, " : ""));
        Map<String, Object> job = row(sql, "TRAIN MODEL measured_m TO VERSION 200");
        assertThat(job).containsEntry("published", true);
        return job;
    }

    private static String nextObjection() {
        Object reason = row(sql, "TRAIN MODEL measured_m FOR 300 ITERATIONS").get("not_published_because");
        return reason == null ? "" : reason.toString();
    }
}
