package dev.weft.sql.trino.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.sql.tables.connector.scope.WriteOutcomes;
import io.trino.client.QueryError;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RetryAdviceTest {
    private static final String QUERY = "query";

    private final WriteOutcomes outcomes = new WriteOutcomes();
    private final RetryAdvice advice = new RetryAdvice(outcomes);

    @ParameterizedTest
    @ValueSource(strings = {"NODE_FAILED", "CLUSTER_OUT_OF_MEMORY", "REMOTE_HOST_GONE"})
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

    @Test
    void trinosOwnErrorGetsAdviceOnce() {
        QueryError advised = advice.advised(QUERY, error("NO_NODES_AVAILABLE"));

        assertThat(advised.getMessage()).isEqualTo("It failed; the statement can be retried");
        assertThat(advice.advised(QUERY, advised)).isSameAs(advised);
    }

    private String toldAfter(String error) {
        return advice.advised(QUERY, error(error)).getErrorName();
    }

    private static QueryError error(String name) {
        return new QueryError("It failed", null, 0, name, "EXTERNAL", null, null);
    }
}
