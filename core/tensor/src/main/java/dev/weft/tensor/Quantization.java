package dev.weft.tensor;

/**
 * How an operand of a product is rounded to small integers.
 *
 * <p>The inner index is cut into segments of {@link #SEGMENT} terms, counted from its start. In each, a row of the left operand, or a column of
 * the right one, becomes the nearest multiples of its own {@link #scale}, with ties to even. Rounding them again changes nothing. A left
 * operand has seven bits and a right one eight, since with more some processors' sums of pairs would saturate.
 *
 * <p>In a sum over the batch, a few examples may be hundreds of times as large as the rest, as those of a rare label are. The rest would all round to zero,
 * and the gradient would lean towards the few. So the operands of such a sum get a {@link #dither} first. See journal/dither.md.
 */
public enum Quantization {
    /** The operand stays float32. */
    NONE(0, 0, 0),
    /** For a left operand that is never negative. */
    UNSIGNED(0, 127, 0),
    /** For any other left operand. */
    SIGNED(-63, 63, 0),
    /** For a right operand. */
    FULL(-127, 127, 0),
    // These strides spread the dithers of any run of terms evenly, and also the pairs of a left and a right one.
    UNSIGNED_DITHERED(0, 127, 149),
    SIGNED_DITHERED(-63, 63, 149),
    FULL_DITHERED(-127, 127, 159);

    public static final int SEGMENT = 256;

    /** Two scales of at least this have a product that is not subnormal, which would be slow. */
    private static final float SCALE_MIN = 0x1p-60f;

    /** Below this, a segment's sum times one scale cannot overflow. */
    private static final float MAGNITUDE_LIMIT = 0x1p100f;

    private static final int EXPONENT_MASK = 0x7f800000;

    private final int lowest;
    private final int highest;
    private final int ditherStride;
    private final int halfUnitBits;
    private final float unit;

    Quantization(int lowest, int highest, int ditherStride) {
        this.lowest = lowest;
        this.highest = highest;
        this.ditherStride = ditherStride;
        this.halfUnitBits = (1 << 23) / (highest + 1);
        this.unit = 2f / (highest + 1);
    }

    public int lowest() {
        return lowest;
    }

    public int highest() {
        return highest;
    }

    /** Whether its integers may be negative. */
    public boolean isSigned() {
        return lowest < 0;
    }

    /** Whether it is one for a right operand. */
    public boolean isFull() {
        return this == FULL || this == FULL_DITHERED;
    }

    public boolean dithers() {
        return ditherStride != 0;
    }

    public Quantization dithered() {
        return switch (this) {
            case UNSIGNED -> UNSIGNED_DITHERED;
            case SIGNED -> SIGNED_DITHERED;
            case FULL -> FULL_DITHERED;
            case NONE, UNSIGNED_DITHERED, SIGNED_DITHERED, FULL_DITHERED -> this;
        };
    }

    /**
     * Returns what is added to this term of a segment, in units of the scale and in float32, before it is rounded to the nearest integer in range.
     * A segment's dithers lie evenly between -1/2 and 1/2. So zeros and other integers stay, and the rest are right on average.
     */
    public float dither(int term) {
        return dithers() ? (term * ditherStride % SEGMENT + 0.5f) / SEGMENT - 0.5f : 0;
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
