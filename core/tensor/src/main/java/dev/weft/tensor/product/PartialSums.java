package dev.weft.tensor.product;

import static dev.weft.tensor.Quantization.SEGMENT;
import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.INT;
import static dev.weft.tensor.raw.Raw.ORDER;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static jdk.incubator.vector.VectorOperators.D2F;
import static jdk.incubator.vector.VectorOperators.F2D;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import java.lang.ref.Reference;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Sums of some segments of a product that is added in any order, which add exactly. {@link Products#multiplyPartial} makes them. They have room
 * for doubles, in a matrix with twice the columns.
 *
 * <p>A row's <i>block</i> of 256 sums nearly always holds floats instead, which halves the traffic to memory. The floats are followed by a
 * note: a power of two of which all are multiples, and a bound on their magnitudes. Those tell when an addition needs doubles. The note looks
 * like a signalling NaN, which no arithmetic makes. So a window must begin and end where blocks do.
 */
public final class PartialSums {
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Float> AS_MANY_FLOATS =
            VectorSpecies.of(float.class, VectorShape.forBitSize(DOUBLES.vectorBitSize() / 2));
    private static final int LANES = DOUBLES.length();

    /** Half of what a float holds, which leaves room for the rounding of the bounds themselves. */
    static final float EXACT_UNITS = 0x1p23f;

    /** The note's high half. The low one has the leading 16 bits of the unit and of the bound. */
    private static final int NOTE_MARK = 0x7ff70000;

    private static final int LEADING = 0xffff0000;
    private static final Scratch COPY = new Scratch();

    private PartialSums() {}

    public static void add(Matrix from, Matrix into) {
        Raw.requireShape(into, from.rows(), from.cols() / 2 * 2);
        long source = Raw.address(from);
        long target = Raw.address(into);
        try {
            for (int row = 0; row < from.rows(); row++) {
                for (int col = 0; col < from.cols(); col += 2 * SEGMENT) {
                    int width = Math.min(SEGMENT, (from.cols() - col) / 2);
                    long block = source + from.byteOffset(row, col);
                    long to = target + into.byteOffset(row, col);
                    if (holdsFloats(block, width)) {
                        putFloats(block, unit(block, width), bound(block, width), to, width, true);
                    } else {
                        putDoubles(block, to, width, true);
                    }
                }
            }
        } finally {
            Reference.reachabilityFence(from);
            Reference.reachabilityFence(into);
        }
    }

    /** Rounds the sums of all segments to float32. */
    public static void finish(Matrix sums, Matrix out) {
        Raw.requireShape(sums, out.rows(), 2 * out.cols());
        long source = Raw.address(sums);
        long target = Raw.address(out);
        try {
            for (int row = 0; row < out.rows(); row++) {
                for (int col = 0; col < out.cols(); col += SEGMENT) {
                    int width = Math.min(SEGMENT, out.cols() - col);
                    long block = source + sums.byteOffset(row, 2 * col);
                    if (holdsFloats(block, width)) {
                        Raw.copy(block, target + out.byteOffset(row, col), (long) width * Float.BYTES);
                    } else {
                        loopNarrow(block, target + out.byteOffset(row, col), width);
                    }
                }
            }
        } finally {
            Reference.reachabilityFence(sums);
            Reference.reachabilityFence(out);
        }
    }

    /** A block of one sum has no room for a note. */
    public static boolean holdsFloats(long block, int width) {
        return width > 1 && ALL.get(INT, note(block, width) + Integer.BYTES) == NOTE_MARK;
    }

    /** The unit of a block that holds floats. It is infinite if they are all zero or NaN. */
    public static float unit(long block, int width) {
        return Float.intBitsToFloat(ALL.get(INT, note(block, width)) & LEADING);
    }

    private static float bound(long block, int width) {
        return Float.intBitsToFloat(ALL.get(INT, note(block, width)) << Short.SIZE);
    }

    private static long note(long block, int width) {
        return block + (width + 1L >> 1) * Double.BYTES;
    }

    public static double get(long block, int width, int col) {
        return holdsFloats(block, width)
                ? Raw.getFloat(block + (long) col * Float.BYTES)
                : doubleAt(block + (long) col * Double.BYTES);
    }

    /** Sets a block to floats that are NaN or multiples of a unit within a bound, or adds those to it. */
    public static void putFloats(long from, float unit, float bound, long block, int width, boolean adds) {
        if (!adds && width > 1) {
            Raw.copy(from, block, (long) width * Float.BYTES);
            writeNote(block, width, unit, bound);
            return;
        }
        if (adds && holdsFloats(block, width)) {
            float finest = Math.min(unit, unit(block, width));
            float both = bound + bound(block, width);
            if (both <= EXACT_UNITS * finest) {
                loopAddFloats(from, block, width);
                writeNote(block, width, finest, both);
                return;
            }
            toDoubles(block, width);
        }
        loopWiden(from, block, width, adds);
    }

    /** Sets a block to doubles, or adds those to it. */
    public static void putDoubles(long from, long block, int width, boolean adds) {
        if (!adds) {
            Raw.copy(from, block, (long) width * Double.BYTES);
            return;
        }
        if (holdsFloats(block, width)) {
            toDoubles(block, width);
        }
        loopAdd(from, block, width);
    }

    private static void writeNote(long block, int width, float unit, float bound) {
        int roundedUp = Float.floatToRawIntBits(bound) + ~LEADING >>> Short.SIZE;
        ALL.set(INT, note(block, width), Float.floatToRawIntBits(unit) | roundedUp);
        ALL.set(INT, note(block, width) + Integer.BYTES, NOTE_MARK);
    }

    private static void toDoubles(long block, int width) {
        long copy = COPY.take(SEGMENT * Float.BYTES).address();
        Raw.copy(block, copy, (long) width * Float.BYTES);
        loopWiden(copy, block, width, false);
    }

    private static void loopAddFloats(long from, long to, int count) {
        int bytes = count * Float.BYTES;
        int at = 0;
        for (; at <= bytes - Raw.VECTOR_BYTES; at += Raw.VECTOR_BYTES) {
            long target = (to + at) & Raw.ADDRESS_MASK;
            FloatVector.fromMemorySegment(Raw.FLOATS, ALL, (from + at) & Raw.ADDRESS_MASK, ORDER)
                    .add(FloatVector.fromMemorySegment(Raw.FLOATS, ALL, target, ORDER))
                    .intoMemorySegment(ALL, target, ORDER);
        }
        for (; at < bytes; at += Float.BYTES) {
            Raw.setFloat(to + at, Raw.getFloat(from + at) + Raw.getFloat(to + at));
        }
    }

    private static void loopAdd(long from, long to, int count) {
        long bytes = (long) count * Double.BYTES;
        long at = 0;
        for (; at + Raw.VECTOR_BYTES <= bytes; at += Raw.VECTOR_BYTES) {
            DoubleVector.fromMemorySegment(DOUBLES, ALL, from + at, ORDER)
                    .add(DoubleVector.fromMemorySegment(DOUBLES, ALL, to + at, ORDER))
                    .intoMemorySegment(ALL, to + at, ORDER);
        }
        for (; at < bytes; at += Double.BYTES) {
            ALL.set(JAVA_DOUBLE_UNALIGNED, to + at, doubleAt(from + at) + doubleAt(to + at));
        }
    }

    /** Stores floats as doubles, or adds them to doubles. */
    static void loopWiden(long from, long to, int count, boolean accumulate) {
        long i = 0;
        for (; i + LANES <= count; i += LANES) {
            long target = to + i * Double.BYTES;
            DoubleVector wide =
                    (DoubleVector) FloatVector.fromMemorySegment(AS_MANY_FLOATS, ALL, from + i * Float.BYTES, ORDER)
                            .convertShape(F2D, DOUBLES, 0);
            if (accumulate) {
                wide.add(DoubleVector.fromMemorySegment(DOUBLES, ALL, target, ORDER))
                        .intoMemorySegment(ALL, target, ORDER);
            } else {
                wide.intoMemorySegment(ALL, target, ORDER);
            }
        }
        for (; i < count; i++) {
            long target = to + i * Double.BYTES;
            ALL.set(
                    JAVA_DOUBLE_UNALIGNED,
                    target,
                    Raw.getFloat(from + i * Float.BYTES) + (accumulate ? doubleAt(target) : 0));
        }
    }

    static void loopNarrow(long from, long to, int count) {
        long i = 0;
        for (; i + LANES <= count; i += LANES) {
            DoubleVector.fromMemorySegment(DOUBLES, ALL, from + i * Double.BYTES, ORDER)
                    .convertShape(D2F, AS_MANY_FLOATS, 0)
                    .intoMemorySegment(ALL, to + i * Float.BYTES, ORDER);
        }
        for (; i < count; i++) {
            Raw.setFloat(to + i * Float.BYTES, (float) doubleAt(from + i * Double.BYTES));
        }
    }

    private static double doubleAt(long address) {
        return ALL.get(JAVA_DOUBLE_UNALIGNED, address);
    }
}
