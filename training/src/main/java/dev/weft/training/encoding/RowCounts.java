package dev.weft.training.encoding;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How well some rows fit an encoding. The counts of any parts of a source add up to the same whole.
 *
 * @param rows all of them, whether they can be used or not
 * @param unlabelled those whose label is NULL
 * @param unknownLabels those of a class that the model lacks, or of a wild quantity
 * @param unknownValues by feature, the rows in which it tells the model nothing. Features without such rows are left out
 * @param drifted the features that are distributed unlike the fitted rows, the worst first. It is known only for a whole source
 * @param constantLoss on the rows that a job trains on
 */
public record RowCounts(
        long rows,
        long unlabelled,
        long unknownLabels,
        SortedMap<String, Long> unknownValues,
        Optional<List<String>> drifted,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<ConstantLoss> constantLoss,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<TrainedLabels> labels) {
    public static final RowCounts NONE = new RowCounts(0, 0, 0, new TreeMap<>());

    /** What a column takes as JSON, beside its name. */
    private static final int COLUMN_CHARS = 16;

    private static final int QUOTING_CHARS = 3;

    public RowCounts {
        unknownValues = Collections.unmodifiableSortedMap(new TreeMap<>(unknownValues));
    }

    public RowCounts(long rows, long unlabelled, long unknownLabels, SortedMap<String, Long> unknownValues) {
        this(rows, unlabelled, unknownLabels, unknownValues, Optional.empty(), Optional.empty(), Optional.empty());
    }

    public RowCounts withDrifted(List<String> columns) {
        return new RowCounts(
                rows, unlabelled, unknownLabels, unknownValues, Optional.of(columns), constantLoss, labels);
    }

    public RowCounts withConstantLoss(Optional<ConstantLoss> loss) {
        return new RowCounts(rows, unlabelled, unknownLabels, unknownValues, drifted, loss, labels);
    }

    public RowCounts withLabels(Optional<TrainedLabels> found) {
        return new RowCounts(rows, unlabelled, unknownLabels, unknownValues, drifted, constantLoss, found);
    }

    public RowCounts plus(RowCounts other) {
        SortedMap<String, Long> sums = new TreeMap<>(unknownValues);
        other.unknownValues.forEach((column, count) -> sums.merge(column, count, Long::sum));
        return new RowCounts(
                rows + other.rows, unlabelled + other.unlabelled, unknownLabels + other.unknownLabels, sums);
    }

    /** These counts of a sample, for a source with so many times its rows. */
    public RowCounts times(long oneIn) {
        return new RowCounts(
                rows * oneIn,
                unlabelled * oneIn,
                unknownLabels * oneIn,
                Maps.transformValues(unknownValues, count -> count * oneIn),
                drifted,
                constantLoss,
                labels);
    }

    /** The rows that training cannot learn from. */
    public long skipped() {
        return unlabelled + unknownLabels;
    }

    public double shareOf(long some) {
        return rows == 0 ? 0 : (double) some / rows;
    }

    /** The share of the rows in which each feature is unknown, the largest first. */
    public Map<String, Double> unknownShares() {
        Map<String, Double> shares = new LinkedHashMap<>();
        worstFirst().forEach(column -> shares.put(column.getKey(), shareOf(column.getValue())));
        return shares;
    }

    /** These counts with only the columns that drifted most or are most often unknown, as many as fit a text of about this length. */
    public RowCounts shortenedTo(int chars) {
        SortedMap<String, Long> kept = new TreeMap<>();
        List<String> named = new ArrayList<>();
        int left = chars;
        for (String column : drifted.orElse(List.of())) {
            if (left - column.length() - QUOTING_CHARS >= chars / 4) {
                named.add(column);
                left -= column.length() + QUOTING_CHARS;
            }
        }
        for (Map.Entry<String, Long> column : worstFirst()) {
            left -= column.getKey().length() + COLUMN_CHARS;
            if (left >= 0) {
                kept.put(column.getKey(), column.getValue());
            }
        }
        return new RowCounts(rows, unlabelled, unknownLabels, kept, drifted.map(_ -> named), constantLoss, labels);
    }

    private List<Map.Entry<String, Long>> worstFirst() {
        return unknownValues.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .toList();
    }
}
