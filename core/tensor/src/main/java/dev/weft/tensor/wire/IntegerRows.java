package dev.weft.tensor.wire;

import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.BYTE;
import static dev.weft.tensor.raw.Raw.INT;
import static dev.weft.tensor.wire.IntegerBlocks.NOT_INTEGERS;
import static dev.weft.tensor.wire.IntegerBlocks.VALUES_MAX;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * The integer form of a message, for rows whose blocks of columns are each {@link IntegerBlocks}.
 *
 * <p>Rows go in groups, so that short ones share the cost of coding their tops. A group is the number of its tops, the length of its
 * blocks, the blocks, and the tops. This class sends floats: each block is preceded by a byte that says whether none, some or all of its
 * elements are sent, and by a bitmap if some. An instance codes one message.
 */
sealed class IntegerRows permits SumRows {
    static final byte NONE = 0;
    static final byte SOME = 1;
    static final byte EVERY = 2;

    /** Longer integers are most likely floats of another kind, which have a shorter code. */
    private static final int BITS_MAX = 10;
    /** A bitmap pays once one element in so many is zero. */
    private static final int BITS_OF_A_ZERO = 6;

    private static final int GROUP_VALUES = 8192;
    private static final int GROUP_HEADER_BYTES = 2 * Integer.BYTES;
    /** The tops begin with zeros, from which {@link Exponents} starts its search for the commonest. */
    private static final int LEADING_TOPS = Integer.BYTES;

    private static final int BUFFER_BYTES = (VALUES_MAX + Matrix.ALIGNMENT) * Float.BYTES;
    private static final Scratch SCRATCH = new Scratch();

    final Matrix matrix;
    final long start;
    /** Three buffers, each with room for a block of floats and to overshoot. */
    final long values;

    final long whole;
    final long bitmap;

    private final @Nullable Matrix gate;
    private final long gateStart;
    private final int cols;
    private final int groupRows;
    private final long spare;
    private final long tops;
    private final long pending;
    private int topCount;
    private int topsUsed;

    IntegerRows(Matrix matrix, int cols, @Nullable Matrix gate) {
        if (gate != null) {
            Raw.requireShape(gate, matrix.rows(), cols);
        }
        this.gate = gate;
        this.gateStart = gate == null ? 0 : Raw.address(gate);
        this.matrix = matrix;
        this.start = Raw.address(matrix);
        this.cols = cols;
        this.groupRows = Math.max(1, GROUP_VALUES / Math.max(1, cols));
        int topBytes = Math.addExact(groupRows * cols, 4 * Matrix.ALIGNMENT);
        this.values = SCRATCH.take(4L * BUFFER_BYTES + topBytes + Exponents.pendingBytes(topBytes))
                .address();
        this.whole = values + BUFFER_BYTES;
        this.bitmap = whole + BUFFER_BYTES;
        this.spare = bitmap + BUFFER_BYTES;
        this.tops = spare + BUFFER_BYTES;
        this.pending = tops + topBytes;
    }

    /** Returns the end of the message, or {@link IntegerBlocks#NOT_INTEGERS}. */
    final long encode(long to) {
        for (int first = 0; first < matrix.rows(); first += groupRows) {
            long header = to;
            to += GROUP_HEADER_BYTES;
            ALL.set(INT, tops, 0);
            topCount = LEADING_TOPS;
            for (int row = first; row < matrix.rows() && row - first < groupRows; row++) {
                for (int col = 0; col < cols; col += VALUES_MAX) {
                    to = encodeBlock(row, col, Math.min(VALUES_MAX, cols - col), to);
                    if (to == NOT_INTEGERS) {
                        return NOT_INTEGERS;
                    }
                }
            }
            ALL.set(INT, header, topCount);
            ALL.set(INT, header + Integer.BYTES, (int) (to - header - GROUP_HEADER_BYTES));
            to = Exponents.encode(tops, topCount, pending, to);
        }
        Raw.fillVectors(to, TightRows.PADDING_BYTES, 0);
        return to + TightRows.PADDING_BYTES;
    }

    final void decode(long from, long paddedEnd) {
        long end = paddedEnd - TightRows.PADDING_BYTES;
        for (int first = 0; first < matrix.rows(); first += groupRows) {
            MatrixCodec.requireRoom(from + GROUP_HEADER_BYTES, end);
            topCount = ALL.get(INT, from);
            topsUsed = LEADING_TOPS;
            MatrixCodec.require(topCount >= topsUsed && topCount - topsUsed <= groupRows * cols, "a group is too long");
            long block = from + GROUP_HEADER_BYTES;
            long blocksEnd = block + Integer.toUnsignedLong(ALL.get(INT, from + Integer.BYTES));
            from = Exponents.decode(blocksEnd, end, tops, topCount, pending);
            for (int row = first; row < matrix.rows() && row - first < groupRows; row++) {
                for (int col = 0; col < cols; col += VALUES_MAX) {
                    MatrixCodec.requireRoom(block + 1, blocksEnd);
                    block = decodeBlock(block, blocksEnd, row, col, Math.min(VALUES_MAX, cols - col));
                }
            }
            MatrixCodec.require(block == blocksEnd && topsUsed == topCount, "a group has values left over");
        }
    }

    long encodeBlock(int row, int col, int width, long to) {
        long from = start + matrix.byteOffset(row, col);
        long gates = gates(row, col);
        int count = (int) (Bitmaps.compressRow(from, gates, width, to + 1, values) - values) / Float.BYTES;
        if (count == 0) {
            ALL.set(BYTE, to, NONE);
            return to + 1;
        }
        if (gates == 0 && (width - count) * BITS_OF_A_ZERO < width) {
            ALL.set(BYTE, to, EVERY);
            Raw.copy(from, values, (long) width * Float.BYTES);
            return encodeValues(width, BITS_MAX, to + 1);
        }
        ALL.set(BYTE, to, SOME);
        return encodeValues(count, BITS_MAX, to + 1 + Bitmaps.bytes(1, width));
    }

    long decodeBlock(long from, long end, int row, int col, int width) {
        long to = start + matrix.byteOffset(row, col);
        byte kind = ALL.get(BYTE, from++);
        if (kind == NONE) {
            ALL.asSlice(to, (long) width * Float.BYTES).fill((byte) 0);
            return from;
        }
        if (kind == EVERY) {
            from = decodeValues(from, end, width);
            Raw.copy(values, to, (long) width * Float.BYTES);
            return from;
        }
        MatrixCodec.require(kind == SOME, "a block is of an unknown kind");
        long bitmapEnd = from + Bitmaps.bytes(1, width);
        MatrixCodec.requireRoom(bitmapEnd, end);
        long next = decodeValues(bitmapEnd, end, (int) Bitmaps.count(from, bitmapEnd - from));
        Bitmaps.expandRow(from, values, whole, to, width);
        return next;
    }

    /** The address of an element's gate, or 0 if there is none. */
    final long gates(int row, int col) {
        return gate == null ? 0 : gateStart + gate.byteOffset(row, col);
    }

    final long encodeValues(int count, int bitsMax, long to) {
        long end = IntegerBlocks.encode(values, count, bitsMax, spare, tops + topCount, to);
        topCount += end == NOT_INTEGERS ? 0 : count;
        return end;
    }

    final long decodeValues(long from, long end, int count) {
        long first = tops + topsUsed;
        topsUsed += count;
        MatrixCodec.require(topsUsed <= topCount, "a group has too few values");
        return IntegerBlocks.decode(from, end, first, count, spare, values);
    }
}
