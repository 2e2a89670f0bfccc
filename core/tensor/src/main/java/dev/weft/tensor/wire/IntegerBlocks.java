package dev.weft.tensor.wire;

import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.BYTE;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.INTS;
import static dev.weft.tensor.raw.Raw.LANES;
import static dev.weft.tensor.raw.Raw.LONG;
import static dev.weft.tensor.raw.Raw.ORDER;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.B2I;
import static jdk.incubator.vector.VectorOperators.I2B;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.OR;

import dev.weft.tensor.raw.Raw;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Rice's code for a block of floats that are small multiples of one power of two, their <i>unit</i>.
 *
 * <p>A block is a byte that says how many low bits of each magnitude are sent as they are, a byte for the unit, and those bits. Each value's sign
 * and remaining bits make its <i>top</i> byte, which is left for {@link Exponents} to code in unary.
 *
 * <p>Values become integers by the addition of an <i>anchor</i> of 2^23 units: the sum's significand is then the magnitude.
 * Everything reads and writes up to a vector past its end.
 */
final class IntegerBlocks {
    static final int VALUES_MAX = 256;
    static final int BITS_MAX = 23;
    static final long NOT_INTEGERS = -1;

    private static final int HEADER_BYTES = 2;
    private static final int TOP_BITS = 7;
    private static final int SIGN_SHIFT = 24;
    /** Above this biased exponent an anchor might not be finite. */
    private static final int EXPONENT_MAX = 253 - BITS_MAX;

    static final VectorSpecies<Byte> NARROW =
            VectorSpecies.of(byte.class, VectorShape.forBitSize(Math.max(Long.SIZE, LANES * Byte.SIZE)));

    private IntegerBlocks() {}

    /**
     * Codes values, which it destroys, and returns the end of what it wrote, or {@link #NOT_INTEGERS}.
     *
     * @param spare room for a byte for each value
     */
    static long encode(long values, int count, int bitsMax, long spare, long tops, long to) {
        Raw.fillVectors(values + (long) count * Float.BYTES, 1, 0);
        int exponent = largest(values, count) >>> BITS_MAX;
        if (exponent > EXPONENT_MAX) {
            return NOT_INTEGERS;
        }
        long summary = toMagnitudes(values, count, (exponent + 1) << BITS_MAX);
        int union = (int) summary;
        int unit = union == 0 ? 0 : Integer.numberOfTrailingZeros(union);
        int bits = width(union >>> unit);
        if (bits > bitsMax) {
            return NOT_INTEGERS;
        }
        int mean = (int) (summary >>> Integer.SIZE >>> unit) / count;
        int lowBits = Math.max(0, Math.max(width(mean) - 1, bits - TOP_BITS));
        ALL.set(BYTE, to, (byte) lowBits);
        ALL.set(BYTE, to + 1, (byte) (exponent + 1 + unit));
        to += HEADER_BYTES;
        for (int bit = 0; bit < lowBits; bit += Byte.SIZE) {
            narrow(values, count, unit + bit, 0, spare);
            to = pack(spare, count, Math.min(Byte.SIZE, lowBits - bit), to);
        }
        narrow(values, count, unit + lowBits, 1 << TOP_BITS, tops);
        return to;
    }

    /** Decodes a block, and returns the end of what it read, which is at most {@code end}. */
    static long decode(long from, long end, long tops, int count, long spare, long values) {
        MatrixCodec.requireRoom(from + HEADER_BYTES, end);
        int lowBits = Byte.toUnsignedInt(ALL.get(BYTE, from));
        int anchor = Byte.toUnsignedInt(ALL.get(BYTE, from + 1)) << BITS_MAX;
        MatrixCodec.require(lowBits <= BITS_MAX, "a block is of an unknown form");
        from += HEADER_BYTES;
        MatrixCodec.requireRoom(from + Math.ceilDiv(count * lowBits, Byte.SIZE), end);
        for (int bit = 0; bit < lowBits; bit += Byte.SIZE) {
            from = unpack(from, count, Math.min(Byte.SIZE, lowBits - bit), spare);
            widen(spare, count, bit, values);
        }
        toValues(tops, count, lowBits, anchor, values);
        return from;
    }

    private static int width(int magnitude) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(magnitude);
    }

    static int largest(long values, int count) {
        IntVector most = IntVector.zero(INTS);
        for (long i = 0; i < count; i += LANES) {
            most = IntVector.fromMemorySegment(INTS, ALL, values + i * Float.BYTES, ORDER)
                    .and(Integer.MAX_VALUE)
                    .max(most);
        }
        return IntVector.zero(INTS).or(most).reduceLanes(MAX);
    }

    /**
     * Leaves a sign and a magnitude in each value's place. The result's upper half is the magnitudes' sum, and its lower half the
     * union of their bits, which is all ones if some value is no multiple of the unit.
     */
    private static long toMagnitudes(long values, int count, int anchor) {
        float offset = Float.intBitsToFloat(anchor);
        IntVector sum = IntVector.zero(INTS);
        IntVector union = IntVector.zero(INTS);
        for (long i = 0; i < count; i += LANES) {
            FloatVector value = FloatVector.fromMemorySegment(FLOATS, ALL, values + i * Float.BYTES, ORDER);
            FloatVector size = value.abs();
            FloatVector anchored = size.add(offset);
            IntVector magnitude = anchored.reinterpretAsInts().sub(anchor);
            sum = magnitude.add(sum);
            union = magnitude
                    .blend(-1, anchored.sub(offset).reinterpretAsInts().compare(NE, size.reinterpretAsInts()))
                    .or(union);
            value.reinterpretAsInts()
                    .and(Integer.MIN_VALUE)
                    .or(magnitude)
                    .intoMemorySegment(ALL, values + i * Float.BYTES, ORDER);
        }
        IntVector zero = IntVector.zero(INTS);
        return (long) zero.or(sum).reduceLanes(ADD) << Integer.SIZE
                | Integer.toUnsignedLong(zero.or(union).reduceLanes(OR));
    }

    /** Takes a byte from each magnitude, and adds the value's sign where {@code signBit} has a one. */
    private static void narrow(long values, int count, int shift, int signBit, long to) {
        for (long i = 0; i < count; i += LANES) {
            IntVector x = IntVector.fromMemorySegment(INTS, ALL, values + i * Float.BYTES, ORDER);
            IntVector part = x.and(Integer.MAX_VALUE)
                    .lanewise(LSHR, shift)
                    .or(x.lanewise(LSHR, SIGN_SHIFT).and(signBit));
            ((ByteVector) part.convertShape(I2B, NARROW, 0)).intoMemorySegment(ALL, to + i, ORDER);
        }
    }

    /** Puts a byte above the bits that each magnitude has so far. */
    private static void widen(long from, int count, int shift, long values) {
        for (long i = 0; i < count; i += LANES) {
            IntVector part = (IntVector)
                    ByteVector.fromMemorySegment(NARROW, ALL, from + i, ORDER).convertShape(B2I, INTS, 0);
            IntVector.fromMemorySegment(INTS, ALL, values + i * Float.BYTES, ORDER)
                    .and((1 << shift) - 1)
                    .or(part.and(0xff).lanewise(LSHL, shift))
                    .intoMemorySegment(ALL, values + i * Float.BYTES, ORDER);
        }
    }

    private static void toValues(long tops, int count, int lowBits, int anchor, long values) {
        float offset = Float.intBitsToFloat(anchor);
        for (long i = 0; i < count; i += LANES) {
            IntVector top = (IntVector)
                    ByteVector.fromMemorySegment(NARROW, ALL, tops + i, ORDER).convertShape(B2I, INTS, 0);
            IntVector.fromMemorySegment(INTS, ALL, values + i * Float.BYTES, ORDER)
                    .and((1 << lowBits) - 1)
                    .or(top.and((1 << TOP_BITS) - 1).lanewise(LSHL, lowBits))
                    .or(anchor)
                    .reinterpretAsFloats()
                    .sub(offset)
                    .reinterpretAsInts()
                    .or(top.and(Integer.MIN_VALUE))
                    .intoMemorySegment(ALL, values + i * Float.BYTES, ORDER);
        }
    }

    private static long pack(long from, int count, int bits, long to) {
        long mask = lowBitsOfEachByte(bits);
        for (long i = 0, at = to; i < count; i += Long.BYTES, at += bits) {
            ALL.set(LONG, at, Long.compress(ALL.get(LONG, from + i), mask));
        }
        return to + Math.ceilDiv(count * bits, Byte.SIZE);
    }

    private static long unpack(long from, int count, int bits, long to) {
        long mask = lowBitsOfEachByte(bits);
        for (long i = 0, at = from; i < count; i += Long.BYTES, at += bits) {
            ALL.set(LONG, to + i, Long.expand(ALL.get(LONG, at), mask));
        }
        return from + Math.ceilDiv(count * bits, Byte.SIZE);
    }

    private static long lowBitsOfEachByte(int bits) {
        return 0x0101010101010101L * ((1 << bits) - 1);
    }
}
