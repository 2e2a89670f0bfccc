package dev.weft.training.encoding;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Makes the {@link RowCounts} of pages of rows. It is not thread-safe.
 *
 * <p>A value is unknown if it is NULL, a number beyond its bounds, a category that has no input of its own, an empty series, or a bag of only
 * such terms. So is a vector of only such numbers, but a scan does not read most vectors, and so counts none.
 */
public final class RowCounter {
    /** Counts the unknown values of one feature, among some rows of a page of the given size. */
    private interface Unknowns {
        long among(Cells cells, int size, int[] rows);
    }

    private record Column(String name, int position, Unknowns unknowns) {}

    private final Optional<LabelEncoder> labels;
    private final List<Column> features;
    private final long[] unknownValues;
    private long rows;
    private long unlabelled;
    private long unknownLabels;

    public RowCounter(Encoding encoding, List<SourceColumn> columns) {
        this(encoding, columns, /* readsVectors= */ false);
    }

    public RowCounter(Encoding encoding, List<SourceColumn> columns, boolean readsVectors) {
        labels = encoding.target().map(target -> new LabelEncoder(target, columns));
        ToIntFunction<String> positions = SourceColumn.positionsIn(columns);
        Map<String, String> fitted = FittedTypes.of(encoding);
        features = encoding.features().stream()
                .map(feature -> {
                    int position = positions.applyAsInt(feature.column());
                    boolean asFloats = FittedTypes.meetAsFloats(
                            columns.get(position).type(), fitted.getOrDefault(feature.column(), ""));
                    return new Column(feature.column(), position, unknownsOf(feature, asFloats, readsVectors));
                })
                .toList();
        unknownValues = new long[features.size()];
    }

    public void add(RowPage page) {
        add(page, IntStream.range(0, page.size()).toArray());
    }

    public void add(RowPage page, int[] counted) {
        rows += counted.length;
        labels.ifPresent(encoder -> addLabels(encoder, page, counted));
        for (int index = 0; index < unknownValues.length; index++) {
            Column feature = features.get(index);
            unknownValues[index] += feature.unknowns().among(page.column(feature.position()), page.size(), counted);
        }
    }

    public RowCounts counts() {
        SortedMap<String, Long> byName = new TreeMap<>();
        for (int index = 0; index < unknownValues.length; index++) {
            if (unknownValues[index] > 0) {
                byName.put(features.get(index).name(), unknownValues[index]);
            }
        }
        return new RowCounts(rows, unlabelled, unknownLabels, byName);
    }

    private void addLabels(LabelEncoder encoder, RowPage page, int[] counted) {
        for (int row : counted) {
            double label = encoder.encode(page, row);
            unlabelled += Double.isNaN(label) ? 1 : 0;
            unknownLabels += label == LabelEncoder.UNKNOWN_CLASS ? 1 : 0;
        }
    }

    private static Unknowns unknownsOf(Feature feature, boolean asFloats, boolean readsVectors) {
        return switch (feature) {
            case Feature.Numeric numeric -> numbersBeyond(numeric.scaling(), asFloats);
            case Feature.Moment moment ->
                numbersBeyond(moment.cyclesOnly() ? Feature.Scaling.NONE : moment.scaling(), false);
            case Feature.Category category -> unknownCategories(new HashSet<>(category.values()));
            case Feature.Bag bag -> unknownBags(new HashSet<>(bag.terms()));
            case Feature.Embedded _ -> (cells, _, rows) -> cells.mayHaveNull() ? count(rows, cells::isNull) : 0;
            case Feature.Vector vector -> readsVectors ? unknownVectors(vector.elements()) : (_, _, _) -> 0;
            case Feature.Series series
            when readsVectors || !series.readsVectors() -> (cells, _, rows) -> count(rows, series.view(cells)::isNull);
            case Feature.Series _, Feature.Steps _ -> (_, _, _) -> 0;
        };
    }

    private static Unknowns numbersBeyond(Feature.Scaling scaling, boolean asFloats) {
        return (cells, size, rows) -> {
            double[] numbers = new double[size];
            cells.numbers(numbers);
            long beyond = 0;
            for (int row : rows) {
                double number = numbers[row];
                beyond += scaling.covers(number) || (asFloats && (float) number == (float) scaling.fill()) ? 0 : 1;
            }
            return beyond;
        };
    }

    /** A vector of another length is refused where it is encoded. */
    private static Unknowns unknownVectors(List<Feature.Scaling> elements) {
        double[] values = new double[elements.size()];
        return (cells, _, rows) -> count(rows, row -> {
            if (cells.isNull(row) || cells.length(row) != values.length) {
                return true;
            }
            cells.vector(row, values);
            return IntStream.range(0, values.length)
                    .noneMatch(at -> elements.get(at).covers(values[at])
                            || (float) values[at] == (float) elements.get(at).fill());
        });
    }

    private static Unknowns unknownCategories(Set<String> known) {
        return (cells, _, rows) -> {
            long[] found = {0};
            cells.countTexts(rows, (text, count) -> found[0] += known.contains(text) ? count : 0);
            return rows.length - found[0];
        };
    }

    private static Unknowns unknownBags(Set<String> known) {
        return (cells, _, rows) -> count(rows, row -> cells.isNull(row) || hasOnlyOthers(cells, row, known));
    }

    private static boolean hasOnlyOthers(Cells bags, int row, Set<String> known) {
        boolean[] hasTerms = {false};
        boolean[] hasKnown = {false};
        bags.terms(row, (term, _) -> {
            hasTerms[0] = true;
            hasKnown[0] = hasKnown[0] || known.contains(term);
        });
        return hasTerms[0] && !hasKnown[0];
    }

    private static long count(int[] rows, IntPredicate test) {
        return Arrays.stream(rows).filter(test).count();
    }
}
