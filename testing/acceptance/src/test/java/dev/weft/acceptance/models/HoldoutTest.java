package dev.weft.acceptance.models;

import static dev.weft.acceptance.models.Models.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The held-out split and early stopping, on a cluster where nothing fails. */
final class HoldoutTest {
    private static final int ROWS = 1000;
    private static final String OPTIONS =
            "label = 'label', id = 'id', hidden = ARRAY[64], learning_rate = 0.01, batch_size = 50, seed = 3, holdout = 0.2";

    private static Sql sql;

    @BeforeAll
    static void makeExamples() {
        sql = LocalCluster.shared().connectToNewSchema("holdout");
        sql.execute(
                "CREATE TABLE examples AS SELECT id, signal, label FROM TABLE(generate_examples(rows => %d, inputs => 16, classes => 3))"
                        .formatted(ROWS));
    }

    @AfterAll
    static void disconnect() {
        sql.close();
    }

    @Test
    void theLossIsThatOfTheRowsThatNoBatchHas() {
        sql.execute(
                "CREATE MODEL split WITH (label = 'label', id = 'id', batch_size = 500, holdout = 0.2, validate_every = 3) AS SELECT * FROM examples");
        sql.execute("TRAIN MODEL split TO VERSION 6");

        // Any two batches in a row hold more than a pass, and so, without a holdout, would leave no row out.
        sql.execute("CREATE TABLE seen AS "
                + IntStream.rangeClosed(1, 6)
                        .mapToObj("SELECT id FROM TABLE(training_batch(model => 'split', iteration => %d))"::formatted)
                        .collect(Collectors.joining(" UNION ")));
        String unseen = "SELECT * FROM examples WHERE id NOT IN (SELECT id FROM seen)";
        assertThat(sql.rows(unseen)).hasSizeBetween(150, 250);
        double evaluated = sql.doubleValue(
                "SELECT log_loss FROM TABLE(evaluate(model => 'split', input => TABLE(%s)))".formatted(unseen));
        assertThat(sql.column("SELECT iteration FROM split.history WHERE holdout_loss IS NOT NULL ORDER BY 1"))
                .containsExactly(3L, 6L);
        assertThat(sql.doubleValue("SELECT holdout_loss FROM split.history WHERE iteration = 6"))
                .isEqualTo((float) evaluated);
    }

    @Test
    void trainingStopsWhereTheHistorySaysHoweverItIsDividedIntoRuns() {
        for (String model : List.of("whole", "divided")) {
            sql.execute(
                    "CREATE MODEL %s WITH (%s, validate_every = 40, patience = 4, keep_versions = 1) AS SELECT * FROM examples"
                            .formatted(model, OPTIONS));
        }
        Map<String, Object> whole = row(sql, "TRAIN MODEL whole TO VERSION 100000");
        long best = sql.longValue("SELECT min_by(iteration, holdout_loss) FROM whole.history");
        long last = best + 4 * 40;
        assertThat(whole).containsEntry("version", last);
        assertThat(sql.rows("SELECT version, best_version, stopped_early FROM whole.versions ORDER BY 1"))
                .containsExactly(List.of(best, best, false), List.of(last, best, true));

        sql.execute("TRAIN MODEL divided TO VERSION %d WITH (nodes = 3)".formatted(last - 50));
        assertThat(row(sql, "TRAIN MODEL divided TO VERSION 100000"))
                .containsEntry("version", last)
                .containsEntry("fingerprint", whole.get("fingerprint"));
        String checks = "SELECT iteration, holdout_loss FROM %s.history WHERE holdout_loss IS NOT NULL ORDER BY 1";
        assertThat(sql.rows(checks.formatted("divided")))
                .hasSize((int) last / 40)
                .isEqualTo(sql.rows(checks.formatted("whole")));

        assertThat(row(sql, "TRAIN MODEL whole TO VERSION 100000"))
                .as("sent again")
                .containsEntry("version", last);
        sql.execute("ALTER MODEL whole SET (learning_rate = 0.001)");
        assertThat(row(sql, "TRAIN MODEL whole FOR 5 ITERATIONS")).containsEntry("version", last + 5);
        sql.execute("UPDATE examples SET label = label WHERE id = 1");
        assertThat(row(sql, "TRAIN MODEL divided FOR 5 ITERATIONS")).containsEntry("version", last + 5);
    }
}
