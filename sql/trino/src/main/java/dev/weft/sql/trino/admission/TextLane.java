package dev.weft.sql.trino.admission;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Guesses a statement's lane from its text, so that a flood of joins is queued and refused without being parsed. A wrong
 * guess costs only some time, since the plan is weighed again.
 */
final class TextLane {
    private static final int LOOKUP_CHARACTERS_MAX = 4096;
    private static final Pattern TOKEN = Pattern.compile("'[^']*+'|\"[^\"]*+\"|--[^\n]*+|\\w++|[(),]");
    private static final Set<String> NOT_IN_A_LOOKUP = Set.of("JOIN", "UNNEST", "RECURSIVE", "EXPLAIN");
    private static final Set<String> AFTER_THE_TABLES = Set.of("WHERE", "GROUP", "ORDER", "HAVING", "LIMIT", ")");

    private TextLane() {}

    /** A lookup is short, and names at most one table and no table function. */
    static Lane of(String text) {
        if (text.length() > LOOKUP_CHARACTERS_MAX) {
            return Lane.LIGHT;
        }
        int tables = 0;
        boolean amongTables = false;
        String previous = "";
        for (Matcher tokens = TOKEN.matcher(text); tokens.find(); ) {
            String token = tokens.group().toUpperCase(Locale.ROOT);
            if (NOT_IN_A_LOOKUP.contains(token) || (previous.equals("TABLE") && token.equals("("))) {
                return Lane.LIGHT;
            }
            if (token.equals("FROM") || (amongTables && token.equals(","))) {
                tables += previous.equals("DISTINCT") || isSubquery(text, tokens.end()) ? 0 : 1;
                amongTables = !isSubquery(text, tokens.end());
            } else if (AFTER_THE_TABLES.contains(token)) {
                amongTables = false;
            }
            previous = token;
        }
        return tables <= 1 ? Lane.LOOKUP : Lane.LIGHT;
    }

    private static boolean isSubquery(String text, int position) {
        return text.substring(position).stripLeading().startsWith("(");
    }
}
