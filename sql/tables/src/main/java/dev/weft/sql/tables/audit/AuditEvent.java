package dev.weft.sql.tables.audit;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;

/**
 * One line of the audit log. What does not apply is null. Clients choose most of these texts, so each is cut to a limit.
 *
 * @param address the client's, as the gateway's socket saw it
 * @param statement the text of a statement, without any password, or the method and path of a request
 * @param skipped if not 0, the line stands for so many events that were over the rate
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record AuditEvent(
        AuditStream stream,
        Instant at,
        String user,
        String address,
        String queryId,
        String statement,
        String outcome,
        String detail,
        long skipped) {
    public static final int STATEMENT_LENGTH_MAX = 4000;

    private static final int NAME_LENGTH_MAX = 130;
    private static final int DETAIL_LENGTH_MAX = 500;
    private static final String GAP = " [...] ";

    public AuditEvent {
        user = shorten(user, NAME_LENGTH_MAX);
        statement = shorten(statement, STATEMENT_LENGTH_MAX);
        detail = shorten(detail, DETAIL_LENGTH_MAX);
    }

    public static AuditEvent of(AuditStream stream, String user, String address) {
        return new AuditEvent(stream, Instant.now(), user, address, null, null, null, null, 0);
    }

    public AuditEvent withStatement(String id, String text) {
        return new AuditEvent(stream, at, user, address, id, text, outcome, detail, skipped);
    }

    public AuditEvent withOutcome(String result, String explanation) {
        return new AuditEvent(stream, at, user, address, queryId, statement, result, explanation, skipped);
    }

    AuditEvent standingFor(long count) {
        return new AuditEvent(stream, Instant.now(), user, address, null, null, "skipped", null, count);
    }

    /**
     * Shortens a text by leaving out its middle, so that a long comment at either end does not hide the rest. No
     * character is cut in half.
     */
    public static String shorten(String text, int lengthMax) {
        if (text == null || text.length() <= lengthMax) {
            return text;
        }
        int kept = (lengthMax - GAP.length()) / 2 - 1;
        return text.substring(0, wholeCharacter(text, kept))
                + GAP
                + text.substring(wholeCharacter(text, text.length() - kept));
    }

    private static int wholeCharacter(String text, int index) {
        return Character.isLowSurrogate(text.charAt(index)) ? index - 1 : index;
    }
}
