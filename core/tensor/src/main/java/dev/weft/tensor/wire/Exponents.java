package dev.weft.tensor.wire;

import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.BYTE;
import static dev.weft.tensor.raw.Raw.BYTES;
import static dev.weft.tensor.raw.Raw.LONG;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;

import dev.weft.tensor.raw.Raw;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;

/**
 * Codes the top bytes of floats: the sign, and a symbol made of seven bits of the exponent.
 *
 * <p>Among a row's symbols the commonest takes about half, the next about half of the rest, and so on, and for that a
 * unary code is close to the best. It is written level by level, so that whole vectors can be coded at once. A level
 * names a symbol, and has one bit for each value that no earlier level claimed. In order:
 *
 * <ol>
 *   <li>a byte that says if any value is negative, and if so a bit for each;
 *   <li>the levels, each padded to whole bytes, and a negative byte to end them;
 *   <li>a byte for each value that is left.
 * </ol>
 *
 * <p>Both directions read and write up to two vectors past the end of everything.
 */
final class Exponents {
    private static final byte SYMBOL_BITS = 0x7f;
    private static final byte SIGN_BIT = Byte.MIN_VALUE;
    private static final byte END_OF_LEVELS = -1;
    /** What a level costs apart from its bits: its symbol and, on average, its padding. */
    private static final int LEVEL_BITS = 12;

    private Exponents() {}

    /**
     * Returns the longest encoding. Levels are only used where they save bytes, so this is the length with none, and a
     * little for their padding.
     */
    static long maxBytes(int count) {
        return Math.ceilDiv(count, Byte.SIZE) + (long) count + 2 + Math.min(count, SYMBOL_BITS + 1);
    }

    /**
     * Returns the size of the working memory for the bits that mark unclaimed values, a long for each vector of them.
     */
    static long pendingBytes(int count) {
        return (long) Math.ceilDiv(count, VECTOR_BYTES) * Long.BYTES;
    }

    /** Codes at least four bytes, which it destroys, and returns the end of what it wrote. */
    static long encode(long tops, int count, long pending, long to) {
        Raw.fillVectors(tops + count, 1, 0);
        boolean signed = takeSigns(tops, count, to + 1);
        ALL.set(BYTE, to, (byte) (signed ? 1 : 0));
        to += 1 + (signed ? Math.ceilDiv(count, Byte.SIZE) : 0);
        ByteVector.broadcast(BYTES, SIGN_BIT).intoMemorySegment(ALL, tops + count, ORDER);
        markAllPending(pending, count);

        // Frequencies fall away on both sides of the mode, so the next best symbol is just below or just above.
        int below = mode(tops, count);
        int above = below + 1;
        int belowHits = occurrences(tops, count, below);
        int aboveHits = occurrences(tops, count, above);
        for (int left = count; (long) Math.max(belowHits, aboveHits) * Byte.SIZE > left + LEVEL_BITS; ) {
            boolean down = belowHits >= aboveHits;
            byte symbol = (byte) (down ? below : above);
            ALL.set(BYTE, to, symbol);
            writeLevel(tops, count, symbol, pending, to + 1);
            to += 1 + Math.ceilDiv(left, Byte.SIZE);
            if (down) {
                left -= belowHits;
                belowHits = occurrences(tops, count, --below);
            } else {
                left -= aboveHits;
                aboveHits = occurrences(tops, count, ++above);
            }
        }
        ALL.set(BYTE, to++, END_OF_LEVELS);
        for (long at = 0; at < count; at += VECTOR_BYTES, pending += Long.BYTES) {
            for (long open = ALL.get(LONG, pending); open != 0; open &= open - 1) {
                ALL.set(BYTE, to++, ALL.get(BYTE, tops + at + Long.numberOfTrailingZeros(open)));
            }
        }
        return to;
    }

    /** Decodes the top bytes, and returns the end of what it read, which is at most {@code end}. */
    static long decode(long from, long end, long tops, int count, long pending) {
        MatrixCodec.requireRoom(from + 1, end);
        boolean signed = ALL.get(BYTE, from++) != 0;
        long signs = from;
        from += signed ? Math.ceilDiv(count, Byte.SIZE) : 0;
        markAllPending(pending, count);
        int left = count;
        while (true) {
            MatrixCodec.requireRoom(from + 1, end);
            byte symbol = ALL.get(BYTE, from++);
            if (symbol < 0) {
                break;
            }
            long level = from;
            from += Math.ceilDiv(left, Byte.SIZE);
            MatrixCodec.requireRoom(from, end);
            int hits = readLevel(level, symbol, tops, count, pending);
            MatrixCodec.require(hits > 0, "a level is empty");
            left -= hits;
        }
        MatrixCodec.requireRoom(from + left, end);
        for (long at = 0; at < count; at += VECTOR_BYTES, pending += Long.BYTES) {
            for (long open = ALL.get(LONG, pending); open != 0; open &= open - 1) {
                ALL.set(BYTE, tops + at + Long.numberOfTrailingZeros(open), ALL.get(BYTE, from++));
            }
        }
        if (signed) {
            restoreSigns(signs, tops, count);
        }
        return from;
    }

    private static boolean takeSigns(long tops, int count, long to) {
        long any = 0;
        for (long at = 0; at < count; at += VECTOR_BYTES) {
            ByteVector x = ByteVector.fromMemorySegment(BYTES, ALL, tops + at, ORDER);
            long negative = x.lt((byte) 0).toLong();
            ALL.set(LONG, to + (at >> 3), negative);
            any |= negative;
            x.and(SYMBOL_BITS).intoMemorySegment(ALL, tops + at, ORDER);
        }
        return any != 0;
    }

    private static void restoreSigns(long from, long tops, int count) {
        for (long at = 0; at < count; at += VECTOR_BYTES) {
            ByteVector x = ByteVector.fromMemorySegment(BYTES, ALL, tops + at, ORDER);
            x.blend(x.or(SIGN_BIT), VectorMask.fromLong(BYTES, ALL.get(LONG, from + (at >> 3))))
                    .intoMemorySegment(ALL, tops + at, ORDER);
        }
    }

    private static void markAllPending(long pending, int count) {
        for (int at = 0; at < count; at += VECTOR_BYTES, pending += Long.BYTES) {
            ALL.set(LONG, pending, -1L >>> (Long.SIZE - Math.min(VECTOR_BYTES, count - at)));
        }
    }

    /**
     * Finds the commonest symbol. It climbs down from the largest of the first few symbols, which avoids the long tail
     * of tiny values.
     */
    private static int mode(long tops, int count) {
        int symbol = 0;
        for (int i = 0; i < 4; i++) {
            symbol = Math.max(symbol, ALL.get(BYTE, tops + i));
        }
        int hits = occurrences(tops, count, symbol);
        for (int next; (next = occurrences(tops, count, symbol - 1)) > hits; hits = next) {
            symbol--;
        }
        return symbol;
    }

    private static int occurrences(long tops, int count, int symbol) {
        int hits = 0;
        for (long at = 0; at < count; at += VECTOR_BYTES) {
            hits += ByteVector.fromMemorySegment(BYTES, ALL, tops + at, ORDER)
                    .eq((byte) symbol)
                    .trueCount();
        }
        return symbol > SYMBOL_BITS ? 0 : hits;
    }

    private static void writeLevel(long tops, int count, byte symbol, long pending, long to) {
        long word = 0;
        int filled = 0;
        for (long at = 0; at < count; at += VECTOR_BYTES, pending += Long.BYTES) {
            long open = ALL.get(LONG, pending);
            long hits = ByteVector.fromMemorySegment(BYTES, ALL, tops + at, ORDER)
                    .eq(symbol)
                    .toLong();
            ALL.set(LONG, pending, open & ~hits);
            long bits = Long.compress(hits, open);
            word |= bits << filled;
            ALL.set(LONG, to, word);
            // This has no branch, because the processor cannot predict whether the word is full.
            int total = filled + Long.bitCount(open);
            long full = -(total >> 6);
            word = (word & ~full) | (bits >>> 1 >>> (63 - filled));
            to += Long.BYTES & full;
            filled = total & 63;
        }
        ALL.set(LONG, to, word);
    }

    private static int readLevel(long from, byte symbol, long tops, int count, long pending) {
        long position = 0;
        int claimed = 0;
        for (long at = 0; at < count; at += VECTOR_BYTES, pending += Long.BYTES) {
            long open = ALL.get(LONG, pending);
            long address = from + (position >> 3);
            int skip = (int) position & 7;
            long bits = ALL.get(LONG, address) >>> skip | ALL.get(LONG, address + Long.BYTES) << 1 << (63 - skip);
            long hits = Long.expand(bits, open);
            ALL.set(LONG, pending, open & ~hits);
            position += Long.bitCount(open);
            claimed += Long.bitCount(hits);
            ByteVector.fromMemorySegment(BYTES, ALL, tops + at, ORDER)
                    .blend(symbol, VectorMask.fromLong(BYTES, hits))
                    .intoMemorySegment(ALL, tops + at, ORDER);
        }
        return claimed;
    }
}
