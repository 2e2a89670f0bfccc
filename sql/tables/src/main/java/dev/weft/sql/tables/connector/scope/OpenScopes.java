package dev.weft.sql.tables.connector.scope;

import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;

import dev.weft.cluster.base.Clock;
import dev.weft.sql.spi.query.AttachedPins;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.store.Store;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The statements that are open on this gateway. */
public final class OpenScopes {
    private final Store store;
    private final Map<String, ConnectorScope> open = new ConcurrentHashMap<>();
    private final Map<String, InternalQuery> internalQueries = new ConcurrentHashMap<>();
    private final Map<String, AttachedPins> pins = new ConcurrentHashMap<>();
    private final Map<String, String> tokensByQueryId = new ConcurrentHashMap<>();
    private final Outages outages = new Outages(Clock.SYSTEM);
    private final WriteOutcomes outcomes;

    public OpenScopes(Store store, WriteOutcomes outcomes) {
        this.outcomes = outcomes;
        this.store = store;
    }

    public WriteOutcomes outcomes() {
        return outcomes;
    }

    /** Does some work during which a secret token, used as a session's trace token, stands for an internal query. */
    public <T> T withToken(InternalQuery query, Function<String, T> work) {
        String token = UUID.randomUUID().toString();
        internalQueries.put(token, query);
        pins.put(token, new AttachedPins(query));
        try {
            return work.apply(token);
        } finally {
            internalQueries.remove(token);
            pins.remove(token);
            tokensByQueryId.values().removeIf(token::equals);
        }
    }

    /** The pins of the internal query for which a token stands. */
    public Optional<AttachedPins> pinsOf(String token) {
        return Optional.ofNullable(pins.get(token));
    }

    public Optional<InternalQuery> internalQuery(Optional<String> token, String user) {
        return token.map(internalQueries::get).filter(query -> query.user().equals(user));
    }

    /** Notes which of the engine's queries runs an internal one, for the checks of rights, which are not shown its token. */
    public void noteRun(String token, String queryId) {
        internalQueries.computeIfPresent(token, (_, query) -> {
            tokensByQueryId.put(queryId, token);
            return query;
        });
    }

    public Optional<InternalQuery> internalQueryRunBy(String queryId) {
        return Optional.ofNullable(tokensByQueryId.get(queryId)).map(internalQueries::get);
    }

    public ConnectorScope begin(boolean oneStatement) {
        ConnectorScope scope = new ConnectorScope(store);
        if (oneStatement) {
            scope.limitToOneStatement(outages);
        } else {
            scope.allowManyStatements();
        }
        open.put(scope.id(), scope);
        return scope;
    }

    /** The oldest snapshot of a statement that has not yet shown whether it changes rows. */
    public long oldestRevisionInAnalysis() {
        return open.values().stream()
                .flatMapToLong(scope -> scope.revisionWhileAnalyzed().stream())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** The scope behind a handle, which may have been through JSON. */
    public ConnectorScope of(ConnectorTransactionHandle transaction, ConnectorSession session) {
        ConnectorScope scope = open.get(((ConnectorScope) transaction).id());
        if (scope == null) {
            throw new TrinoException(GENERIC_USER_ERROR, "The statement has ended");
        }
        scope.identify(session.getIdentity());
        internalQuery(session.getTraceToken(), session.getUser()).ifPresent(scope::serve);
        return scope;
    }

    public void end(ConnectorTransactionHandle transaction) {
        ConnectorScope scope = open.remove(((ConnectorScope) transaction).id());
        if (scope != null) {
            scope.close();
        }
    }
}
