package dev.weft.language.syntax;

import dev.weft.language.ProgramException;
import io.trino.sql.parser.ParsingException;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * <pre>
 * program    := definition (',' definition)* minimize? ('LOSS' indexed)? predict? ';'?
 * predict    := 'PREDICT' indexed ('USING' name 'FOR' name (',' name 'FOR' name)*)?
 * minimize   := 'MINIMIZE' indexed 'OVER' name (',' name)*
 * definition := indexed 'AS' '(' (query | expression) ')'
 * indexed    := name ('[' (expression | (name ':')? expression '...' expression?) ']')*
 * </pre>
 */
public final class ProgramParser {
    private static final int CHARACTERS_MAX = 1_000_000;
    private static final SqlParser SQL = new SqlParser(ParserCache::install);

    private static final Pattern QUERY = Pattern.compile("(?i)[\\s(]*+(select|with|table|values)\\b");
    private static final Pattern MINIMIZE = Pattern.compile("(?i)\\)\\s*+minimize\\b");

    private final String source;
    private final TextCursor cursor;

    private ProgramParser(String text) {
        source = text;
        cursor = new TextCursor(text);
    }

    public static ProgramText parse(String text) {
        if (text.length() > CHARACTERS_MAX) {
            throw new TextPosition(1, 1).error("a program may have at most " + CHARACTERS_MAX + " characters");
        }
        return new ProgramParser(text).program();
    }

    /** Looks for the clause without parsing the definitions. It does not say whether the text is right. */
    public static boolean hasMinimize(String text) {
        try {
            return MINIMIZE.matcher(new TextCursor(text).slice(0, text.length()))
                    .find();
        } catch (ProgramException _) {
            return false;
        }
    }

    /** Parses definitions that are added to a program. They start with a line break, which counts as the end of its last line. */
    public static ProgramText parseAfter(int lines, String text) {
        ProgramParser parser = new ProgramParser("\n".repeat(lines - 1) + text);
        parser.cursor.moveTo(lines - 1);
        return parser.program();
    }

    /** Gives some families new names, wherever they stand with an index. */
    public static String renamed(String text, Map<String, String> newNames) {
        TextCursor cursor = new TextCursor(text);
        StringBuilder result = new StringBuilder();
        int copied = 0;
        while (!cursor.atEnd()) {
            int start = cursor.offset();
            String name = cursor.word();
            if (name.isEmpty()) {
                cursor.skip();
            } else if (newNames.containsKey(name) && cursor.peek() == '[') {
                result.append(text, copied, start).append(newNames.get(name));
                copied = start + name.length();
            }
        }
        return result.append(text, copied, text.length()).toString();
    }

    private ProgramText program() {
        List<RecursiveDefinition> definitions = new ArrayList<>();
        do {
            definitions.add(definition());
        } while (cursor.accept(','));
        Optional<ProgramText.Minimize> minimize =
                cursor.accept("minimize") ? Optional.of(minimize()) : Optional.empty();
        Optional<IndexedName> loss = cursor.accept("loss") ? Optional.of(indexed()) : Optional.empty();
        Optional<IndexedName> predict = cursor.accept("predict") ? Optional.of(indexed()) : Optional.empty();
        SequencedMap<String, String> standIns =
                predict.isPresent() && cursor.accept("using") ? standIns() : new LinkedHashMap<>();
        cursor.accept(';');
        if (!cursor.atEnd()) {
            String expected = predict.isPresent()
                    ? ""
                    : loss.isPresent()
                            ? "PREDICT or "
                            : minimize.isPresent() ? "',', LOSS, PREDICT or " : "',', MINIMIZE, LOSS, PREDICT or ";
            throw cursor.position().error("expected " + expected + "the end of the program");
        }
        return new ProgramText(List.copyOf(definitions), minimize, loss, predict, standIns);
    }

    private SequencedMap<String, String> standIns() {
        SequencedMap<String, String> standIns = new LinkedHashMap<>();
        do {
            TextPosition position = cursor.position();
            String standIn = cursor.word();
            String family = cursor.accept("for") ? cursor.word() : "";
            if (family.isEmpty()) {
                throw position.error("expected two names without indices, as in USING w_average FOR w");
            }
            if (standIns.put(family, standIn) != null) {
                throw position.error(family + " is named twice after FOR");
            }
        } while (cursor.accept(','));
        return standIns;
    }

    private ProgramText.Minimize minimize() {
        IndexedName loss = indexed();
        if (!cursor.accept("over")) {
            throw cursor.position().error("expected OVER and the tables to train, as in MINIMIZE cost[i] OVER w, b");
        }
        List<IndexedName> families = new ArrayList<>();
        do {
            families.add(indexed());
        } while (cursor.accept(','));
        return new ProgramText.Minimize(loss, List.copyOf(families));
    }

    private RecursiveDefinition definition() {
        int first = cursor.offset();
        cursor.peek();
        String comments = source.substring(first, cursor.offset()).stripTrailing();
        IndexedName head = indexed();
        if (!cursor.accept("as") || cursor.peek() != '(') {
            throw cursor.position().error("expected AS (SELECT ...) to define " + head.family());
        }
        int start = cursor.offset() + 1;
        int end = cursor.closing(start - 1);
        Map<TextPosition, IndexedName> references = takeReferences(start, end);
        boolean isQuery = QUERY.matcher(cursor.slice(start, end)).lookingAt();
        Map<TextPosition, Expression> calls = isQuery ? takeCalls(start, end) : Map.of();
        Node body = isQuery ? parse(SQL::createStatement, start, end) : expression(start, end);
        cursor.moveTo(end + 1);
        return new RecursiveDefinition(
                head,
                body,
                cursor.slice(start, end),
                cursor.position(start),
                references,
                calls,
                source.substring(first, end + 1),
                comments);
    }

    /** Finds each function of whole tables in a query, with or without {@code TABLE(...)}, and leaves only its name behind. */
    private Map<TextPosition, Expression> takeCalls(int start, int end) {
        Map<TextPosition, Expression> calls = new HashMap<>();
        cursor.moveTo(start);
        while (!cursor.atEnd() && cursor.offset() < end) {
            int first = cursor.offset();
            String name = cursor.word();
            if (name.isEmpty()) {
                cursor.skip();
            } else if (name.equals("table") && cursor.peek() == '(') {
                int opening = cursor.offset();
                cursor.skip();
                if (MatrixFunction.named(cursor.word()).isPresent() && cursor.peek() == '(') {
                    int closing = cursor.closing(opening);
                    cursor.blank(first, opening + 1);
                    cursor.blank(closing, closing + 1);
                }
                cursor.moveTo(opening + 1);
            } else if (MatrixFunction.named(name).isPresent() && cursor.peek() == '(') {
                int after = cursor.closing(cursor.offset()) + 1;
                calls.put(cursor.position(first), expression(first, after));
                cursor.blank(cursor.offset(), after);
            }
        }
        return calls;
    }

    /** Finds each {@code name[..][..]}, and leaves only its name behind. */
    private Map<TextPosition, IndexedName> takeReferences(int start, int end) {
        Map<TextPosition, IndexedName> references = new HashMap<>();
        cursor.moveTo(start);
        for (TextPosition position = cursor.position(); cursor.offset() < end; position = cursor.position()) {
            String name = cursor.word();
            if (name.isEmpty()) {
                cursor.skip();
            } else if (!name.equals("array") && cursor.peek() == '[') {
                int first = cursor.offset();
                references.put(position, new IndexedName(position, name, brackets()));
                cursor.blank(first, cursor.offset());
            }
        }
        return references;
    }

    private IndexedName indexed() {
        TextPosition position = cursor.position();
        String family = cursor.word();
        if (family.isEmpty()) {
            throw position.error("expected the name of a table, such as w[i][l]");
        }
        return new IndexedName(position, family, brackets());
    }

    private List<IndexBracket> brackets() {
        List<IndexBracket> brackets = new ArrayList<>();
        while (cursor.peek() == '[') {
            int end = cursor.closing(cursor.offset());
            cursor.skip();
            brackets.add(bracket(end));
            cursor.moveTo(end + 1);
        }
        return List.copyOf(brackets);
    }

    private IndexBracket bracket(int end) {
        TextPosition position = cursor.position();
        int start = cursor.offset();
        String name = cursor.word();
        boolean named = !name.isEmpty() && cursor.accept(':');
        start = named ? cursor.offset() : start;
        int dots = cursor.slice(start, end).indexOf("...");
        if (dots < 0) {
            if (named) {
                throw position.error("expected a range, such as [" + name + ":1...3] or [" + name + ":1...]");
            }
            return new IndexBracket.Single(position, expression(start, end));
        }
        int afterDots = start + dots + "...".length();
        return new IndexBracket.Range(
                position,
                named ? Optional.of(name) : Optional.empty(),
                expression(start, start + dots),
                cursor.slice(afterDots, end).isBlank() ? Optional.empty() : Optional.of(expression(afterDots, end)));
    }

    private Expression expression(int start, int end) {
        return parse(SQL::createExpression, start, end);
    }

    private <T> T parse(Function<String, T> parser, int start, int end) {
        try {
            return parser.apply(cursor.slice(start, end));
        } catch (ParsingException e) {
            String message = e.getErrorMessage().lines().findFirst().orElse("syntax error");
            throw cursor.position(start)
                    .advance(e.getLineNumber(), e.getColumnNumber())
                    .error(message);
        } catch (IllegalArgumentException | UnsupportedOperationException e) {
            // Trino's syntax tree refuses a few things that its grammar lets through.
            throw cursor.position(start).error("this is not valid SQL: " + e.getMessage());
        }
    }
}
