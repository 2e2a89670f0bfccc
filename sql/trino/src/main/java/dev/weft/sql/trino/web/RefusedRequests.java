package dev.weft.sql.trino.web;

import io.trino.spi.ErrorType;
import io.trino.spi.TrinoException;
import jakarta.ws.rs.core.MediaType;
import jakarta.ws.rs.core.Response;
import jakarta.ws.rs.ext.ExceptionMapper;

/**
 * Answers a request that the engine refuses for its headers, such as one that asks for a role or for another user's name.
 * Trino would call that a fault of the server, and the audit log would not count it as a refusal.
 */
public final class RefusedRequests implements ExceptionMapper<TrinoException> {
    @Override
    public Response toResponse(TrinoException refusal) {
        boolean clientsFault = refusal.getErrorCode().getType() == ErrorType.USER_ERROR;
        return Response.status(clientsFault ? Response.Status.FORBIDDEN : Response.Status.INTERNAL_SERVER_ERROR)
                .type(MediaType.TEXT_PLAIN)
                .entity(clientsFault ? refusal.getMessage() : "Exception processing request")
                .build();
    }
}
