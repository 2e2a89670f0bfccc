package dev.weft.tensor;

import java.time.Duration;

/** Gets the kernels compiled, and times them. */
final class Calibration {
    private static final long WARM_UP_LIMIT_NANOS = Duration.ofSeconds(20).toNanos();
    private static final long MEASURE_NANOS = Duration.ofMillis(50).toNanos();

    /** Boxed vectors stay well below this, and compiled kernels well above. */
    private static final double COMPILED_FLOPS_PER_NANO = 4;

    private static boolean warm;

    private Calibration() {}

    static synchronized void warmUp() {
        if (warm) {
            return;
        }
        Runnable product = product(25, 128, 64);
        long deadline = System.nanoTime() + WARM_UP_LIMIT_NANOS;
        for (int fast = 0; fast < 2000 && System.nanoTime() < deadline; ) {
            long start = System.nanoTime();
            product.run();
            if (2.0 * 25 * 128 * 64 / (System.nanoTime() - start) > COMPILED_FLOPS_PER_NANO) {
                fast++;
            }
        }
        warm = true;
    }

    static double measureFlops() {
        int side = 384;
        Runnable product = product(side, side, side);
        product.run();
        long start = System.nanoTime();
        long elapsed;
        int products = 0;
        do {
            product.run();
            products++;
            elapsed = System.nanoTime() - start;
        } while (elapsed < MEASURE_NANOS);
        return 2e9 * side * side * side * products / elapsed;
    }

    private static Runnable product(int m, int k, int n) {
        Packed left = Products.packLeft(
                ones(m, k),
                false,
                Matrix.zeros(1, (int) Products.leftBytes(m, k) / 4).data());
        Packed right = Products.packRight(
                ones(k, n),
                false,
                Matrix.zeros(1, (int) Products.rightBytes(k, n) / 4).data());
        Matrix c = Matrix.zeros(m, n);
        return () -> Products.multiply(left, Span.of(m), right, Span.of(n), c, false);
    }

    private static Matrix ones(int rows, int cols) {
        Matrix matrix = Matrix.zeros(rows, cols);
        matrix.data().fill((byte) 0x3f);
        return matrix;
    }
}
