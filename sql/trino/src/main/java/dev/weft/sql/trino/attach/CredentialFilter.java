package dev.weft.sql.trino.attach;

import static java.nio.charset.StandardCharsets.UTF_8;

import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerRequestFilter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;

/** Encrypts the credentials in a statement before the engine sees and records its text. */
public record CredentialFilter(Credentials credentials) implements ContainerRequestFilter {
    /** No statement that attaches a catalog is longer, short of its comments. */
    private static final int STATEMENT_BYTES_MAX = 64 << 10;

    @Override
    public void filter(ContainerRequestContext request) throws IOException {
        if (!request.getMethod().equals("POST")
                || !request.getUriInfo().getPath().startsWith("v1/statement")) {
            return;
        }
        InputStream body = request.getEntityStream();
        byte[] head = body.readNBytes(STATEMENT_BYTES_MAX);
        if (head.length < STATEMENT_BYTES_MAX) {
            String sql = new String(head, UTF_8);
            String concealed = credentials.conceal(sql);
            head = concealed.equals(sql) ? head : concealed.getBytes(UTF_8);
        }
        request.setEntityStream(new SequenceInputStream(new ByteArrayInputStream(head), body));
    }
}
