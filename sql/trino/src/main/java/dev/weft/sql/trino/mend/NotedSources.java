package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.VIEW_IS_STALE;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.airlift.json.JsonCodec;
import io.trino.spi.TrinoException;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.Query;
import io.trino.sql.util.AstUtils;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The columns of a view's sources, as they were noted at its creation. The note is a comment that ends the view's stored text, so every
 * kind of catalog and every backup keeps it.
 */
final class NotedSources implements ViewSources {
    private static final String START = "\n/* columns of the sources, version 1: ";
    private static final String END = " */";
    private static final JsonCodec<Map<String, List<String>>> CODEC =
            JsonCodec.mapJsonCodec(String.class, JsonCodec.listJsonCodec(String.class));

    /** A name's first use in the query has the number 0. A later one is in the note only if its columns differ. */
    private record Use(String name, int number) {
        String key() {
            return number + " " + name;
        }

        String keyOfFirst() {
            return new Use(name, 0).key();
        }
    }

    private final IdentityHashMap<Node, Use> uses = new IdentityHashMap<>();
    private final Map<String, List<String>> columns = new TreeMap<>();
    private final LostColumns lost = new LostColumns();
    private final WholeRows wholeRows;

    NotedSources(Query query) {
        wholeRows = new WholeRows(query);
        Multiset<String> names = HashMultiset.create();
        AstUtils.preOrder(query)
                .forEach(node -> ViewSources.nameOf(node)
                        .map(Object::toString)
                        .ifPresent(name -> uses.put(node, new Use(name, names.add(name, 1)))));
    }

    /** Views of earlier releases and of other engines have no note. */
    static Optional<ViewSources> read(String text, Query query) {
        int start = startOfNote(text);
        if (start < 0) {
            return Optional.empty();
        }
        var sources = new NotedSources(query);
        try {
            sources.columns.putAll(
                    CODEC.fromJson(text.substring(start + START.length(), text.length() - END.length())));
            return Optional.of(sources);
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    static String withoutNote(String text) {
        int start = startOfNote(text);
        return start < 0 ? text : text.substring(0, start);
    }

    private static int startOfNote(String text) {
        return text.endsWith("}" + END) ? text.lastIndexOf(START) : -1;
    }

    /** Serves as {@link #formerColumns} while the view is being created. */
    List<String> note(Node source, List<String> present) {
        if (uses.get(source) instanceof Use use) {
            columns.put(use.key(), present);
        }
        return present;
    }

    String appendTo(String text) {
        Map<String, List<String>> differing = new TreeMap<>(columns);
        uses.values().stream()
                .filter(use -> use.number() > 0)
                .forEach(use -> differing.remove(use.key(), columns.get(use.keyOfFirst())));
        // A slash in a name could end the comment.
        return text + START + CODEC.toJson(differing).replace("/", "\\/") + END;
    }

    /** Fails if the view takes whole rows of a source that no longer has those columns in that order. */
    @Override
    public List<String> formerColumns(Node source, List<String> present) {
        if (!(uses.get(source) instanceof Use use)) {
            return present;
        }
        List<String> noted = columns.getOrDefault(use.key(), columns.getOrDefault(use.keyOfFirst(), present));
        if (wholeRows.areTakenFrom(source)
                && !present.stream()
                        .filter(Set.copyOf(noted)::contains)
                        .toList()
                        .equals(noted)) {
            throw new TrinoException(
                    VIEW_IS_STALE,
                    "it is stale, since columns of %s were dropped, renamed or reordered; replace the view"
                            .formatted(use.name()));
        }
        lost.add(source, Sets.difference(Set.copyOf(noted), Set.copyOf(present)));
        return noted;
    }

    @Override
    public void passesNothingOn(Node function) {
        wholeRows.passesNothingOn(function);
    }

    @Override
    public void refuseIfLost(Node relation, QualifiedName name) {
        lost.refuse(relation, name);
    }
}
