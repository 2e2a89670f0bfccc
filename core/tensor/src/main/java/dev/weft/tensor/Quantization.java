package dev.weft.tensor;

/**
 * How an operand of a product is rounded to small integers.
 *
 * <p>The inner index is cut into segments of {@link #SEGMENT} terms, counted from its start. In each, a row of the left operand, or a column of
 * the right one, becomes the nearest multiples of its own {@link #scale}, with ties to even. Rounding them again changes nothing. A left
 * operand has seven bits and a right one eight, since with more some processors' sums of pairs would saturate.
 */
public enum Quantization {
    /** The operand stays float32. */
    NONE(0, 0),
    /** For a left operand that is never negative. */
    UNSIGNED(0, 127),
    /** For any other left operand. */
    SIGNED(-63, 63),
    /** For a right operand. */
    FULL(-127, 127);

    public static final int SEGMENT = 256;

    /** Two scales of at least this have a product that is not subnormal, which would be slow. */
    private static final float SCALE_MIN = 0x1p-60f;

    /** Below this, a segment's sum times one scale cannot overflow. */
    private static final float MAGNITUDE_LIMIT = 0x1p100f;

    private static final int EXPONENT_MASK = 0x7f800000;

    private final int lowest;
    private final int highest;
    private final int halfUnitBits;
    private final float unit;

    Quantization(int lowest, int highest) {
        this.lowest = lowest;
        this.highest = highest;
        this.halfUnitBits = (1 << 23) / (highest + 1);
        this.unit = 2f / (highest + 1);
    }

    public int lowest() {
        return lowest;
    }

    public int highest() {
        return highest;
    }

    /**
     * Returns the smallest power of two, from 2^-60 on, at which this magnitude rounds to at most {@link #highest}. From 2^100 on it
     * returns NaN, as it does for NaN, and all the values that share the scale then count as NaN.
     */
    public float scale(float largestMagnitude) {
        int rounded = Float.floatToRawIntBits(largestMagnitude) + halfUnitBits;
        float scale = Math.max(SCALE_MIN, Float.intBitsToFloat(rounded & EXPONENT_MASK) * unit);
        return largestMagnitude < MAGNITUDE_LIMIT ? scale : Float.NaN;
    }
}
