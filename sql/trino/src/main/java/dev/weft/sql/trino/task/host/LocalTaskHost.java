package dev.weft.sql.trino.task.host;

import com.google.common.base.Throwables;
import com.google.inject.Inject;
import com.google.inject.Provider;
import com.google.inject.Singleton;
import dev.weft.sql.trino.admission.QueryOrigin;
import dev.weft.sql.trino.admission.TokenBucketQuota;
import io.airlift.units.DataSize;
import io.trino.Session;
import io.trino.execution.SqlTaskManager;
import io.trino.execution.SqlTaskManager.SqlTaskWithResults;
import io.trino.execution.TaskId;
import io.trino.execution.TaskInfo;
import io.trino.execution.TaskStatus;
import io.trino.execution.buffer.BufferResult;
import io.trino.execution.buffer.PipelinedOutputBuffers.OutputBufferId;
import io.trino.metadata.SessionPropertyManager;
import io.trino.server.TaskUpdateRequest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** This node's own tasks. */
@Singleton
final class LocalTaskHost implements TaskHost {
    private static final long WAIT_MILLIS = 1000;

    private final Provider<SqlTaskManager> tasks;
    private final SessionPropertyManager properties;
    private final PlanningThreads heavy;
    private final TokenBucketQuota quota;

    @Inject
    LocalTaskHost(
            Provider<SqlTaskManager> tasks,
            SessionPropertyManager properties,
            PlanningThreads heavy,
            TokenBucketQuota quota) {
        this.quota = quota;
        this.tasks = tasks;
        this.properties = properties;
        this.heavy = heavy;
    }

    @Override
    public TaskStatus update(TaskId task, TaskUpdateRequest update) {
        return heavy.get(task, () -> {
            Session session =
                    update.session().toSession(properties, update.extraCredentials(), update.exchangeEncryptionKey());
            if (QueryOrigin.isSystem(session)) {
                heavy.exempt(task);
            } else {
                heavy.holdToQuota();
            }
            return tasks.get()
                    .updateTask(
                            session,
                            task,
                            update.stageSpan(),
                            update.fragment(),
                            update.tableCredentials(),
                            update.splitAssignments(),
                            update.outputIds(),
                            update.dynamicFilterDomains(),
                            update.speculative())
                    .taskStatus();
        });
    }

    @Override
    public Report watch(TaskId task, Seen seen) {
        awaitChange(task, seen);
        return heavy.get(task, () -> report(task, seen));
    }

    void awaitChange(TaskId task, Seen seen) {
        awaitBriefly(tasks.get().getTaskStatus(task, seen.statusVersion()));
    }

    Report report(TaskId task, Seen seen) {
        TaskStatus glance = tasks.get().getTaskStatus(task);
        Optional<TaskInfo> info =
                seen.full() || glance.state().isDone() ? Optional.of(tasks.get().getTaskInfo(task)) : Optional.empty();
        TaskStatus status = info.map(TaskInfo::taskStatus).orElse(glance);
        return new Report(
                status,
                info.map(whole -> seen.summary() ? whole.summarize() : whole),
                status.dynamicFiltersVersion() > seen.filtersVersion()
                        ? Optional.of(tasks.get().acknowledgeAndGetNewDynamicFilterDomains(task, seen.filtersVersion()))
                        : Optional.empty(),
                quota.recoveryNanos());
    }

    @Override
    public void end(TaskId task, Ending ending) {
        heavy.get(
                task,
                () -> ending.failure()
                        .map(failure -> tasks.get().failTask(task, failure.toException()))
                        .orElseGet(() -> ending.clean()
                                ? tasks.get().cancelTask(task)
                                : tasks.get().abortTask(task)));
    }

    @Override
    public Output read(TaskId task, Cursor cursor) {
        SqlTaskWithResults source = tasks.get()
                .getTaskResults(
                        task, new OutputBufferId(cursor.buffer()), cursor.token(), DataSize.ofBytes(cursor.bytesMax()));
        BufferResult result = awaitBriefly(source.getResultsFuture())
                .orElseGet(() -> BufferResult.emptyResults(source.getTaskInstanceId(), cursor.token(), false));
        source.recordHeartbeat();
        // The state is read only now, so that the buffer of a task that has just failed is never taken for complete.
        boolean failed = source.isTaskFailedOrFailing();
        Output output = new Output(
                new Progress(
                        result.taskInstanceId(),
                        result.token(),
                        result.nextToken(),
                        result.bufferComplete(),
                        failed,
                        false),
                result.serializedPages());
        return output.bytes() <= cursor.allowedBytes()
                ? output
                : new Output(
                        new Progress(result.taskInstanceId(), result.token(), result.token(), false, failed, true),
                        List.of());
    }

    @Override
    public void release(TaskId task, int buffer) {
        heavy.get(task, () -> tasks.get().destroyTaskResults(task, new OutputBufferId(buffer)));
    }

    private static <T> Optional<T> awaitBriefly(Future<T> future) {
        try {
            return Optional.of(future.get(WAIT_MILLIS, TimeUnit.MILLISECONDS));
        } catch (TimeoutException | CancellationException _) {
            future.cancel(false);
            return Optional.empty();
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(e.getCause());
            throw new IllegalStateException(e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The node is stopping");
        }
    }
}
