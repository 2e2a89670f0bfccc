package dev.weft.training.scoring.metrics;

import com.google.common.primitives.Doubles;

/** A classifier's output for one row. */
public final class Probabilities {
    public static final double SUM_TOLERANCE = 1e-3;

    private Probabilities() {}

    /** Whether a row of a program's output can only be logits. */
    public static boolean missesOne(double[] values) {
        double sum = 0;
        for (double value : values) {
            sum += value;
        }
        return Math.abs(sum - 1) > SUM_TOLERANCE;
    }

    /**
     * Makes the values probabilities, unless they are already.
     *
     * @param logits whether the program is known to predict logits, which may look like probabilities in some row
     */
    public static void normalize(double[] values, boolean logits) {
        if (logits || missesOne(values) || !(Doubles.min(values) >= 0)) {
            softmax(values);
        }
    }

    private static void softmax(double[] values) {
        double peak = values[likeliest(values)];
        double mass = 0;
        for (int index = 0; index < values.length; index++) {
            values[index] = StrictMath.exp(values[index] - peak);
            mass += values[index];
        }
        for (int index = 0; index < values.length; index++) {
            values[index] /= mass;
        }
    }

    /** Whether normalized values mean anything. An input so large that the arithmetic overflows leaves them all NaN. */
    public static boolean areKnown(double[] values) {
        return !Double.isNaN(values[0]);
    }

    /** The class with the highest probability. A tie goes to the first. */
    public static int likeliest(double[] values) {
        int best = 0;
        for (int index = 1; index < values.length; index++) {
            best = values[index] > values[best] ? index : best;
        }
        return best;
    }
}
