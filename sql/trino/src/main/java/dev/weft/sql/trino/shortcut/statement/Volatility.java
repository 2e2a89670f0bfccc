package dev.weft.sql.trino.shortcut.statement;

import dev.weft.sql.spi.syntax.Tokens;
import dev.weft.sql.spi.syntax.Tokens.Kind;
import dev.weft.sql.spi.syntax.Tokens.Token;
import java.util.Locale;
import java.util.Set;

/**
 * How soon some SQL may give other rows from the same tables. It goes by the words, since a plan does not show what was evaluated
 * while it was made, such as the arguments of table functions.
 */
enum Volatility {
    NONE,
    WITH_THE_DATE,
    ANY_TIME;

    private static final Set<String> KEYWORDS = Set.of(
            "current_time",
            "current_timestamp",
            "localtime",
            "localtimestamp",
            "current_user",
            "current_role",
            "tablesample");

    /** Trino calls these deterministic, because they are so within one statement. */
    private static final Set<String> OF_THE_SESSION = Set.of("now", "current_groups");

    /** @param byChance the names of the functions that are not deterministic */
    static Volatility of(String sql, Set<String> byChance) {
        Volatility found = NONE;
        Tokens tokens = new Tokens(sql);
        for (Token token = tokens.next(); token.kind() != Kind.END; token = tokens.next()) {
            String word = token.kind() == Kind.STRING ? "" : token.text().toLowerCase(Locale.ROOT);
            Token next = tokens.peek();
            boolean varies = word.startsWith("$") || OF_THE_SESSION.contains(word) || byChance.contains(word);
            // These clauses change the session, which takes a query.
            boolean ownSession = token.is("WITH") && (next.is("SESSION") || next.is("FUNCTION"));
            if (KEYWORDS.contains(word) || (varies && next.is("(")) || ownSession) {
                return ANY_TIME;
            }
            if (word.equals("current_date")) {
                found = WITH_THE_DATE;
            }
        }
        return found;
    }
}
