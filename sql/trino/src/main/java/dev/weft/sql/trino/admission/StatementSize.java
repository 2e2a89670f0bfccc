package dev.weft.sql.trino.admission;

import static io.trino.SystemSessionProperties.getMaxRecursionDepth;

import io.trino.Session;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.Union;
import io.trino.sql.tree.With;
import io.trino.sql.tree.WithQuery;
import io.trino.sql.util.AstUtils;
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

    private final Map<String, Double> named = new HashMap<>();

    /** How many steps of a recursive query are planned. */
    private final int steps;

    private StatementSize(int steps) {
        this.steps = steps;
    }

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

    /**
     * The planner copies a WITH query for each use, and a recursive one for each step, so thirty short lines can stand for a
     * billion.
     */
    static long ofTree(Node statement, Session session) {
        return (long) (new StatementSize(getMaxRecursionDepth(session)).nodes(statement) * BYTES_PER_NODE);
    }

    private double nodes(Node root) {
        double count = 0;
        Deque<Node> pending = new ArrayDeque<>();
        for (Node node = root; node != null; node = pending.poll()) {
            count++;
            switch (node) {
                case Table table -> count += named.getOrDefault(table.getName().toString(), 0.0);
                case Query query -> {
                    query.getWith().ifPresent(this::define);
                    query.getChildren().stream()
                            .filter(child -> !(child instanceof With))
                            .forEach(pending::add);
                }
                default -> pending.addAll(node.getChildren());
            }
        }
        return count;
    }

    private void define(With with) {
        for (WithQuery each : with.getQueries()) {
            String name = each.getName().getValue().toLowerCase(Locale.ROOT);
            Query query = each.getQuery();
            double size = with.isRecursive()
                            && query.getQueryBody() instanceof Union union
                            && query.getWith().isEmpty()
                            && reads(union, name)
                    ? unrolled(union)
                    : nodes(query);
            named.merge(name, size, Math::max);
        }
    }

    /** Each step is planned on a copy of the anchor and of all the steps before it. */
    private double unrolled(Union union) {
        double anchor = nodes(union.getRelations().getFirst());
        double step = nodes(union.getRelations().getLast());
        return (steps + 1) * (anchor + step * steps / 2);
    }

    private static boolean reads(Node root, String name) {
        return AstUtils.preOrder(root)
                .anyMatch(node -> node instanceof Table table
                        && table.getName().toString().equals(name));
    }
}
