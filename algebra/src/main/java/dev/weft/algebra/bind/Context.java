package dev.weft.algebra.bind;

import dev.weft.algebra.syntax.Definition;
import dev.weft.algebra.syntax.Indexed;
import dev.weft.algebra.syntax.Position;
import io.trino.sql.tree.Node;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What all the SELECTs of one definition share. */
final class Context {
    private final Position start;
    private final Names names;
    private final Map<String, Integer> arities;
    private final Map<Position, Indexed> unread;
    private int variables;

    /** @param arities how many indices each family has */
    Context(Definition definition, Names names, Map<String, Integer> arities, int variables) {
        this.start = definition.start();
        this.unread = new HashMap<>(definition.references());
        this.names = names;
        this.arities = arities;
        this.variables = variables;
    }

    Position position(Node node) {
        return start.of(node);
    }

    Names names() {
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

    /** The table name at a position, with the brackets that the parser took from it. */
    Indexed reference(Position position, String family) {
        Indexed reference = unread.remove(position);
        return reference == null ? new Indexed(position, family, List.of()) : reference;
    }

    /** Brackets after anything but a table's name would otherwise vanish without a word. */
    void requireAllReferencesRead() {
        unread.keySet().stream()
                .min(Comparator.comparingInt(Position::line).thenComparingInt(Position::column))
                .ifPresent(position -> {
                    throw position.error(
                            unread.get(position).family() + "[...] is allowed only as a table, after FROM or JOIN");
                });
    }
}
