package dev.weft.acceptance.models;

import static dev.weft.acceptance.models.Models.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WideningTest {
    private static Sql sql;

    @BeforeAll
    static void makeSource() {
        sql = LocalCluster.shared().connectToNewSchema("widening");
        sql.execute("""
                CREATE TABLE waves AS
                SELECT i AS id, sin(i) AS x, cos(3 * i) AS y, i % 50 AS site, sin(i) * cos(3 * i) + i % 50 / 99e0 AS height
                FROM UNNEST(sequence(1, 600)) t(i)""");
    }

    @AfterAll
    static void dropAll() {
        sql.execute("DROP MODEL IF EXISTS growing");
        sql.execute("DROP SCHEMA widening CASCADE");
        sql.close();
    }

    private static void train(String options) {
        sql.execute(
                "CREATE OR REPLACE MODEL growing WITH (label = 'height', id = 'id', task = 'regression', batch_size = 32, %s) AS SELECT * FROM waves"
                        .formatted(options));
        sql.run("TRAIN MODEL growing TO VERSION 30");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            hidden = ARRAY[20, 13], geometry = 'block = 16'                            | ARRAY[37, 70]     | 0
            hidden = ARRAY[1500, 9], optimizer = 'adam'                                | ARRAY[2100, 30]   | 0
            hidden = ARRAY[20, 9], embed = ARRAY['site'], activation = 'sigmoid'       | ARRAY[33, 27]     | 0
            hidden = ARRAY[20, 9], optimizer = 'momentum', provisional_update = true   | ARRAY[33, 27]     | 0
            hidden = ARRAY[8, 12, 8], residual = true, normalization = 'none'          | ARRAY[19, 30, 19] | 0
            hidden = ARRAY[8, 12, 8], residual = true                                  | ARRAY[24, 31, 24] | 1e-5
            hidden = ARRAY[8, 6], normalization = 'rms', embed = ARRAY['site']         | ARRAY[16, 24]     | 1e-5""")
    void predictsTheSameAndThenLearnsWithItsNewUnits(String options, String hidden, double tolerance) {
        train(options);
        sql.execute("ALTER MODEL growing SET (hidden = %s)".formatted(hidden));
        long widened = sql.longValue(
                "SELECT version FROM growing.versions WHERE widened_from = 30 AND contains(tags, 'published')");
        assertThat(greatestDifference(30, widened)).isLessThanOrEqualTo(tolerance);

        sql.run("TRAIN MODEL growing FOR 30 ITERATIONS");
        // The last layer has one weight for each unit before it. Twins, and units that had learned nothing, would have
        // equal ones.
        assertThat(sql.doubleValue("""
                SELECT 1e0 * count(DISTINCT unit) / count(*) FROM growing.weights, UNNEST(to_array(block)) t(unit)
                WHERE layer = cardinality(%s) + 1""".formatted(hidden))).isGreaterThan(0.8);
        assertThat(sql.doubleValue("""
                SELECT 1e0 * count(DISTINCT bias) / count(*) FROM growing.biases, UNNEST(to_array(block)[1]) t(bias)""")).isGreaterThan(0.8);
        assertThat(greatestDifference(30, widened)).isLessThanOrEqualTo(tolerance);
    }

    @Test
    void isPublishedThoughTheLastJobsAttachedRowsAreGone(@TempDir Path folder) {
        sql.execute("CREATE CATALOG widening_files USING parquet WITH (location = '%s')".formatted(folder));
        try {
            sql.execute("CREATE TABLE widening_files.main.waves AS SELECT x, y, height FROM waves");
            sql.execute(
                    "CREATE OR REPLACE MODEL growing WITH (label = 'height', task = 'regression', hidden = ARRAY[8]) AS TABLE widening_files.main.waves");
            sql.run("TRAIN MODEL growing TO VERSION 3");
            sql.execute("DROP TABLE widening_files.main.waves");
            sql.execute("ALTER MODEL growing SET (hidden = ARRAY[16])");
            assertThat(sql.column("SELECT version FROM growing.versions WHERE contains(tags, 'published')"))
                    .containsExactly(4L);
        } finally {
            sql.execute("DROP CATALOG widening_files");
        }
    }

    @Test
    void goesBackToANarrowerVersion() {
        train("hidden = ARRAY[10], embed = ARRAY['site']");
        sql.execute("ALTER MODEL growing SET PROPERTIES hidden = ARRAY[40], keep_jobs = 9");
        sql.execute("ALTER MODEL growing SET (hidden = ARRAY[40])");
        assertThat(row(sql, "TRAIN MODEL growing FOR 4 ITERATIONS")).containsEntry("version", 35L);
        assertThat((String) sql.value("SHOW CREATE MODEL growing FOR VERSION AS OF 30"))
                .contains("hidden = ARRAY[10]");

        sql.execute("CREATE MODEL offshoot CLONE growing FOR VERSION AS OF 30");
        assertThat(row(sql, "TRAIN MODEL offshoot FOR 1 ITERATION")).containsEntry("published", true);
        sql.execute("DROP MODEL offshoot");

        sql.execute("ALTER MODEL growing RESTORE VERSION 30");
        assertThat(greatestDifference(30, 36)).isZero();
        assertThat((String) sql.value("SHOW CREATE MODEL growing")).contains("hidden = ARRAY[10]", "keep_jobs = 9");
        sql.run("TRAIN MODEL growing FOR 4 ITERATIONS");
        sql.execute("ALTER MODEL growing RESTORE VERSION 35");
        assertThat(greatestDifference(35, 41)).isZero();
    }

    @Test
    void aWiderResultIsComparedWithANarrowPublishedVersion() {
        train("hidden = ARRAY[10], holdout = 0.2, learning_rate = 0.01");
        sql.execute("ALTER MODEL growing PUBLISH");
        sql.run("TRAIN MODEL growing FOR 1 ITERATION WITH (publish = false)");
        sql.execute("ALTER MODEL growing SET (hidden = ARRAY[40])");
        assertThat(sql.column("SELECT version FROM growing.versions WHERE contains(tags, 'published')"))
                .containsExactly(30L);
        assertThat(row(sql, "TRAIN MODEL growing FOR 300 ITERATIONS")).containsEntry("published", true);
    }

    @Test
    void refusesWhatWouldChangeThePredictions() {
        train("hidden = ARRAY[8, 12, 8, 12, 8], residual = true");
        Map.of(
                        "8, 11, 8, 12, 8",
                        "none narrower",
                        "8, 12, 8",
                        "as many layers",
                        "9, 12, 9, 12, 9",
                        "multiple of its width, 8",
                        "8, 12, 8, 12, 16",
                        "which blocks are residual",
                        "800000, 800000, 800000, 12, 800000",
                        "memory")
                .forEach((hidden, reason) -> assertThatThrownBy(
                                () -> sql.execute("ALTER MODEL growing SET (hidden = ARRAY[%s])".formatted(hidden)))
                        .hasMessageContaining(reason));
        assertThat(sql.longValue("SELECT max(version) FROM growing.versions")).isEqualTo(30);
    }

    private static double greatestDifference(long version, long other) {
        return sql.doubleValue("""
                SELECT max(abs(a.prediction - b.prediction))
                FROM TABLE(predict(model => 'growing', input => TABLE(waves), version => %d)) a
                JOIN TABLE(predict(model => 'growing', input => TABLE(waves), version => %d)) b USING (id)""".formatted(version, other));
    }
}
