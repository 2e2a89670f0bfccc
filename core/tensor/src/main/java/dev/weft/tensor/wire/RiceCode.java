package dev.weft.tensor.wire;

import static dev.weft.tensor.Quantization.SEGMENT;
import static dev.weft.tensor.raw.Raw.ADDRESS_MASK;
import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.BYTE;
import static dev.weft.tensor.raw.Raw.BYTES;
import static dev.weft.tensor.raw.Raw.LONG;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;
import static jdk.incubator.vector.VectorOperators.GT;

import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;

/**
 * Rice's code for blocks of 256 bytes from 0 to 127, in one stream of bits. An instance writes or reads one message.
 *
 * <p>Only a block's <i>open</i> bytes are coded, by questions that each of them answers with one bit, so that a whole vector answers at once.
 * The first questions ask for the low bits. The others are the unary <i>levels</i>: they ask whether the remaining bits make more than 0, more
 * than 1, and so on, and close the bytes that say no. Bytes lie in the order of a product's left operand, which needs no shuffles to make.
 */
final class RiceCode {
    static final int BITS = 7;

    /** As many levels as it takes to close every byte. */
    static final int ALL_LEVELS = 1 << BITS;

    /** A message ends with these zeros, so that a question can be read before its length is checked. */
    private static final int PADDING_BYTES = SEGMENT / Byte.SIZE + 2 * Long.BYTES;

    private static final byte ALL_BITS = -1;
    private static final int RUN = Long.SIZE;
    private static final int RUNS = SEGMENT / RUN;
    private static final Scratch SCRATCH = new Scratch();

    /** Has a one for each column of a row's last block. */
    private final long ragged = SCRATCH.take(SEGMENT).address();

    // Which bytes are open, in each of a block's four runs.
    private long open0;
    private long open1;
    private long open2;
    private long open3;

    /** The stream is made of longs from here on, and positions count its bits. */
    private final long start;

    private final long limit;
    private long position;

    private RiceCode(long start, long end, int cols) {
        this.start = start;
        this.limit = (end - PADDING_BYTES - start) * Byte.SIZE;
        MatrixCodec.requireRoom(0, limit);
        Raw.fillVectors(ragged, SEGMENT, 0);
        for (int col = 0; col < cols % SEGMENT; col++) {
            ALL.set(BYTE, ragged + placeOf(col), (byte) 1);
        }
    }

    /** @param cols of the message's rows, whose last block may have fewer bytes */
    static RiceCode reading(long start, long end, int cols) {
        return new RiceCode(start, end, cols);
    }

    static RiceCode writing(long start, long end, int cols) {
        var code = new RiceCode(start, end, cols);
        ALL.set(LONG, start, 0);
        return code;
    }

    private static int placeOf(int col) {
        return col / RUN * RUN + col % (RUN / RUNS) * RUNS + col % RUN / (RUN / RUNS);
    }

    /** The low bits that suit bytes with this mean. */
    static int lowBitsFor(int mean) {
        return Math.max(0, widthOf(mean) - 1);
    }

    static int widthOf(int magnitude) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(magnitude);
    }

    /** Opens all bytes of a block with so many columns. */
    void open(int width) {
        open0 = open1 = open2 = open3 = -1;
        if (width < SEGMENT) {
            loopClose(ragged, (byte) 0);
        }
    }

    /** Closes the bytes whose gate, which is a block of bytes too, is not above a threshold. */
    void loopClose(long gates, byte threshold) {
        open0 &= above(gates, ALL_BITS, threshold);
        open1 &= above(gates + RUN, ALL_BITS, threshold);
        open2 &= above(gates + 2 * RUN, ALL_BITS, threshold);
        open3 &= above(gates + 3 * RUN, ALL_BITS, threshold);
    }

    boolean isOpen(int col) {
        long open = switch (col / RUN) {
            case 0 -> open0;
            case 1 -> open1;
            case 2 -> open2;
            default -> open3;
        };
        return (open >>> placeOf(col) % RUN & 1) != 0;
    }

    void write(long value, int bits) {
        put(start, position, value);
        position += bits;
    }

    long read(int bits) {
        long value = get(start, position) & -1L >>> Long.SIZE - bits;
        position += bits;
        MatrixCodec.requireRoom(position, limit);
        return value;
    }

    /** Returns where so many plain bytes lie, which are whole longs. */
    long skip(int bytes, boolean writing) {
        long from = start + Math.ceilDiv(position, Long.SIZE) * Long.BYTES;
        position = (from + bytes - start) * Byte.SIZE;
        MatrixCodec.requireRoom(position, limit);
        if (writing) {
            ALL.set(LONG, from + bytes, 0);
        }
        return from;
    }

    /** Returns the end of the message. */
    long finish() {
        long end = start + Math.ceilDiv(position, Byte.SIZE);
        Raw.fillVectors(end, PADDING_BYTES, 0);
        return end + PADDING_BYTES;
    }

    void requireEnd() {
        MatrixCodec.require(Math.ceilDiv(position, Byte.SIZE) * Byte.SIZE == limit, "it has bytes left over");
    }

    /** Asks for the lowest bits of each byte. */
    void loopWriteBits(long bytes, int bits) {
        long at = position;
        for (int bit = 0; bit < bits; bit++) {
            byte asked = (byte) (1 << bit);
            at = answer(at, above(bytes, asked, (byte) 0), open0);
            at = answer(at, above(bytes + RUN, asked, (byte) 0), open1);
            at = answer(at, above(bytes + 2 * RUN, asked, (byte) 0), open2);
            at = answer(at, above(bytes + 3 * RUN, asked, (byte) 0), open3);
        }
        position = at;
    }

    /** Asks up to so many levels about what is above some low bits. */
    void loopWriteLevels(long bytes, int lowBits, int levels) {
        long at = position;
        for (int level = 1; level <= levels && (open0 | open1 | open2 | open3) != 0; level++) {
            byte threshold = (byte) Math.min(Byte.MAX_VALUE, (level << lowBits) - 1);
            long yes = above(bytes, ALL_BITS, threshold);
            at = answer(at, yes, open0);
            open0 &= yes;
            yes = above(bytes + RUN, ALL_BITS, threshold);
            at = answer(at, yes, open1);
            open1 &= yes;
            yes = above(bytes + 2 * RUN, ALL_BITS, threshold);
            at = answer(at, yes, open2);
            open2 &= yes;
            yes = above(bytes + 3 * RUN, ALL_BITS, threshold);
            at = answer(at, yes, open3);
            open3 &= yes;
        }
        position = at;
    }

    /** Adds what {@link #loopWriteBits} told to a block. */
    void loopReadBits(long bytes, int bits) {
        long second = Long.bitCount(open0);
        long third = second + Long.bitCount(open1);
        long fourth = third + Long.bitCount(open2);
        long all = fourth + Long.bitCount(open3);
        long at = position;
        position += bits * all;
        MatrixCodec.requireRoom(position, limit);
        for (int bit = 0; bit < bits; bit++, at += all) {
            byte worth = (byte) (1 << bit);
            add(bytes, worth, Long.expand(get(start, at), open0));
            add(bytes + RUN, worth, Long.expand(get(start, at + second), open1));
            add(bytes + 2 * RUN, worth, Long.expand(get(start, at + third), open2));
            add(bytes + 3 * RUN, worth, Long.expand(get(start, at + fourth), open3));
        }
    }

    /** Adds what {@link #loopWriteLevels} told to a block. */
    void loopReadLevels(long bytes, int lowBits, int levels) {
        long at = position;
        byte worth = (byte) (1 << lowBits);
        for (int level = 1; level <= levels && (open0 | open1 | open2 | open3) != 0 && at <= limit; level++) {
            long second = at + Long.bitCount(open0);
            long third = second + Long.bitCount(open1);
            long fourth = third + Long.bitCount(open2);
            long next = fourth + Long.bitCount(open3);
            open0 = Long.expand(get(start, at), open0);
            add(bytes, worth, open0);
            open1 = Long.expand(get(start, second), open1);
            add(bytes + RUN, worth, open1);
            open2 = Long.expand(get(start, third), open2);
            add(bytes + 2 * RUN, worth, open2);
            open3 = Long.expand(get(start, fourth), open3);
            add(bytes + 3 * RUN, worth, open3);
            at = next;
        }
        position = at;
        MatrixCodec.requireRoom(at, limit);
    }

    private long answer(long at, long yes, long open) {
        put(start, at, Long.compress(yes, open));
        return at + Long.bitCount(open);
    }

    /** A shift takes its distance modulo 64. One of them is in two parts, since it may be by all 64. */
    private static void put(long start, long at, long bits) {
        long word = (start + (at >>> 6 << 3)) & ADDRESS_MASK;
        ALL.set(LONG, word, ALL.get(LONG, word) | bits << at);
        ALL.set(LONG, word + Long.BYTES, bits >>> 1 >>> ~at);
    }

    private static long get(long start, long at) {
        long word = (start + (at >>> 6 << 3)) & ADDRESS_MASK;
        return ALL.get(LONG, word) >>> at | ALL.get(LONG, word + Long.BYTES) << 1 << ~at;
    }

    /** Tells which bytes of a run are above a threshold in some of their bits. */
    private static long above(long run, byte bits, byte threshold) {
        long above = 0;
        for (int at = 0; at < RUN; at += VECTOR_BYTES) {
            above |= ByteVector.fromMemorySegment(BYTES, ALL, (run & ADDRESS_MASK) + at, ORDER)
                            .and(bits)
                            .compare(GT, threshold)
                            .toLong()
                    << at;
        }
        return above;
    }

    private static void add(long run, byte worth, long where) {
        for (int at = 0; at < RUN; at += VECTOR_BYTES) {
            long target = (run & ADDRESS_MASK) + at;
            ByteVector.fromMemorySegment(BYTES, ALL, target, ORDER)
                    .add(worth, VectorMask.fromLong(BYTES, where >>> at))
                    .intoMemorySegment(ALL, target, ORDER);
        }
    }
}
