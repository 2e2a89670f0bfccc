package dev.weft.training.encoding.exact;

/**
 * Arithmetic on a number that is held exactly, as the sum of two doubles. Nearly every sum of ordinary data fits, and is then
 * tens of times quicker to keep and to divide than an {@link ExactSum}, with the same results.
 */
public final class TwoDoubles {
    /** Sums of numbers below this cannot overflow. */
    public static final double SAFE_MAX = 0x1p900;

    private static final double SAFE_MIN = 0x1p-800;
    private static final long COUNT_MAX = 1L << 48;

    /** {@link ExactSum#dividedBy} first rounds to this many digits. */
    private static final int DECIMAL_DIGITS = 34;

    private static final int FRACTION_BITS = 52;
    private static final double MARGIN = 1e-9;

    private TwoDoubles() {}

    /** What was lost in rounding {@code sum = left + right}. It is exact unless the sum overflowed (Knuth's TwoSum). */
    public static double error(double left, double right, double sum) {
        double rightPart = sum - left;
        return (left - (sum - rightPart)) + (right - rightPart);
    }

    /** Returns what {@link ExactSum#dividedBy} gives for {@code high + low}, or NaN in the rare case that only it can tell. */
    public static double dividedBy(double high, double low, long count) {
        double sum = high + low;
        if (sum == 0) {
            return 0;
        }
        if (!(Math.abs(sum) > SAFE_MIN && Math.abs(sum) < SAFE_MAX) || count > COUNT_MAX) {
            return Double.NaN;
        }
        double tail = error(high, low, sum);
        double guess = sum / count;
        double quotient = guess + (Math.fma(-guess, count, sum) + tail) / count;
        double remainder = Math.fma(-quotient, count, sum);
        double excess = remainder + tail;
        double neighbour = excess > 0 ? Math.nextUp(quotient) : Math.nextDown(quotient);
        double halfway = count * Math.abs(neighbour - quotient) / 2;
        if (Math.abs(excess) < halfway * (1 - MARGIN)) {
            return quotient;
        }
        if (Math.abs(excess) != halfway || error(remainder, tail, excess) != 0) {
            return Double.NaN;
        }
        return Math.copySign(breakTie(Math.min(Math.abs(quotient), Math.abs(neighbour))), quotient);
    }

    /**
     * Rounds the number that lies halfway between a double and the next, as a quarter of all means of four values do. It goes
     * whichever way its rounding to decimal digits has moved it, and stored models depend on that.
     */
    private static double breakTie(double below) {
        double magnitude = Math.log10(below);
        int decimalScale = DECIMAL_DIGITS - 1 - (int) Math.floor(magnitude);
        // Times ten to that scale, the number is odd * 5^decimalScale / 2^fractionBits.
        long odd = 2 * (long) Math.scalb(below, FRACTION_BITS - Math.getExponent(below)) + 1;
        int fractionBits = FRACTION_BITS + 1 - Math.getExponent(below) - decimalScale;
        if (decimalScale < 0 || fractionBits > Long.SIZE - 2 || Math.abs(magnitude - Math.rint(magnitude)) < MARGIN) {
            return Double.NaN;
        }
        boolean up;
        if (fractionBits <= 0) {
            up = (odd & 2) != 0;
        } else {
            // Only the lowest bits of the product matter, so it may overflow.
            long scaled = odd;
            for (int power = 0; power < decimalScale; power++) {
                scaled *= 5;
            }
            up = (scaled >>> (fractionBits == 1 ? 1 : fractionBits - 1) & 1) != 0;
        }
        return up ? Math.nextUp(below) : below;
    }
}
