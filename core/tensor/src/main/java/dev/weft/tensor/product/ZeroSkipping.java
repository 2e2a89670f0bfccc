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

final class ZeroSkipping {
    static final int VECTORS = Integer.getInteger("v.nv", 8);
    static final int COLS = VECTORS * LANES;
    static final int TERMS = Integer.getInteger("v.kc", 64);
    static final int ROWS = Integer.getInteger("v.mr", 2);
    static final int TILE_BYTES = 24;
    static final int LINES = Integer.getInteger("v.lines", ROWS * TERMS * PANEL_ROW_BYTES / 64 / 128);
    static final int FETCH = Integer.getInteger("v.fetch", 0);
    static final double DENSITY_MAX = Integer.getInteger("v.max", 100) / 100.0;

    private static final ZeroSkippingKernel PLAIN = ZeroSkippingKernel.of(ROWS, COLS / PANEL, LINES, false);
    private static final ZeroSkippingKernel ROUNDING = ZeroSkippingKernel.of(ROWS, COLS / PANEL, LINES, true);
    private static final Scratch MASKS = new Scratch();

    private final long left;
    private final int height;
    private final Span terms;
    private final long masks;
    private long taken;
    private final int tiles;
    static final boolean SORT = Integer.getInteger("v.sort", 1) > 0;

    ZeroSkipping(long left, int height, Span terms) {
        this.left = left;
        this.height = height;
        this.terms = terms;
        this.tiles = Math.ceilDiv(height, ROWS);
        this.masks = MASKS.take((long) (DEPTH / TERMS + 1) * tiles * TILE_BYTES).address();
        long to = masks;
        long[] marks = new long[height];
        int[] order = new int[height];
        for (int term = terms.from(); term < terms.to(); term = stop(term)) {
            markNonZeros(left + (long) (term - terms.from()) * Float.BYTES, stop(term) - term, marks);
            int[] starts = new int[Long.SIZE + 2];
            for (long mark : marks) starts[Long.bitCount(mark) + 1]++;
            for (int count = 0; count <= Long.SIZE; count++) starts[count + 1] += starts[count];
            for (int row = 0; row < height; row++) order[SORT ? starts[Long.bitCount(marks[row])]++ : row] = row;
            for (int tile = 0; tile < tiles; tile++, to += TILE_BYTES) {
                long mask = 0;
                for (int place = 0; place < ROWS; place++) {
                    int row = order[Math.min(height - 1, tile * ROWS + place)];
                    mask |= marks[row];
                    ALL.set(Raw.INT, to + Long.BYTES + (long) place * Integer.BYTES, row);
                }
                ALL.set(Raw.LONG, to, mask == 0 ? 1 : mask);
                taken += ROWS * Long.bitCount(mask);
            }
        }
    }

    boolean pays() {
        return taken <= DENSITY_MAX * height * terms.length();
    }

    private int stop(int term) {
        return Math.min(terms.to(), (term / TERMS + 1) * TERMS);
    }

    int multiply(long right, long next, long end, long sums, long stride, boolean resume, Summation summation) {
        long panelStride = (long) terms.length() * PANEL_ROW_BYTES;
        int rubbish = 0;
        long rows = masks;
        for (int row = 0; !resume && row < height; row++) {
            Raw.fillVectors(sums + row * stride, (long) COLS * Float.BYTES, 0);
        }
        if (resume && FETCH > 0) {
            for (int row = 0; row < height; row++) {
                long start = (sums + row * stride) & Raw.ADDRESS_MASK;
                for (int at = 0; at < COLS * 4; at += 64 * FETCH) {
                    rubbish ^= ALL.get(Raw.INT, start + at);
                }
            }
        }
        for (int term = terms.from(); term < terms.to(); term = stop(term), rows += (long) tiles * TILE_BYTES) {
            long done = term - terms.from();
            long ahead = stop(term) < terms.to() ? right + (long) (stop(term) - terms.from()) * PANEL_ROW_BYTES : next;
            long step = TERMS * PANEL_ROW_BYTES / tiles;
            if (ahead + (COLS / PANEL - 1) * panelStride + TERMS * PANEL_ROW_BYTES + LINES * Matrix.ALIGNMENT > end) {
                ahead = right;
                step = 0;
            }
            boolean rounds = summation.bitsAfter(stop(term)) < Summation.FLOAT32_BITS;
            rubbish ^= (rounds ? ROUNDING : PLAIN)
                    .run(
                            rows,
                            rows + (long) tiles * TILE_BYTES,
                            left + done * Float.BYTES,
                            right + done * PANEL_ROW_BYTES,
                            panelStride,
                            sums,
                            stride,
                            ahead,
                            step,
                            Roundings.after(stop(term), summation));
        }
        return rubbish;
    }

    private static void markNonZeros(long from, int terms, long[] marks) {
        for (int row = 0; row < marks.length; row++) {
            long start = (from + (long) row * LEFT_ROW_BYTES) & Raw.ADDRESS_MASK;
            long mask = 0;
            for (int term = 0; term < TERMS; term += LANES) {
                mask |= IntVector.fromMemorySegment(INTS, ALL, start + term * Float.BYTES, ORDER)
                                .compare(VectorOperators.NE, 0)
                                .toLong()
                        << term;
            }
            marks[row] = mask & -1L >>> Long.SIZE - terms;
        }
    }
}
