package dev.weft.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Weft's own statements obey transactions as the others do. */
final class ModelTransactionsTest {
    private static final String MODEL =
            "MODEL in_transaction WITH (label = 'y', task = 'regression', hidden = ARRAY[4], batch_size = 16) AS SELECT * FROM e";

    @Test
    void thoseThatWriteAreRefusedAndThoseThatReadSeeTheSnapshot() {
        try (Sql outside = LocalCluster.shared().connectToNewSchema("model_transactions");
                Sql inside = LocalCluster.shared().connect(0)) {
            outside.execute("CREATE TABLE e AS SELECT n * 1e0 AS x, n * 2e0 AS y FROM UNNEST(sequence(1, 200)) t(n)");
            outside.execute("CREATE " + MODEL);
            outside.execute("TRAIN MODEL in_transaction TO VERSION 2");
            inside.execute("USE weft.model_transactions");

            for (String write : List.of(
                    "CREATE OR REPLACE " + MODEL,
                    "TRAIN MODEL in_transaction FOR 1 ITERATIONS",
                    "EXPLAIN ANALYZE TRAIN MODEL in_transaction FOR 1 ITERATIONS",
                    "STOP TRAINING in_transaction",
                    "DROP MODEL in_transaction",
                    "UNDRAIN NODE 'none'")) {
                for (String mode : List.of("READ ONLY", "READ WRITE")) {
                    inside.execute("START TRANSACTION " + mode);
                    assertThatThrownBy(() -> inside.execute(write), write)
                            .hasMessageMatching(".*(auto-?commit|read-only).*");
                    inside.execute("ROLLBACK");
                }
            }
            assertThat(shownVersion(outside)).isEqualTo(2L);

            inside.execute("START TRANSACTION READ ONLY");
            assertThat(shownVersion(inside)).isEqualTo(2L);
            outside.execute("TRAIN MODEL in_transaction TO VERSION 4");
            assertThat(inside.longValue("SELECT max(version) FROM in_transaction.weights"))
                    .isEqualTo(2);
            assertThat(shownVersion(inside)).isEqualTo(2L);
            outside.execute("DROP MODEL in_transaction");
            assertThat(inside.value("SHOW CREATE MODEL in_transaction"))
                    .asString()
                    .contains("hidden");
            outside.execute("INSERT INTO e TABLE e");
            assertThat(inside.value("EXPLAIN (FORMAT JSON) TRAIN MODEL in_transaction FOR 1 EPOCH"))
                    .asString()
                    .containsPattern("\"source_rows\":200\\b");
            inside.execute("COMMIT");
        }
    }

    private static Object shownVersion(Sql sql) {
        return sql.rows("SHOW MODELS").stream()
                .filter(row -> row.getFirst().equals("in_transaction"))
                .findFirst()
                .orElseThrow()
                .get(2);
    }
}
