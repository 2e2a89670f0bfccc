package dev.weft.tensor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.tensor.Formula.Distribution;
import dev.weft.tensor.Formula.UnaryFunction;
import dev.weft.tensor.calibration.KernelCalibration;
import dev.weft.tensor.elementwise.Elementwise;
import dev.weft.tensor.fold.Fingerprint;
import dev.weft.tensor.product.OrthogonalTiles;
import dev.weft.tensor.product.Packed;
import dev.weft.tensor.product.PartialSums;
import dev.weft.tensor.product.Products;
import dev.weft.tensor.product.RoundedRows;
import dev.weft.tensor.wire.MatrixCodec;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pins the bits of every kernel, and of the wire formats. If this number changes, so do everyone's models. */
final class SameBitsTest {
    /** Of float32, and of what mixed precision adds. */
    private static final String DIGEST = "ddf39b28f46f888d e3cf23f8e398d93c";

    /** Of products that round to the nearest, and of one that dithers. */
    private static final String INTEGER_DIGEST = "998f82fac683d56 bdfd22584a48b97f";

    /** Of orthogonal tiles in 8 bits, and of Rice's code. */
    private static final String CODE_DIGEST = "70cbc2fbf43dcc77";

    /** Warm, because the JIT has miscompiled a kernel before. */
    @ParameterizedTest
    @CsvSource({
        "-Xint, ONEDNN_MAX_CPU_ISA=AVX512_CORE, cold",
        "-XX:MaxVectorSize=16, -Dweft.onednn=false, cold",
        "-XX:UseAVX=2, -Dweft.onednn=false, cold",
        "-XX:+UseSerialGC, -Dweft.onednn=false, cold",
        "-XX:UseAVX=2, ONEDNN_MAX_CPU_ISA=AVX2, warm",
        "-XX:+UseSerialGC, ONEDNN_MAX_CPU_ISA=ALL, warm"
    })
    void onEveryKindOfMachine(String flag, String library, String state) throws IOException {
        assertThat(FreshJvm.run(List.of(flag, library), Digest.class, state))
                .contains(
                        "digests [" + DIGEST + "]", "integers [" + INTEGER_DIGEST + "]", "codes [" + CODE_DIGEST + "]");
    }

    static final class Digest {
        private static final int ROWS = 23;
        private static final int COLS = 150;

        private Digest() {}

        static void main(String[] arguments) {
            Set<String> digests = new TreeSet<>(Set.of(compute()));
            Set<String> integers = new TreeSet<>(Set.of(multiplyIntegers()));
            Set<String> codes = new TreeSet<>(Set.of(code()));
            if (arguments[0].equals("warm")) {
                KernelCalibration.warmUp();
                // Enough for the kernels that the warm-up leaves out to be compiled too.
                for (int run = 0; run < 1000; run++) {
                    digests.add(compute());
                    integers.add(multiplyIntegers());
                }
                codes.add(code());
            }
            System.out.println("digests " + digests + ", integers " + integers + ", codes " + codes);
        }

        private static String code() {
            Matrix x = apply(new Formula.Random(Distribution.NORMAL, 0));
            Matrix out = Matrix.zeros(ROWS, COLS);
            Rect tile = Rect.of(ROWS, OrthogonalTiles.SIDE_MAX);
            OrthogonalTiles.apply(x.window(tile), OrthogonalTiles.SIDE_MAX, true, out.window(tile));
            long digest = Fingerprint.of(out, 0, 0, 0);

            Matrix wide = new Matrix(x.data(), 11, 2 * COLS, 2 * COLS);
            Matrix gate = wide.window(Rect.of(2, 2 * COLS));
            Matrix sums = Matrix.zeros(2, 4 * COLS);
            Summation summation = Summation.inAnyOrder(Quantization.SIGNED, Grid.of(11));
            Products.multiplyPartial(x.window(Rect.of(2, 11)), false, wide, false, sums, false, summation, 0);
            MemorySegment buffer = Samples.dirty(MatrixCodec.maxBytes(2, 4 * COLS));
            long length = MatrixCodec.encodeSums(sums, gate, MatrixCodec.Effort.TIGHT, buffer);
            MatrixCodec.decodeSums(buffer, gate, sums);
            digest += Arrays.hashCode(buffer.asSlice(0, length).toArray(ValueLayout.JAVA_BYTE));
            Matrix doubled = Matrix.zeros(2, 2 * COLS);
            PartialSums.finish(sums, doubled);
            Matrix rounded = apply(new Formula.Unary(UnaryFunction.INT8_SIGNED, new Formula.Input(0)), x);
            return Long.toHexString(sent(rounded, x, Fingerprint.of(doubled, digest, 0, 0)));
        }

        private static String multiplyIntegers() {
            int inner = Quantization.SEGMENT + 30;
            Matrix x = apply(new Formula.Random(Distribution.NORMAL, 0));
            Matrix a = new Matrix(x.data(), 9, inner, inner);
            Matrix b = new Matrix(x.data(), inner, 12, 12);
            Matrix c = Matrix.zeros(9, 12);
            Products.multiply(
                    a, false, b, false, c, false, Summation.inAnyOrder(Quantization.SIGNED, Grid.of(inner)), 0);
            requireSameBitsFromBytes(a);
            Matrix mirrored = Matrix.zeros(12, 9);
            Products.multiply(b, true, a, true, mirrored, false, Summation.inOrder(Quantization.UNSIGNED), 0);
            Matrix gradient = Matrix.zeros(12, 12);
            Products.multiply(b, true, b, false, gradient, false, Summation.inOrder(Quantization.SIGNED_DITHERED), 0);
            return Long.toHexString(Fingerprint.of(mirrored, Fingerprint.of(c, 0, 0, 0), 0, 0)) + " "
                    + Long.toHexString(Fingerprint.of(gradient, 0, 0, 0));
        }

        private static void requireSameBitsFromBytes(Matrix values) {
            int rows = values.rows();
            int cols = values.cols();
            Elementwise rounding =
                    Elementwise.compile(new Formula.Unary(UnaryFunction.INT8_SIGNED, new Formula.Input(0)));
            Matrix floats = Matrix.zeros(rows, cols);
            Matrix widened = Matrix.zeros(rows, cols);
            RoundedRows bytes = RoundedRows.in(
                    Samples.dirty(RoundedRows.bytes(rows, cols)), rows, cols, Quantization.SIGNED, () -> floats);
            rounding.apply(new Matrix[] {values}, new double[0], floats, 0, 0);
            rounding.apply(new Matrix[] {values}, new double[0], bytes, 0, 0);
            bytes.copyTo(widened);
            if (widened.data().mismatch(floats.data()) >= 0) {
                throw new AssertionError("holding rows as bytes changed the bits");
            }
        }

        private static String compute() {
            Matrix x = apply(new Formula.Random(Distribution.NORMAL, 0));
            Matrix y = apply(new Formula.Random(Distribution.UNIFORM, 0));
            Matrix square = Matrix.zeros(COLS, COLS);
            Products.multiply(x, true, y, false, square, false);
            Matrix z = Matrix.zeros(ROWS, COLS);
            Products.multiply(x, false, square, true, z, false);
            long digest = Fingerprint.of(z, 0, 0, 0);
            for (UnaryFunction function : EnumSet.range(UnaryFunction.NEGATE, UnaryFunction.GELU_SLOPE)) {
                digest = Fingerprint.of(apply(new Formula.Unary(function, new Formula.Input(0)), x), digest, 0, 0);
            }
            Matrix sums = Matrix.zeros(ROWS, COLS);
            Products.multiply(x, false, square, true, sums, false, new Summation(10), 2 * Summation.SEGMENT - COLS);
            requireSameBitsWithoutZeros(apply(new Formula.Unary(UnaryFunction.RELU, new Formula.Input(0)), x), square);
            Matrix rounded = apply(new Formula.Unary(UnaryFunction.BFLOAT16, new Formula.Input(0)), x);
            return Long.toHexString(sent(z, x, digest)) + " " + Long.toHexString(sent(sums, x, sent(rounded, x, 0)));
        }

        private static void requireSameBitsWithoutZeros(Matrix a, Matrix b) {
            Packed left = Products.packLeft(a, false, Samples.dirty(Products.leftBytes(ROWS, COLS)));
            Packed right = Products.packRight(b, false, Samples.dirty(Products.rightBytes(COLS, COLS)));
            Set<Long> fingerprints = new TreeSet<>();
            for (Packed operand : List.of(right, Products.skippingZeros(right))) {
                Matrix c = Matrix.zeros(ROWS, COLS);
                Products.multiply(left, Span.of(ROWS), operand, Span.of(COLS), c, false, new Summation(10), 0);
                fingerprints.add(Fingerprint.of(c, 0, 0, 0));
            }
            if (fingerprints.size() > 1) {
                throw new AssertionError("skipping zeros changed the bits");
            }
        }

        private static long sent(Matrix values, Matrix someGate, long digest) {
            Matrix received = Matrix.zeros(ROWS, COLS);
            MemorySegment buffer = Samples.dirty(MatrixCodec.maxBytes(ROWS, COLS));
            for (MatrixCodec.Effort effort : EnumSet.complementOf(EnumSet.of(MatrixCodec.Effort.CODED_SUMS))) {
                for (Matrix gate : Arrays.asList(null, someGate)) {
                    long length = MatrixCodec.encode(values, gate, effort, buffer);
                    MatrixCodec.decode(buffer, received);
                    int message = Arrays.hashCode(buffer.asSlice(0, length).toArray(ValueLayout.JAVA_BYTE));
                    digest = Fingerprint.of(received, digest + message, 0, 0);
                }
            }
            return digest;
        }

        private static Matrix apply(Formula formula, Matrix... inputs) {
            Matrix out = Matrix.zeros(ROWS, COLS);
            Elementwise.compile(formula).apply(inputs, new double[] {7}, out, 0, 0);
            return out;
        }
    }
}
