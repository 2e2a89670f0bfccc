package dev.weft.tensor;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.weft.tensor.Formula.Binary;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.Input;
import dev.weft.tensor.Formula.Parameter;
import dev.weft.tensor.Formula.Unary;
import dev.weft.tensor.Formula.UnaryFunction;
import dev.weft.tensor.calibration.KernelCalibration;
import dev.weft.tensor.elementwise.Elementwise;
import dev.weft.tensor.fold.Fingerprint;
import dev.weft.tensor.fold.Folds;
import dev.weft.tensor.product.OrthogonalTiles;
import dev.weft.tensor.product.Packed;
import dev.weft.tensor.product.PartialSums;
import dev.weft.tensor.product.Products;
import dev.weft.tensor.wire.MatrixCodec;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A kernel that meets a branch which the warm-up never took is compiled again, for a second or two. In a job's first
 * iteration the nodes of a pipeline would do that one after another.
 */
final class WarmUpTest {
    /** An interpreted kernel makes megabytes of garbage in one call. */
    private static final long GARBAGE_BYTES_MAX = 100_000;

    private static final Elementwise LAYER = Elementwise.compile(
            new Unary(UnaryFunction.RELU, new Binary(BinaryFunction.ADD, new Input(0), new Input(1))));
    private static final Elementwise GATE =
            Elementwise.compile(new Binary(BinaryFunction.GATE, new Input(0), new Input(1)));
    private static final Elementwise DESCENT = Elementwise.compile(new Binary(
            BinaryFunction.SUBTRACT,
            new Input(0),
            new Binary(BinaryFunction.MULTIPLY, new Parameter(0), new Input(1))));

    @Test
    void realShapesNeedNoMoreCompiling() throws IOException, InterruptedException {
        Process fresh = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-modules=jdk.incubator.vector",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        WarmUpTest.class.getName())
                .redirectErrorStream(true)
                .start();
        List<String> lines = fresh.inputReader().lines().toList();
        assertThat(fresh.waitFor()).as("%s", lines).isZero();
        assertThat(lines).contains("done").noneMatch(line -> line.startsWith("slow"));
    }

    static void main() {
        // A node goes on after a minute, compiled or not, and starved cores need longer.
        KernelCalibration.warmUp(Duration.ofMinutes(8));
        for (int rows : List.of(64, 96, 128, 47, 250)) {
            for (int cols : List.of(1024, 700, 16)) {
                Matrix x = Samples.normal(rows, 1101, 1);
                Matrix w = Samples.normal(1101, cols, 2);
                Matrix z = Matrix.zeros(rows, cols);
                Packed left = Products.packLeft(x, false, bytes(Products.leftBytes(rows, 1101)));
                Packed right = Products.packRight(w, false, bytes(Products.rightBytes(1101, cols)));
                Runnable product = () -> Products.multiply(left, Span.of(rows), right, Span.of(cols), z, rows % 3 == 0);
                check("a product of %d x %d".formatted(rows, cols), product);
                Packed sparse = Products.packLeft(
                        Samples.of(rows, 1101, (row, col) -> Math.max(0, x.get(row, col) - row % 4)),
                        false,
                        bytes(Products.leftBytes(rows, 1101)));
                for (Summation summation : List.of(Summation.FLOAT32, new Summation(9))) {
                    check(
                            "skipping zeros in %d x %d".formatted(rows, cols),
                            () -> Products.multiply(
                                    sparse,
                                    Span.of(rows),
                                    Products.skippingZeros(right),
                                    Span.of(cols),
                                    z,
                                    rows % 3 == 0,
                                    summation,
                                    0));
                }
                checkIntegers(x, w);
                checkTheRest(z, Samples.normal(rows, cols, 3));
            }
        }
        KernelCalibration.warmUpIntegerTiles();
        Matrix momentum = Samples.normal(128, 200, 5);
        Matrix direction = Matrix.zeros(128, 200);
        check("tiles of integers", () -> OrthogonalTiles.apply(momentum, 128, true, direction));
        System.out.println("done");
    }

    private static void checkIntegers(Matrix x, Matrix w) {
        String shape = " %d x %d".formatted(x.rows(), w.cols());
        Matrix z = Matrix.zeros(x.rows(), w.cols());
        Matrix mirrored = Matrix.zeros(w.cols(), x.rows());
        Matrix sums = Matrix.zeros(x.rows(), 2 * w.cols());
        Summation inOrder = Summation.inOrder(Quantization.UNSIGNED);
        Summation inAnyOrder = Summation.inAnyOrder(Quantization.SIGNED, Grid.of(x.cols()));
        check("integers" + shape, () -> Products.multiply(w, true, x, true, mirrored, true, inOrder, 0));
        check("partial sums" + shape, () -> Products.multiplyPartial(x, false, w, false, sums, true, inAnyOrder, 0));
        Summation signed = Summation.inOrder(Quantization.SIGNED);
        check("signed integers" + shape, () -> Products.multiply(x, false, w, false, z, false, signed, 0));
        MemorySegment message = bytes(MatrixCodec.maxBytes(sums.rows(), sums.cols()));
        for (MatrixCodec.Effort effort : List.of(MatrixCodec.Effort.SPARSE, MatrixCodec.Effort.TIGHT)) {
            Products.multiplyPartial(x, false, w, false, sums, false, inAnyOrder, 0);
            check("coding them " + effort + shape, () -> MatrixCodec.encodeSums(sums, null, effort, message));
            check("decoding them " + effort + shape, () -> MatrixCodec.decodeSums(message, null, sums));
        }
        check("adding them" + shape, () -> PartialSums.add(sums, sums));
        check("finishing them" + shape, () -> PartialSums.finish(sums, z));
    }

    private static void checkTheRest(Matrix x, Matrix y) {
        String shape = " %d x %d".formatted(x.rows(), x.cols());
        MemorySegment buffer = bytes(1 << 23);
        for (boolean transpose : List.of(false, true)) {
            check("packing on the left" + shape, () -> Products.packLeft(x, transpose, buffer));
            check("packing on the right" + shape, () -> Products.packRight(x, transpose, buffer));
            check("reversing on the left" + shape, () -> Products.packLeft(x, transpose, true, buffer));
            check("reversing on the right" + shape, () -> Products.packRight(x, transpose, true, buffer));
        }
        Matrix out = Matrix.zeros(x.rows(), x.cols());
        Matrix bias = Samples.normal(1, x.cols(), 4);
        Matrix active = Matrix.zeros(x.rows(), x.cols());
        check("a layer" + shape, () -> LAYER.apply(new Matrix[] {x, bias}, new double[0], active, 0, 0));
        check("a gate" + shape, () -> GATE.apply(new Matrix[] {x, y}, new double[0], out, 0, 0));
        check("a step" + shape, () -> DESCENT.apply(new Matrix[] {x, y}, new double[] {0.1}, out, 0, 0));
        check("sums" + shape, () -> Folds.rows(Fold.SUM, x, bias, true));
        check("a fingerprint" + shape, () -> Fingerprint.of(x, 1, 0, 0));
        for (MatrixCodec.Effort effort : MatrixCodec.Effort.values()) {
            for (Matrix values : List.of(x, active, out)) {
                for (Matrix gate : Arrays.asList(null, active)) {
                    check("encoding " + effort + shape, () -> MatrixCodec.encode(values, gate, effort, buffer));
                    Matrix copy = Matrix.zeros(x.rows(), x.cols());
                    check("decoding " + effort + shape, () -> MatrixCodec.decode(buffer, copy));
                }
            }
        }
    }

    private static void check(String what, Runnable kernel) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        kernel.run();
        long garbage = threads.getCurrentThreadAllocatedBytes() - before;
        if (garbage > GARBAGE_BYTES_MAX) {
            System.out.printf("slow: %s made %d bytes of garbage%n", what, garbage);
        }
    }

    private static MemorySegment bytes(long size) {
        return Arena.ofAuto().allocate(size, Matrix.ALIGNMENT);
    }
}
