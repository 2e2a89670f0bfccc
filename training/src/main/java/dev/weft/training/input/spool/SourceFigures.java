package dev.weft.training.input.spool;

import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.exact.ExactSum;
import dev.weft.training.input.order.Portions;
import dev.weft.training.input.scan.DrawCounts;
import dev.weft.training.source.FeedSpec;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The sizes of a source's classes, counted or guessed. A model without classes has one.
 *
 * @param rows those that are trained on
 * @param examples which they make
 * @param weights of the rows, with their class's
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
record SourceFigures(long[] rows, long[] examples, double[] weights, Portions portions) {
    static SourceFigures of(DrawCounts counts, Encoding encoding, Portions portions) {
        return new SourceFigures(counts.rows().clone(), counts.examples().clone(), counts.weights(encoding), portions);
    }

    /** As they were when the encoding was fitted, as far as that shows. */
    static SourceFigures fitted(FeedSpec spec) {
        Encoding encoding = spec.encoding();
        double[] weights = DrawCounts.classWeightsOf(encoding);
        long[] rows = new long[weights.length];
        rows[0] = encoding.trainingRows();
        if (encoding.target().orElse(null) instanceof PredictionTarget.Classes classes
                && !classes.fitted().isEmpty()) {
            // They may be those of a sample.
            long fitted = classes.fitted().stream()
                    .mapToLong(PredictionTarget.ClassSize::rows)
                    .sum();
            double trained = (double) encoding.trainingRows() / Math.max(1, fitted);
            Arrays.setAll(
                    rows, at -> Math.round(trained * classes.fitted().get(at).rows()));
            Arrays.setAll(weights, at -> weights[at] * classes.fitted().get(at).meanWeight());
        } else {
            weights[0] *= encoding.meanWeightOfDrawnIds().orElse(1.0);
        }
        double[] sums = IntStream.range(0, rows.length)
                .mapToDouble(at -> weights[at] * rows[at])
                .toArray();
        double mean =
                Arrays.stream(sums).sum() / Math.max(1, Arrays.stream(rows).sum());
        Portions portions =
                spec.inPortions() ? Portions.forMeanWeight(mean > 0 ? mean : 1, spec.boosts()) : Portions.WHOLE_ROWS;
        double[] fed = portions.asFed(weights);
        long[] examples = IntStream.range(0, rows.length)
                .mapToLong(at -> rows[at] * portions.of((float) fed[at]))
                .toArray();
        return new SourceFigures(rows, examples, sums, portions);
    }

    SourceFigures times(double growth) {
        return new SourceFigures(
                times(rows, growth),
                times(examples, growth),
                Arrays.stream(weights).map(sum -> sum * growth).toArray(),
                portions);
    }

    private static long[] times(long[] counts, double growth) {
        return Arrays.stream(counts).map(count -> Math.round(count * growth)).toArray();
    }

    /** A guess for other portions. */
    SourceFigures inPortions(Portions others) {
        return new SourceFigures(rows, rows, weights, others);
    }

    long allRows() {
        return Arrays.stream(rows).sum();
    }

    long allExamples() {
        return Arrays.stream(examples).sum();
    }

    double[] fedWeights() {
        return portions.asFed(weights);
    }

    double meanWeightOfAnExample() {
        var sum = new ExactSum();
        Arrays.stream(fedWeights()).forEach(sum::add);
        return sum.dividedBy(allExamples());
    }

    /** For each class, the log of its share of the weight that is fed over its share in the source. It is empty if those are equal. */
    List<Double> logSharesFed() {
        double meanBoost =
                Arrays.stream(weights).sum() / Arrays.stream(fedWeights()).sum();
        return portions.boosts().stream()
                .map(boost -> StrictMath.log(meanBoost / boost))
                .toList();
    }
}
