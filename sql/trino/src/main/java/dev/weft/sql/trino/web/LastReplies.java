package dev.weft.sql.trino.web;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Longs;
import com.google.inject.Inject;
import dev.weft.cluster.base.Heap;
import io.trino.client.QueryResults;
import io.trino.client.StatementStats;
import io.trino.execution.QueryManager;
import io.trino.execution.QueryState;
import io.trino.spi.QueryId;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerRequestFilter;
import jakarta.ws.rs.container.ContainerResponseContext;
import jakarta.ws.rs.container.ContainerResponseFilter;
import jakarta.ws.rs.core.MediaType;
import jakarta.ws.rs.core.MultivaluedMap;
import jakarta.ws.rs.core.Response;
import java.net.URI;
import java.time.Duration;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives a slow reader the reply that ends its result, after the engine has forgotten the query. A query finishes once all its rows have
 * been put into replies, but its client must ask once more to learn that, and a busy gateway keeps a finished query only for seconds.
 */
public final class LastReplies implements ContainerRequestFilter, ContainerResponseFilter {
    static final Duration KEPT = Duration.ofMinutes(15);
    private static final int REPLY_BYTES = 1024;
    private static final int COLUMN_BYTES = 256;

    private final QueryManager queries;
    private final Cache<String, Owed> owed = CacheBuilder.newBuilder()
            .expireAfterWrite(KEPT)
            .maximumWeight(Heap.BYTES / 128)
            .<String, Owed>weigher((_, reply) -> reply.bytes())
            .build();

    /** What all the replies about one query share. */
    private static final class Progress {
        /** The number of the latest request that the engine got. Its reply may have had rows, whether or not it was ever sent. */
        final AtomicLong asked = new AtomicLong();

        volatile boolean finished;
    }

    /** @param address at which the client was told to ask next */
    private record Owed(URI address, QueryResults reply, Progress progress) {
        int bytes() {
            return REPLY_BYTES * (1 + reply.getWarnings().size())
                    + Objects.requireNonNull(reply.getColumns()).stream()
                            .mapToInt(column -> COLUMN_BYTES
                                    + column.getName().length()
                                    + 16 * column.getType().length())
                            .sum();
        }
    }

    @Inject
    LastReplies(QueryManager queries) {
        this.queries = queries;
    }

    @Override
    public void filter(ContainerRequestContext request) {
        MultivaluedMap<String, String> path = request.getUriInfo().getPathParameters();
        if (!(asksForRows(request)
                && owed.getIfPresent(path.getFirst("queryId")) instanceof Owed last
                && Longs.tryParse(path.getFirst("token")) instanceof Long number)) {
            return;
        }
        if (queries.hasQuery(new QueryId(last.reply.getId()))) {
            last.progress.asked.accumulateAndGet(number, Math::max);
        } else if (last.progress.finished
                && number > last.progress.asked.get()
                && last.address.getPath().endsWith(request.getUriInfo().getPath())) {
            request.abortWith(
                    Response.ok(last.reply, MediaType.APPLICATION_JSON_TYPE).build());
        }
    }

    /** A statement without columns is left out, since its last reply may have to change the session. */
    @Override
    public void filter(ContainerRequestContext request, ContainerResponseContext response) {
        if (!(response.getEntity() instanceof QueryResults reply
                && asksForRows(request)
                && queries.hasQuery(new QueryId(reply.getId())))) {
            return;
        }
        if (reply.getNextUri() == null) {
            owed.invalidate(reply.getId());
        } else if (reply.getColumns() != null && !reply.getColumns().isEmpty()) {
            Progress progress = owed.getIfPresent(reply.getId()) instanceof Owed earlier
                    ? earlier.progress
                    : watch(new QueryId(reply.getId()));
            owed.put(reply.getId(), new Owed(reply.getNextUri(), endAfter(reply), progress));
        }
    }

    private Progress watch(QueryId id) {
        var progress = new Progress();
        try {
            queries.addStateChangeListener(id, state -> {
                if (state == QueryState.FINISHED) {
                    progress.finished = true;
                }
            });
        } catch (NoSuchElementException _) {
            // It has just been forgotten, and how it ended is not known.
        }
        return progress;
    }

    static boolean asksForRows(ContainerRequestContext request) {
        return request.getMethod().equals("GET")
                && request.getUriInfo().getPath().startsWith("v1/statement/executing/");
    }

    /** Those of the stages are left out, since they can be large. */
    static StatementStats figuresOf(QueryResults reply, String state) {
        return StatementStats.builder()
                .setState(state)
                .setScheduled(true)
                .setProgressPercentage(OptionalDouble.empty())
                .setRunningPercentage(OptionalDouble.empty())
                .setElapsedTimeMillis(reply.getStats().getElapsedTimeMillis())
                .build();
    }

    private static QueryResults endAfter(QueryResults reply) {
        return new QueryResults(
                reply.getId(),
                reply.getInfoUri(),
                null,
                null,
                reply.getColumns(),
                null,
                figuresOf(reply, QueryState.FINISHED.name()),
                null,
                reply.getWarnings(),
                reply.getUpdateType(),
                reply.getUpdateCount());
    }
}
