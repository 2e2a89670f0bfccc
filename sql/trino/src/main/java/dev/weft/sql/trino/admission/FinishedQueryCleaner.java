package dev.weft.sql.trino.admission;

import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.execution.QueryManager;
import io.trino.execution.QueryTracker;
import io.trino.execution.SqlQueryExecution;
import io.trino.execution.SqlTask;
import io.trino.execution.SqlTaskManager;
import io.trino.execution.TaskStateMachine;
import io.trino.spi.QueryId;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** Trino keeps the analysis and the plan of its last hundred queries, and has no public way to let go of them. */
public final class FinishedQueryCleaner {
    static final PrivateField<QueryTracker<?>> TRACKER = PrivateField.of(QueryManager.class, "queryTracker");
    private static final PrivateField<?> ANALYSIS = PrivateField.of(SqlQueryExecution.class, "analysis");
    private static final PrivateField<AtomicReference<?>> PLAN = PrivateField.of(SqlQueryExecution.class, "queryPlan");
    private static final PrivateField<TaskStateMachine> TASK_STATE = PrivateField.of(SqlTask.class, "taskStateMachine");
    private static final PrivateField<List<?>> LISTENERS =
            PrivateField.of(TaskStateMachine.class, "sourceTaskFailureListeners");

    private final Provider<QueryManager> queries;
    private final Provider<SqlTaskManager> tasks;

    @Inject
    FinishedQueryCleaner(Provider<QueryManager> queries, Provider<SqlTaskManager> tasks) {
        this.tasks = tasks;
        this.queries = queries;
    }

    /** For a query that has ended. Its text, outcome and figures stay. Returns false if its last reports are still to come. */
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
