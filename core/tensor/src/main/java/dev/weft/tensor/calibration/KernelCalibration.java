package dev.weft.tensor.calibration;

import com.sun.management.ThreadMXBean;
import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.UnaryFunction;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import dev.weft.tensor.elementwise.Elementwise;
import dev.weft.tensor.fold.Fingerprint;
import dev.weft.tensor.fold.Folds;
import dev.weft.tensor.product.OrthogonalTiles;
import dev.weft.tensor.product.Packed;
import dev.weft.tensor.product.Products;
import dev.weft.tensor.wire.MatrixCodec;
import java.lang.System.Logger.Level;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs the kernels until the JIT has compiled them, and measures their speed. */
public final class KernelCalibration {
    private static final Duration WARM_UP_LIMIT = Duration.ofSeconds(60);
    private static final long MEASURE_NANOS = Duration.ofMillis(50).toNanos();

    /**
     * Until C2 has compiled a loop, each vector in it is an object. So a kernel that allocates less than this has been
     * compiled, on any machine.
     */
    private static final int GARBAGE_BYTES_MAX = 16_384;

    private static final Formula NORMAL = new Formula.Random(Formula.Distribution.NORMAL, 0);
    private static final double[] KEY = {1};

    /** By what they exercise. */
    private static final Map<String, CompletableFuture<Void>> WARM_UPS = new ConcurrentHashMap<>();

    private KernelCalibration() {}

    /** Returns once the JIT has compiled the kernels that training uses most, or after a minute. Later calls return at once. */
    public static void warmUp() {
        warmUp(WARM_UP_LIMIT);
    }

    /** @param limit counts only in the first call of a process */
    public static void warmUp(Duration limit) {
        Products.requireFma();
        once("the kernels", KernelCalibration::exercises, limit);
    }

    /** The same for Muon's tiles of integers, which take seconds more, and so wait for a job that has some. See journal/starts-and-ends.md. */
    public static void warmUpIntegerTiles() {
        warmUp();
        once("the integer tiles", KernelCalibration::integerTiles, WARM_UP_LIMIT);
    }

    private static void once(String name, Supplier<List<Runnable>> exercises, Duration limit) {
        // Allocation is not counted for virtual threads.
        WARM_UPS.computeIfAbsent(
                        name,
                        _ -> CompletableFuture.runAsync(
                                () -> exerciseUntilCompiled(name, exercises, limit),
                                Thread.ofPlatform().name("kernel-warm-up").daemon()::start))
                .join();
    }

    /**
     * Returns the floating-point operations a second that this core reaches in a product that fits its cache. It is the
     * median of 50 ms of short products, so that it matters little what else runs on the core.
     */
    public static double measureFlops() {
        warmUp();
        int m = 96;
        int k = 512;
        int n = 192;
        return 2e9 * m * k * n / medianNanos(arena -> product(arena, m, k, n, false, Summation.FLOAT32));
    }

    /** Works like {@link #measureFlops}, for a product of 8-bit integers with their scales. */
    public static double measureIntegerOperations() {
        warmUp();
        int m = 128;
        int k = 1024;
        int n = 256;
        return 2e9 * m * k * n / medianNanos(arena -> IntegerExercises.product(arena, m, k, n));
    }

    /** A node takes a dozen readings in a row on every core. Left to the collector, their operands would force a full collection. */
    private static long medianNanos(Function<Arena, Runnable> product) {
        try (Arena arena = Arena.ofConfined()) {
            return medianNanos(product.apply(arena));
        }
    }

    private static long medianNanos(Runnable product) {
        long[] nanos = new long[1000];
        int runs = 0;
        for (long end = System.nanoTime() + MEASURE_NANOS;
                runs < 3 || runs < nanos.length && System.nanoTime() < end; ) {
            long start = System.nanoTime();
            product.run();
            nanos[runs++] = System.nanoTime() - start;
        }
        Arrays.sort(nanos, 0, runs);
        return nanos[runs / 2];
    }

    private static void exerciseUntilCompiled(String name, Supplier<List<Runnable>> exercises, Duration limit) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long start = System.nanoTime();
        List<Runnable> waiting = new ArrayList<>(exercises.get());
        while (!waiting.isEmpty() && System.nanoTime() - start < limit.toNanos()) {
            waiting.removeIf(exercise -> {
                long before = threads.getCurrentThreadAllocatedBytes();
                exercise.run();
                return threads.getCurrentThreadAllocatedBytes() - before < GARBAGE_BYTES_MAX;
            });
        }
        long millis = Duration.ofNanos(System.nanoTime() - start).toMillis();
        System.getLogger(KernelCalibration.class.getName())
                .log(Level.INFO, "Warmed up %s for %d ms; %d are still slow".formatted(name, millis, waiting.size()));
    }

    /**
     * Returns calls that exercise the kernels. Their shapes are ragged, because the JIT leaves out a branch that was
     * never taken, and has to compile again when it is.
     */
    private static List<Runnable> exercises() {
        Matrix x = apply(NORMAL, 17, 150);
        Matrix out = Matrix.zeros(17, 150);
        MemorySegment buffer = bytes(Products.leftBytes(150, 150));
        // 23 rows take tiles of every height, and each must go round its loop.
        Runnable deep = product(Arena.ofAuto(), 23, 25, 80, false, Summation.FLOAT32);
        Runnable rounding = product(Arena.ofAuto(), 23, 2 * Summation.SEGMENT + 1, 64, true, new Summation(9));
        Runnable shallow = product(Arena.ofAuto(), 15, 1, 120, true, Summation.FLOAT32);
        List<Runnable> exercises = new ArrayList<>();
        exercises.add(() -> {
            deep.run();
            shallow.run();
            rounding.run();
        });
        exercises.add(productThatSkipsZeros());
        Matrix halfZeros = apply(new Formula.Unary(UnaryFunction.RELU, NORMAL), 17, 150);
        Matrix wholeVectors = x.window(Rect.of(17, 128));
        exercises.add(() -> {
            Products.packLeft(halfZeros, false, buffer);
            Products.packLeft(wholeVectors, false, buffer);
        });
        exercises.add(() -> {
            Products.packLeft(halfZeros, false, true, buffer);
            Products.packLeft(wholeVectors, false, true, buffer);
        });
        exercises.add(() -> Products.packRight(x, false, buffer));
        Rect corner = Rect.of(17, 20);
        exercises.add(() -> OrthogonalTiles.apply(x.window(corner), 32, false, out.window(corner)));
        exercises.add(() -> Products.packRight(x, true, buffer));
        exercises.add(() -> Fingerprint.of(x, 0, 0, 0));
        Matrix line = Matrix.zeros(1, 150);
        exercises.add(() -> Folds.rows(Fold.SUM, x, line, false));
        // Rows of whole vectors, and rows that end in a few vectors and a few values.
        List<Runnable> messages = List.of(messages(128), messages(150), messages(188));
        exercises.add(() -> messages.forEach(Runnable::run));
        Formula formula = NORMAL;
        for (BinaryFunction function : List.of(
                BinaryFunction.MULTIPLY,
                BinaryFunction.ADD,
                BinaryFunction.SUBTRACT,
                BinaryFunction.DIVIDE,
                BinaryFunction.GATE)) {
            formula = new Formula.Binary(function, formula, new Formula.Input(0));
        }
        Elementwise layer = Elementwise.compile(new Formula.Unary(
                UnaryFunction.EXP,
                new Formula.Unary(UnaryFunction.BFLOAT16, new Formula.Unary(UnaryFunction.RELU, formula))));
        exercises.add(() -> layer.apply(new Matrix[] {x}, KEY, out, 0, 0));
        exercises.add(() -> Folds.allFinite(x));
        exercises.addAll(IntegerExercises.all());
        return exercises;
    }

    private static List<Runnable> integerTiles() {
        int side = OrthogonalTiles.SIDE_MAX;
        Matrix tile = apply(NORMAL, side, side);
        Matrix out = Matrix.zeros(side, side);
        return List.of(() -> OrthogonalTiles.apply(tile, side, true, out));
    }

    private static Runnable messages(int cols) {
        Matrix dense = apply(NORMAL, 5, cols);
        Matrix sparse = apply(new Formula.Unary(UnaryFunction.RELU, NORMAL), 5, cols);
        Matrix rounded = apply(new Formula.Unary(UnaryFunction.BFLOAT16, NORMAL), 5, cols);
        Matrix sums = Matrix.zeros(5, cols);
        Products.multiply(
                apply(NORMAL, 5, Summation.SEGMENT),
                false,
                apply(NORMAL, Summation.SEGMENT, cols),
                false,
                sums,
                false,
                new Summation(10),
                0);
        Matrix out = Matrix.zeros(5, cols);
        MemorySegment buffer = bytes(MatrixCodec.maxBytes(5, cols));
        return () -> {
            for (MatrixCodec.Effort effort : List.of(MatrixCodec.Effort.SPARSE, MatrixCodec.Effort.TIGHT)) {
                MatrixCodec.encode(dense, sparse, effort, buffer);
                MatrixCodec.decode(buffer, out);
                for (Matrix values : List.of(dense, sparse, rounded, sums)) {
                    MatrixCodec.encode(values, null, effort, buffer);
                    MatrixCodec.decode(buffer, out);
                }
            }
        };
    }

    private static Runnable product(Arena arena, int m, int k, int n, boolean accumulate, Summation summation) {
        Packed left = Products.packLeft(filled(arena, m, k), false, bytes(arena, Products.leftBytes(m, k)));
        Packed right = Products.packRight(filled(arena, k, n), false, bytes(arena, Products.rightBytes(k, n)));
        Matrix c = Matrix.allocate(arena, m, n);
        return () -> Products.multiply(left, Span.of(m), right, Span.of(n), c, accumulate, summation, 0);
    }

    /** The left operand is a triangle, so that the kernels meet rows with many terms, with one, and with none. */
    private static Runnable productThatSkipsZeros() {
        int m = 9;
        int k = Summation.SEGMENT;
        int n = 128;
        Matrix triangle = Matrix.zeros(m, k);
        for (int row = 0; row < m; row++) {
            for (int col = 0; col < row; col++) {
                triangle.set(row, col, 1);
                triangle.set(row, k - 1 - col, 1);
            }
        }
        Packed left = Products.packLeft(triangle, false, bytes(Products.leftBytes(m, k)));
        Packed right =
                Products.skippingZeros(Products.packRight(filled(k, n), false, bytes(Products.rightBytes(k, n))));
        Matrix c = Matrix.zeros(m, n);
        return () -> Products.multiply(left, Span.of(m), right, Span.of(n), c, false, new Summation(9), 0);
    }

    private static Matrix apply(Formula formula, int rows, int cols) {
        Matrix matrix = Matrix.zeros(rows, cols);
        Elementwise.compile(formula).apply(new Matrix[0], KEY, matrix, 0, 0);
        return matrix;
    }

    static Matrix filled(int rows, int cols) {
        return filled(Arena.ofAuto(), rows, cols);
    }

    static Matrix filled(Arena arena, int rows, int cols) {
        Matrix matrix = Matrix.allocate(arena, rows, cols);
        matrix.data().fill((byte) 0x3e);
        return matrix;
    }

    static MemorySegment bytes(long size) {
        return bytes(Arena.ofAuto(), size);
    }

    static MemorySegment bytes(Arena arena, long size) {
        return arena.allocate(size, Matrix.ALIGNMENT);
    }
}
