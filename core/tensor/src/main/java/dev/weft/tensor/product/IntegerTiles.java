package dev.weft.tensor.product;

import static dev.weft.tensor.product.IntegerBlock.RUN;
import static dev.weft.tensor.product.IntegerBlock.SHIFT;
import static dev.weft.tensor.product.Quantizer.ROUNDER;
import static dev.weft.tensor.product.Quantizer.ROUNDER_BITS;
import static dev.weft.tensor.product.SquareKernel.ROW_BYTES;
import static dev.weft.tensor.raw.Raw.ADDRESS_MASK;
import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.FLOAT;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.INT;
import static dev.weft.tensor.raw.Raw.INTS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.XOR;

import dev.weft.tensor.Quantization;
import dev.weft.tensor.product.OrthogonalTiles.Polynomial;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import java.util.List;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * Newton and Schulz's iteration on the largest {@link OrthogonalTiles}, with exact products of 8-bit integers. An instance belongs to the
 * thread that made it.
 *
 * <p>Each column of an operand has its own unit. A step is X (a + b G + c G G), with G = X'X, but only what differs from a multiple of the
 * identity goes through the products, since a large diagonal would take up all the digits. Floats are never added across a vector's lanes, so the
 * bits are the same on any processor. See journal/muon-on-tiles.md.
 */
@SuppressWarnings("NarrowCalculation") // Offsets lie within a tile.
final class IntegerTiles {
    private static final int SIDE = OrthogonalTiles.SIDE_MAX;
    private static final int LINE_BYTES = SIDE * Float.BYTES;
    private static final int OPERAND_BYTES = SIDE * SIDE;
    private static final int PANEL_ROW_BYTES = RUN * Integer.BYTES;
    private static final int QUARTER = RUN / 4;
    private static final int EACH_BYTE = 0x01010101;
    private static final int NARROW = Quantization.SIGNED.highest();
    private static final int WIDE = Quantization.FULL.highest();

    /** The polynomials rise steeply beyond their ranges, so each step first divides by this, which leaves room for the rounding. */
    private static final float MARGIN = 1.03f;

    /** A column counts as at least this large, so that no product of units is subnormal. */
    private static final float MAGNITUDE_MIN = 0x1p-20f;

    /** No element can exceed the greatest singular value, which should end at 1.3. */
    private static final float RESULT_MAX = 1.5f;

    private static final Scratch SCRATCH = new Scratch();

    private final long sums = SCRATCH.take((long) OPERAND_BYTES * (Integer.BYTES + 3) + 11 * LINE_BYTES)
            .address();
    private final long left = sums + (long) OPERAND_BYTES * Integer.BYTES;
    private final long right = left + OPERAND_BYTES;
    private final long raised = right + OPERAND_BYTES;

    // These have a value for each column, or for each row.
    private final long largest = raised + OPERAND_BYTES;
    private final long totals = largest + LINE_BYTES;
    private final long factors = totals + LINE_BYTES;
    private final long units = factors + LINE_BYTES;
    private final long tileFactors = units + LINE_BYTES;
    private final long tileUnits = tileFactors + LINE_BYTES;
    private final long rowUnits = tileUnits + LINE_BYTES;
    private final long rowShares = rowUnits + LINE_BYTES;

    /** A one between two lines of zeros. Each row of the identity begins one float before the last. */
    private final long identity = rowShares + 2 * LINE_BYTES;

    IntegerTiles() {
        Raw.fillVectors(identity - LINE_BYTES, 2 * LINE_BYTES, 0);
        Raw.setFloat(identity, 1);
    }

    /**
     * Overwrites a tile whose largest magnitude is from 1 to 2, and tells whether the iteration stayed in its range.
     *
     * @param spare room for another tile
     */
    boolean orthogonalize(List<Polynomial> steps, long x, long spare) {
        loopLargest(x);
        for (int step = 0; step < steps.size(); step++) {
            step(steps.get(step), step == 0, x, spare);
        }
        boolean inRange = true;
        for (long at = 0; at < LINE_BYTES; at += Float.BYTES) {
            inRange &= Raw.getFloat(largest + at) <= RESULT_MAX;
        }
        return inRange;
    }

    /** With m the mean of G's diagonal and H = G - m, the polynomial is (a + b m + c m m) + (b + 2 c m) H + c H H. */
    private void step(Polynomial polynomial, boolean normalizes, long x, long h) {
        gram(x, tileFactors, tileUnits);
        double trace = trace();
        float scale = (float) (normalizes ? 1 / Math.sqrt(trace) : 1) / MARGIN;
        double m = trace * scale * scale / SIDE;
        loopScale(tileUnits, scale, 0, tileUnits);
        loopScale(tileUnits, 1, 0, rowUnits);
        loopScale(tileUnits, 0, (float) -m, rowShares);
        loopFinish(tileUnits, identity, -Float.BYTES, h);

        // The rows take the units of X's columns, which the next product sums over.
        gram(h, factors, units);
        loopMultiply(units, tileUnits, (float) polynomial.c(), rowUnits);
        loopScale(tileUnits, (float) (polynomial.b() + 2 * polynomial.c() * m), 0, rowShares);
        loopFinish(units, h, ROW_BYTES, h);

        loopUnits(WIDE, factors, units);
        loopRoundColumns(h, factors);
        loopRoundRows(x);
        multiply();
        loopScale(units, 0, 1, rowUnits);
        loopScale(units, 0, (float) (scale * (polynomial.a() + m * (polynomial.b() + m * polynomial.c()))), rowShares);
        loopFinish(units, x, ROW_BYTES, x);
    }

    /** Rounds a tile's columns, and multiplies each with each. */
    private void gram(long tile, long itsFactors, long itsUnits) {
        loopUnits(NARROW, itsFactors, itsUnits);
        loopRoundColumns(tile, itsFactors);
        loopRaise();
        for (long at = 0; at < OPERAND_BYTES; at += RUN * SIDE) {
            Transposes.copy(raised + at, PANEL_ROW_BYTES, SIDE / 4, RUN, left + at, SIDE, 0);
        }
        multiply();
    }

    private void multiply() {
        SegmentSums.prepare(new IntegerBlock(right, SIDE, SIDE));
        SegmentSums.compute(left, right, SIDE, SIDE, SIDE, sums);
    }

    private double trace() {
        double trace = 0;
        for (long at = 0; at < LINE_BYTES; at += Float.BYTES) {
            double unit = Raw.getFloat(tileUnits + at);
            trace += unit * unit * (ALL.get(INT, sums + at * SIDE + at) - SHIFT * ALL.get(INT, totals + at));
        }
        return trace;
    }

    private void loopLargest(long tile) {
        for (int at = 0; at < LINE_BYTES; at += VECTOR_BYTES) {
            IntVector most = IntVector.zero(INTS);
            for (int row = 0; row < SIDE; row++) {
                most = IntVector.fromMemorySegment(INTS, ALL, (tile + row * ROW_BYTES + at) & ADDRESS_MASK, ORDER)
                        .and(Integer.MAX_VALUE)
                        .max(most);
            }
            IntVector.zero(INTS).or(most).intoMemorySegment(ALL, largest + at, ORDER);
        }
    }

    /** Chooses units in which the largest value of each column is this integer. The factors are their inverses. */
    private void loopUnits(float highest, long toFactors, long toUnits) {
        for (int at = 0; at < LINE_BYTES; at += VECTOR_BYTES) {
            FloatVector size = FloatVector.fromMemorySegment(FLOATS, ALL, largest + at, ORDER)
                    .max(MAGNITUDE_MIN);
            FloatVector.broadcast(FLOATS, highest).div(size).intoMemorySegment(ALL, toFactors + at, ORDER);
            size.div(highest).intoMemorySegment(ALL, toUnits + at, ORDER);
        }
    }

    private static void loopScale(long from, float factor, float addend, long to) {
        for (int at = 0; at < LINE_BYTES; at += VECTOR_BYTES) {
            FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER)
                    .mul(factor)
                    .add(addend)
                    .intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void loopMultiply(long one, long other, float factor, long to) {
        for (int at = 0; at < LINE_BYTES; at += VECTOR_BYTES) {
            FloatVector.fromMemorySegment(FLOATS, ALL, one + at, ORDER)
                    .mul(FloatVector.fromMemorySegment(FLOATS, ALL, other + at, ORDER))
                    .mul(factor)
                    .intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    /** Makes the right operand, and the total of each of its columns. Integers are raised by 128 while they are put together. */
    private void loopRoundColumns(long tile, long itsFactors) {
        FloatVector rounder = FloatVector.broadcast(FLOATS, ROUNDER + 128);
        long words = right;
        for (int at = 0; at < LINE_BYTES; at += VECTOR_BYTES) {
            FloatVector factor = FloatVector.fromMemorySegment(FLOATS, ALL, itsFactors + at, ORDER);
            IntVector total = IntVector.broadcast(INTS, -SIDE * (ROUNDER_BITS + 128));
            long panel = words + at / PANEL_ROW_BYTES * RUN * SIDE + at % PANEL_ROW_BYTES;
            for (int word = 0; word < SIDE / 4; word++) {
                long from = (tile + at + (word + 3L * (word & QUARTER)) * ROW_BYTES) & ADDRESS_MASK;
                IntVector a = FloatVector.fromMemorySegment(FLOATS, ALL, from, ORDER)
                        .fma(factor, rounder)
                        .reinterpretAsInts();
                IntVector b = FloatVector.fromMemorySegment(FLOATS, ALL, from + QUARTER * ROW_BYTES, ORDER)
                        .fma(factor, rounder)
                        .reinterpretAsInts();
                IntVector c = FloatVector.fromMemorySegment(FLOATS, ALL, from + 2 * QUARTER * ROW_BYTES, ORDER)
                        .fma(factor, rounder)
                        .reinterpretAsInts();
                IntVector d = FloatVector.fromMemorySegment(FLOATS, ALL, from + 3 * QUARTER * ROW_BYTES, ORDER)
                        .fma(factor, rounder)
                        .reinterpretAsInts();
                total = a.add(b).add(c.add(d)).add(total);
                a.add(b.lanewise(LSHL, 8))
                        .add(c.lanewise(LSHL, 16))
                        .add(d.lanewise(LSHL, 24))
                        .sub(ROUNDER_BITS * EACH_BYTE)
                        .lanewise(XOR, 0x80808080)
                        .intoMemorySegment(ALL, (panel + word * PANEL_ROW_BYTES) & ADDRESS_MASK, ORDER);
            }
            IntVector.zero(INTS).add(total).intoMemorySegment(ALL, totals + at, ORDER);
        }
    }

    /** Adds {@link IntegerBlock#SHIFT} to each byte of the right operand. */
    private void loopRaise() {
        for (int at = 0; at < OPERAND_BYTES; at += VECTOR_BYTES) {
            IntVector.fromMemorySegment(INTS, ALL, (right + at) & ADDRESS_MASK, ORDER)
                    .and(Byte.MAX_VALUE * EACH_BYTE)
                    .lanewise(XOR, SHIFT * EACH_BYTE)
                    .intoMemorySegment(ALL, (raised + at) & ADDRESS_MASK, ORDER);
        }
    }

    /** Makes the left operand from the rows of X, with the integers that its columns had. */
    private void loopRoundRows(long x) {
        FloatVector rounder = FloatVector.broadcast(FLOATS, ROUNDER + SHIFT);
        int apart = QUARTER * Float.BYTES;
        long words = left;
        for (int at = 0; at < SIDE; at += VECTOR_BYTES) {
            long col = at + 3L * (at & RUN);
            FloatVector ofA = FloatVector.fromMemorySegment(FLOATS, ALL, tileFactors + col, ORDER);
            FloatVector ofB = FloatVector.fromMemorySegment(FLOATS, ALL, tileFactors + col + apart, ORDER);
            FloatVector ofC = FloatVector.fromMemorySegment(FLOATS, ALL, tileFactors + col + 2 * apart, ORDER);
            FloatVector ofD = FloatVector.fromMemorySegment(FLOATS, ALL, tileFactors + col + 3 * apart, ORDER);
            for (int row = 0; row < SIDE; row++) {
                long from = (x + col + row * ROW_BYTES) & ADDRESS_MASK;
                IntVector a = FloatVector.fromMemorySegment(FLOATS, ALL, from, ORDER)
                        .fma(ofA, rounder)
                        .reinterpretAsInts();
                IntVector b = FloatVector.fromMemorySegment(FLOATS, ALL, from + apart, ORDER)
                        .fma(ofB, rounder)
                        .reinterpretAsInts();
                IntVector c = FloatVector.fromMemorySegment(FLOATS, ALL, from + 2 * apart, ORDER)
                        .fma(ofC, rounder)
                        .reinterpretAsInts();
                IntVector d = FloatVector.fromMemorySegment(FLOATS, ALL, from + 3 * apart, ORDER)
                        .fma(ofD, rounder)
                        .reinterpretAsInts();
                a.add(b.lanewise(LSHL, 8))
                        .add(c.lanewise(LSHL, 16))
                        .add(d.lanewise(LSHL, 24))
                        .sub(ROUNDER_BITS * EACH_BYTE)
                        .intoMemorySegment(ALL, (words + at + row * SIDE) & ADDRESS_MASK, ORDER);
            }
        }
    }

    /** Scales the sums, adds each row's share of an old tile, and finds the largest value of each column. */
    private void loopFinish(long colUnits, long old, long oldStride, long to) {
        long products = sums;
        long ofRows = rowUnits;
        for (int at = 0; at < LINE_BYTES; at += 2 * VECTOR_BYTES) {
            FloatVector unit = FloatVector.fromMemorySegment(FLOATS, ALL, colUnits + at, ORDER);
            FloatVector nextUnit = FloatVector.fromMemorySegment(FLOATS, ALL, colUnits + at + VECTOR_BYTES, ORDER);
            IntVector shift =
                    IntVector.fromMemorySegment(INTS, ALL, totals + at, ORDER).mul(SHIFT);
            IntVector nextShift = IntVector.fromMemorySegment(INTS, ALL, totals + at + VECTOR_BYTES, ORDER)
                    .mul(SHIFT);
            IntVector most = IntVector.zero(INTS);
            IntVector nextMost = IntVector.zero(INTS);
            for (int row = 0; row < SIDE; row++) {
                long notes = (ofRows + row * Float.BYTES) & ADDRESS_MASK;
                long sum = (products + row * LINE_BYTES + at) & ADDRESS_MASK;
                long before = (old + row * oldStride + at) & ADDRESS_MASK;
                long target = (to + row * ROW_BYTES + at) & ADDRESS_MASK;
                FloatVector rowUnit = FloatVector.broadcast(FLOATS, ALL.get(FLOAT, notes));
                FloatVector share = FloatVector.broadcast(FLOATS, ALL.get(FLOAT, notes + LINE_BYTES));
                FloatVector value = ((FloatVector) IntVector.fromMemorySegment(INTS, ALL, sum, ORDER)
                                .sub(shift)
                                .convert(I2F, 0))
                        .fma(unit.mul(rowUnit), share.mul(FloatVector.fromMemorySegment(FLOATS, ALL, before, ORDER)));
                FloatVector next = ((FloatVector) IntVector.fromMemorySegment(INTS, ALL, sum + VECTOR_BYTES, ORDER)
                                .sub(nextShift)
                                .convert(I2F, 0))
                        .fma(
                                nextUnit.mul(rowUnit),
                                share.mul(FloatVector.fromMemorySegment(FLOATS, ALL, before + VECTOR_BYTES, ORDER)));
                value.intoMemorySegment(ALL, target, ORDER);
                next.intoMemorySegment(ALL, target + VECTOR_BYTES, ORDER);
                most = value.reinterpretAsInts().and(Integer.MAX_VALUE).max(most);
                nextMost = next.reinterpretAsInts().and(Integer.MAX_VALUE).max(nextMost);
            }
            IntVector.zero(INTS).or(most).intoMemorySegment(ALL, largest + at, ORDER);
            IntVector.zero(INTS).or(nextMost).intoMemorySegment(ALL, largest + at + VECTOR_BYTES, ORDER);
        }
    }
}
