package dev.weft.training.scoring.metrics;

/** A classifier's output for one row. */
public final class Probabilities {
    public static final double SUM_TOLERANCE = 1e-3;

    private Probabilities() {}

    /**
     * Makes the values probabilities, unless they are already. A hand-written program may predict logits instead, and
     * those get a softmax.
     */
    public static void normalize(double[] values) {
        double sum = 0;
        boolean negative = false;
        for (double value : values) {
            sum += value;
            negative |= value < 0;
        }
        if (!negative && Math.abs(sum - 1) <= SUM_TOLERANCE) {
            return;
        }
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
