package dev.weft.tensor.wire;

import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.BYTE;
import static dev.weft.tensor.raw.Raw.INT;
import static dev.weft.tensor.raw.Raw.INTS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import java.lang.ref.Reference;
import jdk.incubator.vector.IntVector;

/**
 * The tight form of a message. Rows are coded one by one, because each sample's errors have a scale of their own.
 *
 * <p>A row is a byte that says whether none, some or all of its elements are sent; a bitmap if some; the three low bytes
 * of those values as they are; and their top bytes as {@link Exponents}. To part low from top bytes without moving
 * anything between lanes, the values are cut into four quarters, and the last quarter's low bytes trade places with the
 * top bytes of the other three. A row of {@link ShortValues} has their shorter code in place of the three low bytes, and says so
 * in the upper bits of its first byte.
 */
final class TightRows {
    /** The padding at the end of a message, which lets the decoder read whole vectors of any width. */
    static final int PADDING_BYTES = 64;

    private static final byte NONE = 0;
    private static final byte SOME = 1;
    private static final byte EVERY = 2;
    /** Above this shift, a row's first byte holds 0 for full values, and otherwise one more than their planes. */
    private static final int FORM_SHIFT = 2;

    private static final int KIND_BITS = (1 << FORM_SHIFT) - 1;
    private static final int LOW_BYTES = 0xffffff;
    private static final int TOP_SHIFT = 24;
    private static final Scratch ROW = new Scratch();

    private TightRows() {}

    static long maxBytes(int rows, int cols) {
        int quarter = Math.ceilDiv(cols, 4);
        return rows * (1 + Bitmaps.bytes(1, cols) + 3L * quarter * Float.BYTES + Exponents.maxBytes(4 * quarter))
                + PADDING_BYTES;
    }

    /** Encodes a matrix and returns the end of the message. */
    static long encode(Matrix in, Matrix gate, long to) {
        long from = Raw.address(in);
        long gates = gate == null ? 0 : Raw.address(gate);
        Buffers buffers = Buffers.forRowsOf(in.cols());
        for (int row = 0; row < in.rows(); row++) {
            long gateRow = gate == null ? 0 : gates + gate.byteOffset(row, 0);
            to = encodeRow(from + in.byteOffset(row, 0), gateRow, in.cols(), buffers, to);
        }
        Raw.fillVectors(to, PADDING_BYTES, 0);
        Reference.reachabilityFence(in);
        Reference.reachabilityFence(gate);
        return to + PADDING_BYTES;
    }

    static void decode(long from, long end, Matrix out) {
        long to = Raw.address(out);
        Buffers buffers = Buffers.forRowsOf(out.cols());
        for (int row = 0; row < out.rows(); row++) {
            from = decodeRow(from, end - PADDING_BYTES, buffers, to + out.byteOffset(row, 0), out.cols());
        }
        Reference.reachabilityFence(out);
    }

    private static long encodeRow(long from, long gates, int cols, Buffers buffers, long to) {
        long end = Bitmaps.compressRow(from, gates, cols, to + 1, buffers.values);
        int count = (int) ((end - buffers.values) / Float.BYTES);
        byte kind = count == 0 ? NONE : count == cols ? EVERY : SOME;
        long head = to++;
        ALL.set(BYTE, head, kind);
        if (kind == NONE) {
            return to;
        }
        to += kind == SOME ? Bitmaps.bytes(1, cols) : 0;
        // Repeating a value is the cheapest way to fill the last quarter.
        IntVector.broadcast(INTS, ALL.get(INT, buffers.values)).intoMemorySegment(ALL, end, ORDER);
        int quarter = Math.ceilDiv(count, 4) * Float.BYTES;
        int planes = ShortValues.planes(buffers.values, end - buffers.values);
        if (planes <= ShortValues.PLANES_MAX) {
            ALL.set(BYTE, head, (byte) (kind | (planes + 1) << FORM_SHIFT));
            ShortValues.split(buffers.values, quarter, planes, to, buffers.tops);
            return Exponents.encode(buffers.tops, quarter, buffers.pending, to + ShortValues.bytes(quarter, planes));
        }
        for (int part = 0; part < 3; part++) {
            swapTopByte(
                    buffers.values + (long) part * quarter,
                    buffers.values + 3L * quarter,
                    part,
                    to + (long) part * quarter,
                    quarter);
        }
        gatherTopBytes(buffers.values, buffers.values + 3L * quarter, buffers.tops, quarter);
        return Exponents.encode(buffers.tops, quarter, buffers.pending, to + 3L * quarter);
    }

    private static long decodeRow(long from, long end, Buffers buffers, long to, int cols) {
        MatrixCodec.requireRoom(from + 1, end);
        int head = Byte.toUnsignedInt(ALL.get(BYTE, from++));
        int kind = head & KIND_BITS;
        int planes = (head >> FORM_SHIFT) - 1;
        MatrixCodec.require(planes <= ShortValues.PLANES_MAX, "a row is of an unknown form");
        if (kind == NONE) {
            ALL.asSlice(to, (long) cols * Float.BYTES).fill((byte) 0);
            return from;
        }
        MatrixCodec.require(kind == SOME || kind == EVERY, "a row is of an unknown kind");
        long bitmap = from;
        from += kind == SOME ? Bitmaps.bytes(1, cols) : 0;
        MatrixCodec.requireRoom(from, end);
        long count = kind == SOME ? Bitmaps.count(bitmap, from - bitmap) : cols;
        MatrixCodec.require(count <= cols, "a row is too long");
        int quarter = Math.ceilDiv((int) count, 4) * Float.BYTES;
        long lowBytes = planes < 0 ? 3L * quarter : ShortValues.bytes(quarter, planes);
        long next = Exponents.decode(from + lowBytes, end, buffers.tops, quarter, buffers.pending);
        if (planes < 0) {
            for (int part = 0; part < 3; part++) {
                swapTopByte(
                        from + (long) part * quarter,
                        buffers.tops,
                        part,
                        buffers.values + (long) part * quarter,
                        quarter);
            }
            gatherTopBytes(from, buffers.tops, buffers.values + 3L * quarter, quarter);
        } else {
            ShortValues.join(from, buffers.tops, quarter, planes, buffers.spare, buffers.values);
        }
        if (kind == SOME) {
            Bitmaps.expandRow(bitmap, buffers.values, buffers.tops, to, cols);
        } else {
            Raw.copy(buffers.values, to, count * Float.BYTES);
        }
        return next;
    }

    /** Copies a quarter, with each top byte replaced by byte number {@code part} of the word in {@code last}. */
    private static void swapTopByte(long from, long last, int part, long to, int bytes) {
        int shift = TOP_SHIFT - part * Byte.SIZE;
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            IntVector top = IntVector.fromMemorySegment(INTS, ALL, last + at, ORDER)
                    .lanewise(LSHL, shift)
                    .and(~LOW_BYTES);
            IntVector.fromMemorySegment(INTS, ALL, from + at, ORDER)
                    .and(LOW_BYTES)
                    .or(top)
                    .intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    /** Makes each word from the top bytes of three consecutive quarters and of {@code last}. */
    private static void gatherTopBytes(long from, long last, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            IntVector first = IntVector.fromMemorySegment(INTS, ALL, from + at, ORDER);
            IntVector second = IntVector.fromMemorySegment(INTS, ALL, from + bytes + at, ORDER);
            IntVector third = IntVector.fromMemorySegment(INTS, ALL, from + 2L * bytes + at, ORDER);
            IntVector.fromMemorySegment(INTS, ALL, last + at, ORDER)
                    .and(~LOW_BYTES)
                    .or(third.lanewise(LSHR, 8).and(0xff0000))
                    .or(second.lanewise(LSHR, 16).and(0xff00))
                    .or(first.lanewise(LSHR, TOP_SHIFT))
                    .intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    /** Addresses in the thread's scratch memory, each with room to overshoot. */
    private record Buffers(long values, long tops, long spare, long pending) {
        static Buffers forRowsOf(int cols) {
            int padded = Math.multiplyExact(Math.ceilDiv(cols, Matrix.ALIGNMENT) + 2, Matrix.ALIGNMENT);
            int valueBytes = Math.multiplyExact(padded, Float.BYTES);
            long values = ROW.take((long) valueBytes + 2L * padded + Exponents.pendingBytes(padded))
                    .address();
            return new Buffers(
                    values, values + valueBytes, values + valueBytes + padded, values + valueBytes + 2L * padded);
        }
    }
}
