package dev.weft.sql.trino.web;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.inject.Inject;
import dev.weft.cluster.base.Heap;
import io.trino.client.Column;
import io.trino.client.QueryData;
import io.trino.client.QueryResults;
import io.trino.client.TypedQueryData;
import io.trino.execution.QueryManager;
import io.trino.spi.QueryId;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerRequestFilter;
import jakarta.ws.rs.container.ContainerResponseContext;
import jakarta.ws.rs.container.ContainerResponseFilter;
import jakarta.ws.rs.core.MediaType;
import jakarta.ws.rs.core.Response;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Gives a write's latest reply again, after the engine has forgotten the statement. A client whose reply was lost asks for it once
 * more, and could otherwise not tell whether its write was made. {@link LastReplies} has the reply that follows, if one does.
 */
public final class RepeatedReplies implements ContainerRequestFilter, ContainerResponseFilter {
    private static final int REPLY_BYTES = 1024;

    private final QueryManager queries;
    private final Cache<String, Given> latest = CacheBuilder.newBuilder()
            .expireAfterWrite(LastReplies.KEPT)
            .maximumWeight(Heap.BYTES / 128)
            .<String, Given>weigher((_, given) -> given.bytes())
            .build();

    /**
     * @param path at which it was asked for. It has a secret that only the statement's client knows
     * @param session the headers by which it changes the client's session
     */
    private record Given(String path, QueryResults reply, List<Map.Entry<String, String>> session, int bytes) {}

    @Inject
    RepeatedReplies(QueryManager queries) {
        this.queries = queries;
    }

    @Override
    public void filter(ContainerRequestContext request) {
        if (LastReplies.asksForRows(request)
                && latest.getIfPresent(request.getUriInfo().getPathParameters().getFirst("queryId"))
                        instanceof Given given
                && given.path.equals(request.getUriInfo().getPath())
                && !queries.hasQuery(new QueryId(given.reply.getId()))) {
            Response.ResponseBuilder response = Response.ok(given.reply, MediaType.APPLICATION_JSON_TYPE);
            given.session.forEach(header -> response.header(header.getKey(), header.getValue()));
            request.abortWith(response.build());
        }
    }

    /** A failure is not kept, since the advice that goes with it depends on what the gateway still knows. */
    @Override
    public void filter(ContainerRequestContext request, ContainerResponseContext response) {
        if (!(response.getEntity() instanceof QueryResults reply
                && LastReplies.asksForRows(request)
                && reply.getUpdateType() != null
                && reply.getError() == null
                && queries.hasQuery(new QueryId(reply.getId())))) {
            return;
        }
        List<Map.Entry<String, String>> session = response.getStringHeaders().entrySet().stream()
                .filter(header -> header.getKey().startsWith("X-Trino-"))
                .flatMap(header -> header.getValue().stream().map(value -> Map.entry(header.getKey(), value)))
                .toList();
        int bytes =
                REPLY_BYTES * (1 + reply.getWarnings().size() + columnsOf(reply).size())
                        + session.stream()
                                .mapToInt(header -> header.getValue().length())
                                .sum();
        rowsOf(reply)
                .ifPresent(rows -> latest.put(
                        reply.getId(), new Given(request.getUriInfo().getPath(), with(rows, reply), session, bytes)));
    }

    /** The reply's own rows would keep its whole query in memory. Those of a write are none, or its count. */
    private static Optional<QueryData> rowsOf(QueryResults reply) {
        if (reply.getData() == null || reply.getData().isNull()) {
            return Optional.of(QueryData.NULL);
        }
        return reply.getUpdateCount().isPresent()
                        && columnsOf(reply).size() == 1
                        && reply.getData().getRowsCount() == 1
                ? Optional.of(
                        TypedQueryData.of(List.of(List.of(reply.getUpdateCount().getAsLong()))))
                : Optional.empty();
    }

    private static List<Column> columnsOf(QueryResults reply) {
        return Objects.requireNonNullElse(reply.getColumns(), List.of());
    }

    private static QueryResults with(QueryData rows, QueryResults reply) {
        return new QueryResults(
                reply.getId(),
                reply.getInfoUri(),
                null,
                reply.getNextUri(),
                reply.getColumns(),
                rows,
                LastReplies.figuresOf(reply, reply.getStats().getState()),
                null,
                reply.getWarnings(),
                reply.getUpdateType(),
                reply.getUpdateCount());
    }
}
