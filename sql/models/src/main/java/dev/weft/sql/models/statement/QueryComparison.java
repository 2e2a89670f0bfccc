package dev.weft.sql.models.statement;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Sets;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.models.input.SourceFailures;
import dev.weft.sql.models.input.SourceStatements;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.tables.audit.InnerReads;
import dev.weft.training.encoding.FittedTypes;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import io.trino.spi.connector.ColumnMetadata;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the columns that a model's new query derives otherwise than its old one. Rows alone cannot tell that from another filter, so
 * it goes by the columns' formulas and origins. Where those differ, equal values can still clear a column.
 *
 * @param snapshot at which the new query was frozen, and which the caller keeps pinned
 * @param time at which both queries run
 */
record QueryComparison(InternalQueries queries, Snapshot snapshot, Instant time) {
    private static final int COLUMNS_THAT_TELL_ROWS_APART = 8;
    private static final int SAMPLED_ROWS = 4096;
    private static final int COMMON_ROWS_MIN = 32;

    /**
     * @param otherwise the columns that get other values from the same tables
     * @param doubtful those that may, since they come from other tables or among other rows, or cannot be compared
     */
    record Outcome(List<String> otherwise, List<String> doubtful) {
        static final Outcome ALIKE = new Outcome(List.of(), List.of());

        Outcome and(Outcome other) {
            return new Outcome(
                    Stream.concat(otherwise.stream(), other.otherwise.stream()).toList(),
                    Stream.concat(doubtful.stream(), other.doubtful.stream()).toList());
        }
    }

    private record Column(String type, Set<String> formulas, Set<String> origins) {}

    /** @param statement puts SQL at the tables and in the settings of this query */
    private record Side(
            Function<String, InternalQuery> statement,
            String sql,
            InternalQueries.Description description,
            Map<String, Column> columns) {
        boolean derivesAs(Side other) {
            return Sets.intersection(columns.keySet(), other.columns.keySet()).stream()
                    .allMatch(name -> areAlike(column(name).origins, other.column(name).origins));
        }

        String typeOf(String name) {
            return column(name).type;
        }

        private Column column(String name) {
            return Objects.requireNonNull(columns.get(name));
        }
    }

    /** @param rest columns that are alike in both. Values that have only changed places are other values too, so they are hashed with these */
    private record Values(Side before, Side after, List<String> rest) {
        String withRest(List<String> columns) {
            return fields(Stream.concat(columns.stream(), rest.stream()).toList());
        }

        String fields(List<String> columns) {
            return columns.stream()
                    .map(name -> "TRY_CAST(%s AS %s)"
                            .formatted(
                                    SourceStatements.quoted(name), commonType(before.typeOf(name), after.typeOf(name))))
                    .collect(Collectors.joining(", "));
        }
    }

    /**
     * It takes a scan of each query, if any formula differs, and up to four if any origin does.
     *
     * @param trainedOn stands in for the old query's tables, if that no longer runs on today's, or its views have come to mean something else
     * @param columns all that the model reads of the old query
     */
    Outcome between(ModelDefinition old, ModelDefinition next, FrozenQuery trainedOn, List<String> columns) {
        boolean sameText = old.source().equals(next.source());
        if (sameText
                && !readsAView(queries.describe(
                        SourceStatements.of(next.source(), time).at(snapshot)))) {
            return Outcome.ALIKE;
        }
        Side after = today(next.wholeSource());
        Supplier<Optional<Side>> then = Suppliers.memoize(() -> recorded(trainedOn.running(old.wholeSource())));
        Optional<Side> today = SourceFailures.unlessUnreadable(queries, () -> today(old.wholeSource()))
                .filter(now -> !readsAView(now.description)
                        || then.get().map(now::derivesAs).orElse(true));
        if (sameText && today.isPresent()) {
            return Outcome.ALIKE;
        }
        Optional<Side> before = today.or(then);
        if (before.isEmpty()) {
            return new Outcome(List.of(), columns);
        }
        Optional<String> id = next.options().encoding().id().map(QueryComparison::lowered);
        List<String> alike = new ArrayList<>();
        List<String> suspects = new ArrayList<>();
        List<String> moved = new ArrayList<>();
        before.get().columns.forEach((name, was) -> {
            Column now = after.columns.get(name);
            boolean isRead = columns.stream().map(QueryComparison::lowered).anyMatch(name::equals);
            if (isRead && now != null && (FittedTypes.readsAs(now.type, was.type) || id.equals(Optional.of(name)))) {
                (!areAlike(now.formulas, was.formulas) ? suspects : areAlike(now.origins, was.origins) ? alike : moved)
                        .add(name);
            }
        });
        var values = new Values(
                before.get(),
                after,
                alike.stream().limit(COLUMNS_THAT_TELL_ROWS_APART).toList());
        List<String> key = id.filter(name -> alike.contains(name) || moved.contains(name))
                .map(List::of)
                .orElse(values.rest);
        return ofFormulas(values, suspects, moved, today.isPresent())
                .and(ofOrigins(values, moved, key, today.isPresent()));
    }

    private static boolean readsAView(InternalQueries.Description description) {
        return description.uses().stream().anyMatch(use -> !use.views().isEmpty());
    }

    /** A further branch of a union only adds digests. */
    private static boolean areAlike(Set<String> ours, Set<String> theirs) {
        return ours.containsAll(theirs) || theirs.containsAll(ours);
    }

    private Outcome ofFormulas(Values values, List<String> suspects, List<String> moved, boolean atOneTime) {
        if (suspects.isEmpty()) {
            return Outcome.ALIKE;
        }
        Values known = values.rest.isEmpty()
                ? new Values(
                        values.before,
                        values.after,
                        moved.stream().limit(COLUMNS_THAT_TELL_ROWS_APART).toList())
                : values;
        Optional<List<String>> differing = SourceFailures.unlessUnreadable(queries, () -> differing(known, suspects));
        return differing.isPresent() && atOneTime && shareATable(values.before, values.after)
                ? new Outcome(differing.get(), List.of())
                : new Outcome(List.of(), differing.orElse(suspects));
    }

    /**
     * Judges the columns that have their old formulas, but over other tables or another join. A copy of a table, or a join that is only
     * written otherwise, gives rows that the old query has too. Other values in the same rows of the same tables are another column.
     *
     * @param key the columns by which a row may be known again in the other query, if any
     */
    private Outcome ofOrigins(Values values, List<String> moved, List<String> key, boolean atOneTime) {
        if (moved.isEmpty()) {
            return Outcome.ALIKE;
        }
        return SourceFailures.unlessUnreadable(queries, () -> {
                    if (oneHasTheOthersRows(values, moved) || agreeWhereTheyOverlap(values, moved, key)) {
                        return Outcome.ALIKE;
                    }
                    if (values.rest.isEmpty()
                            || !differing(values, values.rest.subList(0, 1)).isEmpty()) {
                        return new Outcome(List.of(), moved);
                    }
                    List<String> differing = differing(values, moved);
                    return atOneTime
                                    && Set.copyOf(values.before.description.tables())
                                            .equals(Set.copyOf(values.after.description.tables()))
                            ? new Outcome(differing, List.of())
                            : new Outcome(List.of(), differing);
                })
                .orElse(new Outcome(List.of(), moved));
    }

    /** Whether the queries have the same rows, or by a sample of the lowest hashes, one has all of the other's. */
    private boolean oneHasTheOthersRows(Values values, List<String> columns) {
        String row = values.withRest(columns);
        List<String> summary =
                List.of(Derivations.checksumOfRows(row), "min(%s, %d)".formatted(rankOf(row), SAMPLED_ROWS));
        List<Object> were = row(values.before, summary);
        List<Object> are = row(values.after, summary);
        if (!(were.getLast() instanceof List<?> earlier && are.getLast() instanceof List<?> later)) {
            return false;
        }
        long end = Math.min(endOf(earlier), endOf(later));
        Multiset<?> ours = below(end, earlier);
        Multiset<?> theirs = below(end, later);
        return were.getFirst().equals(are.getFirst())
                || (Math.min(ours.elementSet().size(), theirs.elementSet().size()) >= COMMON_ROWS_MIN
                        && (Multisets.containsOccurrences(ours, theirs)
                                || Multisets.containsOccurrences(theirs, ours)));
    }

    /** Whether, by a sample, the keys that both queries have come with the same rows in both, as in a window that has slid. */
    private boolean agreeWhereTheyOverlap(Values values, List<String> columns, List<String> key) {
        if (key.isEmpty()) {
            return false;
        }
        String rank = rankOf(values.fields(key));
        List<String> sample = List.of(
                "min(%s, %d)".formatted(rank, SAMPLED_ROWS),
                "min_by(%s, %s, %d)".formatted(Derivations.hashOfRow(values.withRest(columns)), rank, SAMPLED_ROWS));
        var overlap = Maps.difference(rowsByKey(row(values.before, sample)), rowsByKey(row(values.after, sample)));
        return overlap.entriesDiffering().isEmpty() && overlap.entriesInCommon().size() >= COMMON_ROWS_MIN;
    }

    /** @param sample the ranks of the lowest keys, and in the same order the hashes of their rows */
    private static Map<Object, Multiset<Object>> rowsByKey(List<Object> sample) {
        Map<Object, Multiset<Object>> byKey = new HashMap<>();
        if (sample.getFirst() instanceof List<?> keys && sample.getLast() instanceof List<?> rows) {
            for (int at = 0; at < keys.size() && (Long) keys.get(at) < endOf(keys); at++) {
                byKey.computeIfAbsent(keys.get(at), _ -> HashMultiset.create()).add(rows.get(at));
            }
        }
        return byKey;
    }

    private static String rankOf(String fields) {
        return "from_big_endian_64(xxhash64(to_big_endian_64(%s)))".formatted(Derivations.hashOfRow(fields));
    }

    /** A sample has all of its query's rows whose hashes are lower than this. */
    private static long endOf(List<?> sample) {
        return sample.size() < SAMPLED_ROWS ? Long.MAX_VALUE : (Long) sample.getLast();
    }

    private static Multiset<?> below(long end, List<?> sample) {
        return HashMultiset.create(
                sample.stream().filter(hash -> (Long) hash < end).toList());
    }

    private static String lowered(String name) {
        return name.toLowerCase(Locale.ENGLISH);
    }

    private static boolean shareATable(Side before, Side after) {
        return !Collections.disjoint(before.description.tables(), after.description.tables());
    }

    private Side today(SourceQuery query) {
        return side(query, sql -> SourceStatements.of(query.withSql(sql), time).at(snapshot));
    }

    /** Nothing keeps the files of attached tables. */
    private Optional<Side> recorded(FrozenQuery source) {
        return source.attached().isPresent()
                ? Optional.empty()
                : SourceFailures.unlessUnreadable(
                        queries, () -> side(source.query(), sql -> SourceStatements.of(source, sql)));
    }

    private Side side(SourceQuery query, Function<String, InternalQuery> statement) {
        InternalQueries.Description description = queries.describe(statement.apply(query.sql()));
        List<Set<String>> formulas = queries.formulas(statement.apply(query.sql()));
        List<Set<String>> origins = queries.formulasWithOrigins(statement.apply(query.sql()));
        Map<String, Column> columns = new LinkedHashMap<>();
        for (int position = 0; position < description.columns().size(); position++) {
            ColumnMetadata column = description.columns().get(position);
            columns.put(
                    column.getName(),
                    new Column(column.getType().getDisplayName(), formulas.get(position), origins.get(position)));
        }
        return new Side(statement, query.sql(), description, columns);
    }

    private List<String> differing(Values values, List<String> suspects) {
        List<String> sums = suspects.stream()
                .map(name -> Derivations.checksumOfRows(values.withRest(List.of(name))))
                .toList();
        List<Object> were = row(values.before, sums);
        List<Object> are = row(values.after, sums);
        return IntStream.range(0, suspects.size())
                .filter(at -> were.get(at) == null || !were.get(at).equals(are.get(at)))
                .mapToObj(suspects::get)
                .toList();
    }

    /** The old type, unless that would round away new fractions. */
    private static String commonType(String was, String now) {
        if (!FittedTypes.readsAs(now, was)) {
            return "varchar";
        }
        return was.matches("tinyint|smallint|integer|bigint") && now.matches("real|double|decimal.*") ? now : was;
    }

    private List<Object> row(Side side, List<String> sums) {
        InnerReads.noteForCommand(side.description.uses().stream()
                .map(use -> use.name().toString())
                .toList());
        return queries.rows(side.statement.apply(Derivations.select(String.join(", ", sums), side.sql)))
                .getFirst();
    }
}
