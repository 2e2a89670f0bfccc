package dev.weft.tensor;

/**
 * The values to which the segments of an integer product are rounded, so that they add up exactly in doubles, and so in any order.
 *
 * <p>A segment's sum becomes the nearest multiple of a {@link #step}, with ties to even. A row has one step for each segment and each block of
 * {@link Quantization#SEGMENT} columns. It follows from the operands in that segment alone, so nodes need not agree on it.
 *
 * @param finestExponent no step is below two to this power
 * @param limitExponent a segment's rounded sum counts as NaN if its magnitude is above two to this power
 */
public record Grid(int finestExponent, int limitExponent) {
    /** Stands for no grid, in a sum that is added in order. */
    public static final Grid NONE = new Grid(0, 0);

    /** A step is between half of this share of a typical sum and all of it, which gives an error of about 2%. */
    private static final float COARSENESS = 0.1f;

    private static final int EXPONENT_MASK = 0x7f800000;

    public static Grid of(int terms) {
        return of(terms, -32);
    }

    /** Returns the grid with the highest limit at which a sum of so many terms stays exact. */
    public static Grid of(int terms, int finestExponent) {
        int segments = Math.max(1, Math.ceilDiv(terms, Quantization.SEGMENT));
        int carryBits = Integer.SIZE - Integer.numberOfLeadingZeros(segments - 1);
        return new Grid(finestExponent, finestExponent + Double.PRECISION - carryBits);
    }

    /**
     * Returns a power of two.
     *
     * @param typicalSum the norm of the left row in the segment, times the root mean square of the right operand in the segment and block
     */
    public float step(float typicalSum) {
        int bits = Float.floatToRawIntBits(COARSENESS * typicalSum) & EXPONENT_MASK;
        return Float.intBitsToFloat(Math.min(bitsOf(limitExponent), Math.max(bitsOf(finestExponent), bits)));
    }

    public float limit() {
        return Float.intBitsToFloat(bitsOf(limitExponent));
    }

    private static int bitsOf(int exponent) {
        return (exponent + Float.MAX_EXPONENT) << (Float.PRECISION - 1);
    }
}
