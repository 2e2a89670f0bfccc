package dev.weft.training.encoding.fit;

import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import dev.weft.training.encoding.Distribution;
import dev.weft.training.encoding.ElementSpread;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.SourceColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Decides what is kept of a feature's values, for later rows to be compared with. Those may have no weights, so none count here. */
final class DistributionFitter {
    private static final int QUANTILES = 16;

    private static final int COMMON_VALUES_MAX = 64;

    /** A value with fewer rows may be among the commonest by chance, and its amounts say little. */
    private static final int COMMON_ROWS_MIN = 50;

    private DistributionFitter() {}

    /** Dates get none, since they always move on. A vector's elements are too many. */
    static Optional<Distribution> of(Feature feature, SourceColumn column, SourceProfile.Summary summary, long rows) {
        return switch (feature) {
            case Feature.Numeric _ -> Optional.of(ofNumbers(summary, rows));
            case Feature.Category _, Feature.Bag _, Feature.Embedded _ ->
                Optional.of(new Distribution(
                        List.of(),
                        List.copyOf(Longs.asList(summary.byHash())),
                        column.kind() == SourceColumn.Kind.CATEGORY ? commonValues(summary) : Map.of(),
                        feature instanceof Feature.Bag bag && column.isMap() ? amounts(bag, column, summary) : Map.of(),
                        feature instanceof Feature.Embedded
                                ? Optional.of(summary.keys().slice())
                                : Optional.empty()));
            case Feature.Moment _, Feature.Vector _, Feature.Series _, Feature.Steps _ -> Optional.empty();
        };
    }

    static Optional<ElementSpread> ofElements(
            Feature feature, SourceColumn column, SourceProfile.Summary summary, long rows, boolean weighted) {
        if (feature instanceof Feature.Series series) {
            return ofElements(series.summaries(), column, summary, rows, weighted);
        }
        if (!(feature instanceof Feature.Vector vector)) {
            return Optional.empty();
        }
        List<NumberSummary> elements = summary.numbers();
        long vectors = rows - summary.coverage().nulls();
        boolean standardised = !weighted && vector.elements().stream().noneMatch(Feature.Scaling::isRaw);
        List<Feature.Scaling> standards = standardised
                ? vector.elements()
                : elements.stream()
                        .map(element -> new ScalingFitter(column).standard(element.unweighted(), rows))
                        .toList();
        return Optional.of(new ElementSpread(
                vectors,
                elements.stream().allMatch(element -> element.count() == vectors)
                        ? List.of()
                        : elements.stream()
                                .map(element -> vectors - element.count())
                                .toList(),
                standardised ? List.of() : standards,
                Streams.zip(
                                elements.stream().map(NumberSummary::unweighted),
                                standards.stream(),
                                DistributionFitter::varianceOf)
                        .toList()));
    }

    private static float varianceOf(NumberSummary numbers, Feature.Scaling standard) {
        if (numbers.count() == 0 || standard.isConstant()) {
            return 0;
        }
        TameNumbers tame = TameNumbers.ofFeature(numbers);
        double deviation = tame.deviation() / standard.scale();
        double mean = standard.apply(tame.mean());
        double low = standard.apply(standard.low()) - mean;
        double high = standard.apply(standard.high()) - mean;
        long below = numbers.lowest().countAbove(tame.below());
        long above = numbers.highest().countAbove(tame.above());
        double shift = (below * low + above * high) / numbers.count();
        double squares = tame.count() * deviation * deviation + below * low * low + above * high * high;
        return (float) (squares / numbers.count() - shift * shift);
    }

    private static Map<String, Long> commonValues(SourceProfile.Summary summary) {
        return summary.values().counts().orElse(Map.of()).entrySet().stream()
                .filter(value -> value.getValue() >= COMMON_ROWS_MIN)
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed().thenComparing(Map.Entry.comparingByKey()))
                .limit(COMMON_VALUES_MAX)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private static Map<String, Distribution.Amounts> amounts(
            Feature.Bag bag, SourceColumn column, SourceProfile.Summary summary) {
        Map<String, Distribution.Amounts> amounts = new HashMap<>();
        for (String term : bag.terms()) {
            summary.bags()
                    .orElseThrow()
                    .weightsOf(term)
                    .filter(numbers -> numbers.count() >= COMMON_ROWS_MIN)
                    .map(NumberSummary::unweighted)
                    .ifPresent(numbers -> {
                        Feature.Scaling standard = new ScalingFitter(column).standard(numbers, numbers.count());
                        // An amount that never varied has no deviation, and is measured in its own size.
                        amounts.put(
                                term,
                                new Distribution.Amounts(
                                        standard.isConstant()
                                                ? Feature.Scaling.unbounded(
                                                        standard.mean(), Math.abs(standard.mean()), standard.mean())
                                                : standard,
                                        numbers.count()));
                    });
        }
        return amounts;
    }

    /** Cuts at quantiles, before each common value, and at both ends. The buckets beyond those are empty. */
    private static Distribution ofNumbers(SourceProfile.Summary summary, long rows) {
        List<NumberHistogram.Bucket> buckets = summary.histogram().buckets();
        if (buckets.isEmpty()) {
            return new Distribution(List.of(0.0), List.of(rows, 0L, 0L));
        }
        long numbers = buckets.stream().mapToLong(NumberHistogram.Bucket::count).sum();
        long step = Math.ceilDiv(numbers, QUANTILES);
        List<Double> cuts = new ArrayList<>();
        List<Long> counts = new ArrayList<>(List.of(rows - numbers, 0L));
        for (NumberHistogram.Bucket bucket : buckets) {
            if (cuts.isEmpty() || counts.getLast() >= step || bucket.count() >= step) {
                cuts.add(bucket.least());
                counts.add(bucket.count());
            } else {
                counts.add(counts.removeLast() + bucket.count());
            }
        }
        double highest = summary.numbers().getFirst().highest().value(0);
        if (highest < Double.MAX_VALUE) {
            cuts.add(Math.nextUp(highest));
            counts.add(0L);
        }
        return new Distribution(cuts, counts);
    }
}
