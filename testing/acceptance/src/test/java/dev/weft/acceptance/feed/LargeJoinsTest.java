package dev.weft.acceptance.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The nodes may not spill, so that a small join stands for one that is too large even to be spilled. */
final class LargeJoinsTest {
    private static final int ROWS = 600_000;

    private static final String EXAMPLES = """
            SELECT id, sin(id) AS x, %s AS letters, id %% 3 AS label FROM %s""";

    @Test
    void aSourceWhoseJoinDoesNotFitInMemoryGivesTheBitsOfItsRows() {
        try (LocalCluster cluster = LocalCluster.of(2)
                        .gateways(1)
                        .memory("1G")
                        .threads(1)
                        .javaOptions("-Dweft.trino.spill-enabled=false")
                        .start();
                Sql sql = cluster.connect()) {
            sql.execute("""
                    CREATE TABLE notes AS SELECT n - 1000 AS id, rpad('', 800 + n %% 50, 'ab') || CAST(n AS varchar) AS note
                    FROM TABLE(sequence(1, %d)) AS numbers(n)""".formatted(ROWS));
            String joined = EXAMPLES.formatted("length(a.note || b.note)", "notes a JOIN notes b USING (id)");
            assertThatThrownBy(() -> sql.execute("SELECT max(letters) FROM (" + joined + ")"))
                    .hasMessageContaining("memory");

            assertThat(train(sql, "joined", joined))
                    .isEqualTo(train(sql, "plain", EXAMPLES.formatted("2 * length(note)", "notes")));

            // The only whole number that the join can be sliced by has no name here.
            sql.execute("""
                    CREATE MODEL unnamed WITH (label = 'label', hidden = ARRAY[4])
                    AS SELECT CAST(id AS bigint), length(a.note || b.note) AS letters, id % 3 = 0 AS label FROM notes a JOIN notes b USING (id)""");
        }
    }

    private static List<Object> train(Sql sql, String model, String source) {
        sql.execute(
                "CREATE MODEL %s WITH (label = 'label', id = 'id', hidden = ARRAY[4], batch_size = 3000, seed = 5) AS %s"
                        .formatted(model, source));
        sql.execute("TRAIN MODEL " + model + " FOR 3 ITERATIONS");
        return sql.column("SELECT fingerprint FROM " + model + ".versions WHERE version IN (0, 3) ORDER BY version");
    }
}
