package dev.weft.tensor.product;

import static dev.weft.tensor.product.Packing.DEPTH;
import static dev.weft.tensor.product.Packing.LEFT_ROW_BYTES;
import static dev.weft.tensor.product.Packing.PANEL;
import static dev.weft.tensor.product.Packing.PANEL_ROW_BYTES;
import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.INTS;
import static dev.weft.tensor.raw.Raw.LANES;
import static dev.weft.tensor.raw.Raw.ORDER;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * The terms of some rows of a left operand's slab that are not zero, and products with those alone. After ReLU or dropout, half of the terms
 * or more are zero. A sum is never -0, so leaving out zero times a finite number changes none of its bits.
 *
 * <p>The terms are taken in runs that end at multiples of 64 in the whole sum, so every point of rounding is the end of a run. Each row has a
 * mask for each run. The masks lie in the thread's scratch memory, so a thread can use only the instance that it made last.
 */
final class NonZeroTerms {
    /** The columns of one call. Eight vectors of sums keep both multipliers busy, and a run of them takes at most 32 kB of the first-level cache. */
    static final int COLS = 8 * LANES;

    private static final int RUN = Long.SIZE;
    private static final int RUN_BYTES = RUN * PANEL_ROW_BYTES;

    /** The dense kernel takes a term in about 0.6 of the time, so it wins when more of them than this must be taken anyway. */
    private static final double DENSITY_MAX = 0.55;

    /** A block of 128 rows reads all of the next run ahead, if each row touches this many cache lines of each panel. */
    private static final int LINES_AHEAD = Math.ceilDiv(RUN_BYTES / Matrix.ALIGNMENT, 128);

    private static final ZeroSkippingKernel PLAIN = ZeroSkippingKernel.of(COLS / PANEL, LINES_AHEAD, false);
    private static final ZeroSkippingKernel ROUNDING = ZeroSkippingKernel.of(COLS / PANEL, LINES_AHEAD, true);
    private static final Scratch MASKS = new Scratch();

    private final long left;
    private final int height;
    private final Span terms;
    private final long masks;
    private final long count;

    /** @param terms the slab's place in the whole sum */
    NonZeroTerms(long left, int height, Span terms) {
        this.left = left;
        this.height = height;
        this.terms = terms;
        this.masks = MASKS.take((DEPTH / RUN + 1L) * height * Long.BYTES).address();
        long found = 0;
        for (int term = terms.from(); term < terms.to(); term = endOfRun(term)) {
            found += markNonZeros(leftAt(term), height, endOfRun(term) - term, masksAt(term));
        }
        this.count = found;
    }

    boolean areFew() {
        return count <= DENSITY_MAX * height * terms.length();
    }

    /**
     * Adds these terms to {@link #COLS} columns of sums, and returns rubbish that the caller must use.
     *
     * @param right the first of the panels
     * @param next the panels of the next call, which are read ahead if they lie well before {@code rightEnd}
     * @param resume whether the sums hold earlier terms
     */
    int multiply(long right, long next, long rightEnd, long sums, long stride, boolean resume, Summation summation) {
        for (int row = 0; !resume && row < height; row++) {
            Raw.fillVectors(sums + row * stride, (long) COLS * Float.BYTES, 0);
        }
        long panelStride = (long) terms.length() * PANEL_ROW_BYTES;
        long reach = (COLS / PANEL - 1) * panelStride + RUN_BYTES + (long) LINES_AHEAD * Matrix.ALIGNMENT;
        int rubbish = 0;
        for (int term = terms.from(), end; term < terms.to(); term = end) {
            end = endOfRun(term);
            long ahead = end < terms.to() ? right + (long) (end - terms.from()) * PANEL_ROW_BYTES : next;
            boolean readsAhead = ahead + reach <= rightEnd;
            rubbish ^= (summation.bitsAfter(end) < Summation.FLOAT32_BITS ? ROUNDING : PLAIN)
                    .run(
                            masksAt(term),
                            masksAt(term) + (long) height * Long.BYTES,
                            leftAt(term),
                            right + (long) (term - terms.from()) * PANEL_ROW_BYTES,
                            panelStride,
                            sums,
                            stride,
                            readsAhead ? ahead : right,
                            readsAhead ? RUN_BYTES / height : 0,
                            Roundings.after(end, summation));
        }
        return rubbish;
    }

    private int endOfRun(int term) {
        return Math.min(terms.to(), (term / RUN + 1) * RUN);
    }

    private long leftAt(int term) {
        return left + (long) (term - terms.from()) * Float.BYTES;
    }

    private long masksAt(int term) {
        return masks + (long) (term / RUN - terms.from() / RUN) * height * Long.BYTES;
    }

    /** Writes the masks of one run, and returns how many bits they have. It reads a whole run of each row, which the slab's spare rows allow. */
    private static int markNonZeros(long from, int rows, int length, long to) {
        int count = 0;
        for (int row = 0; row < rows; row++) {
            long start = (from + (long) row * LEFT_ROW_BYTES) & Raw.ADDRESS_MASK;
            long mask = 0;
            for (int term = 0; term < RUN; term += LANES) {
                IntVector factors = IntVector.fromMemorySegment(INTS, ALL, start + (long) term * Float.BYTES, ORDER);
                mask |= factors.compare(VectorOperators.NE, 0).toLong() << term;
            }
            mask &= -1L >>> (RUN - length);
            // A row of zeros takes its first term all the same, so that the kernel need not look for an empty mask.
            mask |= ((mask - 1) & ~mask) >>> (RUN - 1);
            ALL.set(Raw.LONG, to + (long) row * Long.BYTES, mask);
            count += Long.bitCount(mask);
        }
        return count;
    }
}
