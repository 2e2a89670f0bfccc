package dev.weft.sql.trino.task.placed;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.SettableFuture;
import dev.weft.sql.tables.catalog.WeftError;
import io.trino.execution.ExecutionFailureInfo;
import io.trino.execution.StateMachine;
import io.trino.execution.StateMachine.StateChangeListener;
import io.trino.execution.TaskInfo;
import io.trino.execution.TaskState;
import io.trino.execution.TaskStatus;
import io.trino.util.Failures;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** What the gateway has seen of a task. News can arrive out of order, but this never goes back, and an end is final. */
final class TaskStatusTracker {
    private final Executor listeners;
    private final Consumer<ExecutionFailureInfo> onFailure;
    private final StateMachine<TaskStatus> status;
    private final SettableFuture<TaskInfo> last = SettableFuture.create();
    private volatile TaskInfo info;

    /** @param onFailure hears of a failure before any listener, and so before the statement is restarted */
    TaskStatusTracker(TaskInfo initial, Executor listeners, Consumer<ExecutionFailureInfo> onFailure) {
        this.onFailure = onFailure;
        this.listeners = listeners;
        this.status = new StateMachine<>("task " + initial.taskStatus().taskId(), listeners, initial.taskStatus());
        this.info = initial;
    }

    TaskStatus status() {
        return status.get();
    }

    TaskInfo info() {
        return info;
    }

    /** Whether the last report is in. A query ends only when that holds for all its tasks. */
    boolean isOver() {
        return last.isDone();
    }

    synchronized void saw(TaskStatus news) {
        long instance = status().taskInstanceId();
        if (instance != 0 && instance != news.taskInstanceId()) {
            lose(lost());
        } else if (news.state().isDone() || news.version() >= status().version()) {
            advanceTo(news);
        }
    }

    synchronized void saw(TaskInfo news) {
        saw(news.taskStatus());
        if (!isOver()) {
            info = news.withTaskStatus(status());
            if (news.taskStatus().state().isDone()) {
                last.set(info);
            }
        }
    }

    /** Records that nothing more will be heard of the task. One that was seen to end keeps that ending. */
    synchronized void lose(Throwable cause) {
        TaskStatus known = status();
        // A task that was already failing knows the cause better than we do.
        List<ExecutionFailureInfo> failures =
                known.failures().isEmpty() ? List.of(Failures.toFailure(cause)) : known.failures();
        advanceTo(TaskStatus.failWith(known, TaskState.FAILED, failures));
        if (!isOver()) {
            info = info.withTaskStatus(status());
            last.set(info);
        }
    }

    void onStatus(StateChangeListener<TaskStatus> listener) {
        status.addStateChangeListener(listener);
    }

    void onLastReport(StateChangeListener<TaskInfo> listener) {
        last.addListener(() -> listener.stateChanged(Futures.getUnchecked(last)), listeners);
    }

    private void advanceTo(TaskStatus news) {
        if (!status().state().isDone()) {
            news.failures().forEach(onFailure);
            status.set(news);
        }
    }

    private Throwable lost() {
        return WeftError.NODE_FAILED.because(
                "Node %s lost its part of the work; the statement can be retried"
                        .formatted(status().self().getAuthority()),
                null);
    }
}
