package dev.weft.sql.trino.internal;

import com.google.inject.Inject;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.tables.connector.scope.OpenScopes;
import dev.weft.sql.trino.admission.Admission;
import dev.weft.sql.trino.admission.OpenTransactions;
import dev.weft.sql.trino.admission.QueryOrigin;
import io.opentelemetry.api.trace.Span;
import io.trino.Session;
import io.trino.server.QuerySessionSupplier;
import io.trino.server.SessionContext;
import io.trino.server.SessionSupplier;
import io.trino.spi.QueryId;

/** Marks an internal query as such, and gives it the start time that it asked for. Keeps a client's joins to the usual number of nodes. */
public record InternalSessions(
        QuerySessionSupplier ordinary, OpenScopes scopes, Admission admission, OpenTransactions transactions)
        implements SessionSupplier {
    @Inject
    public InternalSessions {}

    @Override
    public Session createSession(QueryId id, Span span, SessionContext context) {
        Session session = ordinary.createSession(id, span, context);
        context.getTransactionId().ifPresent(transaction -> transactions.requireOwn(transaction, session.getUser()));
        return scopes.internalQuery(context.getTraceToken(), session.getUser())
                .map(query -> QueryOrigin.ofSystem(session)
                        .setStart(query.settings().start())
                        .build())
                .orElseGet(() -> QueryOrigin.ofClient(onUsualNodes(session), admission.isWithinShare(id)));
    }

    private static Session onUsualNodes(Session session) {
        return session.getSystemProperties().containsKey(InternalQuery.JOINING_NODES)
                ? session
                : Session.builder(session)
                        .setSystemProperty(
                                InternalQuery.JOINING_NODES, String.valueOf(InternalQuery.JOINING_NODES_USUAL))
                        .build();
    }
}
