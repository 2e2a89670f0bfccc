package dev.weft.tensor.onednn;

import static dev.weft.tensor.onednn.OneDnn.SIDE;

import dev.weft.tensor.raw.Raw;
import java.lang.System.Logger.Level;
import java.util.Optional;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Products of {@link OneDnn#SIDE} terms and columns whose sums the library scales and adds while they are in its registers. Scales are
 * powers of two, so unless one is huge, its multiplications are exact, and its addition is the one rounding that we would have made.
 */
public final class ScaledSums {
    /** Rows are taken in steps of this many, or of twice as many. */
    public static final int ROWS = 64;

    /** A sum is below 2^22, so two such scales cannot make it overflow. */
    static final float SCALE_MAX = 0x1p50f;

    /** By whether they have the greater height, and then by whether they add. */
    private final Primitive[][] primitives = new Primitive[2][2];

    private ScaledSums(Engine engine) {
        for (int kind = 0; kind < 4; kind++) {
            Primitive primitive = engine.scaledProduct(ROWS << kind / 2, SIDE, SIDE, kind % 2 == 1);
            if (OneDnn.isSlow(primitive.implementation())) {
                throw new OneDnnException("it has no fast code for that on this processor");
            }
            primitives[kind / 2][kind % 2] = primitive;
        }
    }

    /** Returns nothing if the library is slow at it on this processor, or does not get our bits. */
    static Optional<ScaledSums> proven(Engine engine) {
        try {
            var scaled = new ScaledSums(engine);
            Proof.require(scaled);
            return Optional.of(scaled);
        } catch (OneDnnException e) {
            System.getLogger(ScaledSums.class.getName())
                    .log(Level.INFO, "oneDNN will not scale sums: " + e.getMessage());
            return Optional.empty();
        }
    }

    /** Whether a multiple of {@link #ROWS} scales are small enough. A NaN is not. */
    public static boolean takes(long scales, int count) {
        return loopLargest(scales, count) <= Float.floatToRawIntBits(SCALE_MAX);
    }

    private static int loopLargest(long scales, int count) {
        IntVector largest = IntVector.zero(Raw.INTS);
        for (long at = 0; at < (long) count * Float.BYTES; at += Raw.VECTOR_BYTES) {
            largest = IntVector.fromMemorySegment(Raw.INTS, Raw.ALL, scales + at, Raw.ORDER)
                    .and(Integer.MAX_VALUE)
                    .max(largest);
        }
        return IntVector.zero(Raw.INTS).max(largest).reduceLanes(VectorOperators.MAX);
    }

    /** Sets floats, whose rows have no room between them, to the scaled sums of a multiple of {@link #ROWS} rows, or adds those to them. */
    public void multiply(long left, long rowScales, int rows, long right, long colScales, long floats, boolean adds) {
        for (long row = 0; row < rows; row += 2 * ROWS) {
            primitives[rows - row > ROWS ? 1 : 0][adds ? 1 : 0].run(
                    left + row * SIDE,
                    right,
                    floats + row * SIDE * Float.BYTES,
                    rowScales + row * Float.BYTES,
                    colScales);
        }
    }
}
