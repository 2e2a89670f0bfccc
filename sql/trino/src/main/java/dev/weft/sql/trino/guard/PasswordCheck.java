package dev.weft.sql.trino.guard;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import dev.weft.sql.tables.access.Logins;
import dev.weft.sql.tables.access.SignIn;
import io.trino.server.security.AuthenticationException;
import io.trino.server.security.Authenticator;
import io.trino.server.security.BasicAuthCredentials;
import io.trino.spi.security.BasicPrincipal;
import io.trino.spi.security.Identity;
import jakarta.ws.rs.ServiceUnavailableException;
import jakarta.ws.rs.WebApplicationException;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.core.MediaType;
import jakarta.ws.rs.core.Response;

/** Signs a client's request in. Trino asks only about requests that came over TLS. */
record PasswordCheck(Logins logins) implements Authenticator {
    static final String NAME = "weft";

    private static final int FAILED_DEPENDENCY = 424;
    private static final String CHALLENGE = "Basic realm=\"Weft\"";

    @Override
    public Identity authenticate(ContainerRequestContext request) throws AuthenticationException {
        BasicAuthCredentials credentials = BasicAuthCredentials.extractBasicAuthCredentials(request)
                .filter(offered -> offered.getPassword().isPresent())
                .orElseThrow(() -> new AuthenticationException("This cluster needs a password", CHALLENGE));
        String user = credentials.getUser();
        try {
            Logins.Verdict verdict =
                    logins.verify(user, asTyped(credentials.getPassword().orElseThrow()), HostFilter.clientOf(request));
            if (verdict.signIn() == SignIn.REFUSED) {
                throw new AuthenticationException("Wrong user name or password", CHALLENGE);
            }
            return Identity.forUser(user)
                    .withPrincipal(new BasicPrincipal(user))
                    .withExtraCredentials(verdict.credentials())
                    .build();
        } catch (Logins.Busy e) {
            // Trino's clients try again by themselves after this status.
            throw new ServiceUnavailableException(e.getMessage());
        } catch (Logins.Unknown e) {
            // After 503, Trino's clients would go on asking a gateway that is cut off for minutes.
            throw new WebApplicationException(Response.status(FAILED_DEPENDENCY)
                    .type(MediaType.TEXT_PLAIN)
                    .entity(e.getMessage())
                    .build());
        }
    }

    /** Trino reads a password as ISO-8859-1, which its drivers send. Browsers and most other clients send UTF-8. */
    private static String asTyped(String password) {
        byte[] sent = password.getBytes(ISO_8859_1);
        return Utf8.isWellFormed(sent) ? new String(sent, UTF_8) : password;
    }
}
