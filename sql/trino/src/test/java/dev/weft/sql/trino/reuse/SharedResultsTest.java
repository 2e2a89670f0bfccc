package dev.weft.sql.trino.reuse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.airlift.slice.Slices;
import io.trino.dispatcher.DispatchQuery;
import io.trino.execution.QueryState;
import io.trino.execution.StateMachine.StateChangeListener;
import io.trino.execution.TaskId;
import io.trino.spi.block.BlockEncodingSerde;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SharedResultsTest {
    private static final SharedResultHandle RESULT = new SharedResultHandle(0);
    private static final TaskId ONE = TaskId.valueOf("shared.1.0.0");
    private static final TaskId OTHER = TaskId.valueOf("shared.2.0.0");
    private static final TaskId ONE_AGAIN = TaskId.valueOf("shared.1.0.1");

    private final AtomicLong bytesOnDisk = new AtomicLong();
    private final List<StateChangeListener<QueryState>> listeners = new ArrayList<>();
    private final SharedResults results;

    @SuppressWarnings("unchecked")
    SharedResultsTest(@TempDir Path folder) {
        results = new SharedResults(
                folder, bytesOnDisk::addAndGet, Reflection.newProxy(BlockEncodingSerde.class, (_, _, _) -> null));
        results.expect(Reflection.newProxy(DispatchQuery.class, (_, _, arguments) -> {
            if (arguments != null && arguments.length > 0) {
                listeners.add((StateChangeListener<QueryState>) arguments[0]);
            }
            return ONE.queryId();
        }));
    }

    @AfterEach
    void endStatement() {
        listeners.forEach(listener -> listener.stateChanged(QueryState.FINISHED));
    }

    @Test
    void theFirstUseToFinishWinsUntilTheStatementIsRestarted() {
        PageSpool first = results.newSpool();

        assertThat(results.offer(ONE, RESULT, first)).isTrue();
        assertThat(results.offer(OTHER, RESULT, results.newSpool())).isFalse();
        assertThat(results.winner(OTHER, RESULT)).containsSame(first);
        assertThat(results.winner(ONE_AGAIN, RESULT)).isEmpty();
    }

    @Test
    void aUseWhoseStageWasCancelledCannotWin() {
        CancelledStages.note(ONE.stageId(), ONE.attemptId());

        assertThat(results.offer(ONE, RESULT, results.newSpool())).isFalse();
        assertThat(results.offer(OTHER, RESULT, results.newSpool())).isTrue();
        assertThat(results.offer(ONE_AGAIN, RESULT, results.newSpool())).isTrue();
    }

    @Test
    void rowsOnTheDiskCanBeReadAgainAndAreFreedWithTheStatement() {
        PageSpool spool = results.newSpool();
        var large = Slices.utf8Slice("x".repeat(PageSpool.MEMORY_BYTES));
        spool.add(Slices.utf8Slice("first"));
        spool.add(large);
        results.offer(ONE, RESULT, spool);

        assertThat(List.of(spool.page(1), spool.page(1))).containsOnly(large);
        assertThat(bytesOnDisk).hasValue(large.length());
        endStatement();
        assertThat(bytesOnDisk).hasValue(0);
        assertThatThrownBy(() -> results.winner(ONE, RESULT)).hasMessageContaining("has ended");
    }
}
