package dev.weft.sql.models.input;

import static dev.weft.sql.models.input.SourceStatements.quoted;

import com.google.common.collect.Streams;
import dev.weft.sql.models.input.cells.SideFunctions;
import dev.weft.sql.spi.query.RowExpressions;
import dev.weft.store.LostFileException;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.FittedTypes;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.LostSource;
import dev.weft.training.input.SuspectFailure;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.TypeChange;
import dev.weft.training.version.TrainingRecipe;
import io.trino.spi.connector.ColumnMetadata;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds out whether the new types of a query's columns alter what a model reads. It derives the model's columns twice from the same
 * rows, once in the old types and once in the new, and compares summaries of the two.
 */
final class TypeChanges {
    /** A number that decides no side may move by this share of its deviation, since another type rounds otherwise. */
    private static final double ROUNDING = 0.01;

    private static final int ROUNDINGS_OF_A_CONSTANT = 4;

    /** A map may have any number of terms, so they are compared in at most this many groups. */
    private static final int GROUPS_OF_PARTS = 16_381;

    private final SourceQueries queries;
    private final RowExpressions expressions;
    private final TrainingRecipe last;
    private final Encoding encoding;
    private final FrozenQuery today;
    private final Optional<String> transform;
    private final List<String> deciding;

    /** @param today the model's own query, without its TRANSFORM */
    TypeChanges(
            SourceQueries queries,
            RowExpressions expressions,
            TrainingRecipe last,
            Encoding encoding,
            FrozenQuery today) {
        this.queries = queries;
        this.expressions = expressions;
        this.last = last;
        this.encoding = encoding;
        this.today = today;
        transform = last.model().definition().transform();
        deciding = Holdout.decidingColumns(encoding);
    }

    /** @param typesCount whether new types can alter what the model reads, and not only an upgrade */
    Optional<TypeChange> find(boolean typesCount) {
        FrozenQuery before = last.source()
                .running(last.model().definition().source().runAs(today.query().user()));
        Map<String, String> oldTypes = typesCount ? knownTypesOf(before) : Map.of();
        List<SourceColumn> columns = queries.columns(today);
        return Stream.concat(
                        ofColumns(before, paired(oldTypes, columns)).stream(),
                        ofUpgrade(oldTypes.isEmpty() ? SourceQueries.types(columns) : oldTypes, columns).stream())
                .reduce(TypeChange::and)
                .or(this::ofRowsInUpgrade);
    }

    /** Unless an id decides the sides, a row that an upgrade has paired, summed or judged otherwise may change them. */
    private Optional<TypeChange> ofRowsInUpgrade() {
        ModelDefinition definition = last.model().definition();
        boolean sidesGoByValues = definition.markedSource().isPresent()
                || (encoding.holdout().isPresent() && encoding.id().isEmpty());
        if (last.source().isOfThisRelease() || !sidesGoByValues) {
            return Optional.empty();
        }
        return Optional.of(TypeChange.OF_ROWS).filter(_ -> mayHaveOtherRows(definition));
    }

    /** A refit may bring a query that the old TRANSFORM and the holdout's condition no longer suit. */
    private boolean mayHaveOtherRows(ModelDefinition definition) {
        int format = last.source().format();
        if (today.query().sql().equals(definition.source().sql())) {
            try {
                return queries.mayHaveOtherRows(
                        today.running(today.query()
                                .withSql(definition.trainingSource().sql())),
                        format);
            } catch (FeedException _) {
                // The query's columns have changed.
            }
        }
        return queries.mayHaveOtherRows(today, format);
    }

    /** A version of an earlier release may have been trained on values that some casts and functions no longer give, in its query or in its TRANSFORM. */
    private Optional<TypeChange> ofUpgrade(Map<String, String> types, List<SourceColumn> columns) {
        if (last.source().isOfThisRelease()) {
            return Optional.empty();
        }
        List<String> cut = queries.withChangedValues(today, last.source().format()).stream()
                .map(position -> columns.get(position).name())
                .toList();
        Predicate<String> isCut = name -> cut.stream().anyMatch(ColumnSpelling.matching(name));
        List<ColumnMetadata> input = transform.isEmpty()
                ? List.of()
                : types.entrySet().stream()
                        .map(column -> new ColumnMetadata(
                                column.getKey(), queries.engine().type(column.getValue())))
                        .toList();
        List<String> altered = transform.isEmpty()
                ? encoding.columns().stream().filter(isCut).toList()
                : Stream.concat(
                                compiled(encoding.columns(), input).withChangedValues().stream(),
                                encoding.columns().stream()
                                        .filter(name -> !cut.isEmpty()
                                                && compiled(List.of(name), input).columnsRead().stream()
                                                        .anyMatch(position -> isCut.test(input.get(position)
                                                                .getName()))))
                        .distinct()
                        .toList();
        return altered.stream()
                .findFirst()
                .map(name ->
                        new TypeChange("'%s' is computed otherwise since the upgrade".formatted(name), altered, false));
    }

    private RowExpressions.Projection compiled(List<String> wanted, List<ColumnMetadata> input) {
        return expressions
                .inFormat(last.source().format())
                .compile(
                        transform.orElseThrow(),
                        wanted,
                        input,
                        SourceStatements.settings(last.model().definition().source(), Instant.now()));
    }

    private Optional<TypeChange> ofColumns(FrozenQuery before, List<Column> columns) {
        // Without a TRANSFORM, Retyping gives every value its old hash, unless that was of a text's spelling.
        List<Column> changed = columns.stream()
                .filter(column -> transform.isPresent() ? column.hasChanged() : column.wasSpelled() && decides(column))
                .toList();
        if (changed.isEmpty()) {
            return Optional.empty();
        }
        List<String> altered =
                alteredIn(before, columns, Column::inNewType).orElseGet(() -> alteredInTodaysRows(columns));
        String cause = changed.stream()
                .map(column -> "'%s' was %s and is now %s".formatted(column.name(), column.was, column.now.type()))
                .collect(Collectors.joining(", "));
        return Optional.of(new TypeChange(cause, altered, altered.stream().anyMatch(this::decides)))
                .filter(_ -> !altered.isEmpty());
    }

    /** A model's owner may have lost the right to the tables that it read before. */
    private Map<String, String> knownTypesOf(FrozenQuery before) {
        try {
            return queries.typesOf(before);
        } catch (FeedException | LostSource | LostFileException _) {
            return Map.of();
        }
    }

    /** Today's rows do not tell how a text was spelled, so no side may depend on one. */
    private List<String> alteredInTodaysRows(List<Column> inputs) {
        Stream<String> spelled = inputs.stream().anyMatch(Column::wasSpelled)
                ? alteredIn(today, inputs, Column::withoutSpelling).orElse(List.of()).stream()
                        .filter(this::decides)
                : Stream.empty();
        return Stream.concat(spelled, alteredIn(today, inputs, Column::inNewType).orElse(List.of()).stream())
                .distinct()
                .toList();
    }

    /** Is empty if these rows cannot tell: an attached table may no longer have them, and the TRANSFORM may suit only one of the types. */
    private Optional<List<String>> alteredIn(FrozenQuery rows, List<Column> inputs, Function<Column, String> changed) {
        FrozenQuery old = derived(rows, inputs, Column::inOldType);
        FrozenQuery next = derived(rows, inputs, changed);
        try {
            List<Column> read = paired(SourceQueries.types(queries.columns(old)), queries.columns(next)).stream()
                    .filter(this::isRead)
                    .toList();
            if (read.isEmpty()) {
                return Optional.of(List.of());
            }
            List<Object> was = summaries(old, read, column -> quoted(column.name()));
            List<Object> now = summaries(next, read, Column::inOldType);
            return Optional.of(IntStream.range(0, read.size())
                    .filter(position -> !areAlike(was.get(position), now.get(position)))
                    .mapToObj(read::get)
                    .filter(column -> decides(column) || !hasLikeParts(column, old, next))
                    .map(Column::name)
                    .toList());
        } catch (FeedException | LostSource | SuspectFailure _) {
            return Optional.empty();
        }
    }

    /** The encoding itself refuses a feature or a label that has become another kind of value. */
    private boolean isRead(Column column) {
        return encoding.id()
                        .filter(id -> ColumnSpelling.matching(column.name()).test(id.column()))
                        .isPresent()
                || (encoding.columns().stream().anyMatch(ColumnSpelling.matching(column.name()))
                        && FittedTypes.readsAs(column.now.type(), column.was));
    }

    private boolean decides(Column column) {
        return decides(column.name());
    }

    private boolean decides(String column) {
        return deciding.stream().anyMatch(ColumnSpelling.matching(column));
    }

    private FrozenQuery derived(FrozenQuery rows, List<Column> inputs, Function<Column, String> value) {
        String typed = inputs.stream()
                .map(column -> value.apply(column) + " AS " + quoted(column.name()))
                .collect(Collectors.joining(", "));
        List<String> names =
                queries.columns(rows).stream().map(SourceColumn::name).toList();
        return rows.running(rows.query()
                .withSql("SELECT %s\nFROM (SELECT %s FROM (\n%s\n) AS source(%s))"
                        .formatted(transform.orElse("*"), typed, rows.query().sql(), quoted(names))));
    }

    private List<Object> summaries(FrozenQuery rows, List<Column> columns, Function<Column, String> exactValue) {
        String summaries = columns.stream()
                .map(column -> column.now.kind() != SourceColumn.Kind.NUMBER
                        ? checksum(exactValue.apply(column))
                        : decides(column) ? checksum(column.asHashed()) : moments(quoted(column.name())))
                .collect(Collectors.joining(", "));
        return queries.rows(
                        rows,
                        "SELECT %s FROM (\n%s\n)"
                                .formatted(summaries, rows.query().sql()))
                .getFirst();
    }

    /** Whether each amount in a column moves no more than a number may. It takes two more scans, so it is asked only if some have moved. */
    private boolean hasLikeParts(Column column, FrozenQuery old, FrozenQuery next) {
        return column.parts()
                .filter(parts -> {
                    List<Object> was = summariesOfParts(old, parts);
                    List<Object> now = summariesOfParts(next, parts);
                    return was.size() == now.size()
                            && Streams.zip(was.stream(), now.stream(), TypeChanges::areAlike)
                                    .allMatch(alike -> alike);
                })
                .isPresent();
    }

    private List<Object> summariesOfParts(FrozenQuery rows, String parts) {
        String term = "CAST(part.term AS varchar)";
        String sql =
                "SELECT crc32(to_utf8(%s)) %% %d, %s, %s FROM (\n%s\n) AS source CROSS JOIN %s GROUP BY 1 ORDER BY 1"
                        .formatted(
                                term,
                                GROUPS_OF_PARTS,
                                checksum(term),
                                moments("part.amount"),
                                rows.query().sql(),
                                parts);
        return queries.rows(rows, sql).stream().flatMap(List::stream).toList();
    }

    private static String checksum(String value) {
        return "to_hex(checksum(%s))".formatted(value);
    }

    private static String moments(String number) {
        return "ARRAY[avg(%1$s) FILTER (WHERE is_finite(%1$s)), stddev_pop(%1$s) FILTER (WHERE is_finite(%1$s))]"
                .formatted("CAST(%s AS double)".formatted(number));
    }

    private static boolean areAlike(Object was, Object now) {
        if (was instanceof List<?> old
                && now instanceof List<?> next
                && old.get(1) instanceof Double deviation
                && next.get(1) instanceof Double nextDeviation) {
            double mean = (Double) old.getFirst();
            return Math.abs((Double) next.getFirst() - mean) + Math.abs(nextDeviation - deviation)
                    <= ROUNDING * deviation + ROUNDINGS_OF_A_CONSTANT * Math.ulp((float) mean);
        }
        return Objects.equals(was, now);
    }

    private static List<Column> paired(Map<String, String> oldTypes, List<SourceColumn> columns) {
        return columns.stream()
                .flatMap(now -> Optional.ofNullable(oldTypes.get(now.name())).map(was -> new Column(was, now)).stream())
                .toList();
    }

    private record Column(String was, SourceColumn now) {
        String name() {
            return now.name();
        }

        boolean hasChanged() {
            return !unbounded(was).equals(unbounded(now.type())) && !(was + now.type()).contains("unknown");
        }

        boolean wasSpelled() {
            return isText(was) && hasChanged() && !isText(now.type());
        }

        String inOldType() {
            return cast(quoted(name()), was);
        }

        String withoutSpelling() {
            return wasSpelled() ? cast("NULL", was) : inOldType();
        }

        String inNewType() {
            return cast(inOldType(), now.type());
        }

        /** The value of a number that decides a side, as the holdout hashes it. */
        String asHashed() {
            return SideFunctions.hashSql(quoted(name()), name(), was);
        }

        /** The amounts in a vector or a map, each with its place or term. */
        Optional<String> parts() {
            if (now.kind() == SourceColumn.Kind.VECTOR) {
                return Optional.of("UNNEST(source.%s) WITH ORDINALITY AS part(amount, term)".formatted(quoted(name())));
            }
            return Optional.of("UNNEST(source.%s) AS part(term, amount)".formatted(quoted(name())))
                    .filter(_ -> was.startsWith("map") && now.type().startsWith("map"));
        }

        private String cast(String value, String type) {
            return hasChanged() ? "TRY_CAST(%s AS %s)".formatted(value, unbounded(type)) : value;
        }

        private static boolean isText(String type) {
            return type.matches("(var)?char\\b.*");
        }

        private static String unbounded(String type) {
            return type.replaceAll("varchar\\(\\d+\\)", "varchar");
        }
    }
}
