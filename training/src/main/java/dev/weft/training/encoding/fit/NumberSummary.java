package dev.weft.training.encoding.fit;

import dev.weft.training.encoding.exact.Moments;

/**
 * What is known of some numbers: their exact moments, and their extremes, so that wild ones can be taken out again. The
 * summaries of any parts add up to the same whole.
 *
 * @param lowest holds the numbers' negatives
 */
record NumberSummary(Moments moments, Tail lowest, Tail highest) {
    /** The moments take a larger number as this, whose square is still finite. */
    static final double MAGNITUDE_MAX = 1e150;

    private static final int EXTREMES_OF_A_COLUMN = 64;
    private static final int EXTREMES_OF_A_PART = 4;

    static NumberSummary ofColumn() {
        return new NumberSummary(new Moments(), new Tail(EXTREMES_OF_A_COLUMN), new Tail(EXTREMES_OF_A_COLUMN));
    }

    /** A smaller summary, for an element of a vector or a term of a bag, of which there are thousands. */
    static NumberSummary ofPart() {
        return new NumberSummary(new Moments(), new Tail(EXTREMES_OF_A_PART), new Tail(EXTREMES_OF_A_PART));
    }

    static double inMoments(double value) {
        return Math.abs(value) <= MAGNITUDE_MAX ? value : Math.copySign(MAGNITUDE_MAX, value);
    }

    /** Passes over NaN and the infinities, which count as NULL. */
    void add(double value) {
        if (Double.isFinite(value)) {
            moments.add(inMoments(value));
            lowest.add(-value, 1);
            highest.add(value, 1);
        }
    }

    void add(NumberSummary other) {
        moments.add(other.moments);
        lowest.add(other.lowest);
        highest.add(other.highest);
    }

    long count() {
        return moments.count();
    }
}
