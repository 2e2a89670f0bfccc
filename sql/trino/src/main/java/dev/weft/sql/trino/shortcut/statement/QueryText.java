package dev.weft.sql.trino.shortcut.statement;

import com.google.common.base.Ascii;
import dev.weft.sql.spi.syntax.Tokens;
import dev.weft.sql.spi.syntax.Tokens.Kind;
import dev.weft.sql.spi.syntax.Tokens.Token;
import io.trino.sql.tree.BinaryLiteral;
import io.trino.sql.tree.BooleanLiteral;
import io.trino.sql.tree.DecimalLiteral;
import io.trino.sql.tree.DoubleLiteral;
import io.trino.sql.tree.GenericLiteral;
import io.trino.sql.tree.Literal;
import io.trino.sql.tree.LongLiteral;
import io.trino.sql.tree.NodeLocation;
import io.trino.sql.tree.NullLiteral;
import io.trino.sql.tree.StringLiteral;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * The text of a query, or of the execution of a prepared one, cut at what look like its literals. That takes no parser.
 *
 * @param body the query itself, which is the whole text unless that executes another
 * @param shape what is executed, if anything, and then the texts around the literals. The name under which a query was prepared is no
 *     part of it, since JDBC gives a new one each time
 */
public record QueryText(
        String sent, Optional<String> prepared, String body, List<String> shape, List<Spelling> literals) {
    public static final int CHARACTERS_MAX = 32 << 10;

    private static final Set<String> TYPES = Set.of(
            "BOOLEAN",
            "TINYINT",
            "SMALLINT",
            "INTEGER",
            "BIGINT",
            "REAL",
            "DOUBLE",
            "DECIMAL",
            "CHAR",
            "VARCHAR",
            "DATE",
            "TIME",
            "TIMESTAMP",
            "UUID",
            "JSON",
            "IPADDRESS");
    private static final Set<String> BEFORE_A_SIGN =
            Set.of("(", "[", ",", "=", "<", ">", "SELECT", "VALUES", "USING", "AND", "BETWEEN");
    private static final Set<String> BEGINNINGS = Set.of("SELECT", "WITH", "TABLE", "VALUES", "(");
    private static final NodeLocation NOWHERE = new NodeLocation(1, 1);

    /**
     * A literal as it is written, and where.
     *
     * @param prefix its type or its sign, if it has one
     */
    public record Spelling(int start, int end, Kind kind, String prefix, String value) {
        /** Throws if it is malformed. */
        public Literal parsed() {
            return switch (kind) {
                case STRING ->
                    switch (prefix) {
                        case "" -> new StringLiteral(NOWHERE, value);
                        case "X" -> new BinaryLiteral(NOWHERE, value);
                        case "DECIMAL" -> new DecimalLiteral(NOWHERE, value);
                        default -> new GenericLiteral(NOWHERE, prefix, value);
                    };
                case NUMBER -> {
                    if (value.contains("e") || value.contains("E")) {
                        yield new DoubleLiteral(NOWHERE, prefix + value);
                    }
                    yield value.contains(".")
                            ? new DecimalLiteral(NOWHERE, prefix + value)
                            : new LongLiteral(NOWHERE, prefix + value);
                }
                default ->
                    value.equalsIgnoreCase("NULL") ? new NullLiteral(NOWHERE) : new BooleanLiteral(NOWHERE, value);
            };
        }
    }

    /**
     * Is empty for a long text, and for any other kind of statement.
     *
     * @param preparedAs finds the text that was prepared under a name
     */
    public static Optional<QueryText> of(String sent, Function<String, Optional<String>> preparedAs) {
        if (sent.length() > CHARACTERS_MAX) {
            return Optional.empty();
        }
        Tokens tokens = new Tokens(sent);
        if (!tokens.accept("EXECUTE")) {
            return isQuery(sent) ? Optional.of(cut(sent, Optional.empty(), sent, tokens, 0)) : Optional.empty();
        }
        boolean immediate = tokens.accept("IMMEDIATE");
        Token subject = tokens.next();
        if (subject.kind() != (immediate ? Kind.STRING : Kind.WORD)) {
            return Optional.empty();
        }
        Optional<String> prepared = immediate ? Optional.empty() : preparedAs.apply(subject.text());
        return (immediate ? Optional.of(subject.text()) : prepared)
                .filter(body -> body.length() <= CHARACTERS_MAX && isQuery(body))
                .map(body -> cut(sent, prepared, body, tokens, subject.end()));
    }

    /** The shape as far as the request's body tells it, without the headers. */
    public List<String> outline() {
        return shape.subList(1, shape.size());
    }

    public String written(Spelling literal) {
        return sent.substring(literal.start, literal.end);
    }

    private static boolean isQuery(String sql) {
        return BEGINNINGS.contains(wordOf(new Tokens(sql).peek()));
    }

    private static QueryText cut(String sent, Optional<String> prepared, String body, Tokens tokens, int from) {
        List<String> shape = new ArrayList<>(List.of(from == 0 ? "" : body));
        List<Spelling> literals = new ArrayList<>();
        Token last = new Token(Kind.END, "", from, from);
        Token lastButOne = last;
        int done = from;
        for (Token token = tokens.next(); token.kind() != Kind.END; token = tokens.next()) {
            Optional<Spelling> found =
                    literalEndingWith(token, last, lastButOne).filter(literal -> standsApart(literal, sent));
            if (found.isPresent()) {
                shape.add(sent.substring(done, found.get().start));
                literals.add(found.get());
                done = token.end();
            }
            lastButOne = last;
            last = token;
        }
        shape.add(sent.substring(done));
        return new QueryText(sent, prepared, body, shape, literals);
    }

    private static Optional<Spelling> literalEndingWith(Token token, Token last, Token lastButOne) {
        if (token.kind() != Kind.STRING
                && token.kind() != Kind.NUMBER
                && !token.is("TRUE")
                && !token.is("FALSE")
                && !token.is("NULL")) {
            return Optional.empty();
        }
        String before = wordOf(last);
        boolean prefixed = token.kind() == Kind.STRING
                ? TYPES.contains(before) || (before.equals("X") && last.end() == token.start())
                : token.kind() == Kind.NUMBER && before.equals("-") && BEFORE_A_SIGN.contains(wordOf(lastButOne));
        if (prefixed) {
            return Optional.of(new Spelling(last.start(), token.end(), token.kind(), before, token.text()));
        }
        // Any other minus may or may not be a part of the number.
        return before.equals("-")
                ? Optional.empty()
                : Optional.of(new Spelling(token.start(), token.end(), token.kind(), "", token.text()));
    }

    /** Whether it cannot be a part of a longer token, as the zero of {@code 0x1F} is. */
    private static boolean standsApart(Spelling literal, String sql) {
        return (literal.start == 0 || isBoundary(sql.charAt(literal.start - 1)))
                && (literal.end == sql.length() || isBoundary(sql.charAt(literal.end)));
    }

    private static boolean isBoundary(char character) {
        return " \t\r\n()[],=<>+-*/%|".indexOf(character) >= 0;
    }

    private static String wordOf(Token token) {
        return token.kind() == Kind.WORD || token.kind() == Kind.SYMBOL ? Ascii.toUpperCase(token.text()) : "";
    }
}
