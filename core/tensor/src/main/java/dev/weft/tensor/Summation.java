package dev.weft.tensor;

/**
 * How a product's running sums are rounded on their way along the inner index.
 *
 * <p>After every {@link #SEGMENT}th term, counted from the start of the whole index, a sum is rounded to a significand of
 * {@code bits} bits, with ties away from zero. One that rounds to zero becomes +0. Those points do not depend on where the index is cut between nodes, so a
 * cut anywhere gives the same bits. A cut at one of them has short numbers to send.
 *
 * <p>A long sum may be two chains, which different nodes can work on at the same time. One ascends from the first term to the meeting
 * point. The other descends to it from the last term, and is rounded whenever it passes one of the same points. Both begin at +0, and
 * the result is their sum in float32.
 *
 * <p>A product may instead {@linkplain Quantization quantize} its operands. Each segment then has an exact sum. Those are added in order, each
 * with one rounding to float32, or they are rounded to a {@link Grid}, added exactly in any order, and rounded to float32 at the end.
 *
 * @param bits of the significand, including its leading one: 8 is bfloat16, and 24 changes nothing
 * @param meeting the first term that belongs to the descending chain, if the sum is that long
 * @param left how the left operand is quantized
 */
public record Summation(int bits, int meeting, Quantization left, Grid grid) {
    public static final int FLOAT32_BITS = 24;
    public static final int BFLOAT16_BITS = 8;
    public static final int SEGMENT = 128;
    public static final Summation FLOAT32 = new Summation(FLOAT32_BITS);

    /** Gives the result from the sums of the ascending and the descending chain. */
    public static final Formula MEET =
            new Formula.Binary(Formula.BinaryFunction.ADD, new Formula.Input(0), new Formula.Input(1));

    public Summation {
        if (bits < BFLOAT16_BITS || bits > FLOAT32_BITS) {
            throw new IllegalArgumentException("a sum cannot be rounded to " + bits + " bits");
        }
        boolean plainChain = bits == FLOAT32_BITS && meeting == Integer.MAX_VALUE;
        if (left.isFull() || (left == Quantization.NONE ? !grid.equals(Grid.NONE) : !plainChain)) {
            throw new IllegalArgumentException("no such sum has a left operand of the kind " + left);
        }
    }

    /** A sum of float32 operands. */
    public Summation(int bits, int meeting) {
        this(bits, meeting, Quantization.NONE, Grid.NONE);
    }

    /** A sum that is one ascending chain. */
    public Summation(int bits) {
        this(bits, Integer.MAX_VALUE);
    }

    public static Summation inOrder(Quantization left) {
        return new Summation(FLOAT32_BITS, Integer.MAX_VALUE, left, Grid.NONE);
    }

    public static Summation inAnyOrder(Quantization left, Grid grid) {
        return new Summation(FLOAT32_BITS, Integer.MAX_VALUE, left, grid);
    }

    public boolean quantizes() {
        return left != Quantization.NONE;
    }

    public Quantization right() {
        if (!quantizes()) {
            return Quantization.NONE;
        }
        return left.dithers() ? Quantization.FULL_DITHERED : Quantization.FULL;
    }

    public boolean anyOrder() {
        return grid.limitExponent() > grid.finestExponent();
    }

    /** The multiples at which the inner index may be cut. */
    public int termAlignment() {
        return quantizes() ? Quantization.SEGMENT : 1;
    }

    /** The multiples at which the columns of the right operand may be cut before it is packed. */
    public int columnAlignment() {
        return anyOrder() ? Quantization.SEGMENT : 1;
    }

    /** Whether some terms are taken from the last to the first. They must all belong to the same chain. */
    public boolean descends(Span terms) {
        if (terms.from() < meeting && meeting < terms.to()) {
            throw new IllegalArgumentException(
                    "the terms " + terms + " belong to two chains, which meet at " + meeting);
        }
        return terms.from() >= meeting;
    }

    /** Where some terms, in their chain's order, would have to begin in an ascending chain to be rounded at the right points. */
    public int startInChain(Span terms) {
        return descends(terms) ? Math.floorMod(-terms.to(), SEGMENT) : terms.from();
    }

    public boolean rounds() {
        return bits < FLOAT32_BITS;
    }

    /** The bits that a sum's significand can have when its chain has reached the border after this many terms. */
    public int bitsAfter(int terms) {
        return terms % SEGMENT == 0 ? bits : FLOAT32_BITS;
    }
}
