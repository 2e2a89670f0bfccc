package dev.weft.training.encoding.fit;

import java.math.BigDecimal;
import java.math.MathContext;

/**
 * The numbers of a summary without its wild ones. A few values are wild if a gap parts them from the rest that is large
 * beside both the range of the rest and the spread of its last values. The second condition spares a heavy tail.
 * Means and deviations go by the numbers' weights, and what is few or rare by their counts. But what holds much of the weight is not wild.
 *
 * @param below how many different values are left out at the lower end
 */
record TameNumbers(NumberSummary all, int below, int above) {
    /** A label's wild rows are skipped, while a feature's are only bounded. So a label's gap must be this many times as large. */
    static final double LABEL_CAUTION = 50;

    private static final double GAP_IN_RANGES = 2;
    private static final double GAP_IN_SPREADS = 15;
    private static final int NUMBERS_IN_A_SPREAD = 8;

    /** So many numbers are a few, or one in a thousand if that is more, but never over one in twenty. */
    private static final int FEW = 9;

    private static final int FEW_LABELS = 3;

    /** Where nearly all numbers are equal, as claims are 0, only the others show what is usual. Each wild one needs this many. */
    private static final int VARYING_FOR_A_STRAY = 5;

    /** A single value that lies this many ranges away is a code, such as 999999, if at most a quarter of the rows have it. */
    private static final double CODE_GAP_IN_RANGES = 100;

    private static final int VALUES_BESIDE_A_CODE_MIN = 3;

    /** @param all at least one number */
    static TameNumbers ofFeature(NumberSummary all) {
        return narrowest(all, 1, all.highest().size() > VALUES_BESIDE_A_CODE_MIN);
    }

    /** @param all at least one number */
    static TameNumbers ofLabel(NumberSummary all) {
        return narrowest(all, LABEL_CAUTION, false);
    }

    private static TameNumbers narrowest(NumberSummary all, double caution, boolean mayHaveCodes) {
        TameNumbers best = new TameNumbers(all, 0, 0);
        for (int below = 0; below < all.lowest().size(); below++) {
            for (int above = 0; above < all.highest().size(); above++) {
                var rest = new TameNumbers(all, below, above);
                if (below + above > best.below + best.above
                        && rest.range() > 0
                        && rest.isWild(all.lowest(), below, caution, mayHaveCodes)
                        && rest.isWild(all.highest(), above, caution, mayHaveCodes)) {
                    best = rest;
                }
            }
        }
        return best;
    }

    /** Whether the first values of a tail are wild beside these numbers. */
    private boolean isWild(Tail tail, int values, double caution, boolean mayBeCode) {
        if (values == 0) {
            return true;
        }
        double gap = tail.value(values - 1) - tail.value(values);
        // Several different large labels may well be honest, so the caution counts twice. One that repeats exactly is
        // more likely a code.
        long wild = tail.countAbove(values);
        boolean several = values > 1 && wild > Math.max(FEW_LABELS, all.count() / 100_000);
        long few = Math.max(FEW, all.count() / 1000);
        boolean areStrays = gap > (several ? caution * caution : caution) * tameGap(tail, values)
                && wild <= Math.min(few, all.count() / 20)
                && wild * VARYING_FOR_A_STRAY <= varying()
                && weighsAtMost(tail, values, 20);
        return areStrays
                || (mayBeCode
                        && values == 1
                        && gap > CODE_GAP_IN_RANGES * range()
                        && wild <= all.count() / 4
                        && Rarity.isLearnable(varying(), count())
                        && weighsAtMost(tail, values, 4));
    }

    /** Whether the first values of a tail have no more than one in so many parts of all the weight. */
    private boolean weighsAtMost(Tail tail, int values, int parts) {
        return tail.weightAbove(values).multiply(BigDecimal.valueOf(parts)).compareTo(all.sumOfPowers(0)) <= 0;
    }

    private double tameGap(Tail tail, int place) {
        return GAP_IN_RANGES * range() + GAP_IN_SPREADS * tail.spread(place, NUMBERS_IN_A_SPREAD);
    }

    /** How far beyond either end a further value could lie without being wild. */
    double tameGap() {
        return Math.max(tameGap(all.lowest(), below), tameGap(all.highest(), above));
    }

    double min() {
        return 0.0 - all.lowest().value(below);
    }

    double max() {
        return all.highest().value(above);
    }

    double range() {
        return max() - min();
    }

    long count() {
        return all.count() - all.lowest().countAbove(below) - all.highest().countAbove(above);
    }

    /** How many of the numbers differ from their mode. */
    long varying() {
        return count() - mode().count();
    }

    /** A value, and how many of the numbers have it. */
    record Mode(double value, long count) {}

    /** The commonest of the extreme values. A value that nearly all numbers have is nearly always among those. */
    Mode mode() {
        Mode mode = new Mode(min(), 0);
        for (int sign : new int[] {-1, 1}) {
            Tail tail = sign < 0 ? all.lowest() : all.highest();
            for (int place = 0; place < tail.size(); place++) {
                double value = sign * tail.value(place) + 0.0;
                if (value >= min() && value <= max() && tail.count(place) > mode.count) {
                    mode = new Mode(value, tail.count(place));
                }
            }
        }
        return mode;
    }

    /** All the weight, as a multiple of that which the heaviest of the extreme values leaves. The numbers must vary. */
    double weightOverVarying() {
        BigDecimal heaviest = BigDecimal.ZERO;
        for (int sign : new int[] {-1, 1}) {
            Tail tail = sign < 0 ? all.lowest() : all.highest();
            for (int place = 0; place < tail.size(); place++) {
                double value = sign * tail.value(place);
                heaviest = value >= min() && value <= max() ? heaviest.max(tail.weight(place)) : heaviest;
            }
        }
        BigDecimal weight = sumOfPowers(0);
        return Math.min(
                Double.MAX_VALUE,
                weight.divide(weight.subtract(heaviest), MathContext.DECIMAL128).doubleValue());
    }

    double mean() {
        return sumOfPowers(1).divide(sumOfPowers(0), MathContext.DECIMAL128).doubleValue();
    }

    /** The population's standard deviation. */
    double deviation() {
        BigDecimal weight = sumOfPowers(0);
        BigDecimal scatter =
                sumOfPowers(2).multiply(weight).subtract(sumOfPowers(1).pow(2));
        return Math.sqrt(Math.max(
                0, scatter.divide(weight.pow(2), MathContext.DECIMAL128).doubleValue()));
    }

    private BigDecimal sumOfPowers(int power) {
        BigDecimal sum = all.sumOfPowers(power);
        for (int place = 0; place < below; place++) {
            sum = sum.subtract(
                    times(-all.lowest().value(place), power, all.lowest().weight(place)));
        }
        for (int place = 0; place < above; place++) {
            sum = sum.subtract(
                    times(all.highest().value(place), power, all.highest().weight(place)));
        }
        return sum;
    }

    private static BigDecimal times(double value, int power, BigDecimal weight) {
        return new BigDecimal(NumberSummary.inMoments(value)).pow(power).multiply(weight);
    }
}
