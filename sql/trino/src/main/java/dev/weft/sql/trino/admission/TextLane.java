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

    /** An append of this length takes about half of a user's burst. */
    private static final int APPEND_CHARACTERS_MAX = 24 * LOOKUP_CHARACTERS_MAX;

    private static final Pattern TOKEN = Pattern.compile("'[^']*+'|\"[^\"]*+\"|--[^\n]*+|\\w++|[(),]");
    private static final Set<String> NOT_IN_A_LOOKUP = Set.of("JOIN", "UNNEST", "RECURSIVE", "EXPLAIN");
    private static final Set<String> AFTER_THE_TABLES = Set.of("WHERE", "GROUP", "ORDER", "HAVING", "LIMIT", ")");

    /** A prepared statement's text is elsewhere, and one with thousands of parameters is nearly always an append. */
    private static final Pattern APPEND =
            Pattern.compile("(?is)(?:\\s++|--[^\n]*+|/\\*.*?\\*/){0,20}+(?:INSERT|EXECUTE)\\b");

    private static final Set<String> NOT_IN_AN_APPEND = Set.of("JOIN", "RECURSIVE");
    private static final Set<String> NOT_A_TABLES_NAME = Set.of("(", "UNNEST", "TABLE");

    private TextLane() {}

    static Lane of(String text) {
        return isLookup(text) || isAppend(text) ? Lane.LOOKUP : Lane.LIGHT;
    }

    /** How much of its user's share a statement takes. Parsing and planning cost in proportion to its length. */
    static int countsAsLookups(String text) {
        return Math.max(1, Math.ceilDiv(text.length(), LOOKUP_CHARACTERS_MAX));
    }

    /** An append brings its own rows, as {@code VALUES}, as arrays or from a generator, and reads no table. */
    private static boolean isAppend(String text) {
        if (text.length() > APPEND_CHARACTERS_MAX || !APPEND.matcher(text).lookingAt()) {
            return false;
        }
        String previous = "";
        for (Matcher tokens = TOKEN.matcher(text); tokens.find(); ) {
            String token = tokens.group().toUpperCase(Locale.ROOT);
            boolean namesATable = previous.equals("FROM") ? !NOT_A_TABLES_NAME.contains(token) : token.equals("TABLE");
            if (namesATable || NOT_IN_AN_APPEND.contains(token)) {
                return false;
            }
            previous = token;
        }
        return true;
    }

    /** A lookup is short, and names at most one table and no table function. */
    private static boolean isLookup(String text) {
        if (text.length() > LOOKUP_CHARACTERS_MAX) {
            return false;
        }
        int tables = 0;
        boolean amongTables = false;
        String previous = "";
        for (Matcher tokens = TOKEN.matcher(text); tokens.find(); ) {
            String token = tokens.group().toUpperCase(Locale.ROOT);
            if (NOT_IN_A_LOOKUP.contains(token) || (previous.equals("TABLE") && token.equals("("))) {
                return false;
            }
            if (token.equals("FROM") || (amongTables && token.equals(","))) {
                tables += previous.equals("DISTINCT") || isSubquery(text, tokens.end()) ? 0 : 1;
                amongTables = !isSubquery(text, tokens.end());
            } else if (AFTER_THE_TABLES.contains(token)) {
                amongTables = false;
            }
            previous = token;
        }
        return tables <= 1;
    }

    private static boolean isSubquery(String text, int position) {
        return text.substring(position).stripLeading().startsWith("(");
    }
}
