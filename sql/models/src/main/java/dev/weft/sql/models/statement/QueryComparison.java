package dev.weft.sql.models.statement;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.models.input.SourceFailures;
import dev.weft.sql.models.input.SourceStatements;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.tables.audit.InnerReads;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.encoding.FittedTypes;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import io.trino.spi.connector.ColumnMetadata;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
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
 * it goes by all that the columns depend on. Where that differs, a column is unchanged only if its values are equal in all rows. Its formulas and
 * origins then say whether it is another column, or only may be. See journal/measuring-a-night.md.
 *
 * @param snapshot at which the new query was frozen, and which the caller keeps pinned
 * @param time at which both queries run
 */
record QueryComparison(InternalQueries queries, Snapshot snapshot, Instant time) {
    private static final int COLUMNS_THAT_TELL_ROWS_APART = 8;

    /** Fewer rows may agree by chance. */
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

    private record Column(String type, Set<String> formulas, Set<String> origins, Set<String> dependencies) {}

    /** @param statement puts SQL at the tables and in the settings of this query */
    private record Side(
            Function<String, InternalQuery> statement,
            SourceQuery query,
            InternalQueries.Description description,
            Map<String, Column> columns) {
        boolean derivesAs(Side other) {
            return Sets.intersection(columns.keySet(), other.columns.keySet()).stream()
                    .allMatch(name -> column(name).dependencies.equals(other.column(name).dependencies));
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
     * Unless all columns provably stay, it joins the two queries, and may scan each a few times more.
     *
     * @param trainedOn stands in for the old query's tables, if that no longer runs on today's, or its views have come to mean something else
     * @param columns all that the model reads of the old query
     */
    Outcome between(ModelDefinition old, ModelDefinition next, FrozenQuery trainedOn, List<String> columns) {
        Side after = today(next.wholeSource());
        boolean sameViews = hasSameViews(trainedOn, after.description);
        boolean sameText = old.source().equals(next.source());
        if (sameText && sameViews) {
            return Outcome.ALIKE;
        }
        Supplier<Optional<Side>> then = Suppliers.memoize(() -> recorded(trainedOn.running(old.wholeSource())));
        Optional<Side> today = SourceFailures.unlessUnreadable(queries, () -> today(old.wholeSource()))
                .filter(now -> hasSameViews(trainedOn, now.description)
                        || then.get().filter(now::derivesAs).isPresent());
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
        List<String> allMoved = List.copyOf(moved);
        List<String> rechosen = new ArrayList<>(alike);
        rechosen.removeIf(name -> before.get().column(name).dependencies.equals(after.column(name).dependencies));
        if (today.isPresent() && before.get().query.withSql("").equals(after.query.withSql(""))) {
            Set<String> equal = equalInAllRows(values, id, alike, rechosen, moved, suspects);
            Stream.of(rechosen, moved, suspects).forEach(some -> some.removeAll(equal));
        }
        return ofFormulas(values, suspects, allMoved, today.isPresent())
                .and(ofOrigins(values, moved, today.isPresent()))
                .and(ofRows(values, rechosen));
    }

    /** Whether each view that a query reads today is as it was for the version. One that the version did not read has no past to differ from. */
    private static boolean hasSameViews(FrozenQuery trainedOn, InternalQueries.Description today) {
        Map<String, String> were =
                Json.read(trainedOn.snapshot(), FrozenTables.class).records();
        return today.frozen().records().entrySet().stream()
                .filter(record -> Tables.isRelationKey(record.getKey()) && were.containsKey(record.getKey()))
                .allMatch(record -> {
                    Relation now = Json.read(record.getValue(), Relation.class);
                    Relation was = Json.read(Objects.requireNonNull(were.get(record.getKey())), Relation.class);
                    return !(now instanceof Relation.View || was instanceof Relation.View)
                            || now.content().equals(was.content());
                });
    }

    /** The columns that are equal wherever both queries have the id, or else all that have their formulas, if one query has all of the other's rows. */
    private Set<String> equalInAllRows(
            Values values,
            Optional<String> id,
            List<String> alike,
            List<String> rechosen,
            List<String> moved,
            List<String> suspects) {
        Set<String> equal = new HashSet<>();
        List<String> unproven = Stream.concat(rechosen.stream(), moved.stream()).toList();
        List<String> known = Stream.concat(alike.stream(), moved.stream()).toList();
        List<String> all = Stream.concat(known.stream(), suspects.stream()).toList();
        if (id.filter(known::contains).isPresent() && !(unproven.isEmpty() && suspects.isEmpty())) {
            Set<String> byId = SourceFailures.unlessUnreadable(queries, () -> equalById(values, id.get(), all))
                    .orElse(Set.of());
            // An id from elsewhere is the old one only if the other columns bear that out.
            equal.addAll(alike.contains(id.get()) || byId.containsAll(known) ? byId : Set.of());
        }
        if (!equal.containsAll(unproven)
                && SourceFailures.unlessUnreadable(queries, () -> oneHasTheOthersRows(values, known))
                        .orElse(false)) {
            equal.addAll(unproven);
        }
        return equal;
    }

    private Set<String> equalById(Values values, String id, List<String> columns) {
        String sums = IntStream.range(0, columns.size())
                .mapToObj(at -> "checksum(%s) AS c%d"
                        .formatted(Derivations.hashOfRow(values.fields(List.of(columns.get(at)))), at))
                .collect(Collectors.joining(", "));
        String list = "%s AS k, %s".formatted(values.fields(List.of(id)), sums);
        String tests = IntStream.range(0, columns.size())
                .mapToObj("bool_and(a.c%d = b.c%<d)"::formatted)
                .collect(Collectors.joining(", "));
        List<Object> found = joined(values, list, "count(*), " + tests, "JOIN");
        return IntStream.range(0, columns.size())
                .filter(at -> (Long) found.getFirst() >= COMMON_ROWS_MIN && (Boolean) found.get(at + 1))
                .mapToObj(columns::get)
                .collect(Collectors.toSet());
    }

    private boolean oneHasTheOthersRows(Values values, List<String> columns) {
        List<Object> found = joined(
                values,
                "%s AS k, count(*) AS n".formatted(Derivations.hashOfRow(values.fields(columns))),
                "count(a.n + b.n), bool_and(coalesce(a.n, 0) <= coalesce(b.n, 0)) OR bool_and(coalesce(a.n, 0) >= coalesce(b.n, 0))",
                "FULL JOIN");
        return (Long) found.getFirst() >= COMMON_ROWS_MIN && (Boolean) found.getLast();
    }

    /** Groups each query by the first of a list, which is called k, and sums up their join. Both must run at the same tables and in the same schema. */
    private List<Object> joined(Values values, String list, String sums, String join) {
        noteReads(values.before);
        noteReads(values.after);
        String sql = "SELECT %s FROM (%s GROUP BY 1) a %s (%s GROUP BY 1) b ON a.k = b.k"
                .formatted(
                        sums,
                        Derivations.select(list, values.before.query.sql()),
                        join,
                        Derivations.select(list, values.after.query.sql()));
        return queries.rows(values.after.statement.apply(sql)).getFirst();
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

    /** Judges the columns that have their old formulas and origins, but other rows behind them. */
    private Outcome ofRows(Values values, List<String> rechosen) {
        return new Outcome(
                List.of(),
                rechosen.isEmpty()
                        ? rechosen
                        : SourceFailures.unlessUnreadable(queries, () -> differing(values, rechosen))
                                .orElse(rechosen));
    }

    /** Judges the columns that have their old formulas, but over other tables or another join. Other values in the same rows of the same tables are another column. */
    private Outcome ofOrigins(Values values, List<String> moved, boolean atOneTime) {
        if (moved.isEmpty()) {
            return Outcome.ALIKE;
        }
        return SourceFailures.unlessUnreadable(queries, () -> {
                    var whole = new Values(
                            values.before,
                            values.after,
                            Stream.concat(values.rest.stream(), moved.stream()).toList());
                    if (differing(whole, moved.subList(0, 1)).isEmpty()) {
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
        List<Set<String>> dependencies = queries.dependencies(statement.apply(query.sql()));
        Map<String, Column> columns = new LinkedHashMap<>();
        for (int position = 0; position < description.columns().size(); position++) {
            ColumnMetadata column = description.columns().get(position);
            columns.put(
                    column.getName(),
                    new Column(
                            column.getType().getDisplayName(),
                            formulas.get(position),
                            origins.get(position),
                            dependencies.get(position)));
        }
        return new Side(statement, query, description, columns);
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

    private static void noteReads(Side side) {
        InnerReads.noteForCommand(side.description.uses().stream()
                .map(use -> use.name().toString())
                .toList());
    }

    private List<Object> row(Side side, List<String> sums) {
        noteReads(side);
        return queries.rows(side.statement.apply(Derivations.select(String.join(", ", sums), side.query.sql())))
                .getFirst();
    }
}
