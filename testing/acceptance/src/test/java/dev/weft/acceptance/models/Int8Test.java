package dev.weft.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

final class Int8Test {
    private static final String WIDE = "hidden = ARRAY[520, 530]";
    private static final String OWN_NETWORK = """
            USING RECURSIVE
                w[0][l:1...3] AS (random_blocks(ARRAY[feature_width, 520, 530][l], ARRAY[520, 530, 2][l], stream => l, scale => 0.05)),
                z[i:1...] AS (matmul(gelu(matmul(relu(matmul(features[i], w[i-1][1])), w[i-1][2])), w[i-1][3])),
                cost[i:1...] AS (mean(cross_entropy(z[i], labels[i])))""";

    private static Sql sql;

    @BeforeAll
    static void connect() {
        sql = LocalCluster.shared().connectToNewSchema("integers");
        sql.execute("""
                CREATE TABLE waves AS SELECT id, sin(id) AS x, cos(3 * id) AS y, id % 7 AS shop, sin(id) * cos(3 * id) > 0 AS same
                FROM UNNEST(sequence(1, 2000)) t(id)""");
    }

    @AfterAll
    static void disconnect() {
        sql.execute("DROP MODEL IF EXISTS eight");
        sql.execute("DROP MODEL IF EXISTS eight_again");
        sql.close();
    }

    @Test
    void onlyANewModelWithAWideLayerAndAnOptimizerGetsItUnasked() {
        assertThat(create(WIDE, "")).contains("precision = 'int8'");
        assertThat(create("hidden = ARRAY[2000, 100]", "")).contains("precision = 'float32'");
        assertThat(create("seed = 1", OWN_NETWORK + " MINIMIZE cost[i] OVER w")).contains("precision = 'int8'");
        assertThat(create("seed = 1", OWN_NETWORK.replace("530", "4200") + " MINIMIZE cost[i] OVER w"))
                .contains("precision = 'float32'");
        assertThat(create("seed = 1", OWN_NETWORK + ", w[i:1...][l:1...3] AS (w[i-1][l] / 2) LOSS cost[i]"))
                .contains("precision = 'float32'");

        create(WIDE + ", precision = 'float32'", "");
        sql.execute("ALTER MODEL eight SET (learning_rate = 0.002)");
        sql.execute("TRAIN MODEL eight TO VERSION 1");
        sql.execute("CREATE OR REPLACE MODEL eight_again CLONE eight");
        assertThat(text("SHOW CREATE MODEL eight_again")).contains("precision = 'float32'");
    }

    @Test
    void unscaledNumbersAreNotRoundedUnasked() {
        for (String unscaled : List.of("standardize = false, standardize_label = true", "standardize_label = false")) {
            sql.execute("""
                    CREATE OR REPLACE MODEL eight WITH (label = 'price', task = 'regression', %s, %s)
                    AS SELECT 1.7e9 + id AS seconds, 100 + x AS price FROM waves""".formatted(WIDE, unscaled));
            assertThat(text("SHOW CREATE MODEL eight")).contains("precision = 'float32'");
        }
        sql.execute(
                "CREATE OR REPLACE MODEL eight WITH (label = 'x', task = 'regression', %s) AS SELECT x, y FROM waves"
                        .formatted(WIDE));
        assertThat(text("SHOW CREATE MODEL eight")).contains("precision = 'int8'");
    }

    @Test
    void thePrintedProgramNamesItsRoundingsAndHasTheSameBitsOnAnotherLayout() {
        create(
                "hidden = ARRAY[520, 530, 520], residual = true, embed = ARRAY['shop'], batch_size = 300, geometry = 'nodes = 1'",
                "");
        String printed = text("EXPLAIN (TYPE LOGICAL) TRAIN MODEL eight TO VERSION 5");
        assertThat(printed)
                .contains("A segment is 256 terms")
                .containsPattern("added in order, in float32\\s+weighted\\[2] weighted\\[3]");

        sql.execute(printed.replace("CREATE MODEL eight", "CREATE OR REPLACE MODEL eight_again")
                .replace("nodes = 1", "nodes = 3, layout = grid"));
        sql.execute("TRAIN MODEL eight TO VERSION 5");
        sql.execute("TRAIN MODEL eight_again TO VERSION 5");

        assertThat(text("SELECT fingerprint FROM eight_again.versions WHERE version = 5"))
                .isEqualTo(text("SELECT fingerprint FROM eight.versions WHERE version = 5"));
        assertThat(text("EXPLAIN (TYPE LOGICAL) TRAIN MODEL eight_again TO VERSION 6"))
                .containsOnlyOnce("A segment is 256 terms");
    }

    @Test
    void eachVersionGoesOnPredictingInThePrecisionThatMadeIt() {
        create(
                WIDE + ", precision = 'float32', keep_versions = 9, geometry = 'nodes = 3, layout = grid, block = 50'",
                "");
        sql.execute("TRAIN MODEL eight TO VERSION 3");
        List<Object> exact = predictions(3, "true");

        sql.execute("ALTER MODEL eight SET (precision = 'int8')");
        sql.execute("TRAIN MODEL eight TO VERSION 6");
        List<Object> rounded = predictions(6, "true");
        assertThat(predictions(3, "true")).isEqualTo(exact);
        assertThat(predictions(6, "id = 700")).containsExactly(rounded.get(699));

        sql.execute("ALTER MODEL eight SET (precision = 'float32')");
        sql.execute("TRAIN MODEL eight TO VERSION 9");
        assertThat(predictions(6, "true")).isEqualTo(rounded);
    }

    private static String create(String options, String program) {
        sql.execute("CREATE OR REPLACE MODEL eight WITH (label = 'same', id = 'id', %s) AS SELECT * FROM waves %s"
                .formatted(options, program));
        return text("SHOW CREATE MODEL eight");
    }

    private static String text(String statement) {
        return sql.value(statement).toString();
    }

    private static List<Object> predictions(int version, String condition) {
        return sql.column("""
                SELECT probabilities[1] FROM TABLE(predict(model => 'eight', input => TABLE(SELECT * FROM waves WHERE %s), version => %d))
                ORDER BY id""".formatted(condition, version));
    }
}
