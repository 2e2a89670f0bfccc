package dev.weft.sql.trino.guard;

import static io.trino.spi.StandardErrorCode.ABANDONED_QUERY;
import static io.trino.spi.StandardErrorCode.ADMINISTRATIVELY_KILLED;
import static io.trino.spi.StandardErrorCode.CONSTRAINT_VIOLATION;
import static io.trino.spi.StandardErrorCode.GENERIC_INTERNAL_ERROR;
import static io.trino.spi.StandardErrorCode.PERMISSION_DENIED;
import static io.trino.spi.StandardErrorCode.TRANSACTION_CONFLICT;
import static io.trino.spi.StandardErrorCode.USER_CANCELED;

import com.google.common.collect.MapMaker;
import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.sql.trino.web.QueryErrors;
import io.trino.client.QueryError;
import io.trino.client.QueryResults;
import io.trino.client.StatementStats;
import io.trino.dispatcher.DispatchManager;
import io.trino.dispatcher.DispatchQuery;
import io.trino.execution.QueryState;
import io.trino.spi.ErrorCode;
import io.trino.spi.ErrorType;
import io.trino.spi.QueryId;
import io.trino.spi.StandardErrorCode;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerResponseContext;
import jakarta.ws.rs.container.ContainerResponseFilter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The statements that read a view whose hidden rows their sender may not see. Estimates, row counts and sizes all
 * describe those rows too, so such a statement cannot be explained, and its client gets no figures of its work.
 */
public final class RestrictedQueries implements ContainerResponseFilter {
    private static final Set<ErrorCode> NEVER_QUOTE_ROWS = Stream.of(
                    USER_CANCELED,
                    ADMINISTRATIVELY_KILLED,
                    ABANDONED_QUERY,
                    PERMISSION_DENIED,
                    TRANSACTION_CONFLICT,
                    CONSTRAINT_VIOLATION)
            .map(StandardErrorCode::toErrorCode)
            .collect(Collectors.toSet());

    private final Function<QueryId, Optional<DispatchQuery>> known;

    /** Whether one of its views can fail. An entry lasts for as long as the engine can answer for its statement. */
    private final Map<DispatchQuery, Boolean> queries =
            new MapMaker().weakKeys().makeMap();

    @Inject
    RestrictedQueries(Provider<DispatchManager> dispatcher) {
        this((QueryId id) -> dispatcher.get().getQueryTracker().tryGetQuery(id));
    }

    RestrictedQueries(Function<QueryId, Optional<DispatchQuery>> known) {
        this.known = known;
    }

    /** Whether a statement of this id has been sent, as opposed to only being planned. */
    public boolean isDispatched(QueryId id) {
        return find(id).isPresent();
    }

    /** Called when a statement's plan turns out to hold such a view. */
    public void add(QueryId id, boolean explainsAnalysis, boolean viewCanFail) {
        // EXPLAIN and SHOW STATS make their plans before the query reaches the state PLANNING, which tells them from a
        // query that runs.
        Optional<DispatchQuery> query = find(id).filter(found -> found.getState() == QueryState.PLANNING);
        Permissions.require(
                query.isPresent() && !explainsAnalysis,
                "show the plan or the statistics of a view without the right to read its tables");
        queries.put(query.orElseThrow(), viewCanFail);
    }

    /** The message to give in place of a failed statement's own, if that could quote a hidden row. */
    public Optional<String> substituteMessage(DispatchQuery query, ErrorCode code) {
        return queries.getOrDefault(query, false) && mayQuoteRows(code)
                ? Optional.of(code.getName()
                        + ": the details are withheld, since they could show a row that a view hides."
                        + " The view's owner sees them")
                : Optional.empty();
    }

    /** Our own errors speak of the cluster, and Trino's internal ones, but for the generic one, of its nodes. */
    private static boolean mayQuoteRows(ErrorCode code) {
        return switch (code.getType()) {
            case USER_ERROR -> !NEVER_QUOTE_ROWS.contains(code);
            case EXTERNAL ->
                Stream.of(WeftError.values()).map(WeftError::toErrorCode).noneMatch(code::equals);
            case INTERNAL_ERROR -> code.equals(GENERIC_INTERNAL_ERROR.toErrorCode());
            case INSUFFICIENT_RESOURCES -> false;
        };
    }

    /**
     * Cuts the answers about a restricted statement. Trino serves a statement's last page for a moment after it has
     * forgotten the statement, which must then be taken for restricted.
     */
    @Override
    public void filter(ContainerRequestContext request, ContainerResponseContext response) {
        if (!(response.getEntity() instanceof QueryResults results)
                || request.getMethod().equals("POST")) {
            return;
        }
        Optional<DispatchQuery> query = find(new QueryId(results.getId()));
        if (query.map(queries::containsKey).orElse(true)) {
            response.setEntity(new QueryResults(
                    results.getId(),
                    results.getInfoUri(),
                    null,
                    results.getNextUri(),
                    results.getColumns(),
                    results.getData(),
                    withoutFigures(results.getStats()),
                    results.getError() == null ? null : withoutValues(query, results.getError()),
                    List.of(),
                    results.getUpdateType(),
                    results.getUpdateCount()));
        }
    }

    private QueryError withoutValues(Optional<DispatchQuery> query, QueryError error) {
        var code = new ErrorCode(error.getErrorCode(), error.getErrorName(), ErrorType.valueOf(error.getErrorType()));
        Optional<String> substitute = query.isPresent()
                ? substituteMessage(query.get(), code)
                : Optional.of(code.getName() + ": the statement has expired, and the details with it")
                        .filter(_ -> mayQuoteRows(code));
        return substitute.map(message -> QueryErrors.of(() -> code, message)).orElse(error);
    }

    private static StatementStats withoutFigures(StatementStats stats) {
        return StatementStats.builder()
                .setState(stats.getState())
                .setQueued(stats.isQueued())
                .setScheduled(stats.isScheduled())
                .setProgressPercentage(OptionalDouble.empty())
                .setRunningPercentage(OptionalDouble.empty())
                .setQueuedTimeMillis(stats.getQueuedTimeMillis())
                .setElapsedTimeMillis(stats.getElapsedTimeMillis())
                .build();
    }

    private Optional<DispatchQuery> find(QueryId id) {
        return known.apply(id);
    }
}
