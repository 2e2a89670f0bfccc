package dev.weft.sql.tables.connector.handle;

import dev.weft.sql.tables.catalog.manifest.ColumnSummary;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import io.airlift.slice.Slice;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.NullableValue;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.VarcharType;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * The files that a scan leaves unread, because the manifests prove that all their rows meet the statement's condition, and hold all
 * that it wants to know of them.
 *
 * @param condition all of the statement's condition, and not just a part that saves work
 * @param figures what the statement wants to know; a deletion wants nothing
 */
public record WholeFiles(TupleDomain<WeftColumn> condition, List<Figure> figures) {
    public enum Kind {
        COUNT,
        MIN,
        MAX
    }

    /**
     * @param column is absent for the count of rows
     * @param contenders values among which a minimum or a maximum is known to be, unless it is NaN
     */
    public record Figure(Kind kind, Optional<WeftColumn> column, Optional<Domain> contenders) {
        /** A scan of only the rows that can decide some figures. It is narrower only if all have contenders in one column. */
        public static ScanHandle decidingRows(List<Figure> figures, ScanHandle scan) {
            Optional<WeftColumn> column = figures.getFirst().column;
            return figures.stream().allMatch(figure -> figure.contenders.isPresent() && figure.column.equals(column))
                    ? scan.where(
                            column.orElseThrow(),
                            Domain.union(figures.stream()
                                    .map(figure -> figure.contenders.orElseThrow())
                                    .toList()))
                    : scan;
        }

        public Figure among(Optional<Domain> values) {
            return new Figure(kind, column, values);
        }

        /** The order in which it comes first, unless it is a count. */
        public Optional<FirstRows.Order> order() {
            return column.filter(_ -> kind != Kind.COUNT).map(key -> new FirstRows.Order(key, kind == Kind.MAX));
        }

        private boolean isBeyond(ManifestEntry entry) {
            return contenders.isPresent()
                    && entry.columns().get(column.orElseThrow().field()) instanceof ColumnSummary summary
                    && !summary.mayOverlap(column.get().cutTimes().possiblyIn(contenders.get()));
        }

        private ColumnSummary summaryOf(ManifestEntry entry) {
            return column.isEmpty() || isBeyond(entry)
                    ? ColumnSummary.EMPTY
                    : entry.exactColumn(column.get().field()).orElseThrow();
        }

        private boolean isKnownOf(ManifestEntry entry) {
            return column.isEmpty()
                    || isBeyond(entry)
                    || entry.exactColumn(column.get().field())
                            .filter(this::isIn)
                            .isPresent();
        }

        private boolean isIn(ColumnSummary summary) {
            return switch (kind) {
                case COUNT -> true;
                case MIN ->
                    summary.knowsMin(column.orElseThrow().type())
                            && isReadWhole(summary.lowerBound(column.get().type()));
                case MAX ->
                    summary.knowsMax(column.orElseThrow().type())
                            && isReadWhole(summary.upperBound(column.get().type()));
            };
        }

        private boolean isReadWhole(NullableValue bound) {
            return !(bound.getType() instanceof VarcharType type
                    && bound.getValue() instanceof Slice text
                    && column.orElseThrow().cutTimes().mayBeCut(type, text));
        }

        private NullableValue of(long rows, ColumnSummary summary) {
            if (column.isEmpty()) {
                return NullableValue.of(BigintType.BIGINT, rows);
            }
            return switch (kind) {
                case COUNT -> NullableValue.of(BigintType.BIGINT, summary.values());
                case MIN -> summary.lowerBound(column.get().type());
                case MAX -> summary.upperBound(column.get().type());
            };
        }
    }

    /** The handle by which the planner asks for the {@link Totals} of the files that a scan leaves unread. */
    public record Question(ScanHandle scan) implements ConnectorTableHandle {}

    /** @param values one for each figure */
    public record Totals(long rows, List<NullableValue> values) {}

    /** Whether an entry is such a file, or a manifest that speaks for all the files below it. */
    public boolean includes(ManifestEntry entry) {
        return !condition.isNone()
                && entry.knowsRows()
                && figures.stream().allMatch(figure -> figure.isKnownOf(entry))
                && condition.getDomains().orElseThrow().entrySet().stream()
                        .allMatch(wanted -> entry.columns().get(wanted.getKey().field())
                                        instanceof ColumnSummary summary
                                && summary.liesWithin(wanted.getKey().cutTimes().surelyIn(wanted.getValue())));
    }

    /** Adds up entries that this {@link #includes}. The result is empty if they have no rows. */
    public Optional<Totals> total(Iterator<ManifestEntry> entries) {
        long rows = 0;
        Map<Figure, ColumnSummary> summaries = new HashMap<>();
        Set<Figure> distinct = Set.copyOf(figures);
        while (entries.hasNext()) {
            ManifestEntry entry = entries.next();
            rows += entry.tree().rows();
            distinct.forEach(figure -> summaries.merge(figure, figure.summaryOf(entry), ColumnSummary::merge));
        }
        return rows == 0 ? Optional.empty() : Optional.of(totals(rows, summaries));
    }

    private Totals totals(long rows, Map<Figure, ColumnSummary> summaries) {
        return new Totals(
                rows,
                figures.stream()
                        .map(figure -> figure.of(rows, Objects.requireNonNull(summaries.get(figure))))
                        .toList());
    }
}
