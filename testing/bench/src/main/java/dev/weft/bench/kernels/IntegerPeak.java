package dev.weft.bench.kernels;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.onednn.OneDnn;
import dev.weft.tensor.onednn.OneDnnException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Measures what oneDNN alone does with bytes on one core, in the cache and with no scales. That is within a few percent of the processor's limit. */
public final class IntegerPeak {
    private static final int ROWS = 128;
    private static final int SIDE = 256;
    private static final int READINGS = 31;
    private static final long READING_NANOS = 100_000_000;

    private IntegerPeak() {}

    /** A command that prints billions of operations a second, or 0 where the library cannot run. */
    public static List<String> command() {
        return CompilationSpread.freshJvm(IntegerPeak.class, List.of());
    }

    public static void main(String[] arguments) {
        try {
            System.out.println(median(OneDnn.open()));
        } catch (OneDnnException _) {
            System.out.println(0);
        }
    }

    private static double median(OneDnn library) {
        long left = randomBytes(ROWS * SIDE, 0);
        long right = randomBytes(SIDE * SIDE, -Byte.MAX_VALUE);
        long sums = randomBytes(ROWS * SIDE * Integer.BYTES, 0);
        double[] rates = new double[READINGS];
        for (int reading = 0; reading < READINGS; reading++) {
            long start = System.nanoTime();
            int products = 0;
            for (; System.nanoTime() - start < READING_NANOS; products++) {
                library.multiply(left, right, ROWS, SIDE, SIDE, sums);
            }
            rates[reading] = 2.0 * ROWS * SIDE * SIDE * products / (System.nanoTime() - start);
        }
        Arrays.sort(rates);
        return rates[READINGS / 2];
    }

    private static long randomBytes(int count, int lowest) {
        Random random = new Random(1);
        MemorySegment bytes = Arena.global().allocate(count, Matrix.ALIGNMENT);
        for (int i = 0; i < count; i++) {
            bytes.set(ValueLayout.JAVA_BYTE, i, (byte) random.nextInt(lowest, Byte.MAX_VALUE + 1));
        }
        return bytes.address();
    }
}
