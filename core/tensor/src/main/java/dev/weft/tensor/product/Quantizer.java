package dev.weft.tensor.product;

import static dev.weft.tensor.product.IntegerBlock.COLS;
import static dev.weft.tensor.product.IntegerBlock.RUN;
import static dev.weft.tensor.raw.Raw.ADDRESS_MASK;
import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.INTS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.XOR;

import dev.weft.tensor.Quantization;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/** Rounds lines of floats, which are padded to whole runs, to the words and notes of an {@link IntegerBlock}. */
final class Quantizer {
    /** Adding this to a small float rounds it to an integer, which is then the difference of their bits. */
    static final float ROUNDER = 0x1.8p23f;

    static final int ROUNDER_BITS = Float.floatToRawIntBits(ROUNDER);

    /** Without their signs, the bits of floats are in the order of their magnitudes, with NaN last. */
    private static final int MAGNITUDE = Integer.MAX_VALUE;

    private static final int RUN_BYTES = RUN * Float.BYTES;
    private static final int QUARTER = RUN / 4;
    private static final int QUARTER_BYTES = RUN_BYTES / 4;
    private static final int EACH_BYTE = 0x01010101;

    // Where the rows of working values are, which have one for each column.
    private static final int FACTORS = 0;
    private static final int SUMS = COLS * Float.BYTES;
    private static final int SQUARES = 2 * SUMS;
    private static final int WORK_BYTES = 3 * SUMS;
    private static final Scratch WORK = new Scratch();

    private final Quantization quantization;
    private final int lowest;

    // Integers are raised until they borrow nothing from their neighbours in a word. Signed bytes are lowered again.
    private final int raised;
    private final int flipped;

    private final long work = WORK.take(WORK_BYTES).address();

    Quantizer(Quantization quantization) {
        this.quantization = quantization;
        this.lowest = quantization.lowest();
        this.flipped = quantization.isFull() ? 0x80808080 : 0;
        this.raised = quantization.isSigned() && !quantization.isFull() ? IntegerBlock.SHIFT * EACH_BYTE : flipped;
    }

    /** Chooses the scale of a line whose terms lie side by side. */
    void scaleRow(long from, IntegerBlock block, int line) {
        int largest = loopLargestOfRow(from, block.depth() * Float.BYTES);
        Raw.setFloat(block.scale(line), quantization.scale(Float.intBitsToFloat(largest)));
    }

    /** Rounds such a line. Its words go to {@code words}, and its notes into the block. */
    void roundRow(long from, long words, IntegerBlock block, int line, boolean keepsPositive) {
        long totals =
                loopRoundRow(from, block.depth(), 1 / Raw.getFloat(block.scale(line)), words, keepsPositive ? 1 : 0);
        note(block, line, (int) (totals >> Integer.SIZE), (int) totals);
    }

    /** Fills a right block from lines that are columns. */
    void columns(long from, long stride, IntegerBlock block) {
        int bytes = block.lines() * Float.BYTES;
        Raw.fillVectors(work, WORK_BYTES, 0);
        for (int row = 0; row < block.depth(); row += 4) {
            loopLargestOfColumns(from + row * stride, stride, bytes);
        }
        for (int col = 0; col < block.lines(); col++) {
            long factor = work + FACTORS + (long) col * Float.BYTES;
            float scale = quantization.scale(Raw.getFloat(factor));
            Raw.setFloat(block.scale(col), scale);
            Raw.setFloat(factor, 1 / scale);
        }
        for (int word = 0; word < block.depth() / 4; word++) {
            int term = word / QUARTER * RUN + word % QUARTER;
            long words = block.integers() + (long) word * RUN_BYTES;
            loopRoundColumns(term, from + term * stride, QUARTER * stride, bytes, words, (long) RUN * block.depth());
        }
        for (int col = 0; col < block.lines(); col++) {
            long at = work + (long) col * Float.BYTES;
            note(block, col, ALL.get(Raw.INT, at + SUMS), ALL.get(Raw.INT, at + SQUARES));
        }
    }

    private static void note(IntegerBlock block, int line, int sum, int squares) {
        Raw.setFloat(block.norm(line), norm(squares, Raw.getFloat(block.scale(line))));
        ALL.set(Raw.INT, block.shift(line), IntegerBlock.SHIFT * sum);
    }

    static float norm(int squares, float scale) {
        return (float) Math.sqrt((float) squares) * scale;
    }

    private static int loopLargestOfRow(long from, int bytes) {
        IntVector largest = IntVector.zero(INTS);
        for (int at = 0; at < bytes; at += 2 * VECTOR_BYTES) {
            long source = (from + at) & ADDRESS_MASK;
            largest = IntVector.fromMemorySegment(INTS, ALL, source, ORDER)
                    .and(MAGNITUDE)
                    .max(IntVector.fromMemorySegment(INTS, ALL, source + VECTOR_BYTES, ORDER)
                            .and(MAGNITUDE))
                    .max(largest);
        }
        return IntVector.zero(INTS).max(largest).reduceLanes(MAX);
    }

    /**
     * Returns the sum of the integers in the high half, and that of their squares in the low one.
     *
     * @param leastPositive what a value above zero becomes at least
     */
    private long loopRoundRow(long from, int depth, float inverseScale, long words, int leastPositive) {
        FloatVector factor = FloatVector.broadcast(FLOATS, inverseScale);
        FloatVector rounder = FloatVector.broadcast(FLOATS, ROUNDER);
        IntVector least = IntVector.broadcast(INTS, lowest);
        IntVector floor = IntVector.broadcast(INTS, leastPositive);
        IntVector raise = IntVector.broadcast(INTS, raised);
        IntVector flip = IntVector.broadcast(INTS, flipped);
        IntVector sums = IntVector.zero(INTS);
        IntVector squares = IntVector.zero(INTS);
        for (int at = 0; at < depth; at += VECTOR_BYTES) {
            long source = (from + at + 3L * (at & -RUN)) & ADDRESS_MASK;
            FloatVector w = FloatVector.fromMemorySegment(FLOATS, ALL, source, ORDER);
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, source + QUARTER_BYTES, ORDER);
            FloatVector y = FloatVector.fromMemorySegment(FLOATS, ALL, source + 2 * QUARTER_BYTES, ORDER);
            FloatVector z = FloatVector.fromMemorySegment(FLOATS, ALL, source + 3 * QUARTER_BYTES, ORDER);
            // As an int, a positive float is at least 1, and a negative one is below any integer that it can round to.
            IntVector a = w.fma(factor, rounder)
                    .reinterpretAsInts()
                    .sub(ROUNDER_BITS)
                    .max(w.reinterpretAsInts().min(floor).max(least));
            IntVector b = x.fma(factor, rounder)
                    .reinterpretAsInts()
                    .sub(ROUNDER_BITS)
                    .max(x.reinterpretAsInts().min(floor).max(least));
            IntVector c = y.fma(factor, rounder)
                    .reinterpretAsInts()
                    .sub(ROUNDER_BITS)
                    .max(y.reinterpretAsInts().min(floor).max(least));
            IntVector d = z.fma(factor, rounder)
                    .reinterpretAsInts()
                    .sub(ROUNDER_BITS)
                    .max(z.reinterpretAsInts().min(floor).max(least));
            sums = a.add(b).add(c.add(d)).add(sums);
            squares = a.mul(a).add(b.mul(b)).add(c.mul(c).add(d.mul(d))).add(squares);
            a.add(b.lanewise(LSHL, 8))
                    .add(c.lanewise(LSHL, 16))
                    .add(d.lanewise(LSHL, 24))
                    .add(raise)
                    .lanewise(XOR, flip)
                    .intoMemorySegment(ALL, (words + at) & ADDRESS_MASK, ORDER);
        }
        return (long) IntVector.zero(INTS).add(sums).reduceLanes(ADD) << Integer.SIZE
                | Integer.toUnsignedLong(IntVector.zero(INTS).add(squares).reduceLanes(ADD));
    }

    private void loopLargestOfColumns(long from, long stride, int bytes) {
        long largest = work + FACTORS;
        for (int at = 0; at < bytes; at += VECTOR_BYTES) {
            long source = from + at;
            long target = (largest + at) & ADDRESS_MASK;
            IntVector a = IntVector.fromMemorySegment(INTS, ALL, source & ADDRESS_MASK, ORDER);
            IntVector b = IntVector.fromMemorySegment(INTS, ALL, (source + stride) & ADDRESS_MASK, ORDER);
            IntVector c = IntVector.fromMemorySegment(INTS, ALL, (source + 2 * stride) & ADDRESS_MASK, ORDER);
            IntVector d = IntVector.fromMemorySegment(INTS, ALL, (source + 3 * stride) & ADDRESS_MASK, ORDER);
            IntVector.fromMemorySegment(INTS, ALL, target, ORDER)
                    .max(a.and(MAGNITUDE).max(b.and(MAGNITUDE)))
                    .max(c.and(MAGNITUDE).max(d.and(MAGNITUDE)))
                    .intoMemorySegment(ALL, target, ORDER);
        }
    }

    /** Makes one word for each column, from four rows, of which the first is this term of its segment. */
    private void loopRoundColumns(int term, long from, long stride, int bytes, long words, long panelBytes) {
        FloatVector ditherA = FloatVector.broadcast(FLOATS, quantization.dither(term));
        FloatVector ditherB = FloatVector.broadcast(FLOATS, quantization.dither(term + QUARTER));
        FloatVector ditherC = FloatVector.broadcast(FLOATS, quantization.dither(term + 2 * QUARTER));
        FloatVector ditherD = FloatVector.broadcast(FLOATS, quantization.dither(term + 3 * QUARTER));
        IntVector most = IntVector.broadcast(INTS, quantization.highest());
        FloatVector rounder = FloatVector.broadcast(FLOATS, ROUNDER);
        IntVector least = IntVector.broadcast(INTS, lowest);
        IntVector raise = IntVector.broadcast(INTS, raised);
        IntVector flip = IntVector.broadcast(INTS, flipped);
        long values = work;
        for (int at = 0; at < bytes; at += VECTOR_BYTES) {
            long source = from + at;
            long column = (values + at) & ADDRESS_MASK;
            FloatVector factor = FloatVector.fromMemorySegment(FLOATS, ALL, column + FACTORS, ORDER);
            IntVector a = FloatVector.fromMemorySegment(FLOATS, ALL, source & ADDRESS_MASK, ORDER)
                    .fma(factor, ditherA)
                    .add(rounder)
                    .reinterpretAsInts()
                    .sub(ROUNDER_BITS)
                    .max(least)
                    .min(most);
            IntVector b = FloatVector.fromMemorySegment(FLOATS, ALL, (source + stride) & ADDRESS_MASK, ORDER)
                    .fma(factor, ditherB)
                    .add(rounder)
                    .reinterpretAsInts()
                    .sub(ROUNDER_BITS)
                    .max(least)
                    .min(most);
            IntVector c = FloatVector.fromMemorySegment(FLOATS, ALL, (source + 2 * stride) & ADDRESS_MASK, ORDER)
                    .fma(factor, ditherC)
                    .add(rounder)
                    .reinterpretAsInts()
                    .sub(ROUNDER_BITS)
                    .max(least)
                    .min(most);
            IntVector d = FloatVector.fromMemorySegment(FLOATS, ALL, (source + 3 * stride) & ADDRESS_MASK, ORDER)
                    .fma(factor, ditherD)
                    .add(rounder)
                    .reinterpretAsInts()
                    .sub(ROUNDER_BITS)
                    .max(least)
                    .min(most);
            IntVector.fromMemorySegment(INTS, ALL, column + SUMS, ORDER)
                    .add(a.add(b).add(c.add(d)))
                    .intoMemorySegment(ALL, column + SUMS, ORDER);
            IntVector.fromMemorySegment(INTS, ALL, column + SQUARES, ORDER)
                    .add(a.mul(a).add(b.mul(b)).add(c.mul(c).add(d.mul(d))))
                    .intoMemorySegment(ALL, column + SQUARES, ORDER);
            long target = words + at / RUN_BYTES * panelBytes + at % RUN_BYTES;
            a.add(b.lanewise(LSHL, 8))
                    .add(c.lanewise(LSHL, 16))
                    .add(d.lanewise(LSHL, 24))
                    .add(raise)
                    .lanewise(XOR, flip)
                    .intoMemorySegment(ALL, target & ADDRESS_MASK, ORDER);
        }
    }
}
