package dev.weft.sql.trino.admission;

import com.google.inject.Inject;
import dev.weft.sql.tables.access.Permissions;
import io.trino.connector.system.KillQueryProcedure;
import io.trino.dispatcher.DispatchManager;
import io.trino.dispatcher.DispatchQuery;
import io.trino.security.AccessControl;
import io.trino.spi.connector.ConnectorSession;
import java.util.Optional;

/**
 * {@code system.runtime.kill_query} where passwords are asked. Trino lets users kill all the statements that bear their name,
 * and this spares those of a dropped user who had it before.
 */
public final class KillOwnQuery extends KillQueryProcedure {
    private final AdmittingDispatcher dispatcher;

    @Inject
    KillOwnQuery(DispatchManager dispatcher, AccessControl accessControl) {
        super(Optional.of(dispatcher), accessControl);
        this.dispatcher = (AdmittingDispatcher) dispatcher;
    }

    @Override
    public void killQuery(String id, String message, ConnectorSession session) {
        boolean isEarlier = dispatcher.getQueryTracker().getAllQueries().stream()
                .map(DispatchQuery::getQueryId)
                .filter(known -> known.id().equals(id))
                .anyMatch(dispatcher.ofANamesake(session.getUser()));
        Permissions.require(!isEarlier, "kill another user's query");
        super.killQuery(id, message, session);
    }
}
