package dev.weft.sql.spi.syntax;

import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.spi.syntax.Tokens.Kind;
import dev.weft.sql.spi.syntax.Tokens.Token;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.Optional;
import java.util.regex.Pattern;

/** Finds the statement that another one prepares or executes, so that the secrets in it can be kept from being recorded. */
public final class NestedStatements {
    private static final Pattern ROUTINE = Pattern.compile(Command.ROUTINE, Pattern.CASE_INSENSITIVE);
    private static final Pattern TAKES_A_SECRET =
            Pattern.compile("(?i)(create|alter|replace)\\s*+(user|catalog)|password\\s*+'");

    private NestedStatements() {}

    /** The first string that is run as a statement, after {@code EXECUTE IMMEDIATE} or as a command's whole text. */
    public static Optional<Token> literalIn(String sql) {
        var tokens = new Tokens(sql);
        while (tokens.peek().kind() != Kind.END) {
            boolean executed = tokens.accept("EXECUTE", "IMMEDIATE");
            boolean called = !executed && isRoutine(tokens.next()) && tokens.accept("(");
            if ((executed || called) && tokens.peek().kind() == Kind.STRING) {
                Token literal = tokens.next();
                return Optional.of(literal).filter(_ -> executed || tokens.accept(","));
            }
        }
        return Optional.empty();
    }

    /** The text of the command that a statement runs through the routine, if it is given as one string. */
    public static Optional<String> commandIn(String sql) {
        if (!ROUTINE.matcher(sql).find() || new Tokens(sql).accept("EXECUTE", "IMMEDIATE")) {
            return Optional.empty();
        }
        return literalIn(sql).map(Token::text);
    }

    /** Where the statement begins that a {@code PREPARE} prepares. For any other text this is 0. */
    public static int startOfPrepared(String sql) {
        var tokens = new Tokens(sql);
        if (!tokens.accept("PREPARE")) {
            return 0;
        }
        tokens.next();
        return tokens.accept("FROM") ? tokens.peek().start() : 0;
    }

    /**
     * Refuses a statement that would compute a command with a password or a key, since its pieces could not be concealed.
     * A parameter may be such a piece.
     */
    public static void requireNoSecretInPieces(String sql) {
        if (!ROUTINE.matcher(sql).find()) {
            return;
        }
        int whole = literalIn(sql).map(Token::start).orElse(-1);
        var tokens = new Tokens(sql);
        var pieces = new StringBuilder();
        boolean calls = false;
        boolean hasParameter = false;
        int depthInCall = 0;
        boolean afterRoutine = false;
        for (Token token = tokens.next(); token.kind() != Kind.END; token = tokens.next()) {
            if (afterRoutine || depthInCall > 0) {
                depthInCall += token.is("(") ? 1 : token.is(")") ? -1 : 0;
                hasParameter |= token.is("?");
            }
            afterRoutine = isRoutine(token);
            calls |= afterRoutine;
            if (token.kind() == Kind.STRING && token.start() != whole) {
                pieces.append(token.text());
            }
        }
        if (hasParameter || (calls && TAKES_A_SECRET.matcher(pieces).find())) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "A password or a key cannot be kept secret in a statement that is pieced together; send it by itself");
        }
    }

    private static boolean isRoutine(Token token) {
        return token.kind() != Kind.STRING && token.text().equalsIgnoreCase(Command.ROUTINE);
    }
}
