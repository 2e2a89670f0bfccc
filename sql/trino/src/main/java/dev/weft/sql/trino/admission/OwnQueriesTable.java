package dev.weft.sql.trino.admission;

import com.google.common.reflect.Reflection;
import com.google.inject.Inject;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.spi.Overlay;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import io.trino.connector.system.QuerySystemTable;
import io.trino.dispatcher.DispatchManager;
import io.trino.security.AccessControl;
import io.trino.spi.QueryId;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.RecordCursor;
import io.trino.spi.predicate.TupleDomain;
import java.util.Optional;

/**
 * {@code system.runtime.queries} where passwords are asked. Trino shows users all the statements that bear their name,
 * and this leaves out those of a dropped user who had it before.
 */
public final class OwnQueriesTable extends QuerySystemTable {
    private static final int QUERY_ID_COLUMN = 0;

    private final AdmittingDispatcher dispatcher;
    private final Catalog catalog;

    @Inject
    OwnQueriesTable(DispatchManager dispatcher, AccessControl accessControl, ClusterNode node) {
        super(Optional.of(dispatcher), accessControl);
        this.dispatcher = (AdmittingDispatcher) dispatcher;
        this.catalog = node.catalog();
    }

    @Override
    public RecordCursor cursor(
            ConnectorTransactionHandle transaction, ConnectorSession session, TupleDomain<Integer> constraint) {
        RecordCursor rows = super.cursor(transaction, session, constraint);
        Snapshot snapshot = catalog.latest();
        long since =
                Accounts.find(snapshot, session.getUser()).map(Account::since).orElse(0L);
        if (since == 0 || Accounts.namesOf(snapshot, session.getUser()).contains(Accounts.ADMINISTRATORS)) {
            return rows;
        }
        return Reflection.newProxy(
                RecordCursor.class,
                (_, method, arguments) -> method.getName().equals("advanceNextPosition")
                        ? advanceToOneAfter(since, rows)
                        : Overlay.call(rows, method, arguments));
    }

    private boolean advanceToOneAfter(long revision, RecordCursor rows) {
        while (rows.advanceNextPosition()) {
            if (!dispatcher.arrivedBy(new QueryId(rows.getSlice(QUERY_ID_COLUMN).toStringUtf8()), revision)) {
                return true;
            }
        }
        return false;
    }
}
