package dev.weft.sql.trino.admission;

import com.google.inject.Inject;
import dev.weft.sql.trino.guard.EndpointFilter;
import dev.weft.sql.trino.guard.ListenerSettings;
import io.trino.dispatcher.DispatchManager;
import io.trino.server.ServletSecurityUtils;
import jakarta.ws.rs.ForbiddenException;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerRequestFilter;

/**
 * Completes {@code DELETE /v1/query/ID}, by which npm's client cancels. Trino checks the sender's right to a query, but knows neither the
 * statements that wait for a slot nor those of a dropped user who had the same name.
 */
public final class CancelById implements ContainerRequestFilter {
    private final Admission admission;
    private final AdmittingDispatcher dispatcher;
    private final boolean passwords;

    @Inject
    CancelById(Admission admission, DispatchManager dispatcher, ListenerSettings listener) {
        this.admission = admission;
        this.dispatcher = (AdmittingDispatcher) dispatcher;
        this.passwords = listener.passwords();
    }

    @Override
    public void filter(ContainerRequestContext request) {
        EndpointFilter.cancelledBy(request).ifPresent(id -> {
            String user = ServletSecurityUtils.authenticatedIdentity(request)
                    .orElseThrow()
                    .getUser();
            if (passwords
                    && dispatcher.getQueryTracker().hasQuery(id)
                    && dispatcher.ofANamesake(user).test(id)) {
                throw new ForbiddenException();
            }
            admission.cancelIfSentBy(user, id);
        });
    }
}
