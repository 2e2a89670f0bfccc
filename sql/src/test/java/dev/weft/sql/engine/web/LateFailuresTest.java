package dev.weft.sql.engine.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.sql.connector.scope.Outcomes;
import io.trino.client.QueryError;
import io.trino.client.QueryResults;
import io.trino.client.StatementStats;
import java.net.URI;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LateFailuresTest {
    private static final String QUERY = "query";

    private final Outcomes outcomes = new Outcomes();

    @ParameterizedTest
    @ValueSource(strings = {"NODE_FAILED", "CLUSTER_OUT_OF_MEMORY"})
    void aWriteThatHasBegunToCommitIsNotToBeSentAgain(String error) {
        outcomes.beginCommit(QUERY);

        assertThat(toldAfter(error)).isEqualTo("OUTCOME_UNKNOWN");
    }

    @Test
    void aWriteThatIsToBeSentAgainCannotCommit() {
        assertThat(toldAfter("NODE_FAILED")).isEqualTo("NODE_FAILED");

        assertThatThrownBy(() -> outcomes.beginCommit(QUERY)).hasMessage("The statement has ended");
        assertThat(toldAfter("NODE_FAILED")).isEqualTo("NODE_FAILED");
    }

    @Test
    void aCommitThatFailsSpeaksForItself() {
        outcomes.beginCommit(QUERY);

        assertThat(toldAfter("TRANSACTION_CONFLICT")).isEqualTo("TRANSACTION_CONFLICT");
    }

    private String toldAfter(String error) {
        StatementStats stats = StatementStats.builder()
                .setState("FAILED")
                .setProgressPercentage(OptionalDouble.empty())
                .setRunningPercentage(OptionalDouble.empty())
                .build();
        var failed = new QueryResults(
                QUERY,
                URI.create("http://gateway"),
                null,
                null,
                null,
                null,
                stats,
                new QueryError("It can be retried", null, 0, error, "EXTERNAL", null, null),
                List.of(),
                "INSERT",
                OptionalLong.empty());
        return new LateFailures(outcomes).corrected(failed).getError().getErrorName();
    }
}
