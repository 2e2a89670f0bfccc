package dev.weft.sql.tables.access;

import dev.weft.sql.tables.catalog.WeftError;
import java.util.Map;

/** The result of checking a password. It travels with the request, among its identity's extra credentials. */
public enum SignIn {
    REFUSED,
    CONFIRMED,
    /**
     * The password was right by what this gateway last knew, but no majority could confirm that. It may have been
     * changed since, so this sign-in is good for asking what is wrong, and for nothing that takes a right, even if the
     * majority comes back meanwhile.
     */
    PROVISIONAL;

    static final String CANNOT_BE_CHECKED =
            "The password cannot be checked, because no majority of the gateways, or of their witnesses, answers;"
                    + " nothing was changed, and the statement can be retried";

    /**
     * The extra credential that marks a provisional sign-in. A client can add credentials of its own, but cannot take
     * this one away.
     */
    private static final String MARK = "weft.provisional";

    public Map<String, String> credentials() {
        return this == PROVISIONAL ? Map.of(MARK, "true") : Map.of();
    }

    public static boolean isConfirmed(Map<String, String> credentials) {
        return !credentials.containsKey(MARK);
    }

    public static void requireConfirmed(Map<String, String> credentials) {
        if (!isConfirmed(credentials)) {
            throw WeftError.CATALOG_UNAVAILABLE.withoutRestart(CANNOT_BE_CHECKED, null);
        }
    }
}
