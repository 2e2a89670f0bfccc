package dev.weft.tensor.wire;

import static dev.weft.tensor.Quantization.SEGMENT;
import static dev.weft.tensor.raw.Raw.ADDRESS_MASK;
import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.INTS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;
import static dev.weft.tensor.wire.RiceCode.ALL_LEVELS;
import static dev.weft.tensor.wire.RiceCode.BITS;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.XOR;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import dev.weft.tensor.Values;
import dev.weft.tensor.product.PartialSums;
import dev.weft.tensor.product.RoundedRows;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import org.jspecify.annotations.Nullable;

/**
 * Sends {@link PartialSums} in {@link RiceCode}. Both ends have the gate, so nothing says which sums are left out. An instance codes one message.
 *
 * <p>A block's multiples of its unit are folded into 0, -1, 1, -2 and so on. Their highest seven bits make the code's bytes, and any <i>further</i>
 * bits go before those, as they are. The header has the unit's exponent, and the numbers of low bits and of further bits.
 *
 * <p>Where bytes are cheap, a whole block whose folded multiples fit 16 bits goes as those, whatever its gate. See journal/integers-on-the-wire.md.
 */
final class SumRows {
    private static final int HEADER_BITS = 16;
    private static final int LOW_BITS_SHIFT = 8;
    private static final int FURTHER_SHIFT = 11;
    private static final int EXPONENT_SHIFT = 23;

    /** Adding {@link #ROUNDER} to a float gives its integer only while that, folded, has at most 23 bits. */
    private static final int FURTHER_MAX = 23 - BITS;

    // These stand in place of the number of further bits.
    private static final int ZEROS = FURTHER_MAX + 1;
    private static final int DOUBLES = FURTHER_MAX + 2;

    /** This stands in place of the number of low bits, which is never so high. */
    private static final int SHORTS = BITS;

    private static final float ROUNDER = 0x1.8p23f;
    private static final int ROUNDER_BITS = Float.floatToRawIntBits(ROUNDER);
    private static final int BLOCK_BYTES = SEGMENT * Float.BYTES;
    private static final int RUN = 64;
    private static final int QUARTER_BYTES = RUN / 4 * Float.BYTES;
    private static final Scratch SCRATCH = new Scratch();

    /** Room for a block of doubles. */
    private final long values = SCRATCH.take(3 * BLOCK_BYTES + SEGMENT).address();

    private final long folded = values + 2 * BLOCK_BYTES;
    private final long bytes = folded + BLOCK_BYTES;
    private final Matrix sums;
    private final long start;
    private final int cols;
    private final @Nullable Values gate;
    private final RiceCode code;

    SumRows(Matrix sums, @Nullable Values gate, RiceCode code) {
        this.sums = sums;
        this.start = Raw.address(sums);
        this.cols = sums.cols() / 2;
        this.gate = gate;
        this.code = code;
        if (gate != null) {
            Raw.requireShape(gate, sums.rows(), cols);
        }
    }

    /** @param plain whether bytes are cheap */
    long encode(boolean plain) {
        for (int row = 0; row < sums.rows(); row++) {
            loopTouch(start + sums.byteOffset(row, 0));
            for (int col = 0; col < cols; col += SEGMENT) {
                int width = Math.min(SEGMENT, cols - col);
                long block = start + sums.byteOffset(row, 2 * col);
                if (!(plain && width == SEGMENT && encodeShorts(block))) {
                    open(row, col, width);
                    encodeBlock(block, width);
                }
            }
        }
        return code.finish();
    }

    /** Adds the message to the sums. */
    void decode() {
        for (int row = 0; row < sums.rows(); row++) {
            loopTouch(start + sums.byteOffset(row, 0));
            for (int col = 0; col < cols; col += SEGMENT) {
                int width = Math.min(SEGMENT, cols - col);
                long block = start + sums.byteOffset(row, 2 * col);
                int header = (int) code.read(HEADER_BITS);
                if (width == SEGMENT && (header >>> LOW_BITS_SHIFT & BITS) == SHORTS) {
                    loopUnpack(code.skip(SEGMENT * Short.BYTES, false));
                    addFolded(header, block, width);
                } else {
                    open(row, col, width);
                    decodeBlock(header, block, width);
                }
            }
        }
        code.requireEnd();
    }

    /** The processor does not foresee floats with gaps between them. Asked for a whole row's at once, it waits for memory only once. */
    private void loopTouch(long row) {
        int any = 0;
        for (int col = 0; col + SEGMENT <= cols; col += SEGMENT) {
            for (int at = 0; at <= BLOCK_BYTES; at += Matrix.ALIGNMENT) {
                any |= ALL.get(Raw.INT, (row + (long) col * Double.BYTES + at) & ADDRESS_MASK);
            }
        }
        ALL.set(Raw.INT, bytes, any);
    }

    private void open(int row, int col, int width) {
        code.open(width);
        if (gate == null) {
            return;
        }
        if (gate instanceof RoundedRows rounded && rounded.hasIntegers(row, col)) {
            code.loopClose(rounded.integers(row, col), (byte) rounded.zero());
            return;
        }
        long floats = values;
        if (gate instanceof Matrix matrix) {
            floats = padded(Raw.address(matrix) + matrix.byteOffset(row, col), width);
        } else {
            ((RoundedRows) gate).widen(new Span(row, row + 1), new Span(col, col + width), values, 0);
        }
        loopMarkPositive(floats);
        loopSplit(0);
        code.loopClose(bytes, (byte) 0);
    }

    private long padded(long floats, int width) {
        if (width == SEGMENT) {
            return floats;
        }
        Raw.fillVectors(values, BLOCK_BYTES, 0);
        Raw.copy(floats, values, (long) width * Float.BYTES);
        return values;
    }

    private void encodeBlock(long block, int width) {
        if (!PartialSums.holdsFloats(block, width)) {
            encodeDoubles(block, width);
            return;
        }
        float unit = PartialSums.unit(block, width);
        long totals = loopFold(padded(block, width), 1 / unit);
        int further = Math.max(0, RiceCode.widthOf((int) totals) - BITS);
        if (totals == 0) {
            code.write(ZEROS << FURTHER_SHIFT, HEADER_BITS);
        } else if (further > FURTHER_MAX) {
            encodeDoubles(block, width);
        } else {
            int lowBits = RiceCode.lowBitsFor((int) (totals >>> Integer.SIZE >>> further) / width);
            int exponent = Float.floatToRawIntBits(unit) >>> EXPONENT_SHIFT;
            code.write(exponent | lowBits << LOW_BITS_SHIFT | further << FURTHER_SHIFT, HEADER_BITS);
            for (int bit = 0; bit < further; bit += BITS) {
                loopSplit(bit);
                code.loopWriteBits(bytes, Math.min(BITS, further - bit));
            }
            loopSplit(further);
            code.loopWriteBits(bytes, lowBits);
            code.loopWriteLevels(bytes, lowBits, ALL_LEVELS);
        }
    }

    private void decodeBlock(int header, long block, int width) {
        int further = header >>> FURTHER_SHIFT;
        if (further == DOUBLES) {
            decodeDoubles(block, width);
        } else if (further != ZEROS) {
            MatrixCodec.require(further <= FURTHER_MAX, "a block is of an unknown form");
            for (int bit = 0; bit < further; bit += BITS) {
                readBits(bit, Math.min(BITS, further - bit), 0);
            }
            readBits(further, header >>> LOW_BITS_SHIFT & BITS, ALL_LEVELS);
            addFolded(header, block, width);
        }
    }

    private void addFolded(int header, long block, int width) {
        float unit = Float.intBitsToFloat((header & 0xff) << EXPONENT_SHIFT);
        loopUnfold(unit);
        PartialSums.putFloats(values, unit, unit * (1 << (header >>> FURTHER_SHIFT) + BITS - 1), block, width, true);
    }

    private boolean encodeShorts(long block) {
        if (!PartialSums.holdsFloats(block, SEGMENT)) {
            return false;
        }
        float unit = PartialSums.unit(block, SEGMENT);
        int bits = RiceCode.widthOf((int) loopFold(block, 1 / unit));
        if (bits == 0 || bits > Short.SIZE) {
            return false;
        }
        int exponent = Float.floatToRawIntBits(unit) >>> EXPONENT_SHIFT;
        code.write(exponent | SHORTS << LOW_BITS_SHIFT | Math.max(0, bits - BITS) << FURTHER_SHIFT, HEADER_BITS);
        loopPack(code.skip(SEGMENT * Short.BYTES, true));
        return true;
    }

    /** A word has a column of the block's first half, and the same one of its second. */
    private void loopPack(long words) {
        for (int at = 0; at < BLOCK_BYTES / 2; at += VECTOR_BYTES) {
            long from = (folded + at) & ADDRESS_MASK;
            IntVector.fromMemorySegment(INTS, ALL, from + BLOCK_BYTES / 2, ORDER)
                    .lanewise(LSHL, Short.SIZE)
                    .or(IntVector.fromMemorySegment(INTS, ALL, from, ORDER))
                    .intoMemorySegment(ALL, (words + at) & ADDRESS_MASK, ORDER);
        }
    }

    private void loopUnpack(long words) {
        for (int at = 0; at < BLOCK_BYTES / 2; at += VECTOR_BYTES) {
            long to = (folded + at) & ADDRESS_MASK;
            IntVector both = IntVector.fromMemorySegment(INTS, ALL, (words + at) & ADDRESS_MASK, ORDER);
            both.and(0xffff).intoMemorySegment(ALL, to, ORDER);
            both.lanewise(LSHR, Short.SIZE).intoMemorySegment(ALL, to + BLOCK_BYTES / 2, ORDER);
        }
    }

    private void readBits(int first, int lowBits, int levels) {
        Raw.fillVectors(bytes, SEGMENT, 0);
        code.loopReadBits(bytes, lowBits);
        code.loopReadLevels(bytes, lowBits, levels);
        loopJoin(first);
    }

    /** This is slow and long, but only a row whose segments differ a thousandfold in size, or that is not finite, needs it. */
    private void encodeDoubles(long block, int width) {
        code.write(DOUBLES << FURTHER_SHIFT, HEADER_BITS);
        for (int col = 0; col < width; col++) {
            if (code.isOpen(col)) {
                code.write(Double.doubleToLongBits(PartialSums.get(block, width, col)), Long.SIZE);
            }
        }
    }

    private void decodeDoubles(long block, int width) {
        for (int col = 0; col < width; col++) {
            long bits = code.isOpen(col) ? code.read(Long.SIZE) : 0;
            ALL.set(JAVA_DOUBLE_UNALIGNED, values + (long) col * Double.BYTES, Double.longBitsToDouble(bits));
        }
        PartialSums.putDoubles(values, block, width, true);
    }

    private void loopMarkPositive(long floats) {
        for (int at = 0; at < BLOCK_BYTES; at += VECTOR_BYTES) {
            FloatVector value = FloatVector.fromMemorySegment(FLOATS, ALL, (floats + at) & ADDRESS_MASK, ORDER);
            FloatVector.zero(FLOATS)
                    .blend(Float.MIN_VALUE, FloatVector.zero(FLOATS).lt(value))
                    .intoMemorySegment(ALL, (folded + at) & ADDRESS_MASK, ORDER);
        }
    }

    /** Returns the sum of the folded integers in the high half, and the union of their bits in the low one. */
    private long loopFold(long floats, float inverseUnit) {
        FloatVector factor = FloatVector.broadcast(FLOATS, inverseUnit);
        FloatVector rounder = FloatVector.broadcast(FLOATS, ROUNDER);
        IntVector sum = IntVector.zero(INTS);
        IntVector union = IntVector.zero(INTS);
        for (int at = 0; at < BLOCK_BYTES; at += VECTOR_BYTES) {
            IntVector integer = FloatVector.fromMemorySegment(FLOATS, ALL, (floats + at) & ADDRESS_MASK, ORDER)
                    .fma(factor, rounder)
                    .reinterpretAsInts()
                    .sub(ROUNDER_BITS);
            IntVector natural = integer.add(integer).lanewise(XOR, integer.lanewise(ASHR, 31));
            natural.intoMemorySegment(ALL, (folded + at) & ADDRESS_MASK, ORDER);
            sum = natural.add(sum);
            union = natural.or(union);
        }
        IntVector zero = IntVector.zero(INTS);
        return (long) zero.or(sum).reduceLanes(ADD) << Integer.SIZE
                | Integer.toUnsignedLong(zero.or(union).reduceLanes(OR));
    }

    private void loopUnfold(float unit) {
        for (int at = 0; at < BLOCK_BYTES; at += VECTOR_BYTES) {
            IntVector natural = IntVector.fromMemorySegment(INTS, ALL, (folded + at) & ADDRESS_MASK, ORDER);
            ((FloatVector) natural.lanewise(LSHR, 1)
                            .lanewise(XOR, natural.and(1).neg())
                            .convert(I2F, 0))
                    .mul(unit)
                    .intoMemorySegment(ALL, (values + at) & ADDRESS_MASK, ORDER);
        }
    }

    /** Takes seven bits of each folded integer, from this one on, for the bytes. */
    private void loopSplit(int first) {
        for (int at = 0; at < SEGMENT; at += VECTOR_BYTES) {
            long from = (folded + at + 3L * (at & -RUN)) & ADDRESS_MASK;
            IntVector a = IntVector.fromMemorySegment(INTS, ALL, from, ORDER);
            IntVector b = IntVector.fromMemorySegment(INTS, ALL, from + QUARTER_BYTES, ORDER);
            IntVector c = IntVector.fromMemorySegment(INTS, ALL, from + 2 * QUARTER_BYTES, ORDER);
            IntVector d = IntVector.fromMemorySegment(INTS, ALL, from + 3 * QUARTER_BYTES, ORDER);
            a.lanewise(LSHR, first)
                    .and(0x7f)
                    .or(b.lanewise(LSHR, first).and(0x7f).lanewise(LSHL, 8))
                    .or(c.lanewise(LSHR, first).and(0x7f).lanewise(LSHL, 16))
                    .or(d.lanewise(LSHR, first).and(0x7f).lanewise(LSHL, 24))
                    .intoMemorySegment(ALL, (bytes + at) & ADDRESS_MASK, ORDER);
        }
    }

    /** Puts the bytes above the bits that each folded integer has so far. */
    private void loopJoin(int first) {
        int kept = (1 << first) - 1;
        for (int at = 0; at < BLOCK_BYTES; at += VECTOR_BYTES) {
            long word = (bytes + (at >> 2 & -RUN) + (at & RUN - 1)) & ADDRESS_MASK;
            long target = (folded + at) & ADDRESS_MASK;
            IntVector.fromMemorySegment(INTS, ALL, word, ORDER)
                    .lanewise(LSHR, at >> 3 & 24)
                    .and(0x7f)
                    .lanewise(LSHL, first)
                    .or(IntVector.fromMemorySegment(INTS, ALL, target, ORDER).and(kept))
                    .intoMemorySegment(ALL, target, ORDER);
        }
    }
}
