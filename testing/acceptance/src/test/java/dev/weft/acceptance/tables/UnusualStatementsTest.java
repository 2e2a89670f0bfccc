package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import org.junit.jupiter.api.Test;

/** A statement gets its answer, or an error that says what is wrong with it. */
final class UnusualStatementsTest {
    @Test
    void aViewOfDistinctRowsOutlastsANewColumn() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("distinct_star")) {
            sql.execute("CREATE TABLE t AS SELECT * FROM (VALUES 1, 1, 2) t(x)");
            sql.execute("CREATE VIEW v AS SELECT DISTINCT * FROM t");
            sql.execute("ALTER TABLE t ADD COLUMN y integer");

            assertThat(sql.longValue("SELECT count(*) FROM v")).isEqualTo(2);
        }
    }
}
