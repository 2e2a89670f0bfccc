package dev.weft.sql.trino.mend;

/**
 * How one variable lies in two parts together, worked out without a power of any distance.
 *
 * <p>Trino's states hold sums of such powers, which overflow or vanish. So from the first distance that is too long or too short, a state is
 * <i>scaled</i>: in the place of its sum of squares it holds the population's deviation, negated to tell the two apart. Other states keep Trino's arithmetic.
 *
 * @param halfDistance of the second part's mean from the first's. The whole may be beyond a double
 */
record Spread(long count, double mean, double deviation, double halfDistance, Share first, Share second) {
    /** Its fourth power times that of any count is finite. */
    private static final double DISTANCE_MAX = 1e50;

    /** Trino multiplies two counts as longs. */
    private static final long COUNT_MAX = Integer.MAX_VALUE;

    /** @param squares the sum of the squared distances from the mean, or what a scaled state has for it */
    record Part(long count, double mean, double squares) {
        static Part of(double value) {
            return new Part(1, value, 0);
        }

        boolean isScaled() {
            return squares < 0;
        }

        double deviation() {
            return isScaled() ? -squares : Math.sqrt(squares / (double) count);
        }

        /** The mean of what a state has summed, with the deviation as the unit of so many factors. A scaled state holds just that. */
        double standardized(double sum, int factors) {
            return isScaled() ? sum : inUnits(sum / (double) count, Math.pow(deviation(), factors));
        }
    }

    /** A part's share of the rows. Its deviation, and the offset of its mean from the common one, are in units of the common deviation. */
    record Share(double weight, double deviation, double offset) {}

    /** Whether Trino's arithmetic is right for joining two parts of a variable. */
    static boolean isPlain(Part first, Part second) {
        double distance = Math.abs(second.mean() - first.mean());
        return !first.isScaled()
                && !second.isScaled()
                && Math.max(first.count(), second.count()) <= COUNT_MAX
                && distance < DISTANCE_MAX
                && (distance > 1 / DISTANCE_MAX || distance == 0 || first.squares() > 0);
    }

    /** Whether there is nothing to work out. Trino copies a part if the other is empty, and makes NaN of what is not finite. */
    static boolean isTrivial(Part first, Part second) {
        return first.count() == 0
                || second.count() == 0
                || !Double.isFinite(first.mean())
                || !Double.isFinite(second.mean());
    }

    static boolean isNeeded(Part first, Part second) {
        return !isPlain(first, second) && !isTrivial(first, second);
    }

    static Spread of(Part first, Part second) {
        long count = first.count() + second.count();
        double firstWeight = (double) first.count() / (double) count;
        double secondWeight = (double) second.count() / (double) count;
        double half = second.mean() / 2 - first.mean() / 2;
        double within =
                Math.hypot(first.deviation() * Math.sqrt(firstWeight), second.deviation() * Math.sqrt(secondWeight));
        double deviation =
                Math.min(Double.MAX_VALUE, Math.hypot(within, half * (2 * Math.sqrt(firstWeight * secondWeight))));
        double distance = 2 * inUnits(half, deviation);
        double mean = first.count() >= second.count()
                ? first.mean() + half * (2 * secondWeight)
                : second.mean() - half * (2 * firstWeight);
        return new Spread(
                count,
                mean,
                deviation,
                half,
                new Share(firstWeight, inUnits(first.deviation(), deviation), -secondWeight * distance),
                new Share(secondWeight, inUnits(second.deviation(), deviation), firstWeight * distance));
    }

    /** What a scaled state holds for its sum of squares. Equal numbers have a zero in both forms. */
    double squares() {
        return 0 - deviation;
    }

    private static double inUnits(double value, double unit) {
        return unit == 0 ? 0 : value / unit;
    }
}
