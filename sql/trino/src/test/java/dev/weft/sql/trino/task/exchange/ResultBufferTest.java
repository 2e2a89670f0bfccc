package dev.weft.sql.trino.task.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.execution.StageId;
import io.trino.execution.TaskId;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

final class ResultBufferTest {
    private static final TaskId FIRST = task(0, 0);
    private static final TaskId SECOND = task(1, 0);
    private static final TaskId RESTARTED = task(0, 1);

    private final ResultBuffer buffer = new ResultBuffer(Runnable::run, 1000);

    @Test
    void aRestartReplacesThePagesOfTasksThatHadFinished() {
        buffer.addTask(FIRST);
        buffer.addTask(SECOND);
        buffer.addPages(FIRST, page("old"));
        buffer.taskFinished(FIRST);
        assertThat(buffer.pollPage()).isNull();

        buffer.addTask(RESTARTED);
        buffer.addPages(SECOND, page("late"));
        buffer.taskFailed(SECOND, new IllegalStateException("gone"));
        buffer.addPages(RESTARTED, page("new"));
        buffer.taskFinished(RESTARTED);
        Future<?> blocked = buffer.isBlocked();
        assertThat(blocked).isNotDone();
        buffer.noMoreTasks();

        assertThat(blocked).isDone();
        assertThat(buffer.pollPage().toStringUtf8()).isEqualTo("new");
        assertThat(buffer.isFinished()).isTrue();
    }

    @Test
    void aRestartAfterStreamingBeganIsAnError() {
        buffer.addTask(FIRST);
        buffer.addPages(FIRST, page("x".repeat(1000)));
        assertThat(buffer.getRemainingCapacityInBytes()).isZero();
        assertThat(buffer.pollPage()).isNotNull();

        buffer.addTask(RESTARTED);
        buffer.taskFinished(RESTARTED);
        buffer.noMoreTasks();

        assertThat(buffer.isFinished()).isFalse();
        assertThatThrownBy(buffer::pollPage).hasMessageContaining("can be retried");
    }

    @Test
    void pagesThatCouldNotBeFetchedNeverPassForAShorterResult() {
        buffer.addTask(FIRST);
        buffer.taskFailed(FIRST, new IllegalStateException("cut off"));
        assertThat(buffer.isFailed()).as("while a restart may still come").isFalse();

        buffer.noMoreTasks();

        assertThat(buffer.isFinished()).isFalse();
        assertThatThrownBy(buffer::pollPage).hasMessage("cut off");
    }

    private static TaskId task(int partition, int attempt) {
        return new TaskId(new StageId("query", 0), partition, attempt);
    }

    private static List<Slice> page(String text) {
        return List.of(Slices.utf8Slice(text));
    }
}
