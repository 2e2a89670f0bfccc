package dev.weft.sql.spi.syntax;

import static io.trino.spi.StandardErrorCode.SYNTAX_ERROR;

import io.trino.spi.Location;
import io.trino.spi.TrinoException;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A cursor over SQL's tokens. It reads no further than it is asked to, since most statements are none of ours. */
public final class Tokens {
    private static final Pattern WORD = Pattern.compile("[\\p{L}_][\\p{L}\\p{N}_]*");
    private static final Pattern NUMBER = Pattern.compile("([0-9][0-9_]*\\.?[0-9]*|\\.[0-9]+)([eE][+-]?[0-9]+)?");

    public enum Kind {
        WORD,
        QUOTED_NAME,
        STRING,
        NUMBER,
        SYMBOL,
        END
    }

    /** @param text the token's text, without its quotes */
    public record Token(Kind kind, String text, int start, int end) {
        public boolean is(String keywordOrSymbol) {
            return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equalsIgnoreCase(keywordOrSymbol);
        }
    }

    private final String sql;
    private final Matcher words;
    private final Matcher numbers;
    private int position;
    private int peekedAt = -1;
    private Token peeked;

    public Tokens(String sql) {
        this.sql = sql;
        this.words = WORD.matcher(sql);
        this.numbers = NUMBER.matcher(sql);
    }

    public Token peek() {
        if (peekedAt != position) {
            peeked = scan(position);
            peekedAt = position;
        }
        return peeked;
    }

    public Token next() {
        Token token = peek();
        position = token.end;
        return token;
    }

    /** Consumes the given words and symbols if they all come next, and otherwise consumes nothing. */
    public boolean accept(String... sequence) {
        int start = position;
        for (String expected : sequence) {
            if (!next().is(expected)) {
                position = start;
                return false;
            }
        }
        return true;
    }

    public void expect(String keywordOrSymbol) {
        if (!accept(keywordOrSymbol)) {
            throw expected(
                    Character.isLetter(keywordOrSymbol.charAt(0)) ? keywordOrSymbol : "'" + keywordOrSymbol + "'");
        }
    }

    public Token expect(Kind kind, String what) {
        if (peek().kind != kind) {
            throw expected(what);
        }
        return next();
    }

    /** Consumes the end of the statement, which may have a semicolon. */
    public void expectEnd() {
        accept(";");
        expect(Kind.END, "the end of the statement");
    }

    public String name(String what) {
        if ((peek().kind != Kind.WORD && peek().kind != Kind.QUOTED_NAME)
                || peek().text.isEmpty()) {
            throw expected(what);
        }
        return next().text.toLowerCase(Locale.ROOT);
    }

    /** Consumes and returns everything up to the end, a semicolon, or the given words outside parentheses. */
    public Excerpt excerpt(String what, String... stop) {
        int start = position;
        while (start < sql.length() && Character.isWhitespace(sql.charAt(start))) {
            start++;
        }
        int end = start;
        int depth = 0;
        while (peek().kind != Kind.END && !peek().is(";") && !(depth == 0 && stop.length > 0 && comesNext(stop))) {
            Token token = next();
            depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
            end = token.end;
        }
        if (end == start) {
            throw expected(what);
        }
        Location location = locate(start);
        return new Excerpt(sql.substring(start, end), location.lineNumber(), location.columnNumber());
    }

    private boolean comesNext(String... sequence) {
        int start = position;
        boolean found = accept(sequence);
        position = start;
        return found;
    }

    public TrinoException expected(String what) {
        Token found = peek();
        String seen = found.kind == Kind.END ? "the end of the statement" : "'" + found.text + "'";
        return error(found, "Expected %s, but found %s".formatted(what, seen));
    }

    public TrinoException error(Token at, String message) {
        return new TrinoException(SYNTAX_ERROR, Optional.of(locate(at.start)), message, null);
    }

    private Location locate(int offset) {
        int line = 1
                + (int) sql.chars()
                        .limit(offset)
                        .filter(character -> character == '\n')
                        .count();
        return new Location(line, offset - sql.lastIndexOf('\n', offset - 1));
    }

    private Token scan(int from) {
        int start = skipBlanks(from);
        if (start == sql.length()) {
            return new Token(Kind.END, "", start, start);
        }
        char first = sql.charAt(start);
        if (first == '\'' || first == '"') {
            return quoted(first == '\'' ? Kind.STRING : Kind.QUOTED_NAME, start);
        }
        return match(words, Kind.WORD, start)
                .or(() -> match(numbers, Kind.NUMBER, start))
                .orElseGet(() -> new Token(Kind.SYMBOL, String.valueOf(first), start, start + 1));
    }

    private Optional<Token> match(Matcher matcher, Kind kind, int start) {
        return matcher.region(start, sql.length()).lookingAt()
                ? Optional.of(new Token(kind, matcher.group(), start, matcher.end()))
                : Optional.empty();
    }

    private Token quoted(Kind kind, int start) {
        String quote = sql.substring(start, start + 1);
        int close = sql.indexOf(quote, start + 1);
        while (close >= 0 && sql.startsWith(quote, close + 1)) {
            close = sql.indexOf(quote, close + 2);
        }
        if (close < 0) {
            return new Token(Kind.SYMBOL, quote, start, start + 1);
        }
        return new Token(kind, sql.substring(start + 1, close).replace(quote + quote, quote), start, close + 1);
    }

    private int skipBlanks(int from) {
        int at = from;
        while (at < sql.length()) {
            if (Character.isWhitespace(sql.charAt(at))) {
                at++;
            } else if (sql.startsWith("--", at)) {
                at = endOfLine(at);
            } else if (sql.startsWith("/*", at)) {
                at = after("*/", at + 2);
            } else {
                break;
            }
        }
        return at;
    }

    /** As in Trino's grammar, a carriage return ends a line too. Otherwise one text could be two different statements. */
    private int endOfLine(int from) {
        int at = from;
        while (at < sql.length() && sql.charAt(at) != '\n' && sql.charAt(at) != '\r') {
            at++;
        }
        return at;
    }

    private int after(String terminator, int from) {
        int found = sql.indexOf(terminator, from);
        return found < 0 ? sql.length() : found + terminator.length();
    }
}
