package dev.weft.training.input.spool;

import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.input.order.Mix;
import dev.weft.training.input.order.Strata;
import dev.weft.training.source.DrawnRows;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.source.Thinning;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * How a job draws the classes of a source with certain figures.
 *
 * @param rows of each stratum
 * @param examples in a pass of each stratum, which are more if rows are dealt in portions
 * @param thinned is empty if all rows have the same chance
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
record Blend(Strata strata, long[] rows, long[] examples, Mix mix, Optional<Thinned> thinned) {
    /**
     * What the examples of the thinned part of the order need, so that a model learns the source's own odds.
     *
     * @param logChances for each stratum, of its share of the weight in these batches, over that in the source
     */
    record Thinned(double meanWeight, List<Double> logChances) {}

    /** @param deciding the weights of the classes, by which their chances are chosen */
    static Blend of(FeedSpec spec, double[] deciding, SourceFigures figures) {
        Thinning thinning = spec.thinning();
        if (!(spec.encoding().target().orElse(null) instanceof PredictionTarget.Classes classes)) {
            return uniform(figures.allRows(), figures.allExamples());
        }
        SortedMap<Integer, Double> byClass = thinning.chances().of(classes, deciding);
        if (byClass.isEmpty() || figures.allExamples() == 0) {
            return uniform(figures.allRows(), figures.allExamples());
        }
        var strata = new Strata(List.copyOf(byClass.keySet()));

        double[] chances = DoubleStream.concat(
                        DoubleStream.of(1), byClass.values().stream().mapToDouble(Double::doubleValue))
                .toArray();
        long[] examples = strata.sums(figures.examples());
        double[] weights = strata.sums(figures.fedWeights());
        double keptWeight = IntStream.range(0, chances.length)
                .mapToDouble(at -> chances[at] * weights[at])
                .sum();
        double keptExamples = IntStream.range(0, chances.length)
                .mapToDouble(at -> chances[at] * examples[at])
                .sum();
        double meanChance = keptWeight / Arrays.stream(weights).sum();
        List<Double> logChances = Arrays.stream(chances)
                .mapToObj(chance -> StrictMath.log(chance / meanChance))
                .toList();
        Optional<long[]> drawn = thinning.drawn().map(given -> strata.sums(given.byClass(figures.examples())));
        return new Blend(
                strata,
                strata.sums(figures.rows()),
                examples,
                Mix.of(examples, chances, thinning.position(), drawn),
                Optional.of(new Thinned(keptWeight / keptExamples, logChances)));
    }

    static Blend uniform(long rows, long examples) {
        return new Blend(Strata.ONE, new long[] {rows}, new long[] {examples}, Mix.OF_ONE_STRATUM, Optional.empty());
    }

    long allExamples() {
        return Arrays.stream(examples).sum();
    }

    /** Is present if the example at a position was drawn with unequal chances. */
    Optional<Thinned> thinnedAt(long position) {
        return position < mix.thinnedUntil() ? thinned : Optional.empty();
    }

    /** The first position at which a row may have been fed before. */
    long firstRepeat() {
        return mix.firstWhere((stratum, given) -> examples[stratum] > 0 && given >= examples[stratum]);
    }

    /** Is empty if all rows have the same chance. */
    Optional<DrawnRows> drawnBefore(long position) {
        if (thinned.isEmpty()) {
            return Optional.empty();
        }
        long[] counts = mix.drawnBefore(position);
        SortedMap<Integer, Long> ofClasses = new TreeMap<>();
        strata.apart().forEach(label -> ofClasses.put(label, counts[strata.of(label)]));
        return Optional.of(new DrawnRows(ofClasses, counts[0]));
    }
}
