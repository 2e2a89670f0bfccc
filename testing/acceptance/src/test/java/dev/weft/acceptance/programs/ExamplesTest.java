package dev.weft.acceptance.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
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

            String twin = model + "_on_three";
            sql.run(example.statements().getFirst().replace("CREATE MODEL " + model, "CREATE MODEL " + twin));
            sql.run("TRAIN MODEL " + twin + " FOR 7 ITERATIONS WITH (nodes = 3)");
            sql.run("TRAIN MODEL " + twin + " TO VERSION " + iterations + " WITH (nodes = 3)");
            String fingerprint = "SELECT fingerprint FROM %s.versions WHERE version = " + iterations;
            assertThat(sql.value(fingerprint.formatted(twin))).isEqualTo(sql.value(fingerprint.formatted(model)));
        }
    }
}
