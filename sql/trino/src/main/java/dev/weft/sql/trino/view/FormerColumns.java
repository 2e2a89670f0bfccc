package dev.weft.sql.trino.view;

import static io.trino.type.UnknownType.UNKNOWN;
import static java.util.Locale.ENGLISH;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.airlift.json.JsonCodec;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.Field;
import io.trino.sql.analyzer.RelationType;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.TableFunctionInvocation;
import io.trino.sql.util.AstUtils;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The columns that the sources of an unbound view had when it was made. Format 4 noted them in a comment, by the number and the name of each use.
 * Otherwise only the view's own columns tell of them.
 */
final class FormerColumns {
    private static final String NOTE = "\n/* columns of the sources, version 1: ";
    private static final String END = " */";
    private static final JsonCodec<Map<String, List<String>>> CODEC =
            JsonCodec.mapJsonCodec(String.class, JsonCodec.listJsonCodec(String.class));

    private final IdentityHashMap<Node, List<String>> noted = new IdentityHashMap<>();
    private final Optional<DeducedSources> deduced;
    private boolean differ;

    FormerColumns(String text, Query query, List<String> columns) {
        int start = text.endsWith("}" + END) ? text.lastIndexOf(NOTE) : -1;
        deduced = start < 0 ? Optional.of(new DeducedSources(query, columns)) : Optional.empty();
        if (start >= 0) {
            Map<String, List<String>> note =
                    CODEC.fromJson(text.substring(start + NOTE.length(), text.length() - END.length()));
            Multiset<QualifiedName> uses = HashMultiset.create();
            AstUtils.preOrder(query)
                    .forEach(node -> DeducedSources.nameOf(node)
                            .map(name -> note.getOrDefault(uses.add(name, 1) + " " + name, note.get("0 " + name)))
                            .ifPresent(names -> noted.put(node, names)));
        }
    }

    /** Whether a source has changed since. */
    boolean differ() {
        return differ;
    }

    RelationType of(Node relation, RelationType present, Analysis analysis) {
        List<Field> all = List.copyOf(present.getAllFields());
        List<Field> former = switch (relation) {
            case Table table -> ofTable(table, all);
            case TableFunctionInvocation call ->
                ofFunction(call, all, analysis.getTableFunctionAnalysis(call).getProperColumnsCount());
            default -> all;
        };
        differ |= !former.equals(all);
        return new RelationType(former);
    }

    /** A lost column is given back without a type. The bound query then names it if it needs it, and fails until it returns. */
    private List<Field> ofTable(Table table, List<Field> all) {
        List<String> names = namesOf(table, all);
        if (names.equals(visibleNames(all))) {
            return all;
        }
        List<Field> left = new ArrayList<>(all);
        List<Field> former = new ArrayList<>();
        for (String name : names) {
            Field field = left.stream()
                    .filter(other -> !other.isHidden() && nameOf(other).equals(name))
                    .findFirst()
                    .orElseGet(() -> all.getFirst()
                            .rebuild()
                            .name(Optional.of(name))
                            .originColumnName(Optional.of(name))
                            .type(UNKNOWN)
                            .hidden(false)
                            .build());
            left.remove(field);
            former.add(field);
        }
        left.stream().filter(Field::isHidden).forEach(former::add);
        return former;
    }

    /** The analysis goes by the places of a function's columns, so new ones are only hidden. */
    private List<Field> ofFunction(TableFunctionInvocation call, List<Field> all, int own) {
        int judged =
                deduced.filter(sources -> !sources.knowsPassedColumns(call)).isPresent() ? own : all.size();
        List<String> names = namesOf(call, all.subList(0, judged));
        List<Field> former = new ArrayList<>();
        for (Field field : all) {
            boolean isNew = former.size() < judged && !field.isHidden() && !names.contains(nameOf(field));
            former.add(
                    isNew ? field.rebuild().name(Optional.empty()).hidden(true).build() : field);
        }
        List<String> present = visibleNames(all);
        names.stream()
                .filter(name -> !present.contains(name))
                .forEach(lost -> former.add(Field.newUnqualified(lost, UNKNOWN)
                        .rebuild()
                        .relationAlias(Optional.of(QualifiedName.of("lost columns of " + call.getName())))
                        .build()));
        return former;
    }

    private List<String> namesOf(Node source, List<Field> fields) {
        List<String> present = visibleNames(fields);
        List<String> former = deduced.map(sources -> sources.formerColumns(source, present))
                .orElseGet(() -> noted.getOrDefault(source, present));
        return former.isEmpty() ? present : former;
    }

    private static List<String> visibleNames(List<Field> fields) {
        return fields.stream()
                .filter(field -> !field.isHidden())
                .map(FormerColumns::nameOf)
                .toList();
    }

    static String nameOf(Field field) {
        return field.getName().orElse("").toLowerCase(ENGLISH);
    }
}
