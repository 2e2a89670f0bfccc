package dev.weft.acceptance.analysts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import org.junit.jupiter.api.Test;

/** The node spills whenever it can, so that small partitions stand for large ones. */
final class SpilledWindowsTest {
    private static final String PEAKS = """
            (SELECT *, max(place) OVER (PARTITION BY account) peak FROM (
                SELECT *, rank() OVER (PARTITION BY account ORDER BY %s) place FROM payments))""";

    @Test
    void whatFollowsASpilledWindowFindsTheOrderOfItsInput() {
        try (LocalCluster cluster = LocalCluster.of(1)
                        .javaOptions("-Dweft.trino.memory-revoking-threshold=0 -Dweft.trino.memory-revoking-target=0")
                        .start();
                Sql sql = cluster.connect()) {
            sql.execute("""
                    CREATE TABLE payments AS SELECT n / 50000 account, n t, n / 1000 day, lpad(CAST(n AS varchar), 200, 'x') note
                    FROM TABLE(sequence(0, 99999)) AS numbers(n)""");

            assertThat(sql.column("""
                            SELECT count_if(t - earlier <> 1 OR length(note) <> 200) FROM (
                                SELECT t, note, lag(t + 0 * peak) OVER (PARTITION BY account ORDER BY t) earlier FROM %s)""".formatted(PEAKS.formatted("t")))).containsExactly(0L);
            assertThat(sql.column("""
                            SELECT count_if(most > 0) FROM (
                                SELECT max(length(note) + peak) most FROM %s GROUP BY account, day)""".formatted(PEAKS.formatted("day")))).containsExactly(100L);
        }
    }
}
