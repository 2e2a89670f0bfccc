package dev.weft.sql.trino.web;

import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.connector.scope.AttachedCommits;
import dev.weft.sql.tables.connector.scope.WriteOutcomes;
import dev.weft.testkit.MemoryCluster;
import io.trino.client.FailureInfo;
import io.trino.client.QueryError;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorSession;
import io.trino.util.Failures;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RetryAdviceTest {
    private static final String QUERY = "query";
    private static final ConnectorSession SESSION = Reflection.newProxy(ConnectorSession.class, (_, _, _) -> QUERY);

    private final Catalog catalog = new MemoryCluster().addNode().catalog();
    private final WriteOutcomes outcomes =
            new WriteOutcomes(catalog, new AttachedCommits(catalog, "unused", Clock.SYSTEM), () -> 0);
    private final RetryAdvice advice = new RetryAdvice(outcomes);

    RetryAdviceTest() {
        outcomes.replied(QUERY, "next");
        outcomes.asked(QUERY, "next");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NODE_FAILED",
                "CLUSTER_OUT_OF_MEMORY",
                "REMOTE_HOST_GONE",
                "USER_CANCELED",
                "ADMINISTRATIVELY_KILLED",
                "EXCEEDED_TIME_LIMIT",
                "ABANDONED_QUERY",
                "GENERIC_INTERNAL_ERROR"
            })
    void aWriteThatHasBegunToCommitIsNotToBeSentAgain(String error) {
        write();

        assertThat(toldAfter(error)).isEqualTo("OUTCOME_UNKNOWN");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NODE_FAILED", "ADMINISTRATIVELY_KILLED"})
    void aWriteThatIsToBeSentAgainCannotCommit(String error) {
        assertThat(toldAfter(error)).isEqualTo(error);

        assertThatThrownBy(this::write).hasMessage("The statement has ended");
        assertThat(catalog.snapshot().get("row")).isEmpty();
        assertThat(toldAfter(error)).isEqualTo(error);
    }

    @Test
    void aCommitThatFailsSpeaksForItself() {
        assertThatThrownBy(() -> outcomes.witnessing(
                SESSION,
                () -> catalog.update(snapshot -> Transaction.on(snapshot)
                        .requirePresent("absent")
                        .put("row", 1)
                        .build())));

        assertThat(toldAfter("TRANSACTION_CONFLICT")).isEqualTo("TRANSACTION_CONFLICT");
    }

    @Test
    void aCommandThatFailsAfterItsCommitSpeaksForItself() {
        assertThatThrownBy(() -> outcomes.witnessing(SESSION, () -> {
            write();
            throw new TrinoException(GENERIC_USER_ERROR, "The job failed");
        }));

        assertThat(toldAfter("GENERIC_USER_ERROR")).isEqualTo("GENERIC_USER_ERROR");
    }

    @Test
    void trinosOwnErrorGetsAdviceOnce() {
        QueryError advised = advice.advised(QUERY, error("NO_NODES_AVAILABLE"));

        assertThat(advised.getMessage()).isEqualTo("It failed; the statement can be retried");
        assertThat(advice.advised(QUERY, advised)).isSameAs(advised);
    }

    @Test
    void soDoTheFailuresOfANodeThatIsStopping() {
        ExecutorService ended = Executors.newScheduledThreadPool(1);
        ended.close();
        FailureInfo failure = Failures.toFailure(catchThrowable(() -> ended.execute(() -> {})))
                .toFailureInfo();
        var internal = new QueryError(
                failure.getMessage(), null, 0, "GENERIC_INTERNAL_ERROR", "INTERNAL_ERROR", null, failure);

        assertThat(advice.advised(QUERY, internal).getMessage())
                .isEqualTo("A node is stopping; the statement can be retried");
        assertThat(advice.advised(QUERY, error("SERVER_SHUTTING_DOWN")).getMessage())
                .endsWith("can be retried");
    }

    private void write() {
        outcomes.witnessing(
                SESSION,
                () -> catalog.update(
                        snapshot -> Transaction.on(snapshot).put("row", 1).build()));
    }

    private String toldAfter(String error) {
        return advice.advised(QUERY, error(error)).getErrorName();
    }

    private static QueryError error(String name) {
        return new QueryError("It failed", null, 0, name, "EXTERNAL", null, null);
    }
}
