package dev.weft.sql.trino.shortcut.statement;

import com.google.common.collect.Lists;
import dev.weft.sql.trino.guard.SessionProperties;
import io.trino.Session;
import io.trino.client.ClientCapabilities;
import io.trino.spi.QueryId;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** One client's statement, which is waiting to hear whether a shortcut answers it. */
public final class Asker {
    private final Session session;
    private final QueryText text;
    private final List<String> settings;
    private final boolean wantsSharing;
    private final CompletableFuture<Optional<Answer>> outcome = new CompletableFuture<>();
    private final CompletableFuture<Void> waiting = new CompletableFuture<>();

    /** Throws if a property that the shortcuts read has a wrong value. */
    public Asker(Session session, QueryText text) {
        this.session = session;
        this.text = text;
        this.settings = settingsOfSession();
        this.wantsSharing = session.getSystemProperty(SessionProperties.RESULT_SHARING, Boolean.class);
    }

    public Session session() {
        return session;
    }

    public QueryText text() {
        return text;
    }

    public QueryId id() {
        return session.getQueryId();
    }

    public String user() {
        return session.getUser();
    }

    /** All of the session, but for its user, on which a statement's rows or their form can depend. */
    public List<String> settings() {
        return settings;
    }

    public boolean wantsSharing() {
        return wantsSharing;
    }

    private List<String> settingsOfSession() {
        List<String> settings = Lists.newArrayList(
                session.getCatalog().orElse(""),
                session.getSchema().orElse(""),
                session.getPath().getRawPath(),
                session.getTimeZoneKey().getId(),
                session.getLocale().toLanguageTag());
        for (ClientCapabilities capability : ClientCapabilities.values()) {
            settings.add(String.valueOf(can(capability)));
        }
        new TreeMap<>(session.getSystemProperties())
                .forEach((name, value) -> Collections.addAll(settings, name, value));
        return settings;
    }

    public boolean can(ClientCapabilities capability) {
        return session.getClientCapabilities().contains(capability.name());
    }

    public void answer(Answer answer) {
        outcome.complete(Optional.of(answer));
    }

    /** Lets the statement become an ordinary query, unless it has its answer. */
    public void becomeQuery() {
        outcome.complete(Optional.empty());
    }

    /** Says that the outcome will take a while. */
    public void keepWaiting() {
        waiting.complete(null);
    }

    /** Completes with nothing if the statement is to become a query. */
    public CompletableFuture<Optional<Answer>> outcome() {
        return outcome;
    }

    /** Completes if the outcome will take a while. */
    public CompletableFuture<Void> waiting() {
        return waiting;
    }
}
