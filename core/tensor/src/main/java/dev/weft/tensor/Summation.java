package dev.weft.tensor;

/**
 * How a product's running sums are rounded on their way along the inner index.
 *
 * <p>After every {@link #SEGMENT}th term, counted from the start of the whole index, a sum is rounded to a significand of
 * {@code bits} bits, with ties away from zero. One that rounds to zero becomes +0. Those points do not depend on where the index is cut between nodes, so a
 * cut anywhere gives the same bits. A cut at one of them has short numbers to send.
 *
 * @param bits of the significand, including its leading one: 8 is bfloat16, and 24 changes nothing
 */
public record Summation(int bits) {
    public static final int FLOAT32_BITS = 24;
    public static final int BFLOAT16_BITS = 8;
    public static final int SEGMENT = 128;
    public static final Summation FLOAT32 = new Summation(FLOAT32_BITS);

    public Summation {
        if (bits < BFLOAT16_BITS || bits > FLOAT32_BITS) {
            throw new IllegalArgumentException("a sum cannot be rounded to " + bits + " bits");
        }
    }

    public boolean rounds() {
        return bits < FLOAT32_BITS;
    }

    /** The bits that a sum's significand can have after this many terms. */
    public int bitsAfter(int terms) {
        return terms % SEGMENT == 0 ? bits : FLOAT32_BITS;
    }
}
