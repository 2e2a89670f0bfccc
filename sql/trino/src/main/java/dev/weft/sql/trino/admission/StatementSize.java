package dev.weft.sql.trino.admission;

import io.trino.sql.tree.Node;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.With;
import io.trino.sql.tree.WithQuery;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Estimates of the heap that it takes to parse and plan a statement. */
final class StatementSize {
    private static final int BYTES_PER_TOKEN = 300;
    private static final int BYTES_PER_CHARACTER = 16;
    private static final int BYTES_PER_NODE = 2 * BYTES_PER_TOKEN;

    private StatementSize() {}

    /** Quoted text is not passed over, since EXECUTE IMMEDIATE and Weft's own statements parse it too. */
    static long ofText(String text) {
        long tokens = 0;
        boolean inWord = false;
        for (int at = 0; at < text.length(); at++) {
            char next = text.charAt(at);
            boolean ofWord = Character.isLetterOrDigit(next) || next == '_' || next == '.';
            if (ofWord ? !inWord : !Character.isWhitespace(next)) {
                tokens++;
            }
            inWord = ofWord;
        }
        return tokens * BYTES_PER_TOKEN + (long) text.length() * BYTES_PER_CHARACTER;
    }

    /** The planner copies a WITH query for each use, so thirty short lines can stand for a billion. */
    static long ofTree(Node statement) {
        return (long) (nodes(statement, new HashMap<>()) * BYTES_PER_NODE);
    }

    private static double nodes(Node root, Map<String, Double> named) {
        double count = 0;
        Deque<Node> pending = new ArrayDeque<>();
        for (Node node = root; node != null; node = pending.poll()) {
            count++;
            switch (node) {
                case WithQuery with ->
                    named.merge(
                            with.getName().getValue().toLowerCase(Locale.ROOT),
                            nodes(with.getQuery(), named),
                            Math::max);
                case Table table -> count += named.getOrDefault(table.getName().toString(), 0.0);
                case Query query -> {
                    query.getWith().ifPresent(with -> with.getQueries().forEach(each -> nodes(each, named)));
                    query.getChildren().stream()
                            .filter(child -> !(child instanceof With))
                            .forEach(pending::add);
                }
                default -> pending.addAll(node.getChildren());
            }
        }
        return count;
    }
}
