package dev.weft.tensor;

import static dev.weft.tensor.Quantization.SEGMENT;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import dev.weft.tensor.product.Packed;
import dev.weft.tensor.product.PartialSums;
import dev.weft.tensor.product.Products;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Checks quantized products against their definition. */
final class IntegerProductsTest {
    private static final Grid GRID = Grid.of(8 * SEGMENT);
    static final List<Summation> SUMMATIONS = List.of(
            Summation.inOrder(Quantization.UNSIGNED),
            Summation.inOrder(Quantization.SIGNED),
            Summation.inAnyOrder(Quantization.UNSIGNED, GRID),
            Summation.inAnyOrder(Quantization.SIGNED, GRID));

    static final List<Summation> DITHERED =
            List.of(Summation.inOrder(Quantization.UNSIGNED_DITHERED), Summation.inOrder(Quantization.SIGNED_DITHERED));

    @ParameterizedTest
    @FieldSource("SUMMATIONS")
    @FieldSource("DITHERED")
    void unevenShapes(Summation summation) {
        int[][] shapes = {
            {1, 1, 1}, {3, 0, 5}, {8, 256, 64}, {17, 300, 321}, {270, 70, 19}, {5, 1300, 30}, {2, 130, 1100}
        };
        for (int[] shape : shapes) {
            check(Samples.normal(shape[0], shape[1], 1), Samples.normal(shape[1], shape[2], 2), summation);
        }
    }

    @ParameterizedTest
    @FieldSource("SUMMATIONS")
    @FieldSource("DITHERED")
    void theLargestIntegersAndTies(Summation summation) {
        float[] values = {127, -127, 63, -63, 127.5f, 63.5f, Math.nextDown(127.5f), Math.nextDown(63.5f), -0f};
        Matrix a = Samples.of(
                2 * values.length,
                2 * SEGMENT,
                (row, col) -> row % 2 == 0 || col % 50 == 0 ? values[row / 2] : col % 120 / 2f);
        check(a, Samples.transpose(a), summation);
    }

    /** The library scales the sums of whole tiles, unless they could overflow. */
    @Test
    void wholeTiles() {
        Summation summation = Summation.inOrder(Quantization.UNSIGNED);
        for (int highest : new int[] {16, 95}) {
            Matrix a = scattered(192, 1030, -70, highest, 1);
            Matrix b = Samples.transpose(scattered(SEGMENT, 1030, -3, highest, 2));
            Matrix dense = Matrix.zeros(192, SEGMENT);
            Products.multiply(a, false, b, false, dense, false, summation, 0);
            assertSame(check(a, b, summation), dense);
        }
    }

    /** The library adds a gradient's groups where they lie, but for the segments that are ragged or could overflow. */
    @Test
    void groupsAddedToAWindow() {
        Summation summation = Summation.inOrder(Quantization.UNSIGNED);
        for (int highest : new int[] {16, 51, 95}) {
            Matrix a = scattered(192, 800, -70, highest, 1);
            Matrix b = Samples.transpose(scattered(300, 800, -3, 16, 2));
            Matrix c = Samples.rubbish(192, 1040).window(Rect.of(192, 300));
            for (Span terms : List.of(new Span(0, SEGMENT), new Span(SEGMENT, 800))) {
                Matrix left = a.window(new Rect(Span.of(192), terms));
                Matrix right = b.window(new Rect(terms, Span.of(300)));
                Products.multiply(left, false, right, false, c, terms.from() > 0, summation, terms.from());
            }
            assertSame(c, PlainIntegerProduct.of(a, b, summation));
        }
    }

    /** Only weights of a megabyte are read ahead. */
    @ParameterizedTest
    @FieldSource("SUMMATIONS")
    void largeWeights(Summation summation) {
        check(Samples.normal(3, 1024, 1), Samples.normal(1024, 1024, 2), summation);
    }

    /** The weights end where a mapped file does, so a read beyond them is an error. */
    @ParameterizedTest
    @FieldSource("SUMMATIONS")
    void nothingIsReadAheadBeyondTheWeights(Summation summation, @TempDir Path folder) throws IOException {
        long page = 1 << 16;
        Matrix a = Samples.normal(64, 1024, 1);
        Packed left = Products.packLeft(
                a, false, false, summation.left(), Samples.dirty(Products.leftBytes(64, 1024, summation.left())));
        for (int cols : new int[] {1024, 1031, 1153}) {
            Matrix b = Samples.normal(1024, cols, 2);
            long bytes = Products.rightBytes(1024, cols, summation.right());
            long end = Math.ceilDiv(bytes, page) * page;
            Matrix expected = Samples.rubbish(64, cols);
            Products.multiply(a, false, b, false, expected, false, summation, 0);
            try (Arena arena = Arena.ofConfined();
                    FileChannel file = FileChannel.open(folder.resolve("w" + cols), CREATE_NEW, READ, WRITE)) {
                MemorySegment mapped = file.map(FileChannel.MapMode.READ_WRITE, 0, end + 2 * page, arena);
                file.truncate(end);
                Packed right =
                        Products.packRight(b, false, false, summation.right(), mapped.asSlice(end - bytes, bytes));
                Matrix c = Samples.rubbish(64, cols);
                Products.multiply(left, Span.of(64), right, Span.of(cols), c, false, summation, 0);
                assertSame(c, expected);
            }
        }
    }

    /** The sums of such segments do not fit in a float, and some are beyond either end of the grid. */
    @ParameterizedTest
    @FieldSource("SUMMATIONS")
    @FieldSource("DITHERED")
    void segmentsOfVeryDifferentSizes(Summation summation) {
        check(scattered(40, 1030, -35, 16, 1), Samples.transpose(scattered(21, 1030, -3, 3, 2)), summation);
        check(scattered(30, 600, -150, 60, 3), Samples.transpose(scattered(30, 600, -150, 50, 4)), summation);
    }

    @ParameterizedTest
    @FieldSource("SUMMATIONS")
    @FieldSource("DITHERED")
    void whatIsNotFiniteSpoilsItsOwnRowOrColumn(Summation summation) {
        Matrix a = Samples.normal(9, 600, 1);
        Matrix b = Samples.normal(600, 20, 2);
        float[] wild = {Float.NaN, Float.intBitsToFloat(-1), Float.NEGATIVE_INFINITY, Float.MAX_VALUE};
        for (int i = 0; i < wild.length; i++) {
            a.set(i, 190 * i, wild[i]);
            b.set(599 - 190 * i, i, wild[i]);
        }
        Matrix product = check(a, b, summation);
        for (int row = 0; row < product.rows(); row++) {
            for (int col = 0; col < product.cols(); col++) {
                assertThat(Float.isNaN(product.get(row, col))).isEqualTo(row < wild.length || col < wild.length);
            }
        }
    }

    @ParameterizedTest
    @FieldSource("SUMMATIONS")
    void stripsOfPackedOperands(Summation summation) {
        Matrix a = Samples.normal(21, 300, 1);
        Matrix b = Samples.normal(300, 450, 2);
        long leftBytes = Packed.bytesAtMost(Packed.Side.LEFT, 21, 300, summation.left());
        long rightBytes = Packed.bytesAtMost(Packed.Side.RIGHT, 450, 300, summation.right());
        Packed left = Products.packLeft(a, false, false, summation.left(), Samples.dirty(leftBytes));
        Packed right = Products.packRight(b, false, false, summation.right(), Samples.dirty(rightBytes));
        Matrix c = Samples.rubbish(21, 450);
        for (Span rows : List.of(new Span(8, 21), new Span(0, 8))) {
            for (Span cols : List.of(new Span(320, 450), new Span(64, 320), new Span(0, 64))) {
                Products.multiply(
                        left,
                        rows,
                        Products.skippingZeros(right),
                        cols,
                        c.window(new Rect(rows, cols)),
                        false,
                        summation,
                        0);
            }
        }
        assertSame(c, PlainIntegerProduct.of(a, b, summation));
    }

    @ParameterizedTest
    @FieldSource("SUMMATIONS")
    void cutsAtAnySegment(Summation summation) {
        int inner = 4 * SEGMENT + 7;
        Matrix a = scattered(12, inner, -25, 5, 1);
        Matrix b = Samples.normal(inner, 27, 2);
        Matrix expected = PlainIntegerProduct.of(a, b, summation);
        for (int cut = 2 * SEGMENT; cut < inner; cut += SEGMENT) {
            List<Span> parts = List.of(new Span(0, SEGMENT), new Span(SEGMENT, cut), new Span(cut, inner));
            Matrix c = Samples.rubbish(12, 27);
            Matrix ends = Samples.rubbish(12, 2 * 27);
            Matrix middle = Samples.rubbish(12, 2 * 27);
            for (Span terms : summation.anyOrder() ? parts.reversed() : parts) {
                Matrix left = a.window(new Rect(Span.of(12), terms));
                Matrix right = b.window(new Rect(terms, Span.of(27)));
                if (summation.anyOrder()) {
                    Matrix sums = terms.from() == SEGMENT ? middle : ends;
                    Products.multiplyPartial(
                            left, false, right, false, sums, terms.from() == 0, summation, terms.from());
                } else {
                    Products.multiply(left, false, right, false, c, terms.from() > 0, summation, terms.from());
                }
            }
            if (summation.anyOrder()) {
                PartialSums.add(ends, middle);
                PartialSums.finish(middle, c);
            }
            assertSame(c, expected);
        }
    }

    @ParameterizedTest
    @FieldSource("SUMMATIONS")
    void theErrorIsAFewPercent(Summation summation) {
        Matrix normal = Samples.normal(16, 1024, 1);
        Matrix a = Samples.of(16, 1024, (row, col) -> Math.max(summation.left().lowest(), normal.get(row, col)));
        Matrix b = Samples.normal(1024, 64, 2);
        Matrix exact = Matrix.zeros(16, 64);
        Matrix rounded = Matrix.zeros(16, 64);
        Products.multiply(a, false, b, false, exact, false);
        Products.multiply(a, false, b, false, rounded, false, summation, 0);
        double errors = 0;
        double squares = 0;
        for (int row = 0; row < 16; row++) {
            for (int col = 0; col < 64; col++) {
                errors += Math.pow(rounded.get(row, col) - exact.get(row, col), 2);
                squares += Math.pow(exact.get(row, col), 2);
            }
        }
        assertThat(Math.sqrt(errors / squares)).isLessThan(summation.anyOrder() ? 0.04 : 0.025);
    }

    /** Without a dither, each of the small values would round to zero. */
    @ParameterizedTest
    @FieldSource("DITHERED")
    void manySmallValuesCountBesideALargeOne(Summation summation) {
        for (float small : new float[] {0, 0.001f, 0.003f, 0.007f}) {
            Matrix uneven = Samples.of(1, SEGMENT, (_, term) -> term == 77 ? 1 : small);
            Matrix ones = Samples.of(1, SEGMENT, (_, _) -> 1);
            float sum = 1 + (SEGMENT - 1) * small;
            Offset<Float> twoSteps = within(small == 0 ? 0 : 2f / 32);
            assertThat(check(uneven, Samples.transpose(ones), summation).get(0, 0))
                    .isCloseTo(sum, twoSteps);
            assertThat(check(ones, Samples.transpose(uneven), summation).get(0, 0))
                    .isCloseTo(sum, twoSteps);
        }
    }

    /** With one dither for both operands, halves would round up together, and give twice their product. */
    @ParameterizedTest
    @FieldSource("DITHERED")
    void theDithersOfTwoOperandsAreUnrelated(Summation summation) {
        Matrix halves =
                Samples.of(1, SEGMENT, (_, term) -> term == 0 ? summation.left().highest() : term == 1 ? 0 : 0.5f);
        Matrix others = Samples.of(SEGMENT, 1, (term, _) -> term == 0 ? 0 : term == 1 ? 127 : 0.5f);
        assertThat(check(halves, others, summation).get(0, 0)).isCloseTo((SEGMENT - 2) / 4f, within(4f));
    }

    @Test
    void refusesCutsThatWouldChangeTheBits() {
        Matrix x = Samples.normal(8, 8, 1);
        Matrix c = Matrix.zeros(8, 8);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Products.multiply(x, false, x, false, c, true, SUMMATIONS.getFirst(), 100));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Products.multiply(x, false, x, false, c, true, SUMMATIONS.getLast(), SEGMENT));
    }

    /** Normal numbers, times a power of two that is drawn for each row and segment. */
    private static Matrix scattered(int rows, int cols, int lowestExponent, int highestExponent, long seed) {
        Random random = new Random(seed);
        int[] exponents =
                random.ints(8L * rows, lowestExponent, highestExponent).toArray();
        return Samples.of(
                rows,
                cols,
                (row, col) -> Math.scalb((float) random.nextGaussian(), exponents[8 * row + col / SEGMENT]));
    }

    private static Matrix check(Matrix a, Matrix b, Summation summation) {
        Matrix expected = PlainIntegerProduct.of(a, b, summation);
        Matrix c = Samples.rubbish(a.rows(), b.cols());
        boolean overRows = summation.left().dithers();
        if (!overRows) {
            Products.multiply(a, false, b, false, c, false, summation, 0);
            assertSame(c, expected);
        }
        c = Samples.rubbish(a.rows(), b.cols());
        Products.multiply(
                Samples.transpose(a), true, overRows ? b : Samples.transpose(b), !overRows, c, false, summation, 0);
        assertSame(c, expected);
        return c;
    }

    /** Which NaN a product yields is not specified. */
    private static void assertSame(Matrix actual, Matrix expected) {
        Samples.assertBits(
                actual,
                (row, col) -> Float.isNaN(expected.get(row, col)) && Float.isNaN(actual.get(row, col))
                        ? actual.get(row, col)
                        : expected.get(row, col));
    }
}
