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
import dev.weft.sql.trino.web.WebResource;
import io.trino.server.InternalAuthenticationManager;
import io.trino.server.security.AuthenticationException;
import io.trino.server.security.BasicAuthCredentials;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerResponseContext;
import jakarta.ws.rs.container.ContainerResponseFilter;
import jakarta.ws.rs.core.HttpHeaders;
import jakarta.ws.rs.core.PathSegment;
import jakarta.ws.rs.core.UriInfo;
import java.security.Principal;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Records sign-ins, transfers, and the requests that a gateway refuses before they become statements. */
public final class AuditedRequests implements ContainerResponseFilter {
    private static final int UNAUTHORIZED = 401;
    private static final Set<Integer> REFUSALS = Set.of(UNAUTHORIZED, 403, 408, 413, 424, 429, 503);
    private static final int REMEMBERED_MAX = 10_000;

    /**
     * How many segments of a request's path are recorded: those that name the service, and the three that say what is
     * transferred.
     */
    private static final int SEGMENTS_RECORDED = 5;

    private static final List<String> PARAMETERS_RECORDED = List.of("model", "version", "tag");

    private final Audit audit;
    private final Catalog catalog;
    private final boolean passwords;

    /** Who has signed in lately. Every request carries the password, so only the first in a while counts as signing in. */
    private final Cache<HashCode, Boolean> signedIn = remembering(Duration.ofMinutes(15));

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
        String action = actionOf(request);
        if (REFUSALS.contains(response.getStatus())) {
            // A browser always asks once without a password.
            if (response.getStatus() != UNAUTHORIZED || request.getHeaderString(HttpHeaders.AUTHORIZATION) != null) {
                AuditStream stream = user.isPresent() ? AuditStream.REFUSALS : AuditStream.STRANGERS;
                audit.record(AuditEvent.of(
                                stream, user.or(() -> claimedAccount(request)).orElse(null), address)
                        .withStatement(null, action)
                        .withOutcome("refused", reasonOf(response)));
            }
        } else if (path.startsWith("weft/")
                && user.isPresent()
                && !Boolean.TRUE.equals(request.getProperty(WebResource.STEP))) {
            audit.record(AuditEvent.of(AuditStream.CHANGES, user.get(), address)
                    .withStatement(null, action)
                    .withOutcome(response.getStatus() < 400 ? "accepted" : "failed", null));
        }
    }

    /** What a request asks for, without anything by which its sender could push that out of a line of the log. */
    private static String actionOf(ContainerRequestContext request) {
        UriInfo uri = request.getUriInfo();
        boolean transfer = uri.getPath().startsWith("weft/");
        String path = uri.getPathSegments().stream()
                .limit(transfer ? SEGMENTS_RECORDED : 2)
                .map(PathSegment::getPath)
                .collect(Collectors.joining("/"));
        String parameters = PARAMETERS_RECORDED.stream()
                .filter(name -> transfer && uri.getQueryParameters().containsKey(name))
                .map(name -> name + "=" + uri.getQueryParameters().getFirst(name))
                .collect(Collectors.joining("&"));
        return request.getMethod() + " /" + path + (parameters.isEmpty() ? "" : "?" + parameters);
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
