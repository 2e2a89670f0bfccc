package dev.weft.sql.trino.admission;

import com.google.inject.Inject;
import dev.weft.sql.trino.guard.ListenerSettings;
import io.trino.dispatcher.DispatchManager;
import io.trino.server.ServletSecurityUtils;
import io.trino.spi.QueryId;
import jakarta.ws.rs.ForbiddenException;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerRequestFilter;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Completes {@code DELETE /v1/query/ID}, by which npm's client cancels. Trino checks the sender's right to a query, but knows neither the
 * statements that wait for a slot nor those of a dropped user who had the same name.
 */
public final class CancelById implements ContainerRequestFilter {
    private static final Pattern PATH = Pattern.compile("v1/query/([a-z0-9_]+)");

    private final Admission admission;
    private final AdmittingDispatcher dispatcher;
    private final boolean passwords;

    @Inject
    CancelById(Admission admission, DispatchManager dispatcher, ListenerSettings listener) {
        this.admission = admission;
        this.dispatcher = (AdmittingDispatcher) dispatcher;
        this.passwords = listener.passwords();
    }

    /** The statement that a request would cancel in this way, if any. */
    public static Optional<QueryId> targetOf(ContainerRequestContext request) {
        Matcher path = PATH.matcher(request.getUriInfo().getPath());
        return request.getMethod().equals("DELETE") && path.matches()
                ? Optional.of(new QueryId(path.group(1)))
                : Optional.empty();
    }

    @Override
    public void filter(ContainerRequestContext request) {
        targetOf(request).ifPresent(id -> {
            String user = ServletSecurityUtils.authenticatedIdentity(request)
                    .orElseThrow()
                    .getUser();
            if (passwords
                    && dispatcher.getQueryTracker().hasQuery(id)
                    && dispatcher.beforeTheTimeOf(user).test(id)) {
                throw new ForbiddenException();
            }
            admission.cancelIfSentBy(user, id);
        });
    }
}
