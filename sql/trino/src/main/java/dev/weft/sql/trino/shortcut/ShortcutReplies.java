package dev.weft.sql.trino.shortcut;

import com.google.inject.Inject;
import dev.weft.sql.trino.shortcut.statement.Answer;
import io.airlift.concurrent.MoreFutures;
import io.trino.client.QueryResults;
import io.trino.client.StatementStats;
import io.trino.execution.QueryState;
import io.trino.spi.QueryId;
import jakarta.annotation.Priority;
import jakarta.ws.rs.Priorities;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerRequestFilter;
import jakarta.ws.rs.container.ContainerResponseContext;
import jakarta.ws.rs.container.ContainerResponseFilter;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Puts the shortcuts' answers into the client protocol, in place of a reply that would say that the statement is queued. */
@Priority(Priorities.USER - 1)
public final class ShortcutReplies implements ContainerRequestFilter, ContainerResponseFilter {
    private static final int WAIT_MILLIS_MAX = 1000;

    /** So many of the server's threads may wait for an answer. Any other client fetches its answer with a second request. */
    private final Semaphore waitingThreads = new Semaphore(48);

    private final Shortcuts shortcuts;

    @Inject
    ShortcutReplies(Shortcuts shortcuts) {
        this.shortcuts = shortcuts;
    }

    @Override
    public void filter(ContainerRequestContext request) {
        if (request.getMethod().equals("DELETE")
                && request.getUriInfo().getPathParameters().getFirst("queryId") instanceof String id) {
            try {
                shortcuts.cancelling(QueryId.valueOf(id));
            } catch (IllegalArgumentException _) {
                // Trino refuses it too.
            }
        }
    }

    @Override
    public void filter(ContainerRequestContext request, ContainerResponseContext response) {
        if (!(response.getEntity() instanceof QueryResults reply)) {
            return;
        }
        QueryId id = new QueryId(reply.getId());
        long start = System.nanoTime();
        Optional<Answer> answer;
        if (request.getMethod().equals("POST")) {
            shortcuts.offer(id).ifPresent(this::await);
            answer = shortcuts.fetchAtOnce(id);
        } else {
            answer = shortcuts.fetch(id);
            shortcuts.replied(id, reply);
        }
        long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
        answer.ifPresent(found -> response.setEntity(new QueryResults(
                reply.getId(),
                reply.getInfoUri(),
                null,
                null,
                found.columns(),
                found.data(),
                statsOf(found.effort(), millis),
                null,
                List.of(),
                null,
                OptionalLong.empty())));
    }

    private void await(CompletableFuture<?> news) {
        if (!news.isDone() && waitingThreads.tryAcquire()) {
            try {
                MoreFutures.tryGetFutureValue(news, WAIT_MILLIS_MAX, TimeUnit.MILLISECONDS);
            } finally {
                waitingThreads.release();
            }
        }
    }

    private static StatementStats statsOf(Answer.Effort effort, long elapsedMillis) {
        return StatementStats.builder()
                .setState(QueryState.FINISHED.name())
                .setScheduled(true)
                .setProgressPercentage(OptionalDouble.empty())
                .setRunningPercentage(OptionalDouble.empty())
                .setElapsedTimeMillis(elapsedMillis)
                .setTotalSplits(effort.splits())
                .setCompletedSplits(effort.splits())
                .setProcessedRows(effort.rows())
                .setPhysicalInputBytes(effort.bytes())
                .build();
    }
}
