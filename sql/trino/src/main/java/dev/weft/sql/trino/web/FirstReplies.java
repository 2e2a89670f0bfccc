package dev.weft.sql.trino.web;

import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.core.HttpHeaders;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Knows the clients that take rows and errors from the reply to their POST. Trino never puts any there, so its clients for JavaScript
 * and Go do not look, and would report an empty result.
 */
public final class FirstReplies {
    private static final List<String> READERS = List.of("Trino JDBC Driver", "Trino Python Client");

    private FirstReplies() {}

    public static boolean areReadBy(ContainerRequestContext request) {
        return areReadBy(request.getHeaderString(HttpHeaders.USER_AGENT));
    }

    public static boolean areReadBy(@Nullable String userAgent) {
        return userAgent != null && READERS.stream().anyMatch(userAgent::startsWith);
    }
}
