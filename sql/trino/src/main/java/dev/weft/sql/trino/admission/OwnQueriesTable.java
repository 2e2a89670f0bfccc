package dev.weft.sql.trino.admission;

import com.google.common.reflect.Reflection;
import com.google.inject.Inject;
import dev.weft.sql.spi.Overlay;
import io.trino.connector.system.QuerySystemTable;
import io.trino.dispatcher.DispatchManager;
import io.trino.security.AccessControl;
import io.trino.spi.QueryId;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.RecordCursor;
import io.trino.spi.predicate.TupleDomain;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * {@code system.runtime.queries} where passwords are asked. Trino shows users all the statements that bear their name,
 * and this leaves out those of a dropped user who had it before.
 */
public final class OwnQueriesTable extends QuerySystemTable {
    private static final int QUERY_ID_COLUMN = 0;

    private final AdmittingDispatcher dispatcher;

    @Inject
    OwnQueriesTable(DispatchManager dispatcher, AccessControl accessControl) {
        super(Optional.of(dispatcher), accessControl);
        this.dispatcher = (AdmittingDispatcher) dispatcher;
    }

    @Override
    public RecordCursor cursor(
            ConnectorTransactionHandle transaction, ConnectorSession session, TupleDomain<Integer> constraint) {
        RecordCursor rows = super.cursor(transaction, session, constraint);
        Predicate<QueryId> isEarlier = dispatcher.beforeTheTimeOf(session.getUser());
        return Reflection.newProxy(
                RecordCursor.class,
                (_, method, arguments) -> method.getName().equals("advanceNextPosition")
                        ? advancePast(isEarlier, rows)
                        : Overlay.call(rows, method, arguments));
    }

    private static boolean advancePast(Predicate<QueryId> isEarlier, RecordCursor rows) {
        while (rows.advanceNextPosition()) {
            if (!isEarlier.test(new QueryId(rows.getSlice(QUERY_ID_COLUMN).toStringUtf8()))) {
                return true;
            }
        }
        return false;
    }
}
