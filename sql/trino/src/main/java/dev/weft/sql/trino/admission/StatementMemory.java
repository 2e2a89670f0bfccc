package dev.weft.sql.trino.admission;

import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.sql.trino.heap.HeapGuard;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.dispatcher.DispatchManager;
import io.trino.dispatcher.QueuedStatementResource;
import io.trino.execution.QueryManager;
import io.trino.execution.QueryTracker;
import io.trino.execution.SqlQueryExecution;
import io.trino.execution.SqlTask;
import io.trino.execution.SqlTaskManager;
import io.trino.execution.TaskStateMachine;
import io.trino.server.SessionContext;
import io.trino.spi.QueryId;
import java.lang.reflect.ParameterizedType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;

/** Trino keeps a statement in several places, also one that was never started, and has no public way to let go of it. */
public final class StatementMemory {
    static final PrivateField<QueryTracker<?>> TRACKER = PrivateField.of(QueryManager.class, "queryTracker");

    private static final PrivateField<?> POSTED = PrivateField.of(QueuedStatementResource.class, "queryManager");
    private static final PrivateField<Map<QueryId, ?>> POSTED_BY_ID =
            PrivateField.of(POSTED.field().getType(), "queries");
    private static final Class<?> POSTED_STATEMENT =
            (Class<?>) ((ParameterizedType) POSTED_BY_ID.field().getGenericType()).getActualTypeArguments()[1];
    private static final PrivateField<String> POSTED_TEXT = PrivateField.of(POSTED_STATEMENT, "query");
    private static final PrivateField<SessionContext> POSTED_CONTEXT =
            PrivateField.of(POSTED_STATEMENT, "sessionContext");
    private static final PrivateField<Map<QueryId, ?>> TRACKED = PrivateField.of(QueryTracker.class, "queries");
    private static final PrivateField<Queue<?>> ENDED = PrivateField.of(QueryTracker.class, "expirationQueue");
    private static final PrivateField<?> ANALYSIS = PrivateField.of(SqlQueryExecution.class, "analysis");
    private static final PrivateField<AtomicReference<?>> PLAN = PrivateField.of(SqlQueryExecution.class, "queryPlan");
    private static final PrivateField<TaskStateMachine> TASK_STATE = PrivateField.of(SqlTask.class, "taskStateMachine");
    private static final PrivateField<List<?>> LISTENERS =
            PrivateField.of(TaskStateMachine.class, "sourceTaskFailureListeners");

    private final Provider<QueryManager> queries;
    private final Provider<SqlTaskManager> tasks;

    private final Provider<DispatchManager> dispatcher;
    private final Provider<QueuedStatementResource> posted;

    @Inject
    StatementMemory(
            Provider<QueryManager> queries,
            Provider<SqlTaskManager> tasks,
            Provider<DispatchManager> dispatcher,
            Provider<QueuedStatementResource> posted,
            HeapGuard heap) {
        this.dispatcher = dispatcher;
        this.posted = posted;
        this.tasks = tasks;
        this.queries = queries;
        heap.beforeStopping(this::clearAllEnded);
    }

    /** A short text can have a large plan, since its constants are computed into it. */
    private void clearAllEnded() {
        TRACKER.get(queries.get()).getAllQueries().stream()
                .filter(query -> query.isDone())
                .forEach(query -> clear(query.getQueryId()));
    }

    public record Posted(String text, SessionContext context) {}

    /** A statement as Trino has understood its request. */
    public Optional<Posted> posted(QueryId id) {
        return Optional.ofNullable(POSTED_BY_ID.get(POSTED.get(posted.get())).get(id))
                .map(found -> new Posted(POSTED_TEXT.get(found), POSTED_CONTEXT.get(found)));
    }

    public boolean isKept(QueryId id) {
        return dispatcher.get().getQueryTracker().hasQuery(id);
    }

    /**
     * Lets go of a statement that has ended, or was never started. A client that asks about it later is told that it is
     * unknown.
     */
    public void forget(QueryId id) {
        POSTED_BY_ID.get(POSTED.get(posted.get())).remove(id);
        for (QueryTracker<?> tracker : List.of(dispatcher.get().getQueryTracker(), TRACKER.get(queries.get()))) {
            Optional.ofNullable(TRACKED.get(tracker).remove(id)).ifPresent(ENDED.get(tracker)::remove);
        }
    }

    /**
     * Frees the plans of a query that has ended. Its text, outcome and figures stay. Returns false if its last reports
     * are still to come.
     */
    boolean clear(QueryId id) {
        if (TRACKER.get(queries.get()).tryGetQuery(id).orElse(null) instanceof SqlQueryExecution execution) {
            if (!execution.getQueryInfo().isFinalQueryInfo()) {
                return false;
            }
            execution.pruneInfo();
            ANALYSIS.set(execution, null);
            PLAN.get(execution).set(null);
            detachTasks(id);
        }
        return true;
    }

    /** The gateway's own tasks are kept for a minute, and the query's scheduler, with all its plans, listens to them. */
    private void detachTasks(QueryId id) {
        for (SqlTask task : tasks.get().getAllTasks()) {
            if (task.getTaskId().queryId().equals(id)) {
                TaskStateMachine state = TASK_STATE.get(task);
                synchronized (state) {
                    LISTENERS.get(state).clear();
                }
            }
        }
    }
}
