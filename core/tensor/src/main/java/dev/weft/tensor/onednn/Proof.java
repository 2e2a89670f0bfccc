package dev.weft.tensor.onednn;

import static dev.weft.tensor.onednn.OneDnn.PANEL;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.raw.Raw;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Random;

/** Tries the library on extreme values. Without VNNI it adds pairs of products in 16 bits, and says nothing when they saturate. */
final class Proof {
    private static final int ROWS = 200;
    private static final int DEPTH = OneDnn.SIDE;
    private static final int COLS = OneDnn.SIDE;

    /** Rows and columns repeat with this period, so that there are few sums to work out. */
    private static final int KINDS = 7;

    private Proof() {}

    static void require(OneDnn oneDnn, int highestLeft) {
        int[][] rows = lines(0, highestLeft);
        int[][] cols = lines(-Byte.MAX_VALUE, Byte.MAX_VALUE);
        int[][] expected = sums(rows, cols);
        int[] sums = multiply(oneDnn, rows, cols);
        for (int i = 0; i < sums.length; i++) {
            if (sums[i] != expected[i / COLS % KINDS][i % COLS % KINDS]) {
                throw new OneDnnException("oneDNN gave a wrong sum on this processor");
            }
        }
    }

    /** Works as {@link ScaledSums#multiply} does. */
    interface Scaled {
        void multiply(
                long left, long rowScales, int rows, long right, long colScales, long floats, int stride, boolean adds);
    }

    /**
     * The scales span all that it takes, and the additions have to round. Without room between the rows, the first call overwrites NaNs.
     * With it, all calls add.
     */
    static void require(Scaled scaled, int height, int stride) {
        int[][] rows = lines(0, Byte.MAX_VALUE);
        int[][] cols = lines(-Byte.MAX_VALUE, Byte.MAX_VALUE);
        int[][] sums = sums(rows, cols);
        Random random = new Random(1);
        float[] expected = new float[height * COLS];
        try (Arena arena = Arena.ofConfined()) {
            long left = copy(left(rows), arena);
            long right = copy(right(cols), arena);
            MemorySegment floats = arena.allocate((long) height * stride * Float.BYTES, Matrix.ALIGNMENT)
                    .fill((byte) (stride == COLS ? -1 : 0));
            Matrix found = Matrix.allocate(arena, height, COLS);
            for (int segment = 0; segment < 4; segment++) {
                float[] rowScales = scales(height, random);
                float[] colScales = scales(COLS, random);
                scaled.multiply(
                        left,
                        arena.allocateFrom(JAVA_FLOAT, rowScales).address(),
                        height,
                        right,
                        arena.allocateFrom(JAVA_FLOAT, colScales).address(),
                        floats.address(),
                        stride,
                        segment > 0 || stride != COLS);
                new Matrix(floats, height, COLS, stride).copyTo(found);
                for (int i = 0; i < expected.length; i++) {
                    expected[i] += sums[i / COLS % KINDS][i % COLS % KINDS] * colScales[i % COLS] * rowScales[i / COLS];
                }
                if (!Arrays.equals(found.data().toArray(Raw.FLOAT), expected)) {
                    throw new OneDnnException("it gave other bits on this processor");
                }
            }
        }
    }

    /** Most are near each other, as real ones are. */
    private static float[] scales(int count, Random random) {
        float[] scales = new float[count];
        for (int i = 0; i < count; i++) {
            scales[i] = i % 5 == 0 ? ScaledSums.SCALE_MAX : i % 5 == 1 ? 0x1p-60f : Math.scalb(1f, -random.nextInt(12));
        }
        return scales;
    }

    private static int[][] sums(int[][] rows, int[][] cols) {
        int[][] sums = new int[KINDS][KINDS];
        for (int row = 0; row < KINDS; row++) {
            for (int col = 0; col < KINDS; col++) {
                for (int term = 0; term < DEPTH; term++) {
                    sums[row][col] += rows[row][term] * cols[col][term];
                }
            }
        }
        return sums;
    }

    /** Returns a line of each extreme, some that mix the extremes, and some of any values. */
    private static int[][] lines(int lowest, int highest) {
        Random random = new Random(lowest);
        int[][] lines = new int[KINDS][DEPTH];
        Arrays.fill(lines[0], lowest);
        Arrays.fill(lines[1], highest);
        for (int kind = 2; kind < KINDS; kind++) {
            int step = kind % 2 == 0 ? 1 : highest - lowest;
            Arrays.setAll(lines[kind], _ -> lowest + step * random.nextInt((highest - lowest) / step + 1));
        }
        return lines;
    }

    private static byte[] left(int[][] rows) {
        byte[] left = new byte[ROWS * DEPTH];
        for (int i = 0; i < left.length; i++) {
            left[i] = (byte) rows[i / DEPTH % KINDS][i % DEPTH];
        }
        return left;
    }

    private static byte[] right(int[][] cols) {
        byte[] right = new byte[DEPTH * COLS];
        for (int col = 0; col < COLS; col++) {
            for (int term = 0; term < DEPTH; term++) {
                int word = col / PANEL * PANEL * DEPTH / 4 + term / 4 * PANEL + col % PANEL;
                right[4 * word + term % 4] = (byte) cols[col % KINDS][term];
            }
        }
        return right;
    }

    private static int[] multiply(OneDnn oneDnn, int[][] rows, int[][] cols) {
        try (Arena arena = Arena.ofConfined()) {
            long panels = copy(right(cols), arena);
            MemorySegment sums = arena.allocate((long) ROWS * COLS * Integer.BYTES, Matrix.ALIGNMENT);
            oneDnn.prepare(panels, DEPTH, COLS);
            oneDnn.multiply(copy(left(rows), arena), panels, ROWS, DEPTH, COLS, sums.address());
            return sums.toArray(Raw.INT);
        }
    }

    private static long copy(byte[] bytes, Arena arena) {
        return arena.allocate(bytes.length, Matrix.ALIGNMENT)
                .copyFrom(MemorySegment.ofArray(bytes))
                .address();
    }
}
