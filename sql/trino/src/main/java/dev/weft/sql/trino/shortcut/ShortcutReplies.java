package dev.weft.sql.trino.shortcut;

import com.google.inject.Inject;
import dev.weft.sql.trino.shortcut.statement.Answer;
import dev.weft.sql.trino.web.FirstReplies;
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
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Puts the shortcuts' answers into the client protocol, in place of a reply that would say that the statement is queued. */
@Priority(Priorities.USER - 1)
public final class ShortcutReplies implements ContainerRequestFilter, ContainerResponseFilter {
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
            shortcuts.offer(id).ifPresent(session -> request.setProperty(FamiliarRequests.SESSION, session));
            answer = FirstReplies.areReadBy(request) ? shortcuts.fetchAtOnce(id) : Optional.empty();
        } else {
            answer = shortcuts.fetch(id);
            shortcuts.replied(id, reply);
        }
        answer.ifPresent(found -> response.setEntity(replyWith(found, id, reply.getInfoUri(), start)));
    }

    static QueryResults replyWith(Answer answer, QueryId id, URI info, long startNanos) {
        StatementStats stats = statsOf(answer.effort(), TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        return new QueryResults(
                id.id(),
                info,
                null,
                null,
                answer.columns(),
                answer.data(),
                stats,
                null,
                List.of(),
                null,
                OptionalLong.empty());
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
