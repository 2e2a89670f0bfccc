package dev.weft.sql.trino.plan;

import io.trino.execution.TableExecuteContextManager;
import io.trino.spi.QueryId;
import java.util.List;

/**
 * Trino wants a table procedure's scan to leave a note for its commit, and refuses a second note, as after a restart. Our
 * one procedure needs none, so an empty one is left here, once, and none by the scan.
 */
public final class RestartableProcedures extends TableExecuteContextManager {
    @Override
    public void registerTableExecuteContextForQuery(QueryId query) {
        super.registerTableExecuteContextForQuery(query);
        getTableExecuteContextForQuery(query).setSplitsInfo(List.of());
    }
}
