package dev.weft.acceptance.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What bins, crosses and the hiding of rare keys gain, each on rows that training has not seen. */
final class TabularDefaultsTest {
    private static Sql sql;

    @BeforeAll
    static void makeRows() {
        sql = LocalCluster.shared().connectToNewSchema("tabular");
        sql.execute("""
                CREATE TABLE orders AS
                SELECT i, i %% 61 AS size, 'shop ' || CAST(i %% 5 AS varchar) AS shop, 'buyer ' || CAST(i %% 4000 AS varchar) AS buyer,
                    %s AS of_size, %s AS of_both, %s AS noise
                FROM TABLE(sequence(1, 10000)) t(i)""".formatted(drawnBy("i % 61"), drawnBy("i % 305"), drawnBy("-i")));
    }

    /** Has a deviation of 1. */
    private static String drawnBy(String number) {
        return "from_big_endian_64(xxhash64(to_big_endian_64(%s))) %% 1000 / 577e0".formatted(number);
    }

    @AfterAll
    static void disconnect() {
        sql.execute("DROP MODEL IF EXISTS tabular_model");
        sql.close();
    }

    @Test
    void binsFollowAJaggedEffect() {
        assertThat(error("", "size, of_size AS y", 1)).isLessThan(0.2);
        assertThat(error(", max_bins = 0", "size, of_size AS y", 1)).isGreaterThan(0.6);
    }

    /** Without a hidden layer, nothing else could learn this. */
    @Test
    void aCrossLearnsWhatNeitherColumnShows() {
        String options = ", crosses = ARRAY[ARRAY['size', 'shop']], hidden = ARRAY[], learning_rate = 0.01";
        assertThat(error(options, "size, shop, of_both AS y", 1)).isLessThan(0.2);
    }

    @Test
    void rareKeysAreNotMemorisedAndAreHiddenAlikeOnAnyNodes() {
        double error = error("", "buyer, noise AS y", 1);
        assertThat(error).isLessThan(1.1).isEqualTo(error("", "buyer, noise AS y", 3));
        assertThat(error(", rare_key_rows = 0", "buyer, noise AS y", 1)).isGreaterThan(1.15);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            crosses = ARRAY['size', 'shop']          | an array of arrays of two or more columns
            crosses = ARRAY[ARRAY['size']]           | an array of arrays of two or more columns
            crosses = ARRAY[ARRAY['size', 'y']]      | is no feature or is named twice
            crosses = ARRAY[ARRAY['size', 'SIZE']]   | is no feature or is named twice
            crosses = ARRAY[ARRAY['size', 'colour']] | needs a column 'colour'
            crosses = ARRAY[ARRAY['size', 'noise']]  | of type double cannot be crossed
            max_bins = -1                            | a whole number from 0 to 4096
            max_bins = 8, standardize = false        | needs standardize = true
            """)
    void badOptionsAreRefused(String options, String reason) {
        assertThatThrownBy(() -> error(", " + options, "size, shop, noise, of_size AS y", 1))
                .hasMessageContaining(reason);
    }

    private static double error(String options, String columns, int nodes) {
        sql.execute("DROP MODEL IF EXISTS tabular_model");
        sql.execute(
                "CREATE MODEL tabular_model WITH (label = 'y', task = 'regression'%s) AS SELECT %s FROM orders WHERE i <= 8000"
                        .formatted(options, columns));
        sql.execute("TRAIN MODEL tabular_model FOR 200 ITERATIONS WITH (nodes = %d)".formatted(nodes));
        return sql.doubleValue(
                "SELECT rmse FROM TABLE(evaluate('tabular_model', TABLE(SELECT %s FROM orders WHERE i > 8000)))"
                        .formatted(columns));
    }
}
