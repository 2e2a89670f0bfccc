package dev.weft.bench.kernels;

import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula;
import dev.weft.tensor.Formula.Binary;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.Input;
import dev.weft.tensor.Formula.Unary;
import dev.weft.tensor.Formula.UnaryFunction;
import dev.weft.tensor.Grid;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import dev.weft.tensor.calibration.KernelCalibration;
import dev.weft.tensor.elementwise.Elementwise;
import dev.weft.tensor.fold.Fingerprint;
import dev.weft.tensor.fold.Folds;
import dev.weft.tensor.product.Packed;
import dev.weft.tensor.product.Products;
import dev.weft.tensor.product.SegmentSums;
import dev.weft.tensor.wire.MatrixCodec;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code weft bench kernels}. */
@Command(name = "kernels", description = "Times each kernel on one thread, on the shapes that training gives it.")
public final class KernelBenchmark implements Runnable {
    private static final int SIDE = 3900;
    private static final int TILE = 4078;
    private static final long RUN_NANOS = 400_000_000;
    private static final Formula NORMAL = new Formula.Random(Formula.Distribution.NORMAL, 0);
    private static final Formula RELU = new Unary(UnaryFunction.RELU, NORMAL);

    private static final Summation ROUNDED = new Summation(9);

    private enum Group {
        PRODUCTS,
        INT8,
        TILE,
        THIN,
        PACKING,
        ELEMENTS,
        WIRE
    }

    @Parameters(paramLabel = "GROUP", description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
    private List<Group> groups;

    @Override
    public void run() {
        long start = System.nanoTime();
        KernelCalibration.warmUp();
        System.out.printf(
                "warm-up %.2f s, then %.0f GFLOP/s in cache%n",
                (System.nanoTime() - start) / 1e9, KernelCalibration.measureFlops() / 1e9);
        for (Group group : groups == null ? List.of(Group.values()) : groups) {
            switch (group) {
                case PRODUCTS -> products();
                case INT8 -> integers();
                case TILE -> tile();
                case THIN -> thin();
                case PACKING -> packing(Summation.FLOAT32);
                case ELEMENTS -> elements();
                case WIRE -> wire();
            }
        }
    }

    private static void products() {
        for (int rows : new int[] {64, 128, 256, 512}) {
            product("forward", rows, SIDE, SIDE, rows, 1024, false);
            product("rounded sums", rows, SIDE, SIDE, rows, 1024, false, ROUNDED);
        }
        product("forward", 128, 2048, 2560, 128, 1024, false);
        product("gradient", SIDE, 256, SIDE, 256, SIDE, true);
        product("gradient", SIDE, 512, SIDE, 256, SIDE, true);
        product("gradient", 2048, 512, 2560, 256, 2560, true);
    }

    private static void integers() {
        System.out.printf(
                "%s: %.0f billion operations a second in cache%n",
                SegmentSums.source(), KernelCalibration.measureIntegerOperations() / 1e9);
        Summation inOrder = Summation.inOrder(Quantization.UNSIGNED);
        Summation inAnyOrder = Summation.inAnyOrder(Quantization.UNSIGNED, Grid.of(SIDE));
        for (int rows : new int[] {64, 128, 256}) {
            product("int8 in order", rows, SIDE, SIDE, rows, 1024, false, inOrder);
            product("int8 on a grid", rows, SIDE, SIDE, rows, 1024, false, inAnyOrder);
            product("int8 gradient", SIDE, 4 * rows, SIDE, SIDE, 1024, true, inOrder);
        }
        product("int8 ragged", 101, 1009, 1013, 104, 1024, false, inOrder);
        packing(inOrder);
    }

    /** A node's products in the main job. The weights and sums are taken from many copies in turn, so that they come from memory. */
    private static void tile() {
        try (Arena arena = Arena.ofConfined()) {
            Matrix weights = fill(arena, TILE, TILE, NORMAL);
            List<Packed> copies = Stream.generate(() -> right(arena, weights, Quantization.FULL))
                    .limit(24)
                    .toList();
            List<Matrix> results = Stream.generate(() -> Matrix.allocate(arena, TILE, TILE + 2))
                    .limit(6)
                    .toList();
            Iterator<Integer> turns = Stream.iterate(0, turn -> turn + 1).iterator();
            Span all = Span.of(TILE);
            for (int rows : new int[] {64, 128, 256}) {
                for (Quantization kind : List.of(Quantization.UNSIGNED, Quantization.SIGNED)) {
                    Packed left = left(arena, rows, TILE, kind);
                    for (Summation sum : List.of(Summation.inOrder(kind), Summation.inAnyOrder(kind, Grid.of(TILE)))) {
                        Matrix c = results.getFirst().window(Rect.of(rows, TILE));
                        rate(
                                kind + (sum.anyOrder() ? " grid" : " order"),
                                rows,
                                TILE,
                                TILE,
                                () -> Products.multiply(
                                        left,
                                        Span.of(rows),
                                        copies.get(turns.next() % copies.size()),
                                        all,
                                        c,
                                        false,
                                        sum,
                                        0));
                    }
                }
                Packed left = left(arena, TILE, 8 * rows, Quantization.UNSIGNED);
                Packed right = right(arena, fill(arena, 8 * rows, TILE, NORMAL), Quantization.FULL);
                rate("gradient", TILE, 8 * rows, TILE, () -> {
                    Matrix c = results.get(turns.next() % results.size()).window(new Rect(all, all));
                    Products.multiply(left, all, right, all, c, true, Summation.inOrder(Quantization.UNSIGNED), 0);
                });
            }
        }
    }

    private static Packed left(Arena arena, int m, int k, Quantization kind) {
        return Products.packLeft(
                fill(arena, m, k, RELU), false, false, kind, bytes(arena, Products.leftBytes(m, k, kind)));
    }

    private static Packed right(Arena arena, Matrix b, Quantization kind) {
        return Products.packRight(b, false, false, kind, bytes(arena, Products.rightBytes(b.rows(), b.cols(), kind)));
    }

    private static void rate(String name, int m, int k, int n, Runnable product) {
        System.out.printf(
                "%-16s %4d x %4d x %4d %6.1f GFLOP/s%n", name, m, k, n, 2.0 * m * k * n / medianNanos(product));
    }

    private static void thin() {
        product("first layer", 128, 256, SIDE, 128, 1024, false);
        product("last layer", 128, SIDE, 16, 128, 64, false);
        product("last layer back", 128, 16, SIDE, 128, 1024, false);
        product("last gradient", SIDE, 512, 16, 256, 64, true);
        product("ragged", 101, 1009, 1013, 104, 1024, false);
    }

    /** One product, computed in calls of at most {@code height} rows by {@code width} columns. */
    private static void product(String name, int m, int k, int n, int height, int width, boolean accumulate) {
        product(name, m, k, n, height, width, accumulate, Summation.FLOAT32);
    }

    private static void product(
            String name, int m, int k, int n, int height, int width, boolean accumulate, Summation summation) {
        try (Arena arena = Arena.ofConfined()) {
            Packed left = left(arena, m, k, summation.left());
            Packed right = right(arena, fill(arena, k, n, NORMAL), summation.right());
            Matrix c = Matrix.allocate(arena, m, n);
            rate(name, m, k, n, () -> {
                for (int row = 0; row < m; row += height) {
                    for (int col = 0; col < n; col += width) {
                        Rect part = new Rect(
                                new Span(row, Math.min(m, row + height)), new Span(col, Math.min(n, col + width)));
                        Products.multiply(
                                left, part.rows(), right, part.cols(), c.window(part), accumulate, summation, 0);
                    }
                }
            });
        }
    }

    private static void packing(Summation summation) {
        for (int[] shape : new int[][] {{SIDE, SIDE}, {2048, 2560}, {128, SIDE}, {512, 2048}}) {
            try (Arena arena = Arena.ofConfined()) {
                Matrix matrix = fill(arena, shape[0], shape[1], NORMAL);
                MemorySegment into = bytes(arena, 2 * matrix.data().byteSize() + (1 << 24));
                for (boolean transpose : new boolean[] {false, true}) {
                    String suffix = transpose ? ", transposed" : "";
                    perElement(
                            "left" + suffix,
                            matrix,
                            () -> Products.packLeft(matrix, transpose, false, summation.left(), into));
                    perElement(
                            "right" + suffix,
                            matrix,
                            () -> Products.packRight(matrix, transpose, false, summation.right(), into));
                }
            }
        }
    }

    private static void elements() {
        Arena arena = Arena.ofAuto();
        Matrix x = fill(arena, 128, 1000, NORMAL);
        Matrix out = Matrix.allocate(arena, 128, 1000);
        Formula biased = new Binary(BinaryFunction.ADD, new Input(0), new Input(1));
        for (UnaryFunction function :
                List.of(UnaryFunction.RELU, UnaryFunction.EXP, UnaryFunction.TANH, UnaryFunction.GELU)) {
            formula(function + "(x + bias)", new Unary(function, biased), out, x, fill(arena, 1, 1000, NORMAL));
        }
        formula("normal numbers", NORMAL, out);
        perElement("column sums", x, () -> Folds.rows(Fold.SUM, x, out.window(Rect.of(1, 1000)), false));
        Matrix weights = fill(arena, SIDE, SIDE, NORMAL);
        Formula step = new Binary(BinaryFunction.MULTIPLY, new Formula.Constant(0.01f), new Input(1));
        formula(
                "descent",
                new Binary(BinaryFunction.SUBTRACT, new Input(0), step),
                weights,
                weights,
                fill(arena, SIDE, SIDE, NORMAL));
        perElement("fingerprint", weights, () -> Fingerprint.of(weights, 1, 0, 0));
    }

    private static void formula(String name, Formula formula, Matrix out, Matrix... inputs) {
        Elementwise compiled = Elementwise.compile(formula);
        perElement(name, out, () -> compiled.apply(inputs, new double[] {1}, out, 0, 0));
    }

    private static void wire() {
        Arena arena = Arena.ofAuto();
        Matrix sums = fill(arena, 128, 1000, NORMAL);
        Matrix activations = Matrix.allocate(arena, 128, 1000);
        Elementwise.compile(RELU).apply(new Matrix[0], new double[] {2}, activations, 0, 0);
        Matrix errors = Matrix.allocate(arena, 128, 1000);
        Formula scale = new Unary(UnaryFunction.EXP, new Binary(BinaryFunction.ADD, NORMAL, NORMAL));
        Elementwise.compile(new Binary(BinaryFunction.MULTIPLY, new Input(0), new Input(1)))
                .apply(new Matrix[] {sums, fill(arena, 128, 1, scale)}, new double[0], errors, 0, 0);
        for (MatrixCodec.Effort effort : MatrixCodec.Effort.values()) {
            message("activations", activations, null, effort);
            message("gated errors", errors, activations, effort);
            message("partial sums", sums, null, effort);
        }
        message(
                "bfloat16",
                fill(arena, 128, 1000, new Unary(UnaryFunction.BFLOAT16, RELU)),
                null,
                MatrixCodec.Effort.TIGHT);
        Products.multiply(
                fill(arena, 128, 512, RELU), false, fill(arena, 512, 1000, NORMAL), false, sums, false, ROUNDED, 0);
        message("rounded sums", sums, null, MatrixCodec.Effort.TIGHT);
        message("and gated", sums, activations, MatrixCodec.Effort.TIGHT);
    }

    private static void message(String name, Matrix in, Matrix gate, MatrixCodec.Effort effort) {
        MemorySegment buffer = bytes(Arena.ofAuto(), MatrixCodec.maxBytes(in.rows(), in.cols()));
        Matrix out = Matrix.zeros(in.rows(), in.cols());
        double elements = in.rows() * in.cols();
        System.out.printf(
                "%-6s %-12s %5.2f bits, encode %.3f ns, decode %.3f ns an element%n",
                effort,
                name,
                Byte.SIZE * MatrixCodec.encode(in, gate, effort, buffer) / elements,
                medianNanos(() -> MatrixCodec.encode(in, gate, effort, buffer)) / elements,
                medianNanos(() -> MatrixCodec.decode(buffer, out)) / elements);
    }

    private static void perElement(String name, Matrix matrix, Runnable work) {
        double nanos = medianNanos(work) / matrix.rows() / matrix.cols();
        System.out.printf("%-18s %4d x %4d %6.3f ns an element%n", name, matrix.rows(), matrix.cols(), nanos);
    }

    /** The median time of the work. The first half of the runs, by time, is left to the JIT. */
    private static double medianNanos(Runnable work) {
        for (long end = System.nanoTime() + RUN_NANOS; System.nanoTime() < end; ) {
            work.run();
        }
        long[] nanos = new long[1000];
        int runs = 0;
        for (long end = System.nanoTime() + RUN_NANOS; runs < 5 || runs < nanos.length && System.nanoTime() < end; ) {
            long start = System.nanoTime();
            work.run();
            nanos[runs++] = System.nanoTime() - start;
        }
        Arrays.sort(nanos, 0, runs);
        return nanos[runs / 2];
    }

    private static Matrix fill(Arena arena, int rows, int cols, Formula formula) {
        Matrix matrix = Matrix.allocate(arena, rows, cols);
        Elementwise.compile(formula).apply(new Matrix[0], new double[] {1}, matrix, 0, 0);
        return matrix;
    }

    private static MemorySegment bytes(Arena arena, long size) {
        return arena.allocate(size, Matrix.ALIGNMENT);
    }
}
