package dev.weft.sql.engine.admission;

import com.google.inject.Inject;
import com.google.inject.Provider;
import io.trino.execution.QueryManager;
import io.trino.execution.QueryTracker;
import io.trino.execution.SqlQueryExecution;
import io.trino.spi.QueryId;
import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicReference;

/** Trino keeps the analysis and the plan of its last hundred queries, and has no public way to let go of them. */
public final class Remains {
    private static final Field TRACKER = field(QueryManager.class, "queryTracker");
    private static final Field ANALYSIS = field(SqlQueryExecution.class, "analysis");
    private static final Field PLAN = field(SqlQueryExecution.class, "queryPlan");

    private final Provider<QueryManager> queries;

    @Inject
    Remains(Provider<QueryManager> queries) {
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
            }
            return true;
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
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
