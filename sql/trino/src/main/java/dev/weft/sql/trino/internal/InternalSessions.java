package dev.weft.sql.trino.internal;

import com.google.inject.Inject;
import dev.weft.sql.tables.connector.scope.OpenScopes;
import dev.weft.sql.trino.admission.Admission;
import dev.weft.sql.trino.admission.QueryOrigin;
import io.opentelemetry.api.trace.Span;
import io.trino.Session;
import io.trino.server.QuerySessionSupplier;
import io.trino.server.SessionContext;
import io.trino.server.SessionSupplier;
import io.trino.spi.QueryId;

/** Marks an internal query as such, and gives it the start time that it asked for. */
public record InternalSessions(QuerySessionSupplier ordinary, OpenScopes scopes, Admission admission)
        implements SessionSupplier {
    @Inject
    public InternalSessions {}

    @Override
    public Session createSession(QueryId id, Span span, SessionContext context) {
        Session session = ordinary.createSession(id, span, context);
        return scopes.internalQuery(context.getTraceToken(), session.getUser())
                .map(query ->
                        QueryOrigin.ofSystem(session).setStart(query.start()).build())
                .orElseGet(() -> QueryOrigin.ofClient(session, admission.isWithinShare(id)));
    }
}
