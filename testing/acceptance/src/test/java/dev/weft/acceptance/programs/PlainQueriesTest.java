package dev.weft.acceptance.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.language.Signature;
import dev.weft.language.Slot;
import dev.weft.language.TableVersionRef;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.language.network.StandardNetwork;
import dev.weft.language.network.StandardNetwork.Activation;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.language.network.StandardNetwork.Options;
import dev.weft.language.network.StandardNetwork.Task;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * One step's definitions, run by Trino as ordinary queries over tables of blocks, give what the executor gave. The source
 * is exactly one batch, so the batch is known but for its order. Every axis of the first layer has several blocks.
 */
final class PlainQueriesTest {
    private static final int ROWS = 40;
    private static final int FEATURES = 150;
    private static final double RATE = 0.01;

    @Test
    void theStandardClassifierWithAdam() {
        Options options =
                new Options(Task.CLASSIFICATION, List.of(131), Activation.RELU, Optimizer.ADAM, 0.01, 0, false);
        Signature signature = new Signature(ROWS, FEATURES, 3, 7, Map.of("learning_rate", RATE));
        String derived =
                ProgramCompiler.derived(StandardNetwork.forwardPass(options), signature, options.optimization());
        compare("plain_adam", "label = 'y',", "id % 3", 3, derived, 2);
    }

    @Test
    void skipConnections() {
        Signature signature = new Signature(ROWS, FEATURES, 1, 7, Map.of("learning_rate", RATE));
        String program = ProgramCompiler.derived(
                Example.named("skip_connections").program(), signature, ProgramCompiler.PLAIN_DESCENT);
        compare("plain_skip", "label = 'y', task = 'regression',", "cos(id)", 1, program, 2);
    }

    /** Its running mean changes only in the first step, since every batch is the same. */
    @Test
    void powerIteration() {
        compare(
                "plain_power",
                "label = 'y', task = 'regression',",
                "0e0",
                1,
                Example.named("power_iteration").program(),
                1);
    }

    @Test
    void printsAnIterationAsPlainQueries() {
        String text = """
                n[i:0...1][k:1...2] AS (SELECT i + k),
                n[i:2...][k:1...2] AS (SELECT sum(total(n.m * k.m * j)) * rate / i FROM n[i-1][j:1...k], -- a comment
                                       features[i] k)""";
        Signature signature = new Signature(1, 1, 1, 7, Map.of("rate", 0.25));
        assertThat(PlainQueries.of(text, signature, 5, member -> '"' + member.toString() + '"')
                        .values())
                .last()
                .isEqualTo(
                        "SELECT 0 AS r, 0 AS c, m FROM (SELECT sum(total(n.m * k.m * j)) * (DOUBLE '0.25') / (5) FROM"
                                + " (SELECT r, c, m, 1 AS j FROM \"n[4][1]\" UNION ALL SELECT r, c, m, 2 AS j FROM \"n[4][2]\") n ,"
                                + " \"features[5]\" k) t(m)");
    }

    private static void compare(
            String model, String options, String label, int labelWidth, String program, int iteration) {
        try (Sql sql = LocalCluster.shared().connectToNewSchema(model + "_tables")) {
            createBatch(sql, label, labelWidth);
            sql.run("""
                    CREATE MODEL %s WITH (%s batch_size = %d, learning_rate = %s, seed = 7, standardize = false)
                    AS SELECT x, y FROM examples USING RECURSIVE %s""".formatted(model, options, ROWS, RATE, program));
            sql.run("TRAIN MODEL " + model + " TO VERSION " + iteration + " WITH (nodes = 3, commit_every = 1)");

            Signature signature = new Signature(ROWS, FEATURES, labelWidth, 7, Map.of("learning_rate", RATE));
            Map<TableVersionRef, String> queries = PlainQueries.of(
                    program,
                    signature,
                    iteration,
                    member -> member.iteration() == iteration
                            ? table(member.slot())
                            : stored(model, member.slot(), iteration - 1));
            queries.forEach((member, query) -> sql.run("CREATE TABLE " + table(member.slot()) + " AS " + query));

            String loss = program.replaceAll("(?s).*LOSS (\\w+).*", "$1");
            assertThat(sql.doubleValue("SELECT m FROM " + table(new Slot(loss, List.of()))))
                    .isCloseTo(
                            sql.doubleValue("SELECT loss FROM " + model + ".history WHERE iteration = " + iteration),
                            withinPercentage(0.01));
            for (Slot slot : ProgramCompiler.bind(program, signature)
                    .step(iteration)
                    .state()
                    .keySet()) {
                // A block that is missing on either side counts as a huge error.
                double error = sql.doubleValue(
                        """
                        SELECT sum(coalesce(norm(plain.m - after.m), 1e9)) / sum(norm(after.m - before.m))
                        FROM %s plain FULL JOIN %s after USING (r, c) FULL JOIN %s before USING (r, c)""".formatted(table(slot), stored(model, slot, iteration), stored(model, slot, iteration - 1)));
                assertThat(error)
                        .as("the error in %s, as a share of its change", slot)
                        .isLessThan(1e-3);
            }
        }
    }

    private static void createBatch(Sql sql, String label, int labelWidth) {
        sql.run("""
                CREATE TABLE examples AS
                SELECT id, transform(sequence(1, %d), k -> CAST(sin(id * k + k * k) / 4 AS REAL)) AS x, %s AS y
                FROM UNNEST(sequence(0, %d)) t(id)""".formatted(FEATURES, label, ROWS - 1));
        sql.run("""
                CREATE TABLE t_features AS
                SELECT id / 16 AS r, c, to_matrix(array_agg(slice(x, 1 + 128 * c, 128) ORDER BY id)) AS m
                FROM examples, UNNEST(ARRAY[0, 1]) t(c) GROUP BY 1, 2""");
        sql.run(
                "CREATE TABLE t_labels AS SELECT id / 16 AS r, 0 AS c, to_matrix(array_agg(%s ORDER BY id)) AS m FROM examples GROUP BY 1"
                        .formatted(
                                labelWidth == 1
                                        ? "ARRAY[y]"
                                        : "transform(sequence(0, " + (labelWidth - 1)
                                                + "), k -> if(k = y, 1e0, 0e0))"));
    }

    private static String table(Slot slot) {
        return "t_" + slot.family()
                + slot.indices().stream().map(index -> "_" + index).collect(Collectors.joining());
    }

    private static String stored(String model, Slot slot, int version) {
        String[] moment = slot.family().split("_moment");
        String condition =
                slot.indices().isEmpty() ? "true" : "layer = " + slot.indices().getFirst();
        return "(SELECT row_block AS r, col_block AS c, block AS m FROM %s.%s FOR VERSION AS OF %d WHERE %s%s)"
                .formatted(
                        model,
                        moment.length > 1 ? "optimizer_state" : slot.family(),
                        version,
                        condition,
                        moment.length > 1 ? " AND parameter = '" + moment[0] + "' AND moment = " + moment[1] : "");
    }
}
