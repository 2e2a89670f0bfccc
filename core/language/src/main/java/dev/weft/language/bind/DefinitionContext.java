package dev.weft.language.bind;

import dev.weft.language.syntax.IndexedName;
import dev.weft.language.syntax.RecursiveDefinition;
import dev.weft.language.syntax.TextPosition;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.Node;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What all the SELECTs of one definition share. */
final class DefinitionContext {
    private final TextPosition start;
    private final VisibleNames names;
    private final Map<String, Integer> arities;
    private final Map<TextPosition, IndexedName> unread;
    private final Map<TextPosition, Expression> calls;
    private int variables;

    /** @param arities how many indices each family has */
    DefinitionContext(RecursiveDefinition definition, VisibleNames names, Map<String, Integer> arities, int variables) {
        this.start = definition.start();
        this.unread = new HashMap<>(definition.references());
        this.calls = definition.calls();
        this.names = names;
        this.arities = arities;
        this.variables = variables;
    }

    TextPosition position(Node node) {
        return start.of(node);
    }

    VisibleNames names() {
        return names;
    }

    Map<String, Integer> arities() {
        return arities;
    }

    int newVariable() {
        return variables++;
    }

    int variables() {
        return variables;
    }

    boolean hasReferenceAt(TextPosition position) {
        return unread.containsKey(position);
    }

    /** The function of whole tables whose name is at a position. */
    Optional<Expression> callAt(TextPosition position) {
        return Optional.ofNullable(calls.get(position));
    }

    /** The table name at a position, with the brackets that the parser took from it. */
    IndexedName reference(TextPosition position, String family) {
        IndexedName reference = unread.remove(position);
        return reference == null ? new IndexedName(position, family, List.of()) : reference;
    }

    /** Refuses brackets that follow anything but a table's name, which would otherwise vanish without a word. */
    void requireAllReferencesRead() {
        unread.keySet().stream()
                .min(Comparator.comparingInt(TextPosition::line).thenComparingInt(TextPosition::column))
                .ifPresent(position -> {
                    throw position.error(
                            unread.get(position).family() + "[...] is allowed only as a table, after FROM or JOIN");
                });
    }
}
