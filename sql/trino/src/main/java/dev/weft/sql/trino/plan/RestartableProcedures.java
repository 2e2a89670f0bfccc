package dev.weft.sql.trino.plan;

import io.trino.execution.TableExecuteContext;
import io.trino.execution.TableExecuteContextManager;
import io.trino.spi.QueryId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Trino wants a table procedure's scan to leave exactly one note for its commit, and so fails one that was restarted. Here
 * the latest note counts. Iceberg's lists the files of a fixed snapshot.
 */
public final class RestartableProcedures extends TableExecuteContextManager {
    private final Map<QueryId, TableExecuteContext> contexts = new ConcurrentHashMap<>();

    @Override
    public void registerTableExecuteContextForQuery(QueryId query) {
        contexts.put(query, new LatestNote());
    }

    @Override
    public void unregisterTableExecuteContextForQuery(QueryId query) {
        contexts.remove(query);
    }

    @Override
    public TableExecuteContext getTableExecuteContextForQuery(QueryId query) {
        return Objects.requireNonNull(contexts.get(query), "The statement has ended");
    }

    private static final class LatestNote extends TableExecuteContext {
        private volatile List<Object> note = List.of();

        @Override
        public void setSplitsInfo(List<Object> splits) {
            note = List.copyOf(splits);
        }

        @Override
        public List<Object> getSplitsInfo() {
            return note;
        }
    }
}
