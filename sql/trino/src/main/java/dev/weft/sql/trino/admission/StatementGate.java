package dev.weft.sql.trino.admission;

import com.google.common.io.ByteStreams;
import com.google.inject.Inject;
import dev.weft.sql.tables.audit.Audit;
import dev.weft.sql.trino.guard.HostFilter;
import dev.weft.sql.trino.web.FirstReplies;
import io.trino.client.QueryData;
import io.trino.client.QueryResults;
import io.trino.dispatcher.QueuedStatementResource;
import io.trino.execution.QueryIdGenerator;
import io.trino.server.ServletSecurityUtils;
import io.trino.spi.QueryId;
import io.trino.spi.TrinoException;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerRequestFilter;
import jakarta.ws.rs.container.ContainerResponseContext;
import jakarta.ws.rs.container.ContainerResponseFilter;
import jakarta.ws.rs.core.HttpHeaders;
import jakarta.ws.rs.core.MediaType;
import jakarta.ws.rs.core.Response;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/** Shows {@link Admission} each statement that a client posts, before Trino keeps any of it, and each later request about it. */
public final class StatementGate implements ContainerRequestFilter, ContainerResponseFilter {
    /** Room for Trino's million characters, unless most of them take several bytes. */
    private static final int BYTES_MAX = 2_000_000;

    private static final String STATEMENT = OpenStatement.class.getName();

    private final Admission admission;
    private final Bypass bypass;
    private final QueryIdGenerator ids;
    private final Audit audit;

    @Inject
    StatementGate(Admission admission, Bypass bypass, QueryIdGenerator ids, Audit audit) {
        this.audit = audit;
        this.admission = admission;
        this.bypass = bypass;
        this.ids = ids;
    }

    @Override
    public void filter(ContainerRequestContext request) throws IOException {
        if (!postsAStatement(request)) {
            return;
        }
        String user = ServletSecurityUtils.authenticatedIdentity(request)
                .orElseThrow()
                .getUser();
        try {
            admit(request, user);
        } catch (TrinoException refusal) {
            audit.refused(Optional.of(user), HostFilter.addressOf(request), refusal.getMessage());
            QueryResults reply = Refusals.firstReply(
                    request.getUriInfo(), ids.createNextQueryId(), refusal, FirstReplies.areReadBy(request));
            turnAway(
                    request, Response.ok(reply, MediaType.APPLICATION_JSON_TYPE).build());
        }
    }

    static boolean postsAStatement(ContainerRequestContext request) {
        return request.getMethod().equals("POST")
                && request.getUriInfo().getMatchedResources().stream()
                        .anyMatch(QueuedStatementResource.class::isInstance);
    }

    private void admit(ContainerRequestContext request, String user) throws IOException {
        Languages.keepToListed(request.getHeaders());
        long headerBytes = request.getHeaders().values().stream()
                        .flatMap(List::stream)
                        .mapToLong(String::length)
                        .sum()
                + PreparedStatements.unpackedBytes(request.getHeaders());
        int declared = request.getLength();
        boolean known = declared >= 0 && request.getHeaderString(HttpHeaders.CONTENT_ENCODING) == null;
        OpenStatement statement =
                admission.open(user, headerBytes + (known ? Math.min(declared, BYTES_MAX) : BYTES_MAX));
        try {
            byte[] text = request.getEntityStream().readNBytes(BYTES_MAX + 1);
            if (text.length > BYTES_MAX) {
                turnAway(
                        request,
                        Response.status(Response.Status.REQUEST_ENTITY_TOO_LARGE)
                                .type(MediaType.TEXT_PLAIN)
                                .entity("The statement is too long; split it, or use weft load")
                                .build());
                return;
            }
            request.setEntityStream(new ByteArrayInputStream(text));
            statement.holdsUpAStop = AwayGate.holdsUpAStop(request);
            admission.chooseLane(statement, new String(text, StandardCharsets.ISO_8859_1), headerBytes + text.length);
            if (!admission.hasRoom(statement) && !bypass.mayAnswer(new String(text, StandardCharsets.UTF_8))) {
                throw admission.lineIsFull(statement.lane);
            }
            request.setProperty(STATEMENT, statement);
        } finally {
            if (request.getProperty(STATEMENT) == null) {
                admission.discard(statement);
            }
        }
    }

    @Override
    public void filter(ContainerRequestContext request, ContainerResponseContext response) {
        if (request.getProperty(STATEMENT) instanceof OpenStatement statement) {
            request.removeProperty(STATEMENT);
            if (response.getEntity() instanceof QueryResults results) {
                admission.register(statement, new QueryId(results.getId()));
            } else {
                admission.discard(statement);
            }
        } else if (response.getStatusInfo().getFamily() == Response.Status.Family.SUCCESSFUL
                && request.getUriInfo().getPath().startsWith("v1/statement/")) {
            // A successful answer shows that the client knew the statement's secret URL, so it is the one that sent the
            // statement.
            String id = request.getUriInfo().getPathParameters().getFirst("queryId");
            if (id != null && request.getMethod().equals("DELETE")) {
                admission.cancel(new QueryId(id));
            } else if (id != null) {
                admission.heardFrom(new QueryId(id));
                admission.replied(new QueryId(id), rowsIn(response));
            }
            boolean isLast = response.getEntity() instanceof QueryResults results && results.getNextUri() == null;
            if (id != null && (isLast || request.getMethod().equals("DELETE"))) {
                admission.closed(new QueryId(id));
            }
        }
    }

    private static long rowsIn(ContainerResponseContext response) {
        return response.getEntity() instanceof QueryResults results && results.getData() instanceof QueryData data
                ? data.getRowsCount()
                : 0;
    }

    static void turnAway(ContainerRequestContext request, Response response) throws IOException {
        // A client that is cut off while it sends would never read the reason.
        ByteStreams.exhaust(ByteStreams.limit(request.getEntityStream(), 32L * BYTES_MAX));
        request.abortWith(response);
    }
}
