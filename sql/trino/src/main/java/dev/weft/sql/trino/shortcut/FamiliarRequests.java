package dev.weft.sql.trino.shortcut;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.CatalogReads;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.trino.shortcut.statement.Answer;
import dev.weft.sql.trino.web.FirstReplies;
import io.trino.Session;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletInputStream;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.Objects;
import java.util.Optional;

/**
 * Takes an application's lookups to the short path without JAX-RS and without a new session, which together cost more than the lookup.
 * That is only for a request with the very headers of one on the same connection that has just passed all filters, and only while its user's
 * account is as it was before that one was signed in. Any request that is not answered here goes on as if nothing had happened.
 */
final class FamiliarRequests extends HttpFilter {
    /** The attribute of a request that has its session, if the shortcuts have taken it up. */
    static final String SESSION = FamiliarRequests.class.getName();

    /** For the headers and the text each, which is too little for {@link Admission} to count. */
    private static final int BYTES_MAX = 8 << 10;

    private record Precedent(Session session, CatalogReads account) {}

    private final ClusterNode node;
    private final Provider<Shortcuts> shortcuts;
    private final JsonMapper json;
    private final Cache<HashCode, Precedent> precedents = CacheBuilder.newBuilder()
            .expireAfterWrite(Duration.ofSeconds(10))
            .maximumSize(512)
            .build();

    @Inject
    FamiliarRequests(ClusterNode node, Provider<Shortcuts> shortcuts, JsonMapper json) {
        this.node = node;
        this.shortcuts = shortcuts;
        this.json = json;
    }

    @Override
    protected void doFilter(HttpServletRequest request, HttpServletResponse response, FilterChain chain)
            throws IOException, ServletException {
        Optional<HashCode> sender = postsShortStatement(request) ? senderOf(request) : Optional.empty();
        if (sender.isEmpty()) {
            chain.doFilter(request, response);
        } else if (precedents.getIfPresent(sender.get()) instanceof Precedent precedent
                && !node.membership().isDrainedGateway()) {
            long start = System.nanoTime();
            byte[] text = request.getInputStream().readNBytes(BYTES_MAX);
            Session session = shortcuts.get().sessionLike(precedent.session);
            Optional<Answer> answer =
                    shortcuts.get().answerAtOnce(session, new String(text, StandardCharsets.UTF_8), precedent.account);
            if (answer.isPresent()) {
                response.setContentType("application/json");
                response.setHeader("X-Content-Type-Options", "nosniff");
                URI self = URI.create(request.getRequestURL().toString());
                response.getOutputStream()
                        .write(json.writeValueAsBytes(
                                ShortcutReplies.replyWith(answer.get(), session.getQueryId(), self, start)));
            } else {
                chain.doFilter(new Replay(request, text), response);
            }
        } else {
            Snapshot before = node.catalog().latest();
            chain.doFilter(request, response);
            if (request.getAttribute(SESSION) instanceof Session session
                    && session.getPreparedStatements().values().stream()
                                    .mapToInt(String::length)
                                    .sum()
                            <= BYTES_MAX) {
                var account = new CatalogReads();
                var _ = Accounts.find(before.notingReadsIn(account), Accounts.userOf(session.getUser()));
                precedents.put(sender.get(), new Precedent(session, account));
            }
        }
    }

    private static boolean postsShortStatement(HttpServletRequest request) {
        return request.getMethod().equals("POST")
                && request.getRequestURI().equals("/v1/statement")
                && FirstReplies.areReadBy(request.getHeader("User-Agent"))
                && request.getContentLengthLong() > 0
                && request.getContentLengthLong() <= BYTES_MAX
                && request.getHeader("Content-Encoding") == null
                && Objects.requireNonNullElse(request.getCharacterEncoding(), "UTF-8")
                        .equalsIgnoreCase("UTF-8");
    }

    /** A digest of the connection and the headers, which may hold a password. */
    private static Optional<HashCode> senderOf(HttpServletRequest request) {
        var all = new StringBuilder(request.getRemoteAddr() + " " + request.getRemotePort() + " "
                + request.getServletConnection().getConnectionId());
        for (String name : Collections.list(request.getHeaderNames())) {
            if (!name.equalsIgnoreCase("Content-Length")) {
                request.getHeaders(name)
                        .asIterator()
                        .forEachRemaining(value ->
                                all.append('\n').append(name).append(':').append(value));
            }
        }
        return all.length() > BYTES_MAX
                ? Optional.empty()
                : Optional.of(Hashing.sha256().hashString(all, StandardCharsets.UTF_8));
    }

    /** A request whose body has been read, and can be read again. */
    private static final class Replay extends HttpServletRequestWrapper {
        private final ByteArrayInputStream body;

        Replay(HttpServletRequest request, byte[] body) {
            super(request);
            this.body = new ByteArrayInputStream(body);
        }

        @Override
        public ServletInputStream getInputStream() {
            return new ServletInputStream() {
                @Override
                public int read() {
                    return body.read();
                }

                @Override
                public int read(byte[] into, int offset, int length) {
                    return body.read(into, offset, length);
                }

                @Override
                public boolean isFinished() {
                    return body.available() == 0;
                }

                @Override
                public boolean isReady() {
                    return true;
                }

                @Override
                public void setReadListener(ReadListener listener) {
                    throw new IllegalStateException("A statement is read by the thread of its request");
                }
            };
        }
    }
}
