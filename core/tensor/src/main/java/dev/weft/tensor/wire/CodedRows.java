package dev.weft.tensor.wire;

import static dev.weft.tensor.Quantization.SEGMENT;
import static dev.weft.tensor.raw.Raw.ADDRESS_MASK;
import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.INTS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;
import static dev.weft.tensor.wire.RiceCode.ALL_LEVELS;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import dev.weft.tensor.Quantization;
import dev.weft.tensor.product.RoundedRows;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import jdk.incubator.vector.IntVector;

/**
 * Sends {@link RoundedRows} in {@link RiceCode}, from bytes to bytes. Signed integers are folded into 0, -1, 1, -2 and so on.
 *
 * <p>A row's segment begins with its scale's exponent, its number of low bits, and whether it is sparse. If it is, one level tells its zeros
 * apart, and the others are then coded less one. An instance codes one message.
 */
final class CodedRows {
    private static final int HEADER_BITS = 12;
    private static final int EXPONENT_SHIFT = 23;
    private static final int LOW_BITS_SHIFT = 8;
    private static final int SPARSE = 1 << 11;

    /** In place of the number of low bits, this says that all are zero. */
    private static final int ZEROS = 7;

    /** Telling zeros apart pays once one value in so many is zero. */
    private static final int BITS_OF_A_ZERO = 6;

    private static final int EACH_BYTE = 0x01010101;
    private static final Scratch SCRATCH = new Scratch();

    private final long folded = SCRATCH.take(2 * SEGMENT).address();
    private final long lessOne = folded + SEGMENT;
    private final RoundedRows rows;
    private final RiceCode code;

    /** 1 for signed integers, and otherwise 0. */
    private final int signBits;

    CodedRows(RoundedRows rows, RiceCode code) {
        rows.requireWholeSegments();
        this.rows = rows;
        this.code = code;
        this.signBits = rows.quantization() == Quantization.SIGNED ? 1 : 0;
    }

    long encode() {
        for (int col = 0; col < rows.cols(); col += SEGMENT) {
            for (int row = 0; row < rows.rows(); row++) {
                encodeSegment(row, col, Math.min(SEGMENT, rows.cols() - col));
            }
        }
        return code.finish();
    }

    void decode() {
        for (int col = 0; col < rows.cols(); col += SEGMENT) {
            for (int row = 0; row < rows.rows(); row++) {
                decodeSegment(row, col, Math.min(SEGMENT, rows.cols() - col));
            }
        }
        code.requireEnd();
    }

    private void encodeSegment(int row, int col, int width) {
        int totals = loopFold(rows.integers(row, col), rows.depth(col));
        int sum = totals & 0xffff;
        int nonZeros = totals >>> Short.SIZE;
        int exponent = Float.floatToRawIntBits(rows.scale(row, col)) >>> EXPONENT_SHIFT;
        if (nonZeros == 0) {
            code.write(exponent | ZEROS << LOW_BITS_SHIFT, HEADER_BITS);
            return;
        }
        boolean sparse = (width - nonZeros) * BITS_OF_A_ZERO >= width;
        int lowBits = RiceCode.lowBitsFor(sparse ? sum / nonZeros - 1 : sum / width);
        code.write(exponent | lowBits << LOW_BITS_SHIFT | (sparse ? SPARSE : 0), HEADER_BITS);
        code.open(width);
        if (sparse) {
            code.loopWriteLevels(folded, 0, 1);
        }
        long bytes = sparse ? lessOne : folded;
        code.loopWriteBits(bytes, lowBits);
        code.loopWriteLevels(bytes, lowBits, ALL_LEVELS);
    }

    private void decodeSegment(int row, int col, int width) {
        int header = (int) code.read(HEADER_BITS);
        int lowBits = header >>> LOW_BITS_SHIFT & ZEROS;
        Raw.fillVectors(folded, SEGMENT, 0);
        if (lowBits != ZEROS) {
            code.open(width);
            if ((header & SPARSE) != 0) {
                code.loopReadLevels(folded, 0, 1);
            }
            code.loopReadBits(folded, lowBits);
            code.loopReadLevels(folded, lowBits, ALL_LEVELS);
        }
        int exponent = header & 0xff;
        MatrixCodec.require(exponent > 0 && exponent < 0xff, "a segment has no scale");
        loopUnfold(rows.integers(row, col), rows.depth(col));
        rows.setScale(row, col, Float.intBitsToFloat(exponent << EXPONENT_SHIFT));
    }

    /** Returns how many bytes are not zero in the high half, and their sum in the low one. A signed byte is negative if its bit 6 is clear. */
    private int loopFold(long integers, int depth) {
        IntVector totals = IntVector.zero(INTS);
        for (int at = 0; at < depth; at += VECTOR_BYTES) {
            IntVector word = IntVector.fromMemorySegment(INTS, ALL, (integers + at) & ADDRESS_MASK, ORDER);
            IntVector negative = word.not().lanewise(LSHR, 6).and(signBits * EACH_BYTE);
            IntVector bytes = word.and((Byte.MAX_VALUE >> signBits) * EACH_BYTE)
                    .lanewise(LSHL, signBits)
                    .lanewise(XOR, negative.lanewise(LSHL, 7).sub(negative));
            IntVector nonZero =
                    bytes.add(Byte.MAX_VALUE * EACH_BYTE).lanewise(LSHR, 7).and(EACH_BYTE);
            bytes.intoMemorySegment(ALL, (folded + at) & ADDRESS_MASK, ORDER);
            bytes.sub(nonZero).intoMemorySegment(ALL, (lessOne + at) & ADDRESS_MASK, ORDER);
            IntVector pairs = bytes.add(bytes.lanewise(LSHR, 16));
            totals = pairs.and(0xff)
                    .add(pairs.lanewise(LSHR, 8).and(0xff))
                    .add(nonZero.mul(EACH_BYTE).lanewise(LSHR, 24).lanewise(LSHL, 16))
                    .add(totals);
        }
        return IntVector.zero(INTS).add(totals).reduceLanes(ADD);
    }

    private void loopUnfold(long integers, int depth) {
        for (int at = 0; at < depth; at += VECTOR_BYTES) {
            IntVector bytes = IntVector.fromMemorySegment(INTS, ALL, (folded + at) & ADDRESS_MASK, ORDER);
            IntVector negative = bytes.and(signBits * EACH_BYTE);
            bytes.lanewise(LSHR, signBits)
                    .and((Byte.MAX_VALUE >> signBits) * EACH_BYTE)
                    .or(signBits * EACH_BYTE << 6)
                    .lanewise(XOR, negative.lanewise(LSHL, 7).sub(negative))
                    .intoMemorySegment(ALL, (integers + at) & ADDRESS_MASK, ORDER);
        }
    }
}
