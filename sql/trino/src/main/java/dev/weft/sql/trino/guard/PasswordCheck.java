package dev.weft.sql.trino.guard;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weft.sql.tables.access.Logins;
import dev.weft.sql.tables.access.SignIn;
import io.trino.server.security.AuthenticationException;
import io.trino.server.security.Authenticator;
import io.trino.server.security.BasicAuthCredentials;
import io.trino.spi.security.BasicPrincipal;
import io.trino.spi.security.Identity;
import jakarta.ws.rs.ServiceUnavailableException;
import jakarta.ws.rs.container.ContainerRequestContext;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;

/** Signs a client's request in. Trino asks only about requests that came over TLS. */
record PasswordCheck(Logins logins) implements Authenticator {
    static final String NAME = "weft";

    private static final String CHALLENGE = "Basic realm=\"Weft\"";
    /**
     * How much of a statement is searched for a password. No statement that sets one is longer, apart from its
     * comments.
     */
    private static final int STATEMENT_BYTES_MAX = 8 << 10;

    @Override
    public Identity authenticate(ContainerRequestContext request) throws AuthenticationException {
        BasicAuthCredentials credentials = BasicAuthCredentials.extractBasicAuthCredentials(request)
                .filter(offered -> offered.getPassword().isPresent())
                .orElseThrow(() -> new AuthenticationException("This cluster needs a password", CHALLENGE));
        String user = credentials.getUser();
        try {
            SignIn signIn = logins.verify(user, credentials.getPassword().orElseThrow(), HostFilter.addressOf(request));
            if (signIn == SignIn.REFUSED) {
                throw new AuthenticationException("Wrong user name or password", CHALLENGE);
            }
            if (request.getMethod().equals("POST")
                    && request.getUriInfo().getPath().startsWith("v1/statement")) {
                concealPassword(request, user);
            }
            return Identity.forUser(user)
                    .withPrincipal(new BasicPrincipal(user))
                    .withExtraCredentials(signIn.credentials())
                    .build();
        } catch (Logins.Busy e) {
            // Trino's clients try again by themselves after this status.
            throw new ServiceUnavailableException(e.getMessage());
        }
    }

    private void concealPassword(ContainerRequestContext request, String user) {
        try {
            InputStream body = request.getEntityStream();
            byte[] head = body.readNBytes(STATEMENT_BYTES_MAX);
            if (head.length == STATEMENT_BYTES_MAX) {
                request.setEntityStream(new SequenceInputStream(new ByteArrayInputStream(head), body));
                return;
            }
            String sql = new String(head, UTF_8);
            String concealed = logins.conceal(sql, user);
            request.setEntityStream(new ByteArrayInputStream(concealed.equals(sql) ? head : concealed.getBytes(UTF_8)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
