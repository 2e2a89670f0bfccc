package dev.weft.sql.engine.admission;

import com.google.inject.Inject;
import com.google.inject.Provider;
import io.trino.execution.QueryManager;
import io.trino.execution.QueryTracker;
import io.trino.execution.SqlQueryExecution;
import io.trino.execution.SqlTask;
import io.trino.execution.SqlTaskManager;
import io.trino.execution.TaskStateMachine;
import io.trino.spi.QueryId;
import java.lang.reflect.Field;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** Trino keeps the analysis and the plan of its last hundred queries, and has no public way to let go of them. */
public final class Remains {
    private static final Field TRACKER = field(QueryManager.class, "queryTracker");
    private static final Field ANALYSIS = field(SqlQueryExecution.class, "analysis");
    private static final Field PLAN = field(SqlQueryExecution.class, "queryPlan");
    private static final Field TASK_STATE = field(SqlTask.class, "taskStateMachine");
    private static final Field LISTENERS = field(TaskStateMachine.class, "sourceTaskFailureListeners");

    private final Provider<QueryManager> queries;
    private final Provider<SqlTaskManager> tasks;

    @Inject
    Remains(Provider<QueryManager> queries, Provider<SqlTaskManager> tasks) {
        this.tasks = tasks;
        this.queries = queries;
    }

    /** For a query that has ended. Its text, outcome and figures stay. Returns false if its last reports are still to come. */
    boolean clear(QueryId id) {
        try {
            var tracker = (QueryTracker<?>) TRACKER.get(queries.get());
            if (tracker.tryGetQuery(id).orElse(null) instanceof SqlQueryExecution execution) {
                if (!execution.getQueryInfo().isFinalQueryInfo()) {
                    return false;
                }
                execution.pruneInfo();
                ANALYSIS.set(execution, null);
                ((AtomicReference<?>) PLAN.get(execution)).set(null);
                detachTasks(id);
            }
            return true;
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The gateway's own tasks are kept for a minute, and the query's scheduler, with all its plans, listens to them. */
    private void detachTasks(QueryId id) throws IllegalAccessException {
        for (SqlTask task : tasks.get().getAllTasks()) {
            if (task.getTaskId().queryId().equals(id)) {
                Object state = TASK_STATE.get(task);
                synchronized (state) {
                    ((List<?>) LISTENERS.get(state)).clear();
                }
            }
        }
    }

    private static Field field(Class<?> owner, String name) {
        try {
            Field field = owner.getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (NoSuchFieldException e) {
            throw new IllegalStateException("This version of Trino is not supported", e);
        }
    }
}
