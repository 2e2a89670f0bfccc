package dev.weft.training.encoding.fit;

import dev.weft.training.encoding.exact.Moments;
import java.math.BigDecimal;

/**
 * What is known of some numbers: their exact moments, and their extremes, so that wild ones can be taken out again. The
 * summaries of any parts add up to the same whole.
 *
 * @param lowest holds the numbers' negatives
 * @param surplus of the sums of the numbers' powers, from 0 to 2
 */
record NumberSummary(Moments moments, Tail lowest, Tail highest, Surplus surplus) {
    /** The moments take a larger number as this, whose square is still finite. */
    static final double MAGNITUDE_MAX = 1e150;

    private static final int EXTREMES_OF_A_COLUMN = 64;
    private static final int EXTREMES_OF_A_PART = 4;

    static NumberSummary ofColumn() {
        return new NumberSummary(
                new Moments(), new Tail(EXTREMES_OF_A_COLUMN), new Tail(EXTREMES_OF_A_COLUMN), new Surplus());
    }

    /** A smaller summary, for an element of a vector or a term of a bag, of which there are thousands. */
    static NumberSummary ofPart() {
        return new NumberSummary(
                new Moments(), new Tail(EXTREMES_OF_A_PART), new Tail(EXTREMES_OF_A_PART), new Surplus());
    }

    static double inMoments(double value) {
        return Math.abs(value) <= MAGNITUDE_MAX ? value : Math.copySign(MAGNITUDE_MAX, value);
    }

    void add(double value) {
        add(value, 1);
    }

    /** Passes over NaN and the infinities, which count as NULL. */
    void add(double value, double weight) {
        if (Double.isFinite(value)) {
            double bounded = inMoments(value);
            moments.add(bounded);
            surplus.add(0, weight);
            surplus.add(1, weight, bounded, 1);
            surplus.add(2, weight, bounded, bounded);
            lowest.add(-value, weight);
            highest.add(value, weight);
        }
    }

    void add(NumberSummary other) {
        moments.add(other.moments);
        lowest.add(other.lowest);
        highest.add(other.highest);
        surplus.add(other.surplus);
    }

    /** The same numbers, as if each weighed 1. */
    NumberSummary unweighted() {
        return new NumberSummary(moments, lowest.unweighted(), highest.unweighted(), new Surplus());
    }

    /** The weighted sum of the numbers' powers. That of the power 0 is their weight. */
    BigDecimal sumOfPowers(int power) {
        BigDecimal plain = switch (power) {
            case 0 -> BigDecimal.valueOf(count());
            case 1 -> moments.sum().exact();
            default -> moments.squares().exact();
        };
        return plain.add(surplus.at(power));
    }

    long count() {
        return moments.count();
    }
}
