package dev.weft.sql.models.statement;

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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the columns that a model's new query derives otherwise than its old one. Rows alone cannot tell that from another filter, so
 * it goes by the columns' formulas. Where those differ, equal values can still clear a column.
 *
 * @param snapshot at which the new query was frozen, and which the caller keeps pinned
 * @param time at which both queries run
 */
record QueryComparison(InternalQueries queries, Snapshot snapshot, Instant time) {
    private static final int COLUMNS_THAT_TELL_ROWS_APART = 8;

    /**
     * @param otherwise the columns that get other values from the same tables
     * @param doubtful those that may, since they have other formulas over other tables, or cannot be compared
     */
    record Outcome(List<String> otherwise, List<String> doubtful) {
        static final Outcome ALIKE = new Outcome(List.of(), List.of());
    }

    private record Column(String type, Set<String> formulas) {}

    /** @param statement puts SQL at the tables and in the settings of this query */
    private record Side(
            Function<String, InternalQuery> statement,
            String sql,
            InternalQueries.Description description,
            Map<String, Column> columns) {
        String typeOf(String name) {
            return Objects.requireNonNull(columns.get(name)).type;
        }
    }

    /**
     * It takes a scan of each query, if any formula differs.
     *
     * @param trainedOn stands in for the old query's tables, if that no longer runs on today's
     * @param columns all that the model reads of the old query
     */
    Outcome between(ModelDefinition old, ModelDefinition next, FrozenQuery trainedOn, List<String> columns) {
        if (old.source().equals(next.source())) {
            return Outcome.ALIKE;
        }
        Side after = today(next.wholeSource());
        Optional<Side> today = SourceFailures.unlessUnreadable(queries, () -> today(old.wholeSource()));
        Optional<Side> before = today.or(() -> recorded(trainedOn.running(old.wholeSource())));
        if (before.isEmpty()) {
            return new Outcome(List.of(), columns);
        }
        Optional<String> id = next.options().encoding().id().map(QueryComparison::lowered);
        List<String> alike = new ArrayList<>();
        List<String> suspects = new ArrayList<>();
        before.get().columns.forEach((name, was) -> {
            Column now = after.columns.get(name);
            boolean isRead = columns.stream().map(QueryComparison::lowered).anyMatch(name::equals);
            if (isRead && now != null && (FittedTypes.readsAs(now.type, was.type) || id.equals(Optional.of(name)))) {
                boolean same = now.formulas.containsAll(was.formulas) || was.formulas.containsAll(now.formulas);
                (same ? alike : suspects).add(name);
            }
        });
        if (suspects.isEmpty()) {
            return Outcome.ALIKE;
        }
        Optional<List<String>> differing =
                SourceFailures.unlessUnreadable(queries, () -> differing(before.get(), after, alike, suspects));
        return differing.isPresent() && today.isPresent() && shareATable(before.get(), after)
                ? new Outcome(differing.get(), List.of())
                : new Outcome(List.of(), differing.orElse(suspects));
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
        Map<String, Column> columns = new LinkedHashMap<>();
        for (int position = 0; position < description.columns().size(); position++) {
            ColumnMetadata column = description.columns().get(position);
            columns.put(column.getName(), new Column(column.getType().getDisplayName(), formulas.get(position)));
        }
        return new Side(statement, query.sql(), description, columns);
    }

    private List<String> differing(Side before, Side after, List<String> alike, List<String> suspects) {
        InnerReads.noteForCommand(before.description.uses().stream()
                .map(use -> use.name().toString())
                .toList());
        Function<String, String> value = name -> "TRY_CAST(%s AS %s)"
                .formatted(SourceStatements.quoted(name), commonType(before.typeOf(name), after.typeOf(name)));
        // Values that have only changed places are other values too, so each is summed with the rest of its row.
        String rest = Stream.concat(
                        Stream.of("0"),
                        alike.stream().limit(COLUMNS_THAT_TELL_ROWS_APART).map(value))
                .collect(Collectors.joining(", "));
        List<String> sums = suspects.stream()
                .map(name -> Derivations.checksumOfRows(value.apply(name) + ", " + rest))
                .toList();
        List<Object> were = row(before, sums);
        List<Object> are = row(after, sums);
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
        return queries.rows(side.statement.apply(Derivations.select(String.join(", ", sums), side.sql)))
                .getFirst();
    }
}
