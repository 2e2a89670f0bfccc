package dev.weft.tensor.wire;

import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.BYTES;
import static dev.weft.tensor.raw.Raw.INTS;
import static dev.weft.tensor.raw.Raw.LONG;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;

import dev.weft.tensor.raw.Raw;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;

/**
 * Codes values whose low bits are all zero, as rounding to bfloat16 or a little more leaves them.
 *
 * <p>The values' second bytes come first, as they are. Then comes a plane for each further bit that any of them uses, with
 * one bit for each value. The top bytes are left to {@link Exponents}. As in {@link TightRows}, the values are cut into four
 * quarters, and each word of bytes takes one byte from each quarter, so that nothing moves between lanes.
 */
final class ShortValues {
    /** Values that use more bits than this beyond a bfloat16's are sent in full. */
    static final int PLANES_MAX = 4;

    private static final int LOW_HALF = 0xffff;
    private static final int BELOW_PLANES = LOW_HALF >> PLANES_MAX;

    private ShortValues() {}

    /** Returns how many planes the values need, or more than {@link #PLANES_MAX} if they are not short. */
    static int planes(long values, long bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            if (IntVector.fromMemorySegment(INTS, ALL, values + at, ORDER)
                    .and(BELOW_PLANES)
                    .compare(NE, 0)
                    .anyTrue()) {
                return PLANES_MAX + 1;
            }
        }
        int planes = PLANES_MAX;
        while (planes > 0 && !usesBit(values, bytes, 1 << (Short.SIZE - planes))) {
            planes--;
        }
        return planes;
    }

    private static boolean usesBit(long values, long bytes, int bit) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            if (IntVector.fromMemorySegment(INTS, ALL, values + at, ORDER)
                    .and(bit)
                    .compare(NE, 0)
                    .anyTrue()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the encoded length of all but the top bytes. */
    static long bytes(int quarterBytes, int planes) {
        return quarterBytes + (long) planes * Math.ceilDiv(quarterBytes, Byte.SIZE);
    }

    /** Writes all but the top bytes to {@code to}, and those to {@code tops}. */
    static void split(long values, int quarterBytes, int planes, long to, long tops) {
        gather(values, 2, to, quarterBytes);
        if (planes > 0) {
            gather(values, 1, tops, quarterBytes);
            for (int plane = 0; plane < planes; plane++) {
                writePlane(tops, quarterBytes, (byte) (0x80 >> plane), to + bytes(quarterBytes, plane));
            }
        }
        gather(values, 3, tops, quarterBytes);
    }

    /** The inverse of {@link #split}. It needs {@code spare} memory for a byte of each value. */
    static void join(long from, long tops, int quarterBytes, int planes, long spare, long values) {
        Raw.fillVectors(spare, quarterBytes, 0);
        for (int plane = 0; plane < planes; plane++) {
            readPlane(from + bytes(quarterBytes, plane), (byte) (0x80 >> plane), spare, quarterBytes);
        }
        for (int part = 0; part < 4; part++) {
            scatter(tops, from, spare, part, values + (long) part * quarterBytes, quarterBytes);
        }
    }

    /** Makes each word from byte number {@code index} of a value of each quarter. */
    private static void gather(long from, int index, long to, int bytes) {
        int shift = index * Byte.SIZE;
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            IntVector first = IntVector.fromMemorySegment(INTS, ALL, from + at, ORDER);
            IntVector second = IntVector.fromMemorySegment(INTS, ALL, from + bytes + at, ORDER);
            IntVector third = IntVector.fromMemorySegment(INTS, ALL, from + 2L * bytes + at, ORDER);
            IntVector fourth = IntVector.fromMemorySegment(INTS, ALL, from + 3L * bytes + at, ORDER);
            first.lanewise(LSHR, shift)
                    .and(0xff)
                    .or(second.lanewise(LSHR, shift).and(0xff).lanewise(LSHL, 8))
                    .or(third.lanewise(LSHR, shift).and(0xff).lanewise(LSHL, 16))
                    .or(fourth.lanewise(LSHR, shift).lanewise(LSHL, 24))
                    .intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    /** Makes the values of one quarter from their three upper bytes. */
    private static void scatter(long tops, long seconds, long thirds, int part, long to, int bytes) {
        int shift = part * Byte.SIZE;
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            IntVector top = IntVector.fromMemorySegment(INTS, ALL, tops + at, ORDER);
            IntVector second = IntVector.fromMemorySegment(INTS, ALL, seconds + at, ORDER);
            IntVector third = IntVector.fromMemorySegment(INTS, ALL, thirds + at, ORDER);
            top.lanewise(LSHR, shift)
                    .lanewise(LSHL, 24)
                    .or(second.lanewise(LSHR, shift).and(0xff).lanewise(LSHL, 16))
                    .or(third.lanewise(LSHR, shift).and(0xff).lanewise(LSHL, 8))
                    .intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void writePlane(long from, int count, byte bit, long to) {
        // The plane's last byte must not depend on what happens to lie behind the values.
        Raw.fillVectors(from + count, 1, 0);
        for (long at = 0; at < count; at += VECTOR_BYTES) {
            long set = ByteVector.fromMemorySegment(BYTES, ALL, from + at, ORDER)
                    .and(bit)
                    .eq(bit)
                    .toLong();
            ALL.set(LONG, to + (at >> 3), set);
        }
    }

    private static void readPlane(long from, byte bit, long to, int count) {
        for (long at = 0; at < count; at += VECTOR_BYTES) {
            ByteVector x = ByteVector.fromMemorySegment(BYTES, ALL, to + at, ORDER);
            x.blend(x.or(bit), VectorMask.fromLong(BYTES, ALL.get(LONG, from + (at >> 3))))
                    .intoMemorySegment(ALL, to + at, ORDER);
        }
    }
}
