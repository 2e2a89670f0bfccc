package dev.weft.acceptance.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ExamplesTest {
    @ParameterizedTest
    @CsvSource({"skip_connections, price, 200", "tied_autoencoder, codes, 200", "power_iteration, component, 50"})
    void learnsAndGivesTheSameBitsOnThreeNodes(String name, String model, int iterations) {
        Example example = Example.named(name);
        try (Sql sql = LocalCluster.shared().connectToNewSchema(name)) {
            example.statements().forEach(sql::run);
            String loss = "SELECT loss FROM " + model + ".history WHERE iteration = ";
            assertThat(sql.doubleValue(loss + iterations)).isLessThan(sql.doubleValue(loss + 1) / 5);
            assertSameBitsOnThreeNodes(sql, example.create(), model, iterations);
        }
    }

    /** The twin is created from the derived joins. The last statement of each script gives the AUC. */
    @ParameterizedTest
    @CsvSource({"gated_residual, gated, 0.9", "two_towers, towers, 0.65"})
    void aClassifierLearnsAndItsDerivedStepsGiveTheSameBitsOnThreeNodes(String name, String model, double aucMin) {
        List<String> statements = Example.named(name).statements();
        try (Sql sql = LocalCluster.shared().connectToNewSchema(name)) {
            statements.subList(0, statements.size() - 1).forEach(sql::run);
            assertThat(sql.doubleValue(statements.getLast())).isGreaterThan(aucMin);
            assertSameBitsOnThreeNodes(
                    sql, (String) sql.value("EXPLAIN (TYPE LOGICAL) TRAIN MODEL " + model), model, 400);
        }
    }

    private static void assertSameBitsOnThreeNodes(Sql sql, String create, String model, int iterations) {
        String twin = model + "_on_three";
        sql.run(create.replace("CREATE MODEL " + model, "CREATE MODEL " + twin));
        sql.run("TRAIN MODEL " + twin + " FOR 7 ITERATIONS WITH (nodes = 3)");
        sql.run("TRAIN MODEL " + twin + " TO VERSION " + iterations + " WITH (nodes = 3)");
        String fingerprint = "SELECT fingerprint FROM %s.versions WHERE version = " + iterations;
        assertThat(sql.value(fingerprint.formatted(twin))).isEqualTo(sql.value(fingerprint.formatted(model)));
    }
}
