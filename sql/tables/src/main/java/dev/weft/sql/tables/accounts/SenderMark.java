package dev.weft.sql.tables.accounts;

import dev.weft.cluster.catalog.Snapshot;
import java.util.Map;

/**
 * Ties a statement to the account whose password it came with, since that one's name may be another's by the time it runs. The mark is among the
 * extra credentials. The id is in its key, since a client can add keys and set values, but take no key away.
 */
public final class SenderMark {
    private static final String PREFIX = "weft.account.";

    private SenderMark() {}

    public static Map<String, String> of(String accountId) {
        return Map.of(PREFIX + accountId, "true");
    }

    /** Refuses if the login stands for another account than the marked one. What came without a password has no mark. */
    public static void requireNoNamesake(Snapshot snapshot, String login, Map<String, String> credentials) {
        credentials.keySet().stream()
                .filter(key -> key.startsWith(PREFIX))
                .forEach(key -> Accounts.requireMeant(snapshot, login, key.substring(PREFIX.length())));
    }
}
