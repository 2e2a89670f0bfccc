package dev.weft.tensor.wire;

import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.INT;
import static dev.weft.tensor.raw.Raw.INTS;
import static dev.weft.tensor.raw.Raw.LANES;
import static dev.weft.tensor.raw.Raw.LONG;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.NE;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.raw.Raw;
import java.lang.foreign.Arena;
import java.lang.ref.Reference;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;

/** Codes a matrix as a bitmap, with whole 64-bit words for each row, followed by the values that are not +0. */
final class Bitmaps {
    /** A vector of positive numbers, which stands in for a missing gate. */
    private static final long OPEN = Arena.global()
            .allocate(VECTOR_BYTES, Matrix.ALIGNMENT)
            .fill((byte) 1)
            .address();

    private Bitmaps() {}

    static long bytes(int rows, int cols) {
        return (long) rows * Math.ceilDiv(cols, Long.SIZE) * Long.BYTES;
    }

    static long count(long bitmap, long bytes) {
        long count = 0;
        for (long at = 0; at < bytes; at += Long.BYTES) {
            count += Long.bitCount(ALL.get(LONG, bitmap + at));
        }
        return count;
    }

    /** Encodes a matrix and returns the end of its values. One more vector after that may have been overwritten. */
    static long encode(Matrix in, Matrix gate, long bitmap) {
        long from = Raw.address(in);
        long gates = gate == null ? 0 : Raw.address(gate);
        long to = bitmap + bytes(in.rows(), in.cols());
        for (int row = 0; row < in.rows(); row++) {
            long gateRow = gate == null ? 0 : gates + gate.byteOffset(row, 0);
            to = compressRow(from + in.byteOffset(row, 0), gateRow, in.cols(), bitmap + bytes(row, in.cols()), to);
        }
        Reference.reachabilityFence(in);
        Reference.reachabilityFence(gate);
        return to;
    }

    static void decode(long bitmap, long end, Matrix out) {
        long to = Raw.address(out);
        long values = bitmap + bytes(out.rows(), out.cols());
        MatrixCodec.requireRoom(values, end);
        MatrixCodec.require(
                values + count(bitmap, values - bitmap) * Float.BYTES == end, "its bitmap does not fit its length");
        for (int row = 0; row < out.rows(); row++) {
            values = expandRow(bitmap + bytes(row, out.cols()), values, end, to + out.byteOffset(row, 0), out.cols());
        }
        Reference.reachabilityFence(out);
    }

    static long compressRow(long from, long gates, int cols, long bitmap, long to) {
        for (int first = 0; first < cols; first += Long.SIZE, bitmap += Long.BYTES) {
            int width = Math.min(Long.SIZE, cols - first);
            long at = (long) first * Float.BYTES;
            long word = 0;
            int bit = 0;
            for (; bit + LANES <= width; bit += LANES, at += VECTOR_BYTES) {
                FloatVector gate = FloatVector.fromMemorySegment(FLOATS, ALL, gates == 0 ? OPEN : gates + at, ORDER);
                FloatVector value = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
                IntVector x = FloatVector.zero(FLOATS)
                        .blend(value, gate.compare(GT, 0f))
                        .reinterpretAsInts();
                // Do not rebuild this mask from its bits: JDK 25.0.3 miscompiles fromLong(mask.toLong()) for AVX2.
                VectorMask<Integer> mask = x.compare(NE, 0);
                x.compress(mask).intoMemorySegment(ALL, to, ORDER);
                long kept = mask.toLong();
                to += (long) Long.bitCount(kept) * Float.BYTES;
                word |= kept << bit;
            }
            for (; bit < width; bit++, at += Float.BYTES) {
                int x = ALL.get(INT, from + at);
                if (x != 0 && (gates == 0 || Raw.getFloat(gates + at) > 0)) {
                    ALL.set(INT, to, x);
                    to += Float.BYTES;
                    word |= 1L << bit;
                }
            }
            ALL.set(LONG, bitmap, word);
        }
        return to;
    }

    static long expandRow(long bitmap, long from, long end, long to, int cols) {
        for (int first = 0; first < cols; first += Long.SIZE, bitmap += Long.BYTES) {
            int width = Math.min(Long.SIZE, cols - first);
            long word = ALL.get(LONG, bitmap);
            int bit = 0;
            for (; bit + LANES <= width && from + VECTOR_BYTES <= end; bit += LANES, to += VECTOR_BYTES) {
                long kept = word >>> bit & (1L << LANES) - 1;
                IntVector.fromMemorySegment(INTS, ALL, from, ORDER)
                        .expand(VectorMask.fromLong(INTS, kept))
                        .intoMemorySegment(ALL, to, ORDER);
                from += (long) Long.bitCount(kept) * Float.BYTES;
            }
            for (; bit < width; bit++, to += Float.BYTES) {
                boolean kept = (word >>> bit & 1) != 0;
                ALL.set(INT, to, kept ? ALL.get(INT, from) : 0);
                from += kept ? Float.BYTES : 0;
            }
        }
        return from;
    }
}
