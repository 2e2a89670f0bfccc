package dev.weft.tensor.onednn;

import static dev.weft.tensor.onednn.OneDnn.PANEL;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.raw.Raw;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Random;

/** Tries the library on extreme values. Without VNNI it adds pairs of products in 16 bits, and says nothing when they saturate. */
final class Proof {
    private static final int ROWS = 136;
    private static final int DEPTH = OneDnn.SIDE;
    private static final int COLS = OneDnn.SIDE;

    /** Rows and columns repeat with this period, so that there are few sums to work out. */
    private static final int KINDS = 7;

    private Proof() {}

    static void require(OneDnn oneDnn, int highestLeft) {
        int[][] rows = lines(0, highestLeft);
        int[][] cols = lines(-Byte.MAX_VALUE, Byte.MAX_VALUE);
        int[][] expected = new int[KINDS][KINDS];
        for (int row = 0; row < KINDS; row++) {
            for (int col = 0; col < KINDS; col++) {
                for (int term = 0; term < DEPTH; term++) {
                    expected[row][col] += rows[row][term] * cols[col][term];
                }
            }
        }
        int[] sums = multiply(oneDnn, rows, cols);
        for (int i = 0; i < sums.length; i++) {
            if (sums[i] != expected[i / COLS % KINDS][i % COLS % KINDS]) {
                throw new OneDnnException("oneDNN gave a wrong sum on this processor");
            }
        }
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

    private static int[] multiply(OneDnn oneDnn, int[][] rows, int[][] cols) {
        byte[] left = new byte[ROWS * DEPTH];
        for (int i = 0; i < left.length; i++) {
            left[i] = (byte) rows[i / DEPTH % KINDS][i % DEPTH];
        }
        byte[] right = new byte[DEPTH * COLS];
        for (int col = 0; col < COLS; col++) {
            for (int term = 0; term < DEPTH; term++) {
                int word = col / PANEL * PANEL * DEPTH / 4 + term / 4 * PANEL + col % PANEL;
                right[4 * word + term % 4] = (byte) cols[col % KINDS][term];
            }
        }
        try (Arena arena = Arena.ofConfined()) {
            long panels = copy(right, arena);
            MemorySegment sums = arena.allocate((long) ROWS * COLS * Integer.BYTES, Matrix.ALIGNMENT);
            oneDnn.prepare(panels, DEPTH, COLS);
            oneDnn.multiply(copy(left, arena), panels, ROWS, DEPTH, COLS, sums.address());
            return sums.toArray(Raw.INT);
        }
    }

    private static long copy(byte[] bytes, Arena arena) {
        return arena.allocate(bytes.length, Matrix.ALIGNMENT)
                .copyFrom(MemorySegment.ofArray(bytes))
                .address();
    }
}
