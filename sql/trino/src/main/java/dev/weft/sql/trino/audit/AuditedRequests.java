package dev.weft.sql.trino.audit;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.audit.Audit;
import dev.weft.sql.tables.audit.AuditEvent;
import dev.weft.sql.tables.audit.AuditStream;
import dev.weft.sql.trino.guard.HostFilter;
import io.trino.server.InternalAuthenticationManager;
import io.trino.server.security.AuthenticationException;
import io.trino.server.security.BasicAuthCredentials;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerResponseContext;
import jakarta.ws.rs.container.ContainerResponseFilter;
import jakarta.ws.rs.core.HttpHeaders;
import java.security.Principal;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Records sign-ins, transfers, and the requests that a gateway refuses before they become statements. */
public final class AuditedRequests implements ContainerResponseFilter {
    private static final int UNAUTHORIZED = 401;
    private static final Set<Integer> REFUSALS = Set.of(UNAUTHORIZED, 403, 408, 413, 429, 503);
    private static final int REMEMBERED_MAX = 10_000;

    /**
     * How many segments of a request's path are recorded: those that name the service, and the two that say what is
     * transferred.
     */
    private static final int SEGMENTS_RECORDED = 4;

    private final Audit audit;
    private final Catalog catalog;
    private final boolean passwords;

    /** Who has signed in lately. Every request carries the password, so only the first in a while counts as signing in. */
    private final Cache<HashCode, Boolean> signedIn = remembering(Duration.ofMinutes(15));

    /** The transfers that were recorded lately. A backup or an upload is many requests, and gets only one line. */
    private final Cache<HashCode, Boolean> transferring = remembering(Duration.ofMinutes(1));

    public AuditedRequests(Audit audit, Catalog catalog, boolean passwords) {
        this.audit = audit;
        this.catalog = catalog;
        this.passwords = passwords;
    }

    @Override
    public void filter(ContainerRequestContext request, ContainerResponseContext response) {
        String path = request.getUriInfo().getPath();
        if (!path.contains("/")) {
            // These are the probes and the console's first page, which are open to all.
            return;
        }
        String address = HostFilter.addressOf(request);
        Optional<String> user = Optional.ofNullable(request.getSecurityContext().getUserPrincipal())
                .filter(_ -> !InternalAuthenticationManager.isInternalRequest(request))
                .map(Principal::getName);
        if (passwords && user.isPresent() && isFirst(signedIn, user.get(), address)) {
            audit.record(
                    AuditEvent.of(AuditStream.SIGN_INS, user.get(), address).withOutcome("accepted", null));
        }
        String action = request.getMethod() + " /"
                + Stream.of(path.split("/"))
                        .limit(path.startsWith("weft/") ? SEGMENTS_RECORDED : 2)
                        .collect(Collectors.joining("/"));
        if (REFUSALS.contains(response.getStatus())) {
            // A browser always asks once without a password.
            if (response.getStatus() != UNAUTHORIZED || request.getHeaderString(HttpHeaders.AUTHORIZATION) != null) {
                AuditStream stream = user.isPresent() ? AuditStream.REFUSALS : AuditStream.STRANGERS;
                audit.record(AuditEvent.of(
                                stream, user.or(() -> claimedAccount(request)).orElse(null), address)
                        .withStatement(null, action)
                        .withOutcome("refused", reasonOf(response)));
            }
        } else if (path.startsWith("weft/") && user.isPresent() && isFirst(transferring, user.get(), address, action)) {
            audit.record(AuditEvent.of(AuditStream.CHANGES, user.get(), address)
                    .withStatement(null, action)
                    .withOutcome(response.getStatus() < 400 ? "accepted" : "failed", null));
        }
    }

    /**
     * The user that a refused request named, if there is such a user. Any other name is left out, since it is often a
     * password in the wrong field.
     */
    private Optional<String> claimedAccount(ContainerRequestContext request) {
        try {
            return BasicAuthCredentials.extractBasicAuthCredentials(request)
                    .map(BasicAuthCredentials::getUser)
                    .filter(name -> Accounts.find(catalog.latest(), name, Account.Kind.USER)
                            .isPresent());
        } catch (AuthenticationException _) {
            return Optional.empty();
        }
    }

    private static String reasonOf(ContainerResponseContext response) {
        return response.getEntity() instanceof String reason && !reason.isBlank()
                ? reason.strip()
                : response.getStatusInfo().getReasonPhrase();
    }

    private static boolean isFirst(Cache<HashCode, Boolean> seen, String... key) {
        return seen.asMap().putIfAbsent(Hashing.sha256().hashUnencodedChars(String.join("\n", key)), true) == null;
    }

    private static Cache<HashCode, Boolean> remembering(Duration time) {
        return CacheBuilder.newBuilder()
                .maximumSize(REMEMBERED_MAX)
                .expireAfterWrite(time)
                .build();
    }
}
