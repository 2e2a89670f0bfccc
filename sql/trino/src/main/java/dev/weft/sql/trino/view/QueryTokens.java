package dev.weft.sql.trino.view;

import io.trino.grammar.sql.SqlBaseLexer;
import io.trino.sql.SqlFormatter;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NodeLocation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;

/** The text of a formatted query, for editing. Trino's trees cannot be rewritten, and tell only where a node begins. */
final class QueryTokens {
    /** The tokens from one up to, and without, another. */
    record Span(int start, int end) {
        boolean contains(int token) {
            return start <= token && token < end;
        }
    }

    private final List<Token> tokens;
    private final List<String> texts = new ArrayList<>();
    private final Map<NodeLocation, Integer> byLocation = new HashMap<>();

    QueryTokens(String formatted) {
        tokens = lex(formatted);
        for (Token token : tokens) {
            byLocation.put(new NodeLocation(token.getLine(), token.getCharPositionInLine() + 1), texts.size());
            texts.add(token.getText());
        }
    }

    int startOf(Node node) {
        return node.getLocation().map(byLocation::get).orElseThrow();
    }

    /** A part of a formatted query has the tokens that it has when formatted alone. */
    static int lengthOf(Node node) {
        return lex(SqlFormatter.formatSql(node)).size();
    }

    boolean is(int token, String text) {
        return token < tokens.size() && tokens.get(token).getText().equals(text);
    }

    /** With the edits that have been made inside it. */
    String text(Span span) {
        return String.join(" ", texts.subList(span.start(), span.end()));
    }

    String text() {
        return text(new Span(0, texts.size()));
    }

    void replace(Span span, String text) {
        Collections.fill(texts.subList(span.start(), span.end()), "");
        texts.set(span.start(), text);
    }

    private static List<Token> lex(String text) {
        return new SqlBaseLexer(CharStreams.fromString(text))
                .getAllTokens().stream()
                        .filter(token -> token.getChannel() == Token.DEFAULT_CHANNEL)
                        .map(Token.class::cast)
                        .toList();
    }
}
