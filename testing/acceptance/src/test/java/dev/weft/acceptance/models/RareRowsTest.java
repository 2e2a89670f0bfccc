package dev.weft.acceptance.models;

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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each table has the true probability p of its rare label y. Its rows with negative ids are the new ones. */
final class RareRowsTest {
    private static Sql sql;

    @BeforeAll
    static void makeRows() {
        sql = LocalCluster.shared().connectToNewSchema("rare_rows");
        makeTable(
                "numbers",
                100_000,
                "%s AS a, %s AS b, %s AS c, %s AS d".formatted(normal(1), normal(2), normal(3), normal(4)),
                "1 / (1 + exp(5.8 - a - 0.4 * b))");
    }

    @AfterAll
    static void dropAll() {
        sql.execute("DROP MODEL IF EXISTS scarce");
        sql.execute("DROP SCHEMA rare_rows CASCADE");
        sql.close();
    }

    private static String uniform(Object stream) {
        return "(from_big_endian_64(xxhash64(to_big_endian_64(id * 1000 + %s))) / 1.8446744073709552e19 + 0.5)"
                .formatted(stream);
    }

    private static String normal(int stream) {
        return "inverse_normal_cdf(0, 1, %s)".formatted(uniform(stream));
    }

    private static String word(String number) {
        return "translate(CAST(CAST(%s AS bigint) + 100 AS varchar), '0123456789', 'abcdefghij')".formatted(number);
    }

    private static void makeTable(String name, int rows, String columns, String probability) {
        sql.run("""
                CREATE OR REPLACE TABLE %s AS SELECT *, %s < p AS y
                FROM (SELECT *, %s AS p FROM (SELECT id, %s FROM TABLE(sequence(-10000, %d)) t(id)))""".formatted(name, uniform(9), probability, columns, rows - 1));
    }

    private static void train(String table, String columns, String options, int epochs) {
        sql.run("CREATE OR REPLACE MODEL scarce WITH (label = 'y', id = 'id'%s) AS SELECT id, %s FROM %s WHERE id >= 0"
                .formatted(options, columns, table));
        assertThat(Models.row(sql, "TRAIN MODEL scarce FOR %d EPOCHS".formatted(epochs)))
                .containsEntry("published", true);
    }

    /** The rate is that of the training rows, which chance has moved from the true one. */
    private static void assertLearned(String table, int weight) {
        double luck = sql.doubleValue("SELECT count_if(y) / sum(p) FROM %s WHERE id >= 0".formatted(table));
        Map<String, Object> found = Models.row(sql, """
                SELECT sum(s * (hit + miss)) / sum(hit) AS ratio, -sum(hit * ln(s) + miss * ln(1 - s)) / sum(hit + miss) AS loss,
                    sum(hit) / sum(hit + miss) AS share
                FROM (SELECT %d * p AS hit, 1 - p AS miss, probabilities[2] AS s
                    FROM TABLE(predict('scarce', TABLE(SELECT * FROM %s WHERE id < 0))))""".formatted(weight, table));
        double share = (double) found.get("share");
        assertThat((double) found.get("loss"))
                .as("the loss on new rows, beside a constant's")
                .isLessThan(-share * Math.log(share) - (1 - share) * Math.log(1 - share));
        assertThat((double) found.get("ratio") / luck)
                .as("predicted over actual")
                .isCloseTo(1, within(0.1));
    }

    @Test
    void binsDoNotTellRareRowsApartInTenEpochs() {
        train("numbers", "a, b, c, d, y", "", 10);
        assertLearned("numbers", 1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        y                      | class_weights = MAP(ARRAY[true], ARRAY[200])
        y, IF(y, 200, 1) AS w  | sample_weight = 'w'""")
    void aHeavyRareClassIsNotLearnedByHeart(String columns, String option) {
        train("numbers", "a, b, c, d, " + columns, ", " + option, 3);
        assertLearned("numbers", 200);
        assertThat(sql.doubleValue("SELECT avg(loss) FROM scarce.history WHERE iteration > 100"))
                .as("the reported loss, which is the weighted one")
                .isBetween(0.5, 0.62);
    }

    @Test
    void theWordsOfRareRowsAreNotLearnedByHeart() {
        makeTable(
                "notes",
                60_000,
                "array_join(transform(sequence(1, 12), k -> %s), ' ') || IF(%s < 0.05, ' leak', '') AS note"
                        .formatted(word("pow(30000, %s)".formatted(uniform("10 + k"))), uniform(3)),
                "IF(note LIKE '% leak', 0.07e0, 0.004e0)");
        train("notes", "note, y", "", 4);
        assertLearned("notes", 1);
    }

    @Test
    void theKeysOfRareRowsAreNotLearnedByHeart() {
        train("numbers", "a, b, 'k' || CAST(id % 2000 AS varchar) AS customer, y", "", 4);
        sql.run("CREATE VIEW customers AS SELECT *, 'k' || CAST(abs(id) % 2000 AS varchar) AS customer FROM numbers");
        assertLearned("customers", 1);
    }

    @Test
    @KnownBug(value = "categories-tell-rare-rows-apart", failsWith = "beside a constant's")
    void theCategoriesOfRareRowsAreNotLearnedByHeart() {
        sql.run("CREATE VIEW depots AS SELECT *, 'k' || CAST(abs(id) % 250 AS varchar) AS depot FROM numbers");
        train("depots", "a, b, c, d, depot, y", "", 10);
        assertLearned("depots", 1);
    }

    @Test
    void keysThatCarryTheRiskOfARareLabelAreLearned() {
        makeTable(
                "cards",
                100_000,
                "'k' || CAST(abs(id) % 3000 AS varchar) AS card",
                "IF(abs(id) % 100 = 0, 0.6e0, 0.001e0)");
        sql.run(
                "CREATE OR REPLACE MODEL scarce WITH (label = 'y', id = 'id') AS SELECT id, card, y FROM cards WHERE id >= 0");
        sql.run("TRAIN MODEL scarce TO VERSION 782");
        assertThat(
                        sql.doubleValue(
                                "SELECT avg(probabilities[2]) FROM TABLE(predict(model => 'scarce', input => TABLE(SELECT * FROM cards WHERE id < 0 AND p > 0.5), version => 782))"))
                .as("the risk of a risky key")
                .isGreaterThan(0.3);
    }

    @Test
    @KnownBug(value = "small-class-blunts-the-common-ones", failsWith = "the mean error")
    void aSmallThirdClassLeavesTheOthersTheirBins() {
        makeTable("waves", 100_000, uniform(1) + " AS x", "0.5 + 0.45 * sin(120 * x)");
        train("waves", "x, IF(id % 500 = 0, 'c', IF(y, 'b', 'a')) AS y", "", 2);
        assertThat(
                        sql.doubleValue(
                                "SELECT avg(abs(probabilities[2] - p)) FROM TABLE(predict('scarce', TABLE(SELECT * FROM waves WHERE id < 0)))"))
                .as("the mean error")
                .isLessThan(0.08);
    }

    @Test
    void firstTimeKeysGetTheirOwnRisk() {
        makeTable(
                "orders",
                100_000,
                "IF(%s < 0.01, 'N' || CAST(id AS varchar), 'C' || CAST(abs(id) %% 300 AS varchar)) AS customer"
                        .formatted(uniform(1)),
                "IF(customer LIKE 'N%', 0.3e0, 0.002e0)");
        train("orders", "customer, y", "", 2);
        assertThat(sql.doubleValue(
                        "SELECT probabilities[2] FROM TABLE(predict('scarce', TABLE(SELECT 'unknown' AS customer)))"))
                .isCloseTo(0.3, within(0.08));
    }

    /** The largest class is thinned, and the two others together are not rare. */
    @Test
    void aRareClassBesideAThinnedAndACommonOneIsPredictedAtItsRate() {
        makeTable(
                "parcels",
                400_000,
                "%s AS a, %s AS b, %s AS c, %s AS d".formatted(normal(1), normal(2), normal(3), normal(4)),
                "1 / (1 + exp(7.2 - 0.8 * a))");
        train("parcels", "a, b, c, d, IF(y, 'gone', IF(c + 0.3 * d > 0.7, 'late', 'fine')) AS y", "", 2);
        assertLearned("parcels", 1);
    }

    /** An input has about 90 rare rows, of which a uniform sample would have four. */
    @Test
    void importanceGoesByAllRareRows() {
        makeTable(
                "events",
                450_000,
                "%s AS a, %s AS b, %s AS c, %s AS d".formatted(normal(1), normal(2), normal(3), normal(4)),
                "1 / (1 + exp(7.6 - 1.2 * a - 0.6 * b))");
        train("events", "a, b, c, d, y", "", 1);
        for (int part = 0; part < 5; part++) {
            String input = "'scarce', TABLE(SELECT * FROM events WHERE id %% 5 = %d)".formatted(part);
            List<List<Object>> found =
                    sql.rows("SELECT column_name, loss FROM TABLE(feature_importance(%s)) ORDER BY importance DESC"
                            .formatted(input));
            assertThat(found).extracting(List::getFirst).startsWith("a", "b");
            double loss = sql.doubleValue("SELECT log_loss FROM TABLE(evaluate(%s))".formatted(input));
            assertThat((double) found.getFirst().get(1)).isCloseTo(loss, within(loss / 20));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"optimizer = ARRAY['muon']", "batch_size = ARRAY[64]", "average_iterations = ARRAY[0]"})
    void aTrialStartsAsANewModelWithItsOptionsWould(String search) {
        sql.run("""
                CREATE OR REPLACE MODEL scarce WITH (label = 'y', id = 'id', holdout = 0.2, hidden = ARRAY[8, 8], batch_size = %d)
                AS SELECT id, a, b, a > 2 AS y FROM numbers WHERE id < 2000""".formatted(search.startsWith("average") ? 64 : 256));
        Map<String, Object> best =
                Models.row(sql, "TRAIN MODEL scarce FOR 10 ITERATIONS SEARCH (%s)".formatted(search));
        sql.run(((String) sql.value("SHOW CREATE MODEL scarce")).replaceFirst("CREATE", "CREATE OR REPLACE"));
        assertThat(Models.row(sql, "TRAIN MODEL scarce TO VERSION " + best.get("version")))
                .containsEntry("fingerprint", best.get("fingerprint"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "no remarks"})
    void remarksAreFreeTextWhateverStandsForNone(String none) {
        assertThat(encodingOf("IF(id %% 50 = 0, %s || ' is a leak', '%s')".formatted(word("abs(id)"), none)))
                .startsWith("free text");
    }

    @Test
    void aLongNameThatOftenRepeatsIsAKey() {
        assertThat(encodingOf("'From port ' || %s || ' to port ' || %s".formatted(word("id % 29"), word("id % 31"))))
                .startsWith("a learned vector");
    }

    private static String encodingOf(String text) {
        return (String) sql.rows(
                        "CREATE OR REPLACE MODEL scarce WITH (label = 'y') AS SELECT %s AS note, y FROM numbers WHERE id >= 0"
                                .formatted(text))
                .getFirst()
                .get(3);
    }
}
