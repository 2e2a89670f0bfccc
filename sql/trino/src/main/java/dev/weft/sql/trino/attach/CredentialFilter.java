package dev.weft.sql.trino.attach;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weft.sql.spi.syntax.NestedStatements;
import dev.weft.sql.spi.syntax.Tokens.Token;
import dev.weft.sql.tables.access.Logins;
import io.trino.server.ServletSecurityUtils;
import jakarta.annotation.Priority;
import jakarta.ws.rs.Priorities;
import jakarta.ws.rs.ServiceUnavailableException;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerRequestFilter;
import jakarta.ws.rs.core.MediaType;
import jakarta.ws.rs.core.Response;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Hashes the password and encrypts the credentials in a statement before the engine sees and records its text. It runs after {@link
 * dev.weft.sql.trino.admission.StatementGate}, which has bounded the text and counted it.
 */
@Priority(Priorities.USER + 1)
public record CredentialFilter(Credentials credentials, Logins logins) implements ContainerRequestFilter {
    /** Encrypting makes a text of many short strings far longer, so a longer statement may not attach a catalog. */
    private static final int STATEMENT_BYTES_MAX = 64 << 10;

    private static final Pattern MAY_HOLD_A_SECRET = Pattern.compile("(?i)password|catalog");

    @Override
    public void filter(ContainerRequestContext request) throws IOException {
        if (!request.getMethod().equals("POST")
                || !request.getUriInfo().getPath().startsWith("v1/statement")) {
            return;
        }
        byte[] body = request.getEntityStream().readAllBytes();
        if (body.length <= STATEMENT_BYTES_MAX) {
            String sql = new String(body, UTF_8);
            String concealed = concealFor(request, sql);
            body = concealed.equals(sql) ? body : concealed.getBytes(UTF_8);
        } else if (Credentials.attaches(new String(body, ISO_8859_1))) {
            request.abortWith(Response.status(Response.Status.REQUEST_ENTITY_TOO_LARGE)
                    .type(MediaType.TEXT_PLAIN)
                    .entity("A statement that attaches a catalog may have at most 64 kB")
                    .build());
        }
        request.setEntityStream(new ByteArrayInputStream(body));
    }

    private String concealFor(ContainerRequestContext request, String sql) {
        String user = ServletSecurityUtils.authenticatedIdentity(request)
                .orElseThrow()
                .getUser();
        try {
            return conceal(sql, user);
        } catch (Logins.Busy e) {
            throw new ServiceUnavailableException(e.getMessage());
        }
    }

    /** Conceals the secrets in a statement, or in the one that it prepares or executes. */
    private String conceal(String sql, String user) {
        if (!MAY_HOLD_A_SECRET.matcher(sql).find()) {
            return sql;
        }
        Optional<Token> nested = NestedStatements.literalIn(sql);
        if (nested.isPresent()) {
            Token literal = nested.get();
            return sql.substring(0, literal.start() + 1)
                    + conceal(literal.text(), user).replace("'", "''")
                    + sql.substring(literal.end() - 1);
        }
        int start = NestedStatements.startOfPrepared(sql);
        return sql.substring(0, start) + logins.conceal(credentials.conceal(sql.substring(start)), user);
    }
}
