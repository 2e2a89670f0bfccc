package dev.weft.acceptance.analysts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import io.trino.jdbc.TrinoResultSet;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import org.junit.jupiter.api.Test;

final class SilentClientsTest {
    private static final int LIMIT_SECONDS = 6;
    private static final int ROWS = 100_000;
    private static final String LARGE =
            "SELECT rpad(CAST(n AS varchar), 500, 'x') FROM TABLE(sequence(1, %d)) t(n)".formatted(ROWS);

    @Test
    void aStatementIsDroppedForItsClientsSilenceButNotForItsGatewaysOwn() throws SQLException {
        String limits = "-Dweft.trino.query.client.timeout=%ds -Dweft.trino.task.client.timeout=%1$ds";
        try (LocalCluster cluster = LocalCluster.of(1)
                        .javaOptions(limits.formatted(LIMIT_SECONDS))
                        .start();
                Sql sql = cluster.connect()) {
            ResultSet heldUp = begin(sql);
            cluster.node(0).pause();
            Instant overdue = Instant.now().plusSeconds(LIMIT_SECONDS + 1);
            Await.until("the limit has passed", () -> Instant.now().isAfter(overdue));
            cluster.node(0).resume();
            assertThat(1 + countTheRest(heldUp)).isEqualTo(ROWS);

            ResultSet left = begin(sql);
            String failed = "SELECT count(*) FROM system.runtime.queries WHERE query_id = '%s' AND state = 'FAILED'"
                    .formatted(left.unwrap(TrinoResultSet.class).getQueryId());
            Await.until("it is dropped", () -> sql.longValue(failed) == 1);
            assertThatThrownBy(() -> countTheRest(left)).hasMessageContainingAll("stopped asking", "can be retried");
        }
    }

    private static ResultSet begin(Sql sql) throws SQLException {
        ResultSet result = sql.connection().createStatement().executeQuery(LARGE);
        assertThat(result.next()).isTrue();
        return result;
    }

    private static int countTheRest(ResultSet result) throws SQLException {
        int rows = 0;
        while (result.next()) {
            rows++;
        }
        return rows;
    }
}
