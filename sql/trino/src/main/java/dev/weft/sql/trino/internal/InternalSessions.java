package dev.weft.sql.trino.internal;

import com.google.inject.Inject;
import dev.weft.cluster.ClusterNode;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.connector.scope.OpenScopes;
import dev.weft.sql.trino.admission.Admission;
import dev.weft.sql.trino.admission.OpenTransactions;
import dev.weft.sql.trino.admission.QueryOrigin;
import dev.weft.sql.trino.admission.SessionRoles;
import io.opentelemetry.api.trace.Span;
import io.trino.Session;
import io.trino.server.QuerySessionSupplier;
import io.trino.server.SessionContext;
import io.trino.server.SessionSupplier;
import io.trino.spi.QueryId;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Marks an internal query as such, and gives it the start time that it asked for. Keeps a client's joins to the usual number of nodes. Gives each session its user's roles. */
public record InternalSessions(
        QuerySessionSupplier ordinary,
        OpenScopes scopes,
        Admission admission,
        OpenTransactions transactions,
        ClusterNode node)
        implements SessionSupplier {
    @Inject
    public InternalSessions {}

    @Override
    public Session createSession(QueryId id, Span span, SessionContext context) {
        Session bare = ordinary.createSession(id, span, context);
        Optional<InternalQuery> internal = scopes.internalQuery(context.getTraceToken(), bare.getUser());
        internal.flatMap(_ -> context.getTraceToken()).ifPresent(token -> scopes.noteRun(token, id.id()));
        context.getTransactionId().ifPresent(transaction -> transactions.requireOwn(transaction, bare.getUser()));
        Session session = Session.builder(bare)
                .setIdentity(SessionRoles.with(bare.getIdentity(), Set.copyOf(rolesOf(bare.getUser(), internal))))
                .build();

        return internal.map(query -> QueryOrigin.ofSystem(session)
                        .setStart(query.settings().start())
                        .build())
                .orElseGet(() -> QueryOrigin.ofClient(onUsualNodes(session), admission.isWithinShare(id)));
    }

    /** A frozen query keeps the roles that it had, so that it gives the same rows again. A client's are a first guess, for {@link SessionRoles}. */
    private List<String> rolesOf(String user, Optional<InternalQuery> internal) {
        return internal.map(query -> query.frozen().roles())
                .filter(frozen -> !frozen.isEmpty())
                .orElseGet(() -> Accounts.rolesOf(
                        internal.flatMap(InternalQuery::snapshot).orElseGet(node.catalog()::latest), user));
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
