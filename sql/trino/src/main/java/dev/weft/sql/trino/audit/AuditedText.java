package dev.weft.sql.trino.audit;

import dev.weft.sql.spi.syntax.Tokens;
import dev.weft.sql.tables.access.syntax.AccessParser;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.sql.trino.attach.Credentials;
import io.trino.spi.TrinoException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A statement's text for the audit log, without any password, hash or catalog's key. Only a text that sets a password, or that
 * cannot have done anything, is cut. Otherwise a user could hide a statement behind a comment that mentions a password.
 */
final class AuditedText {
    private static final Pattern BEFORE_A_SECRET = Pattern.compile("(?i)\\b(password|passwd|hash|identified)");
    private static final Pattern BEFORE_A_CATALOGS_SECRET = Pattern.compile("(?i)key|secret|token|password");
    private static final Pattern ABOUT_ACCOUNTS = Pattern.compile("(?i)\\b(user|role|login|catalog)\\b");
    private static final Pattern ATTACHING = Pattern.compile("(?i)\\bcatalog\\b");
    private static final Pattern QUOTE = Pattern.compile("['\"]");
    private static final String LEFT_OUT = " [left out]";

    private AuditedText() {}

    /** The text to record for a statement that was parsed, and may have run. */
    static String ofParsed(String sql) {
        if (!ABOUT_ACCOUNTS.matcher(sql).find()) {
            return sql;
        }
        if (attachesCatalog(sql)) {
            Matcher property = BEFORE_A_CATALOGS_SECRET.matcher(sql);
            return upTo(Math.min(startOfCredentials(sql), property.find() ? property.end() : sql.length()), sql);
        }
        try {
            return AccessParser.parse(sql, Tables.DEFAULT_SCHEMA)
                    .map(statement -> statement.withoutPassword(sql))
                    .orElseGet(() -> withoutQuotedSecrets(sql));
        } catch (TrinoException _) {
            return sql;
        }
    }

    /**
     * The text to record for a statement that did nothing. If it was mistyped, its password may be anywhere after USER
     * or CATALOG.
     */
    static String ofInert(String sql) {
        Matcher word = BEFORE_A_SECRET.matcher(sql);
        int end = word.find() ? word.end() : sql.length();
        Matcher account = ABOUT_ACCOUNTS.matcher(sql);
        Matcher quote = QUOTE.matcher(sql);
        if (account.find() && quote.find(account.end())) {
            end = Math.min(end, quote.start());
        }
        Matcher catalog = ATTACHING.matcher(sql);
        Matcher property = BEFORE_A_CATALOGS_SECRET.matcher(sql);
        if (catalog.find() && property.find(catalog.end())) {
            end = Math.min(end, property.end());
        }
        return upTo(end, sql);
    }

    /**
     * Takes the comments and runs of blanks out of a statement, and out of the one that it executes. The log keeps only
     * the two ends of a long text, and those could otherwise be all padding.
     */
    static String withoutPadding(String sql) {
        String executed = executedBy(sql);
        StringBuilder kept = new StringBuilder();
        Tokens tokens = new Tokens(sql);
        boolean nests = !executed.equals(sql);
        int end = 0;
        for (Tokens.Token token = tokens.next(); token.kind() != Tokens.Kind.END; token = tokens.next()) {
            if (token.start() > end && end > 0) {
                kept.append(' ');
            }
            if (nests && token.kind() == Tokens.Kind.STRING) {
                kept.append("'%s'".formatted(withoutPadding(executed).replace("'", "''")));
                nests = false;
            } else {
                kept.append(sql, token.start(), token.end());
            }
            end = token.end();
        }
        return kept.toString();
    }

    private static String upTo(int end, String sql) {
        return end == sql.length() ? sql : sql.substring(0, end).stripTrailing() + LEFT_OUT;
    }

    /** Where a catalog's first value begins that is not known to be public. */
    private static int startOfCredentials(String sql) {
        Tokens tokens = new Tokens(sql);
        String name = "";
        for (Tokens.Token token = tokens.next(); token.kind() != Tokens.Kind.END; token = tokens.next()) {
            if (token.kind() == Tokens.Kind.STRING && !Credentials.isPublic(name, token.text())) {
                return token.start();
            }
            name = token.is("=") ? name : token.text().toLowerCase(Locale.ROOT);
        }
        return sql.length();
    }

    /** What an EXECUTE IMMEDIATE runs, and any other statement as it is. */
    static String executedBy(String sql) {
        Tokens tokens = new Tokens(sql);
        try {
            return tokens.accept("EXECUTE", "IMMEDIATE") && tokens.peek().kind() == Tokens.Kind.STRING
                    ? tokens.next().text()
                    : sql;
        } catch (TrinoException _) {
            return sql;
        }
    }

    static boolean beginsWith(String sql, String... words) {
        try {
            return new Tokens(sql).accept(words);
        } catch (TrinoException _) {
            return false;
        }
    }

    private static boolean attachesCatalog(String sql) {
        return beginsWith(sql, "CREATE", "CATALOG") || beginsWith(sql, "CREATE", "OR", "REPLACE", "CATALOG");
    }

    private static boolean mayHoldASecret(String sql) {
        return beginsWith(sql, "CREATE", "USER") || beginsWith(sql, "ALTER", "USER") || attachesCatalog(sql);
    }

    /** Cuts secrets out of a statement's strings. A whole statement can stand in one, as after EXECUTE IMMEDIATE. */
    private static String withoutQuotedSecrets(String sql) {
        StringBuilder kept = new StringBuilder();
        int copied = 0;
        Tokens tokens = new Tokens(sql);
        for (Tokens.Token token = tokens.next(); token.kind() != Tokens.Kind.END; token = tokens.next()) {
            if (token.kind() == Tokens.Kind.STRING && mayHoldASecret(token.text())) {
                kept.append(sql, copied, token.start()).append("'%s'".formatted(ofInert(token.text())));
                copied = token.end();
            }
        }
        return kept.append(sql, copied, sql.length()).toString();
    }
}
