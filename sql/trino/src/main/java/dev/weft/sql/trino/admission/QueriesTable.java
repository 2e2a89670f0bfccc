package dev.weft.sql.trino.admission;

import com.google.common.collect.Lists;
import com.google.inject.Inject;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.sql.tables.connector.scope.WriteOutcomes;
import dev.weft.sql.trino.guard.ListenerSettings;
import io.trino.connector.system.QuerySystemTable;
import io.trino.dispatcher.DispatchManager;
import io.trino.execution.QueryState;
import io.trino.security.AccessControl;
import io.trino.spi.QueryId;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.InMemoryRecordSet;
import io.trino.spi.connector.RecordCursor;
import io.trino.spi.predicate.TupleDomain;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * {@code system.runtime.queries}. The engine fails a statement that is cancelled or left, even if its write has been committed, so this
 * asks {@link WriteOutcomes}, as the audit log does. Where passwords are asked, Trino shows users all the statements that bear their
 * name, and this leaves out those of a dropped user who had it before.
 */
public final class QueriesTable extends QuerySystemTable {
    private static final List<String> COLUMNS = Lists.transform(QUERY_TABLE.getColumns(), ColumnMetadata::getName);
    private static final int QUERY_ID = COLUMNS.indexOf("query_id");
    private static final int STATE = COLUMNS.indexOf("state");
    private static final int ERROR_TYPE = COLUMNS.indexOf("error_type");
    private static final int ERROR_CODE = COLUMNS.indexOf("error_code");

    private final AdmittingDispatcher dispatcher;
    private final WriteOutcomes writes;
    private final boolean passwords;

    @Inject
    QueriesTable(
            DispatchManager dispatcher, AccessControl accessControl, WriteOutcomes writes, ListenerSettings listener) {
        super(Optional.of(dispatcher), accessControl);
        this.dispatcher = (AdmittingDispatcher) dispatcher;
        this.writes = writes;
        this.passwords = listener.passwords();
    }

    @Override
    public RecordCursor cursor(
            ConnectorTransactionHandle transaction, ConnectorSession session, TupleDomain<Integer> constraint) {
        InMemoryRecordSet.Builder shown = InMemoryRecordSet.builder(QUERY_TABLE);
        try (RecordCursor rows = super.cursor(transaction, session, constraint)) {
            Predicate<QueryId> isEarlier = passwords ? dispatcher.ofANamesake(session.getUser()) : _ -> false;
            while (rows.advanceNextPosition()) {
                String id = rows.getSlice(QUERY_ID).toStringUtf8();
                if (!isEarlier.test(new QueryId(id))) {
                    shown.addRow(withOutcome(id, rows));
                }
            }
        }
        return shown.build().cursor();
    }

    private @Nullable Object[] withOutcome(String id, RecordCursor rows) {
        @Nullable Object[] row = new Object[COLUMNS.size()];
        for (int column = 0; column < row.length; column++) {
            if (!rows.isNull(column)) {
                row[column] = rows.getObject(column);
            }
        }
        if (!rows.isNull(ERROR_CODE)
                && !writes.isOwnError(id, rows.getSlice(ERROR_CODE).toStringUtf8())) {
            switch (writes.ruleOutCommit(id)) {
                case COMMITTED -> {
                    row[STATE] = QueryState.FINISHED.name();
                    row[ERROR_TYPE] = null;
                    row[ERROR_CODE] = null;
                }
                case UNKNOWN -> {
                    row[ERROR_TYPE] =
                            WeftError.OUTCOME_UNKNOWN.toErrorCode().getType().name();
                    row[ERROR_CODE] = WeftError.OUTCOME_UNKNOWN.name();
                }
                case NOTHING -> {}
            }
        }
        return row;
    }
}
