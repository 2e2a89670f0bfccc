package dev.weft.training.input.scan;

import com.google.common.primitives.Doubles;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.exact.ExactSum;
import dev.weft.training.input.order.Window;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The figures of a source that decide its order. Those of any parts add up to the same whole. It is not thread-safe.
 *
 * @param rows by class, those that are trained on. They make {@code examples}, and have {@code ownWeights} if the model has a column of weights
 * @param heldOut by class
 * @param before by stratum, the examples of its window's first pass that come before the window, and {@code inside} those in it
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
public record DrawCounts(
        long[] rows, long[] examples, ExactSum[] ownWeights, long[] heldOut, long[] before, long[] inside) {
    static DrawCounts none(SourceScan.Draw draw) {
        int classes = classesOf(draw.encoding());
        int strata = draw.examples().strata().size();
        var weights = new ExactSum[draw.encoding().sampleWeight().isPresent() ? classes : 0];
        Arrays.setAll(weights, _ -> new ExactSum());
        return new DrawCounts(
                new long[classes], new long[classes], weights, new long[classes], new long[strata], new long[strata]);
    }

    /** All rows of a model without classes count as one. */
    static int classesOf(Encoding encoding) {
        return Math.max(1, encoding.labelWidth());
    }

    public static double[] classWeightsOf(Encoding encoding) {
        return encoding.target().orElse(null) instanceof PredictionTarget.Classes classes
                ? Doubles.toArray(classes.weights())
                : new double[] {1};
    }

    /** Both numbers may be negative, to take back what was counted. */
    void addRows(Lot lot, int portions, long trained, long held) {
        rows[lot.label()] += trained;
        examples[lot.label()] += trained * portions;
        heldOut[lot.label()] += held;
        if (ownWeights.length > 0) {
            ownWeights[lot.label()].addProduct(lot.weight(), (double) trained);
        }
    }

    /** Counts some examples in the segment of one copy. */
    void place(int stratum, Window window, long content, long copy, long count) {
        int segment = window.shuffle().segmentOf(content, copy);
        before[stratum] += window.segments().startsAfter(window.shuffle(), segment) ? count : 0;
        inside[stratum] += window.segments().contains(window.shuffle(), segment) ? count : 0;
    }

    /** Says where each window lies if its segments have quotas, whatever has been counted in them. */
    void placeByQuota(SourceScan.Examples drawn) {
        long[] ofStrata = drawn.strata().sums(examples);
        for (int stratum = 0; stratum < drawn.windows().size(); stratum++) {
            Window window = drawn.windows().get(stratum);
            long start = window.quotaBefore(0, ofStrata[stratum]);
            before[stratum] = start - window.segments().firstPass(window.shuffle()) * ofStrata[stratum];
            inside[stratum] = window.quotaBefore(window.size(), ofStrata[stratum]) - start;
        }
    }

    /** Counts the examples that a hash gains if it has {@code to} in place of {@code from}, each in its own segment. */
    void spread(int stratum, Window window, long content, long from, long to) {
        if (window.shuffle().singleSegment()) {
            inside[stratum] += to - from;
            return;
        }
        for (long copy = Math.min(from, to); copy < Math.max(from, to); copy++) {
            place(stratum, window, content, copy, Long.signum(to - from));
        }
    }

    void add(DrawCounts other) {
        addUp(rows, other.rows);
        addUp(examples, other.examples);
        addUp(heldOut, other.heldOut);
        addUp(before, other.before);
        addUp(inside, other.inside);
        for (int label = 0; label < ownWeights.length; label++) {
            ownWeights[label].add(other.ownWeights[label]);
        }
    }

    static void addUp(long[] sums, long[] more) {
        Arrays.setAll(sums, at -> sums[at] + more[at]);
    }

    /** Of the training rows, without their classes' weights. There must be a column of weights. */
    double meanOwnWeight() {
        return Arrays.stream(ownWeights).mapToDouble(ExactSum::value).sum()
                / (double) Arrays.stream(rows).sum();
    }

    /** By class, the sum of the training rows' weights, with their class's. */
    public double[] weights(Encoding encoding) {
        double[] ofClasses = classWeightsOf(encoding);
        return IntStream.range(0, rows.length)
                .mapToDouble(label ->
                        ofClasses[label] * (ownWeights.length > 0 ? ownWeights[label].value() : (double) rows[label]))
                .toArray();
    }
}
