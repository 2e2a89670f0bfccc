package dev.weft.sql.trino.shortcut.share;

import com.google.common.hash.HashCode;
import dev.weft.sql.trino.shortcut.statement.Answer;
import dev.weft.sql.trino.shortcut.statement.Asker;
import dev.weft.sql.trino.shortcut.statement.Basis;
import io.trino.client.QueryResults;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** An ordinary query whose replies are copied for others. It is guarded by the lock of {@link SharedAnswers}. */
final class Computation {
    /** A client that keeps asking gets a reply every second. */
    private static final int SILENT_ROUNDS = 15;

    /** For so many rounds others wait for a statement that its client has not started, or that waits behind its user's other ones. */
    private static final int HELD_UP_ROUNDS = 5;

    final Asker asker;
    final HashCode question;

    /** Is present once it has been drafted. */
    Optional<Basis> basis = Optional.empty();

    /** The rows that its client has had so far. */
    Optional<Answer> rows = Optional.empty();

    private final Set<String> replies = new HashSet<>();
    private int silentRounds;
    private int heldUpRounds;

    Computation(Asker asker, HashCode question) {
        this.asker = asker;
        this.question = question;
    }

    /** Notes a reply, and returns false if its client has had it before. */
    boolean isNews(QueryResults reply) {
        String uri = String.valueOf(reply.getNextUri());
        // What comes before is whatever the client has called the gateway in this request.
        String following = uri.substring(uri.lastIndexOf("/v1/statement/") + 1);
        if (!replies.add(following)) {
            return false;
        }

        silentRounds = 0;
        return true;
    }

    void passRound(boolean heldUpByItsUser) {
        silentRounds++;
        heldUpRounds = heldUpByItsUser ? heldUpRounds + 1 : 0;
    }

    /** Whether it gets on no slower than another's would. */
    boolean isWorthWaitingFor() {
        return silentRounds < SILENT_ROUNDS && heldUpRounds < HELD_UP_ROUNDS;
    }
}
