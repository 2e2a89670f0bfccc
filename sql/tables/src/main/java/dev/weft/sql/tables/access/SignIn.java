package dev.weft.sql.tables.access;

import dev.weft.sql.tables.catalog.WeftError;
import java.util.Map;

/** What came of checking a password. It travels with the request, among its identity's extra credentials. */
public enum SignIn {
    REFUSED,
    CONFIRMED,
    /**
     * Right by what this gateway last knew, for want of a majority. The password may have been changed since, so it is
     * good for asking what is wrong, and for nothing that takes a right: not even if the majority comes back meanwhile.
     */
    PROVISIONAL;

    /** A client can add credentials of its own, but not take this one away. */
    private static final String MARK = "weft.provisional";

    public Map<String, String> credentials() {
        return this == PROVISIONAL ? Map.of(MARK, "true") : Map.of();
    }

    public static boolean isConfirmed(Map<String, String> credentials) {
        return !credentials.containsKey(MARK);
    }

    public static void requireConfirmed(Map<String, String> credentials) {
        if (!isConfirmed(credentials)) {
            throw WeftError.CATALOG_UNAVAILABLE.withoutRestart(
                    "The password cannot be checked, because no majority of the gateways answers;"
                            + " nothing was changed, and the statement can be retried",
                    null);
        }
    }
}
