package dev.weft.sql.models.statement;

import dev.weft.sql.models.input.SourceFailures;
import dev.weft.sql.models.input.SourceStatements;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.FittedTypes;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.source.FrozenQuery;
import io.trino.spi.connector.ColumnMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Compares what two definitions of a model make of the same tables. */
record Derivations(InternalQueries queries, FrozenQuery tables) {
    /**
     * The columns of both that differ in some row of the new query, by their names in any case. That takes a scan. It is not known if the
     * old TRANSFORM fails on those rows.
     *
     * @param retyped those that differ already, since the query has other types or formulas
     */
    Optional<Set<String>> changedBetween(ModelDefinition old, ModelDefinition next, List<String> retyped) {
        Set<String> changed = new TreeSet<>(ColumnSpelling.ORDER);
        changed.addAll(retyped);
        if (old.transform().equals(next.transform())) {
            return Optional.of(changed);
        }
        return SourceFailures.unlessUnreadable(queries, () -> {
            changed.addAll(differing(
                    old.transform().orElse("*"),
                    next.transform().orElse("*"),
                    next.source().sql(),
                    next.options().encoding().id()));
            return changed;
        });
    }

    private List<String> differing(String oldList, String newList, String query, Optional<String> id) {
        List<ColumnMetadata> before = columnsOf(select(oldList, query));
        String both = select(oldList + "\n, " + newList, query);
        List<ColumnMetadata> all = columnsOf(both);
        Map<String, Integer> earlier = new HashMap<>();
        IntStream.range(0, before.size())
                .forEach(position -> earlier.put(before.get(position).getName(), position));
        List<String> names = new ArrayList<>();
        List<String> tests = new ArrayList<>();
        for (int now = before.size(); now < all.size(); now++) {
            Integer was = earlier.get(all.get(now).getName());
            if (was == null) {
                continue;
            }
            if (FittedTypes.readsAs(
                    all.get(now).getType().getDisplayName(),
                    all.get(was).getType().getDisplayName())) {
                names.add(all.get(now).getName());
                tests.add("count_if(c%d IS DISTINCT FROM c%d) > 0".formatted(was, now));
            } else if (id.filter(ColumnSpelling.matching(all.get(now).getName()))
                    .isPresent()) {
                names.add(all.get(now).getName());
                tests.add(
                        "count_if(CAST(c%d AS varchar) IS DISTINCT FROM CAST(c%d AS varchar)) > 0".formatted(was, now));
            }
        }
        if (tests.isEmpty()) {
            return List.of();
        }
        String positions = IntStream.range(0, all.size())
                .mapToObj(position -> "c" + position)
                .collect(Collectors.joining(", "));
        List<Object> differs = queries.rows(SourceStatements.of(
                        tables, "%s AS derived(%s)".formatted(select(String.join(", ", tests), both), positions)))
                .getFirst();
        return IntStream.range(0, names.size())
                .filter(test -> (Boolean) differs.get(test))
                .mapToObj(names::get)
                .toList();
    }

    /** The hash of a row is a weighted sum of its fields' hashes. Unless it is hashed again, values could change rows unseen. */
    static String checksumOfRows(String fields) {
        return "to_hex(checksum(%s))".formatted(hashOfRow(fields));
    }

    static String hashOfRow(String fields) {
        return "\"$operator$xx_hash_64\"(ROW(%s))".formatted(fields);
    }

    static String select(String list, String query) {
        return "SELECT %s\nFROM (\n%s\n)".formatted(list, query);
    }

    private List<ColumnMetadata> columnsOf(String query) {
        return queries.describe(SourceStatements.of(tables, query)).columns();
    }
}
