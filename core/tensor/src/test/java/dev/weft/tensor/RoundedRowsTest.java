package dev.weft.tensor;

import static dev.weft.tensor.Quantization.SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.tensor.Formula.UnaryFunction;
import dev.weft.tensor.elementwise.Elementwise;
import dev.weft.tensor.fold.Folds;
import dev.weft.tensor.product.FinishedProducts;
import dev.weft.tensor.product.Packed;
import dev.weft.tensor.product.Products;
import dev.weft.tensor.product.RoundedRows;
import dev.weft.tensor.wire.MatrixCodec;
import java.lang.foreign.MemorySegment;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever reads rows that are held as bytes gets the bits that it gets from the same rounding held as floats. */
final class RoundedRowsTest {
    private static final float[] ODDITIES = {Float.NaN, Float.POSITIVE_INFINITY, 0x1p100f, 0x1p99f, 0x1p-140f, -0f};
    private static final Formula GATE =
            new Formula.Binary(Formula.BinaryFunction.GATE, new Formula.Input(0), new Formula.Input(1));

    private final Random random = new Random(72);

    @ParameterizedTest
    @EnumSource(names = {"INT8_SIGNED", "INT8_UNSIGNED", "INT8_RECTIFIED"})
    void everyReaderGetsTheBitsOfTheFloats(UnaryFunction function) {
        for (int cols : new int[] {1, 100, 256, 257, 600, 832}) {
            for (boolean odd : new boolean[] {false, true}) {
                int rows = new int[] {1, 13, 150, 300}[random.nextInt(4)];
                Matrix values = values(rows, cols, function, odd);
                Matrix floats = Samples.rubbish(rows, cols);
                RoundedRows bytes = room(rows, cols, function.quantization());
                Elementwise rounding = Elementwise.compile(new Formula.Unary(function, new Formula.Input(0)));
                rounding.apply(new Values[] {values}, new double[0], floats, 0, 0);
                rounding.apply(new Values[] {values}, new double[0], bytes, 0, 0);

                checkAnyWindow(floats, bytes);
                Rect part = new Rect(span(rows), span(cols));
                checkAnyWindow(floats.window(part), bytes.window(part));
                checkWholeSegments(floats, bytes);
                Rect last = new Rect(span(rows), new Span((cols - 1) / SEGMENT * SEGMENT, cols));
                checkWholeSegments(floats.window(last), bytes.window(last));
            }
        }
    }

    private static void checkAnyWindow(Matrix floats, RoundedRows bytes) {
        int rows = floats.rows();
        int cols = floats.cols();
        Matrix copy = Samples.rubbish(rows, cols);
        bytes.copyTo(copy);
        Samples.assertBits(copy, floats::get);

        Matrix other = Samples.normal(rows, cols, 1);
        for (Rect gates : new Rect[] {Rect.of(rows, cols), Rect.of(1, cols), Rect.of(rows, 1)}) {
            same(floats.window(gates), bytes.window(gates), in -> {
                Matrix out = Matrix.zeros(rows, cols);
                Elementwise.compile(GATE).apply(new Values[] {other, in}, new double[0], out, 0, 0);
                return out;
            });
        }
        same(floats, bytes, in -> {
            Matrix out = Matrix.zeros(1, cols);
            Folds.rows(Fold.SUM, in, out, false);
            return out;
        });
        Summation summation = Summation.inOrder(Quantization.SIGNED);
        for (boolean transposed : new boolean[] {false, true}) {
            same(floats, bytes, in -> {
                Matrix out = Matrix.zeros(transposed ? cols : rows, transposed ? cols : rows);
                Products.multiply(in, transposed, in, !transposed, out, false, summation, 0);
                return out;
            });
        }
    }

    private static void checkWholeSegments(Matrix floats, RoundedRows bytes) {
        int rows = floats.rows();
        int cols = floats.cols();
        RoundedRows received = room(rows, cols, bytes.quantization());
        RoundedRows uncoded = room(rows, cols, bytes.quantization());
        if (bytes.isSelfContained()) {
            send(bytes, MatrixCodec.Effort.TIGHT, received, floats);
            send(bytes, MatrixCodec.Effort.PLAIN, uncoded, floats);
        } else {
            received.round(floats);
            uncoded.round(floats);
        }

        Matrix weights = Samples.normal(cols, 300, 2);
        Packed right = Products.packRight(
                weights,
                false,
                false,
                Quantization.FULL,
                Samples.dirty(Products.rightBytes(cols, 300, Quantization.FULL)));
        Matrix earlier = Samples.normal(rows, 300, 3);
        Quantization left = bytes.quantization();
        for (Summation summation :
                new Summation[] {Summation.inOrder(left), Summation.inAnyOrder(left, Grid.of(cols))}) {
            Matrix expected = Matrix.zeros(rows, 300);
            earlier.copyTo(expected);
            Products.multiply(floats, false, weights, false, expected, !summation.anyOrder(), summation, 0);
            for (RoundedRows in : new RoundedRows[] {bytes, received, uncoded}) {
                Matrix out = Matrix.zeros(rows, 300);
                FinishedProducts.multiply(
                        in.operand(),
                        in.operandRows(),
                        right,
                        Span.of(300),
                        summation.anyOrder() ? null : earlier,
                        summation,
                        0,
                        (tile, sums) -> sums.copyTo(out.window(tile)));
                assertSame(out, expected);
            }
        }
    }

    @Test
    void aSegmentIsNeverWrittenOrMultipliedInPart() {
        RoundedRows part = room(4, 600, Quantization.SIGNED).window(Rect.of(4, 300));
        assertThat(part.isSelfContained()).isFalse();
        assertThatThrownBy(part::operand).hasMessageContaining("cuts a segment");
        assertThatThrownBy(() -> part.round(Matrix.zeros(4, 300))).hasMessageContaining("cut a segment");
    }

    @Test
    void aMessageThatIsCutShortIsRefused() {
        RoundedRows rows = room(4, 300, Quantization.SIGNED);
        rows.round(Samples.normal(4, 300, 4));
        MemorySegment message = Samples.dirty(MatrixCodec.maxBytes(rows));
        long length = MatrixCodec.encode(rows, MatrixCodec.Effort.PLAIN, message);
        assertThatThrownBy(() -> MatrixCodec.decodeRounded(message.asSlice(0, length - 1), rows))
                .hasMessageContaining("cut short");
    }

    private static void send(RoundedRows bytes, MatrixCodec.Effort effort, RoundedRows to, Matrix expected) {
        MemorySegment room = Samples.dirty(MatrixCodec.maxBytes(bytes));
        MemorySegment message = room.asSlice(0, MatrixCodec.encode(bytes, effort, room));
        Matrix decoded = Samples.rubbish(bytes.rows(), bytes.cols());
        MatrixCodec.decode(message, decoded);
        Samples.assertBits(decoded, expected::get);
        assertThat(MatrixCodec.decodeRounded(message, to)).isTrue();
    }

    private static void same(Matrix floats, RoundedRows bytes, Function<Values, Matrix> reader) {
        assertSame(reader.apply(bytes), reader.apply(floats));
    }

    private static void assertSame(Matrix actual, Matrix expected) {
        for (int row = 0; row < actual.rows(); row++) {
            for (int col = 0; col < actual.cols(); col++) {
                if (Float.compare(actual.get(row, col), expected.get(row, col)) != 0) {
                    assertThat((Float) actual.get(row, col))
                            .as("%d, %d", row, col)
                            .isEqualTo((Float) expected.get(row, col));
                }
            }
        }
    }

    /** Quarters, so that ties are common, in units that differ between rows. */
    private Matrix values(int rows, int cols, UnaryFunction function, boolean odd) {
        return Samples.of(
                rows,
                cols,
                (row, col) -> odd && random.nextInt(700) == 0
                        ? ODDITIES[random.nextInt(ODDITIES.length)]
                        : Math.scalb(
                                random.nextInt(4 * function.quantization().lowest(), 520) / 4f,
                                row % 5 - (odd && row % 7 == 3 ? 70 : col / SEGMENT)));
    }

    private Span span(int length) {
        int from = random.nextInt(length);
        return new Span(from, random.nextInt(from, length) + 1);
    }

    private static RoundedRows room(int rows, int cols, Quantization quantization) {
        Matrix unscaled = Samples.rubbish(rows, cols);
        return RoundedRows.in(Samples.dirty(RoundedRows.bytes(rows, cols)), rows, cols, quantization, () -> unscaled);
    }
}
