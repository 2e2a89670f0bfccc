package dev.weft.sql.tables.catalog.manifest;

import io.trino.spi.statistics.ColumnStatistics;
import io.trino.spi.statistics.DoubleRange;
import io.trino.spi.statistics.Estimate;
import io.trino.spi.type.FixedWidthType;
import io.trino.spi.type.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** What the optimizer is told about the files that a scan will read. */
public final class Statistics {
    /** Planning reads no more manifests than this below the roots, however large the table. */
    private static final int MANIFESTS_MAX = 16;

    private final long rows;
    private final Map<String, ColumnSummary> columns;
    private final DistinctCounts distinct;

    /** @param filter absent if every file is read */
    public Statistics(ManifestTree manifestTree, List<Subtree> trees, Optional<Predicate<ManifestEntry>> filter) {
        List<ManifestNode> roots = trees.stream()
                .filter(root -> !root.isDeletions())
                .map(root -> manifestTree.read(root.ref()))
                .toList();
        LiveRows deletions = manifestTree.liveRows(trees);
        Deque<ManifestEntry> pending = new ArrayDeque<>();
        roots.forEach(root -> pending.addAll(root.entries()));
        List<ManifestEntry> matching = new ArrayList<>();
        int budget = filter.isPresent() ? MANIFESTS_MAX : 0;
        while (!pending.isEmpty()) {
            ManifestEntry entry = deletions.applyTo(pending.remove());
            if (filter.isPresent() && !filter.get().test(entry)) {
                continue;
            }
            if (entry.ref().manifest() && budget-- > 0) {
                pending.addAll(manifestTree.read(entry.ref()).entries());
            } else {
                matching.add(entry);
            }
        }
        // A manifest that was not read is taken to have lost the table's share of its rows.
        double live = (double) trees.stream().mapToLong(Subtree::rows).sum()
                / Math.max(
                        1,
                        trees.stream()
                                .mapToLong(root -> Math.max(0, root.rows()))
                                .sum());
        rows = filter.isEmpty()
                ? trees.stream().mapToLong(Subtree::rows).sum()
                : Math.round(matching.stream()
                        .mapToDouble(entry -> entry.tree().rows() * (entry.ref().manifest() ? live : 1))
                        .sum());
        columns = matching.isEmpty() ? Map.of() : ManifestEntry.mergeColumns(matching);
        distinct =
                DistinctCounts.union(roots.stream().map(ManifestNode::distinct).toList());
    }

    public long rows() {
        return rows;
    }

    public ColumnStatistics column(String field, Type type) {
        ColumnSummary summary = columns.get(field);
        if (summary == null) {
            return ColumnStatistics.empty();
        }
        Optional<DoubleRange> range = summary.bounded()
                ? DoubleRange.from(type, SortKeys.decode(type, summary.min()), SortKeys.decode(type, summary.max()))
                : Optional.empty();
        return ColumnStatistics.builder()
                .setNullsFraction(Estimate.of((double) summary.nulls() / (summary.nulls() + summary.values())))
                .setDataSize(type instanceof FixedWidthType ? Estimate.unknown() : Estimate.of(summary.bytes()))
                .setRange(range)
                .setDistinctValuesCount(distinctValues(field, type, summary, range))
                .build();
    }

    /**
     * Estimates a field's distinct values. The sketches cover the whole table, and rows since deleted, so the bounds of
     * the files at hand cap them.
     */
    private Estimate distinctValues(String field, Type type, ColumnSummary summary, Optional<DoubleRange> range) {
        OptionalLong sketched = distinct.count(field);
        if (sketched.isEmpty() || !ValueHash.supports(type)) {
            return Estimate.unknown();
        }
        double count = Math.min(sketched.getAsLong(), Math.min(summary.values(), rows));
        if (summary.bounded() && Arrays.equals(summary.min(), summary.max())) {
            count = 1;
        } else if (range.isPresent() && SortKeys.isWholeNumber(type)) {
            count = Math.min(count, range.get().getMax() - range.get().getMin() + 1);
        }
        return Estimate.of(count);
    }
}
