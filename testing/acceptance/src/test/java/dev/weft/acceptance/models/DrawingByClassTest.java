package dev.weft.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Of 200,000 parcels, 1% of one kind and 5% of the other are lost. The 6,000 lost ones fill half of 94 batches twice over. */
final class DrawingByClassTest {
    private static final String NOISE = "sin(n) AS a, sin(1.7e0 * n) AS b, sin(2.9e0 * n) AS c, sin(4.3e0 * n) AS d";
    private static final String PER_MILLE = "abs(from_big_endian_64(xxhash64(to_big_endian_64(n))) % 1000)";

    private static Sql sql;

    @BeforeAll
    static void makeRows() {
        sql = LocalCluster.shared().connectToNewSchema("by_class");
        sql.execute("""
                CREATE TABLE parcels AS SELECT n AS id, n % 2 = 0 AS fragile, 1 + n / 200 % 3 AS w, n / 2 % 100 < IF(n % 2 = 0, 5, 1) AS lost
                FROM TABLE(sequence(0, 199999)) t(n)""");
    }

    @AfterAll
    static void dropAll() {
        sql.execute("DROP MODEL IF EXISTS thinned");
        sql.execute("DROP SCHEMA by_class CASCADE");
        sql.close();
    }

    private static void create(String options) {
        sql.run("CREATE OR REPLACE MODEL thinned WITH (label = 'lost', id = 'id', hidden = ARRAY[8]%s) AS TABLE parcels"
                .formatted(options));
    }

    private static long lostIn(int iteration) {
        return sql.longValue("SELECT count_if(lost) FROM TABLE(training_batch('thinned', %d)) JOIN parcels USING (id)"
                .formatted(iteration));
    }

    private static Object fingerprintAt(int version) {
        return Models.row(sql, "TRAIN MODEL thinned TO VERSION " + version).get("fingerprint");
    }

    /** With a weight of 4 for their class, the lost parcels have the odds of 20 to 95 among the fragile ones, and fewer make half of the weight. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        ""                                                                | 128 | 0.05 | 0.128
        , class_chances = MAP(ARRAY[false], ARRAY[0.02]), average_iterations = 0, optimizer = 'adam', learning_rate = 0.01 | 155 | 0.05 | 0.128
        , sample_weight = 'w', class_weights = MAP(ARRAY[true], ARRAY[4]) | 64 | 0.174 | 0.323""")
    void aThinnedModelPredictsAndReportsTheSourcesOwnOdds(String options, long lost, double risk, double loss) {
        create(options);
        sql.run("TRAIN MODEL thinned FOR 70 ITERATIONS");
        assertThat(lostIn(70)).isCloseTo(lost, within(1L));
        assertThat(
                        sql.doubleValue(
                                "SELECT avg(probabilities[2]) FROM TABLE(predict('thinned', TABLE(SELECT * FROM parcels WHERE fragile AND id < 600), 70))"))
                .isCloseTo(risk, within(risk / 4));
        assertThat(sql.doubleValue("SELECT avg(loss) FROM thinned.history WHERE iteration > 50"))
                .isCloseTo(loss, within(loss / 10));
    }

    /** In float32 it gives 0.99, and without a dither 1.27. */
    @Test
    void aRareLabelIsPredictedAtItsRateInEightBits() {
        String rows = "SELECT %s, n %% 400 = 0 AS fraud FROM TABLE(sequence(%d, %d)) t(n)";
        sql.run(
                "CREATE OR REPLACE MODEL thinned WITH (label = 'fraud', hidden = ARRAY[128, 128, 128, 128, 128, 128, 128, 128], batch_size = 4096, precision = 'int8') AS "
                        + rows.formatted(NOISE, 0, 399_999));
        fingerprintAt(30);
        assertThat(sql.doubleValue("SELECT avg(probabilities[2]) * 400 FROM TABLE(predict('thinned', TABLE(%s), 30))"
                        .formatted(rows.formatted(NOISE, 400_000, 401_999))))
                .as("predicted over actual")
                .isCloseTo(1, within(0.1));
    }

    /** The 378 frauds come in every other batch from the seventh iteration on. With Muon at its usual rate, these seeds gave 0.78 to 0.87. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aClassThatManyBatchesLackIsPredictedAtItsRate(int seed) {
        String inputs = "sin(n) AS a, sin(1.7e0 * n) AS b, sin(2.9e0 * n) AS c";
        sql.run("""
                CREATE OR REPLACE MODEL thinned WITH (label = 'fraud', seed = %d) AS
                SELECT %s, abs(from_big_endian_64(xxhash64(to_big_endian_64(n))) %% 1000) < IF(sin(n) > 0, 3, 1) AS fraud
                FROM TABLE(sequence(0, 199999)) t(n)""".formatted(seed, inputs));
        sql.run("TRAIN MODEL thinned FOR 400 ITERATIONS");
        assertThat(sql.doubleValue("""
                        SELECT sum(probabilities[2]) * 100 / 378
                        FROM TABLE(predict('thinned', TABLE(SELECT %s FROM TABLE(sequence(200000, 201999)) t(n)), 400))""".formatted(inputs))).isCloseTo(1, within(0.1));
    }

    /** Of 40,000 rows, about 200 are frauds, and the inputs say nothing of which. At the usual decay, the model learned them by heart. */
    @Test
    void manyEpochsCostNoMoreThanWithEqualChances() {
        assertThat(lossOfNewRows("")).isLessThan(1.02 * lossOfNewRows(", class_chances = 'equal'"));
    }

    private static double lossOfNewRows(String options) {
        sql.run(
                "CREATE OR REPLACE MODEL thinned WITH (label = 'fraud', batch_size = 4096%s) AS SELECT %s, %s < 5 AS fraud FROM TABLE(sequence(0, 39999)) t(n)"
                        .formatted(options, NOISE, PER_MILLE));
        sql.run("TRAIN MODEL thinned FOR 150 ITERATIONS");
        return sql.doubleValue(
                "SELECT -avg(0.995 * ln(probabilities[1]) + 0.005 * ln(probabilities[2])) FROM TABLE(predict('thinned', TABLE(SELECT %s FROM TABLE(sequence(40000, 43999)) t(n)), 150))"
                        .formatted(NOISE));
    }

    /** Neither of the common classes is thinned, and one batch in four has a fraud. */
    @Test
    void aRareClassBesideTwoCommonOnesIsPredictedAtItsRate() {
        String rows =
                "SELECT %s, IF(n %% 1000 = 0, 'fraud', IF(sin(n) + sin(7.7e0 * n) > 0, 'air', 'boat')) AS kind FROM TABLE(sequence(%d, %d)) t(n)";
        sql.run("CREATE OR REPLACE MODEL thinned WITH (label = 'kind') AS " + rows.formatted(NOISE, 0, 49_999));
        sql.run("TRAIN MODEL thinned FOR 200 ITERATIONS");
        assertThat(sql.doubleValue("SELECT avg(probabilities[3]) * 1000 FROM TABLE(predict('thinned', TABLE(%s), 200))"
                        .formatted(rows.formatted(NOISE, 50_000, 51_999))))
                .as("predicted over actual")
                .isCloseTo(1, within(0.2));
    }

    /** Its first rows set its rate, since the program lists only the largest classes' shares. */
    @Test
    void aRareClassBesideEightyOthersIsPredictedAtItsRate() {
        String rows =
                "SELECT %s, IF(n %% 500 = 0, 0, CAST(41 + 20 * (sin(n) + sin(1.7e0 * n)) AS integer)) AS kind FROM TABLE(sequence(%d, %d)) t(n)";
        sql.run("CREATE OR REPLACE MODEL thinned WITH (label = 'kind', task = 'classification') AS "
                + rows.formatted(NOISE, 0, 49_999));
        sql.run("TRAIN MODEL thinned FOR 150 ITERATIONS");
        assertThat(sql.doubleValue("SELECT avg(probabilities[1]) * 500 FROM TABLE(predict('thinned', TABLE(%s), 150))"
                        .formatted(rows.formatted(NOISE, 50_000, 51_999))))
                .as("predicted over actual")
                .isCloseTo(1, within(0.25));
    }

    /** With few zeros it is calibrated, and with most it is drawn by class. */
    @ParameterizedTest
    @CsvSource({"63, n % 2000 = 0", "100, n % 5 > 0"})
    void manyClassesOfDifferentSizesFitInAProgram(int classes, String zero) {
        sql.run("""
                CREATE OR REPLACE MODEL thinned WITH (label = 'kind', task = 'classification', hidden = ARRAY[8]) AS
                SELECT %s, IF(%s, 0, 1 + CAST(floor(%3$d * power(n / 50000e0, 2)) AS integer) * 37 %% %3$d) AS kind FROM TABLE(sequence(0, 49999)) t(n)""".formatted(NOISE, zero, classes - 1));
        Object trained = fingerprintAt(3);
        sql.run(((String) sql.value("EXPLAIN (TYPE LOGICAL) TRAIN MODEL thinned FOR 1 ITERATION"))
                .replaceFirst("CREATE MODEL", "CREATE OR REPLACE MODEL"));
        assertThat(fingerprintAt(3)).isEqualTo(trained);
    }

    /** The refit adds a fourth class, which is as rare as the 50 frauds. */
    @ParameterizedTest
    @ValueSource(strings = {"dropout = 0.1", "provisional_update = true"})
    void aCalibratedModelCanBePrintedWidenedAndRefitted(String option) {
        String rows =
                "SELECT %s, IF(n %% 1000 = 0, 'fraud', IF(sin(n) > 0, 'boat', %s)) AS kind FROM TABLE(sequence(0, 49999)) t(n)";
        sql.run("CREATE OR REPLACE MODEL thinned WITH (label = 'kind', hidden = ARRAY[8], %s) AS %s"
                .formatted(option, rows.formatted(NOISE, "'road'")));
        String printed = (String) sql.value("SHOW CREATE MODEL thinned");
        String program = (String) sql.value("EXPLAIN (TYPE LOGICAL) TRAIN MODEL thinned FOR 1 ITERATION");
        Object trained = fingerprintAt(100);
        for (String text : List.of(program, printed)) {
            sql.run(text.replaceFirst("CREATE MODEL", "CREATE OR REPLACE MODEL"));
            assertThat(fingerprintAt(100)).isEqualTo(trained);
        }

        sql.run("ALTER MODEL thinned SET (hidden = ARRAY[16])");
        String more = rows.formatted(NOISE, "IF(n % 500 = 1, 'air', 'road')");
        sql.run("ALTER MODEL thinned REFIT AS " + more);
        fingerprintAt(250);
        double airs = sql.doubleValue("SELECT count_if(kind = 'air') * 1e0 FROM (%s)".formatted(more));
        String predicted = "SELECT sum(probabilities[%d]) FROM TABLE(predict('thinned', TABLE(%s), 250))";
        assertThat(sql.doubleValue(predicted.formatted(2, more)) / 50).isCloseTo(1, within(0.25));
        assertThat(sql.doubleValue(predicted.formatted(4, more)) / airs).isCloseTo(1, within(0.25));
    }

    /** The model has no rare class at first. A restore takes it back to a state without a calibration. */
    @Test
    void aRareClassThatARefitBringsIsPredictedAtItsRate() {
        String rows =
                "SELECT %s, IF(%s, 'fraud', IF(sin(n) + sin(7.7e0 * n) > 0, 'air', 'boat')) AS kind FROM TABLE(sequence(0, 29999)) t(n)";
        String withFrauds = rows.formatted(NOISE, "n % 300 = 0");
        sql.run("CREATE OR REPLACE MODEL thinned WITH (label = 'kind') AS " + rows.formatted(NOISE, "false"));
        fingerprintAt(100);
        assertThat(Models.row(sql, "ALTER MODEL thinned REFIT AS " + withFrauds))
                .containsEntry("published", true);
        fingerprintAt(200);
        assertThat(sql.doubleValue(
                        "SELECT avg(probabilities[3]) * 300 FROM TABLE(predict('thinned', TABLE(%s WHERE n < 2000), 200))"
                                .formatted(withFrauds)))
                .as("predicted over actual")
                .isCloseTo(1, within(0.25));

        sql.run("ALTER MODEL thinned RESTORE VERSION 100");
        assertThat(Models.row(sql, "TRAIN MODEL thinned FOR 1 ITERATION")).containsEntry("iterations", 1L);
    }

    @Test
    void rareRowsThatCameTwiceAreNotThinnedForAgainAfterEqualChances() {
        create("");
        fingerprintAt(95);
        sql.run("ALTER MODEL thinned SET (class_chances = 'equal')");
        fingerprintAt(96);
        sql.run("ALTER MODEL thinned SET (class_chances = 'auto')");
        fingerprintAt(97);
        assertThat(lostIn(97)).isBetween(7L, 8L);
    }

    /** The promoted model's commonest class was its first, and becomes the second. Of its 94 thinned batches, 34 are left. */
    @Test
    void theCountsFollowAClassThatAPromotionMoves() {
        String create =
                "CREATE OR REPLACE MODEL %s WITH (label = 'kind', id = 'id', hidden = ARRAY[8]) AS SELECT id, fragile, IF(lost, '%s', 'fine') AS kind FROM parcels";
        sql.run(create.formatted("thinned", "astray"));
        fingerprintAt(1);
        sql.run(create.formatted("rival", "lost"));
        sql.run("TRAIN MODEL rival TO VERSION 60");
        String seen = (String) sql.value(IntStream.rangeClosed(1, 8)
                .mapToObj("SELECT id FROM TABLE(training_batch('rival', %d))"::formatted)
                .collect(Collectors.joining(" UNION ALL ", "SELECT array_join(array_agg(id), ',') FROM (", ")")));
        sql.run("ALTER MODEL thinned PROMOTE rival");
        sql.run("DROP MODEL rival");
        assertThat(sql.longValue("SELECT max(version) FROM thinned.versions")).isEqualTo(2);
        fingerprintAt(40);
        assertThat(lostIn(35)).isEqualTo(128);
        assertThat(lostIn(37)).isBetween(7L, 8L);
        assertThat(sql.longValue("""
                        SELECT count(*) FROM TABLE(training_batch('thinned', 5)) JOIN parcels USING (id)
                        WHERE NOT lost AND id IN (%s)""".formatted(seen)))
                .as("common rows that came before")
                .isZero();
    }

    /** A batch of 256 has 7.7 lost parcels. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        ""                                          | adam | 0.0021 | true
        , batch_size = 64                           | adam | 0.001  | true
        , batch_size = 1024                         | muon | 0.003  | true
        , optimizer = 'auto', learning_rate = 0.004 | adam | 0.004  | true
        , optimizer = 'muon'                        | muon | 0.003  | false
        , class_chances = 'equal'                   | muon | 0.003  | false""")
    void fewRareRowsChangeOnlyWhatNobodyNamed(String options, String optimizer, String rate, boolean startsAtShares) {
        create(options);
        assertThat((String) sql.value("SHOW CREATE MODEL thinned"))
                .contains("optimizer = '" + optimizer + "'", "learning_rate = " + rate + ",");
        fingerprintAt(0);
        assertThat(sql.doubleValue("SELECT total(abs(block)) FROM thinned.biases WHERE layer = 2") > 0)
                .isEqualTo(startsAtShares);
    }

    @Test
    void theChancesBecomeEqualAtTheSameRowHoweverARunIsCutOrCloned() {
        create("");
        Object atOnce = fingerprintAt(110);
        String printed = (String) sql.value("SHOW CREATE MODEL thinned");
        assertThat(printed).contains("class_chances = 'auto'");

        sql.run(printed.replaceFirst("CREATE MODEL", "CREATE OR REPLACE MODEL"));
        fingerprintAt(0);
        assertThat(sql.doubleValue("SELECT total(exp(block)) FROM thinned.biases WHERE layer = 2"))
                .as("the first shares")
                .isCloseTo(1, within(0.01));
        fingerprintAt(60);
        sql.run("CREATE OR REPLACE MODEL thinned_before CLONE thinned");
        sql.run("CREATE OR REPLACE MODEL thinned CLONE thinned_before");
        sql.run("DROP MODEL thinned_before");
        assertThat(fingerprintAt(110)).isEqualTo(atOnce);
        assertThat(List.of(lostIn(93), lostIn(95)))
                .satisfiesExactly(
                        before -> assertThat(before).isEqualTo(128),
                        after -> assertThat(after).isBetween(7L, 8L));
    }

    @Test
    void theChancesCanBeAlteredAndOutlastNewClassesAndWiderLayers() {
        sql.run("""
                CREATE OR REPLACE MODEL thinned WITH (label = 'kind', id = 'id', hidden = ARRAY[8])
                AS SELECT id, fragile, IF(lost, 'lost', 'fine') AS kind FROM parcels""");
        sql.run("ALTER MODEL thinned SET (class_chances = 'equal')");
        fingerprintAt(2);
        assertThat(lostIn(2)).isLessThan(25);
        sql.run("ALTER MODEL thinned SET (class_chances = 'auto', hidden = ARRAY[16])");
        sql.run(
                "ALTER MODEL thinned REFIT AS SELECT id, fragile, IF(lost, IF(w = 1, 'stolen', 'lost'), 'fine') AS kind FROM parcels");
        fingerprintAt(9);
        assertThat(lostIn(9)).isEqualTo(128);
    }

    /** The classes are fine, lost and stolen at first. The refits drop one of them, or put the commonest last. */
    @ParameterizedTest
    @ValueSource(strings = {"IF(lost, 'lost', 'fine')", "IF(lost, IF(w = 1, 'stolen', 'lost'), 'well')"})
    void aModelThatIsRefittedBeforeItsTrainingStartsAsANewOneWould(String kind) {
        String create = "CREATE OR REPLACE MODEL thinned WITH (label = 'kind', id = 'id', hidden = ARRAY[8]) AS ";
        String source = "SELECT id, fragile, %s AS kind FROM parcels WHERE id < 12000";
        sql.run(create + source.formatted(kind));
        Object ofANewOne = fingerprintAt(0);

        sql.run(create + source.formatted("IF(lost, IF(w = 1, 'stolen', 'lost'), 'fine')"));
        sql.run("ALTER MODEL thinned REFIT AS " + source.formatted(kind));
        assertThat(fingerprintAt(0)).isEqualTo(ofANewOne);
    }

    @Test
    void theBestTrialOfASearchGoesOnAsTheSameModelWould() {
        create(", holdout = 0.1");
        sql.run("TRAIN MODEL thinned FOR 30 ITERATIONS SEARCH (batch_size = ARRAY[64, 128])");
        long version = sql.longValue("SELECT max(version) FROM thinned.versions");
        sql.run("TRAIN MODEL thinned FOR 1 ITERATION");
        long batchSize =
                sql.longValue("SELECT count(*) FROM TABLE(training_batch('thinned', %d))".formatted(version + 1));
        assertThat(lostIn((int) version + 1)).isEqualTo(batchSize / 2);
        assertThat(sql.longValue("SELECT count(*) FROM system.trials WHERE model = 'thinned' AND holdout_loss < 0.14"))
                .isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        class_chances = 'half') AS TABLE parcels                       | must be 'auto', 'equal', or a map
        class_chances = MAP(ARRAY[false], ARRAY[2])) AS TABLE parcels  | chances above 0 and up to 1
        class_chances = MAP(ARRAY['x'], ARRAY[0.5])) AS TABLE parcels  | 'x', which is no class of 'lost'
        class_chances = 'auto', task = 'regression') AS TABLE parcels  | needs a classification
        class_chances = 'auto') AS TABLE parcels USING RECURSIVE b[0] AS (zero_blocks(1, 2)), c[i:1...] AS (mean(pow(b[i-1] - labels[i], 2))) MINIMIZE c[i] OVER b | adds log_chances[i]""")
    void chancesThatCannotBeKeptAreRefused(String rest, String reason) {
        assertThatThrownBy(() -> sql.run("CREATE MODEL refused WITH (label = 'lost', " + rest))
                .hasMessageContaining(reason);
    }
}
