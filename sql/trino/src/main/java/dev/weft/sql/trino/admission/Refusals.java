package dev.weft.sql.trino.admission;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.weft.sql.trino.web.QueryErrors;
import io.trino.client.QueryData;
import io.trino.client.QueryResults;
import io.trino.client.StatementStats;
import io.trino.execution.QueryState;
import io.trino.server.security.ResourceSecurity;
import io.trino.spi.ErrorCode;
import io.trino.spi.ErrorType;
import io.trino.spi.QueryId;
import io.trino.spi.TrinoException;
import jakarta.ws.rs.DefaultValue;
import jakarta.ws.rs.GET;
import jakarta.ws.rs.Path;
import jakarta.ws.rs.PathParam;
import jakarta.ws.rs.Produces;
import jakarta.ws.rs.QueryParam;
import jakarta.ws.rs.core.Context;
import jakarta.ws.rs.core.MediaType;
import jakarta.ws.rs.core.UriInfo;
import java.net.URI;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Tells a client that its statement was turned away. Trino never ends a statement in its first reply, so some clients see an error only
 * in a later one. The address of that reply holds all that it says, and so a refusal takes none of the gateway's memory.
 */
@Path("/v1/statement/refused/{id}/{type}/{code}/{name}")
public final class Refusals {
    /**
     * Anybody can write any id into that address. The gateway's filters take a bare {@link QueryResults} for a reply to the statement's
     * sender, and would add its rows or rule out its commit.
     */
    public record Echo(@JsonValue QueryResults reply) {}

    static QueryResults firstReply(UriInfo request, QueryId id, TrinoException refusal, boolean clientReadsIt) {
        ErrorCode code = refusal.getErrorCode();
        String message = String.valueOf(refusal.getMessage());
        URI again = request.getBaseUriBuilder()
                .path(Refusals.class)
                .queryParam("message", "{message}")
                .build(id, code.getType(), code.getCode(), code.getName(), message);
        return reply(request, id.id(), code, message, clientReadsIt ? null : again);
    }

    @GET
    @ResourceSecurity(ResourceSecurity.AccessType.PUBLIC)
    @Produces(MediaType.APPLICATION_JSON)
    public Echo again(
            @Context UriInfo request,
            @PathParam("id") QueryId id,
            @PathParam("type") ErrorType type,
            @PathParam("code") int code,
            @PathParam("name") String name,
            @QueryParam("message") @DefaultValue("") String message) {
        return new Echo(reply(request, id.id(), new ErrorCode(Math.max(0, code), name, type), message, null));
    }

    private static QueryResults reply(UriInfo request, String id, ErrorCode code, String message, @Nullable URI next) {
        return new QueryResults(
                id,
                request.getBaseUri(),
                null,
                next,
                null,
                QueryData.NULL,
                StatementStats.builder()
                        .setState(QueryState.FAILED.name())
                        .setProgressPercentage(OptionalDouble.empty())
                        .setRunningPercentage(OptionalDouble.empty())
                        .build(),
                QueryErrors.of(() -> code, message),
                List.of(),
                null,
                OptionalLong.empty());
    }
}
