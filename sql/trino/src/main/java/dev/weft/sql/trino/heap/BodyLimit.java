package dev.weft.sql.trino.heap;

import io.trino.dispatcher.QueuedStatementResource;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerRequestFilter;
import jakarta.ws.rs.core.MediaType;
import jakarta.ws.rs.core.Response;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Trino reads the whole of a statement into memory, and only then finds it too long. */
public final class BodyLimit implements ContainerRequestFilter {
    /** Room for Trino's million characters, unless most of them take several bytes. */
    private static final int BYTES_MAX = 2_000_000;

    @Override
    public void filter(ContainerRequestContext request) throws IOException {
        if (!request.getMethod().equals("POST")
                || request.getUriInfo().getMatchedResources().stream()
                        .noneMatch(QueuedStatementResource.class::isInstance)) {
            return;
        }
        byte[] text = request.getEntityStream().readNBytes(BYTES_MAX + 1);
        if (text.length > BYTES_MAX) {
            // A client that is cut off while it sends would never read the reason.
            request.getEntityStream().transferTo(OutputStream.nullOutputStream());
            request.abortWith(Response.status(Response.Status.REQUEST_ENTITY_TOO_LARGE)
                    .type(MediaType.TEXT_PLAIN)
                    .entity("The statement is too long; split it, or use weft load")
                    .build());
        }
        request.setEntityStream(new ByteArrayInputStream(text));
    }
}
