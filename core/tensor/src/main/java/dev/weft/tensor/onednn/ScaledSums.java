package dev.weft.tensor.onednn;

import static dev.weft.tensor.onednn.OneDnn.SIDE;

import dev.weft.tensor.raw.Raw;
import java.lang.System.Logger.Level;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Products of {@link OneDnn#SIDE} terms and columns whose sums the library scales and adds while they are in its registers. Scales are
 * powers of two, so unless one is huge, its multiplications are exact, and its addition is the one rounding that we would have made.
 */
public final class ScaledSums {
    /** Rows are taken in steps of this many, or of twice as many. */
    public static final int ROWS = 64;

    /** The height of a tile whose rows have room between them. */
    public static final int STRIDED_ROWS = 2 * ROWS;

    /** Each stride has its own code, which takes half a megabyte for good. Later ones are left to our own kernel. */
    static final int STRIDES_MAX = 8;

    /** A narrower matrix is not worth one of those. */
    static final int STRIDE_MIN = 1 << 10;

    /** The proof of a stride takes a tile's memory. */
    private static final int STRIDE_MAX = 1 << 14;

    /** A sum is below 2^22, so two such scales cannot make it overflow. */
    static final float SCALE_MAX = 0x1p50f;

    /** By whether they have the greater height, and then by whether they add. */
    private final Primitive[][] primitives = new Primitive[2][2];

    private final Map<Integer, Optional<Primitive>> byStride = new ConcurrentHashMap<>();
    private final Engine engine;

    private ScaledSums(Engine engine) {
        this.engine = engine;
        for (int kind = 0; kind < 4; kind++) {
            primitives[kind / 2][kind % 2] = fast(ROWS << kind / 2, SIDE, kind % 2 == 1);
        }
    }

    private Primitive fast(int rows, int stride, boolean adds) {
        Primitive primitive = engine.scaledProduct(rows, SIDE, SIDE, stride, adds);
        if (OneDnn.isSlow(primitive.implementation())) {
            throw new OneDnnException("it has no fast code for that on this processor");
        }
        return primitive;
    }

    /** Returns nothing if the library is slow at it on this processor, or does not get our bits. */
    static Optional<ScaledSums> proven(Engine engine) {
        return unlessRefused(() -> {
            var scaled = new ScaledSums(engine);
            Proof.require(scaled::multiply, 3 * ROWS, SIDE);
            return scaled;
        });
    }

    /** Whether sums can be added to {@link #STRIDED_ROWS} rows that lie so many floats apart. The answer for a stride never changes. */
    public boolean addsTo(int stride) {
        Optional<Primitive> known = byStride.get(stride);
        return known != null ? known.isPresent() : stride >= STRIDE_MIN && stride <= STRIDE_MAX && learn(stride);
    }

    private synchronized boolean learn(int stride) {
        if (!byStride.containsKey(stride) && byStride.size() < STRIDES_MAX) {
            byStride.put(stride, unlessRefused(() -> {
                Primitive primitive = fast(STRIDED_ROWS, stride, true);
                Proof.require(
                        (left, rowScales, _, right, colScales, floats, _, _) ->
                                primitive.run(left, right, floats, rowScales, colScales),
                        STRIDED_ROWS,
                        stride);
                return primitive;
            }));
        }
        return byStride.getOrDefault(stride, Optional.empty()).isPresent();
    }

    private static <T> Optional<T> unlessRefused(Supplier<T> maker) {
        try {
            return Optional.of(maker.get());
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

    /**
     * Sets floats to the scaled sums of a multiple of {@link #ROWS} rows, or adds those to them.
     *
     * @param stride is {@link OneDnn#SIDE}, unless {@link #addsTo} allows this call
     */
    public void multiply(
            long left, long rowScales, int rows, long right, long colScales, long floats, int stride, boolean adds) {
        if (stride != SIDE) {
            byStride.getOrDefault(stride, Optional.empty())
                    .orElseThrow()
                    .run(left, right, floats, rowScales, colScales);
            return;
        }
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
