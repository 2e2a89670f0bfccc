package dev.weft.sql.trino.guard;

import com.google.common.net.InetAddresses;
import dev.weft.cluster.membership.Membership;
import dev.weft.sql.tables.access.Logins;
import dev.weft.sql.tables.audit.Audit;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.ws.rs.container.ContainerRequestContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/**
 * Where no password is asked, refuses a request that was meant for a name which is not the cluster's. A web page can
 * otherwise point its own site's name at a node, and then send it statements from the browser of anyone who can reach it.
 */
public final class HostFilter extends HttpFilter {
    private static final String ADDRESS = "weft.address";
    private static final String CONNECTION = "weft.connection";
    private static final int MISDIRECTED = 421;

    private final Membership membership;
    private final Audit audit;
    private final boolean anyName;
    private final Set<String> names = new HashSet<>();
    private final Set<String> openPaths;

    /** @param openPaths what anyone may read by any name, as a load balancer's checks do */
    public HostFilter(Membership membership, ListenerSettings settings, Set<String> openPaths, Audit audit) {
        this.membership = membership;
        this.audit = audit;
        this.openPaths = openPaths;
        settings.hostNames().forEach(name -> names.add(normal(name)));
        anyName = settings.passwords() || names.contains("*");
        try {
            names.add(normal(InetAddress.getLocalHost().getHostName()));
        } catch (UnknownHostException _) {
            // Then no client knows the machine by that name either.
        }
    }

    /** The address of a request's client, which the filters of JAX-RS have no other way to learn. */
    public static String addressOf(ContainerRequestContext request) {
        return String.valueOf(request.getProperty(ADDRESS));
    }

    static Logins.Client clientOf(ContainerRequestContext request) {
        return new Logins.Client(addressOf(request), String.valueOf(request.getProperty(CONNECTION)));
    }

    @Override
    protected void doFilter(HttpServletRequest request, HttpServletResponse response, FilterChain chain)
            throws IOException, ServletException {
        request.setAttribute(ADDRESS, request.getRemoteAddr());
        request.setAttribute(
                CONNECTION,
                request.getRemotePort() + " " + request.getServletConnection().getConnectionId());
        if (anyName || isOurs(normal(request.getServerName())) || openPaths.contains(request.getRequestURI())) {
            chain.doFilter(request, response);
            return;
        }
        String reason = "This node is not known as %s; use its address, or start it with that name in --host-names"
                .formatted(request.getServerName());
        audit.refused(Optional.empty(), request.getRemoteAddr(), reason);
        response.setStatus(MISDIRECTED);
        response.setContentType("text/plain;charset=utf-8");
        response.getWriter().println(reason);
    }

    /**
     * Whether a request's host name is safe to answer. No web site can register an address, a name without a dot, or
     * one under {@code localhost}.
     */
    private boolean isOurs(String host) {
        return !host.contains(".")
                || InetAddresses.isUriInetAddress(host)
                || host.endsWith(".localhost")
                || names.contains(host)
                || membership.members().stream()
                        .anyMatch(member -> normal(member.address().host()).equals(host));
    }

    private static String normal(String name) {
        String lower = name.toLowerCase(Locale.ROOT);
        return lower.endsWith(".") && lower.indexOf('.') < lower.length() - 1
                ? lower.substring(0, lower.length() - 1)
                : lower;
    }
}
