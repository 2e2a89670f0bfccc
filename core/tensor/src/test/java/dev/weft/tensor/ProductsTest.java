package dev.weft.tensor;

import static dev.weft.tensor.Samples.assertBits;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.tensor.calibration.KernelCalibration;
import dev.weft.tensor.product.Packed;
import dev.weft.tensor.product.Products;
import dev.weft.tensor.sparse.SparseProducts;
import dev.weft.tensor.sparse.SparseRows;
import dev.weft.tensor.sparse.SparseWindow;
import java.lang.foreign.ValueLayout;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ProductsTest {
    @BeforeAll
    static void warmUp() {
        assertThat(KernelCalibration.measureFlops()).isPositive();
    }

    @ParameterizedTest
    @CsvSource({
        "1,1,1",
        "7,5,3",
        "128,256,16",
        "128,16,200",
        "67,531,601",
        "277,130,97",
        "13,513,150",
        "531,1,64",
        "5,1100,1030",
        "1031,33,17",
        "3,0,2"
    })
    void equalsOneChainOfFusedMultiplyAdds(int m, int k, int n) {
        Matrix a = Samples.normal(m, k, 1);
        Matrix b = Samples.normal(k, n, 2);
        Matrix start = Samples.normal(m, n, 3);
        Matrix fresh = Samples.of(m, n, (row, col) -> chain(a, row, b, col, 0));
        Matrix continued = Samples.of(m, n, (row, col) -> chain(a, row, b, col, start.get(row, col)));
        for (int variant = 0; variant < 8; variant++) {
            boolean ta = (variant & 1) != 0;
            boolean tb = (variant & 2) != 0;
            boolean accumulate = (variant & 4) != 0;
            Matrix c = accumulate ? Samples.of(m, n, start::get) : Samples.rubbish(m, n);
            Products.multiply(ta ? Samples.transpose(a) : a, ta, tb ? Samples.transpose(b) : b, tb, c, accumulate);
            assertBits(c, (accumulate ? continued : fresh)::get);
        }
    }

    @ParameterizedTest
    @CsvSource({"1,127,1,8", "7,128,3,8", "23,129,80,9", "45,700,150,10", "13,1300,200,8", "533,260,70,12"})
    void roundsAfterEachSegmentWhereverTheSumIsCut(int m, int k, int n, int bits) {
        Matrix a = Samples.normal(m, k, 1);
        Matrix b = Samples.normal(k, n, 2);
        Matrix expected = Samples.of(m, n, (row, col) -> {
            float sum = 0;
            for (int term = 0; term < k; term++) {
                sum = Math.fma(a.get(row, term), b.get(term, col), sum);
                sum = (term + 1) % 128 == 0 ? rounded(sum, bits) : sum;
            }
            return sum;
        });

        for (int step : new int[] {k, 1, 3, 100, 128, 383, 640}) {
            Matrix c = Samples.rubbish(m, n);
            for (int from = 0; from < k; from += step) {
                Span terms = new Span(from, Math.min(k, from + step));
                Products.multiply(
                        a.window(new Rect(Span.of(m), terms)),
                        false,
                        b.window(new Rect(terms, Span.of(n))),
                        false,
                        c,
                        from > 0,
                        new Summation(bits),
                        from);
            }
            assertBits(c, expected::get);
        }
    }

    @ParameterizedTest
    @CsvSource({"1,1,128,24", "9,64,128,8", "67,531,601,24", "45,700,150,10", "533,260,300,12", "13,1300,1100,9"})
    void skippingZerosChangesNoBitWhereverTheSumIsCut(int m, int k, int n, int bits) {
        Matrix values = Samples.normal(m, k, 1);
        // Every fifth row is all zeros, and one slab is too dense to be worth skipping in.
        Matrix a = Samples.of(
                m,
                k,
                (row, col) ->
                        col / 512 == 1 || row % 5 < 4 && values.get(row, col) < -0.1 ? values.get(row, col) : -0f);
        Matrix b = Samples.normal(k, n, 2);
        Matrix dense = Matrix.zeros(m, n);
        Products.multiply(a, false, b, false, dense, false, new Summation(bits), 0);

        for (int step : new int[] {k, 3, 100, 128, 383, 640}) {
            Matrix c = Samples.rubbish(m, n);
            for (int from = 0; from < k; from += step) {
                continueSkippingZeros(a, b, new Span(from, Math.min(k, from + step)), c, new Summation(bits));
            }
            assertBits(c, dense::get);
        }
    }

    @Test
    void zeroTimesInfinityIsNotSkipped() {
        Matrix a = Matrix.zeros(8, 600);
        Matrix b = Samples.normal(600, 130, 1);
        b.set(599, 127, Float.NEGATIVE_INFINITY);
        Matrix c = Matrix.zeros(8, 130);
        continueSkippingZeros(a, b, Span.of(600), c, Summation.FLOAT32);
        assertThat(c.get(7, 127)).isNaN();
    }

    /** Proves that the other tests of skipping meet that kernel: only it can miss a NaN that is planted after the operand was checked. */
    @Test
    void zerosAreReallySkipped() {
        Packed left = Products.packLeft(Matrix.zeros(8, 64), false, Samples.dirty(Products.leftBytes(8, 64)));
        Packed right = Products.skippingZeros(
                Products.packRight(Samples.normal(64, 130, 1), false, Samples.dirty(Products.rightBytes(64, 130))));
        right.data().setAtIndex(ValueLayout.JAVA_FLOAT, 64, Float.NaN);
        Matrix c = Matrix.zeros(8, 130);
        Products.multiply(left, Span.of(8), right, Span.of(130), c, false);
        assertThat(c.get(0, 0)).isZero();
    }

    /** If this sum became -0, the zeros after it would turn it into +0 only where they are not skipped. */
    @ParameterizedTest
    @CsvSource({"128", "256"})
    void aSumThatRoundsToZeroIsPositive(int k) {
        float least = 0x1p-50f;
        float next = Math.nextUp(least);
        Matrix a = Samples.of(9, k, (_, col) -> col == 0 ? least : col == 1 ? next : 0);
        Matrix b = Samples.of(k, 150, (row, _) -> row == 0 ? Math.nextUp(next) : row == 1 ? -next : -1);
        assertThat(chain(a, 0, b, 0, 0)).isEqualTo(-0x1p-146f);
        Matrix c = Samples.rubbish(9, 150);
        continueSkippingZeros(a, b, Span.of(k), c, new Summation(8));
        assertBits(c, (_, _) -> 0);

        var firstRow = new SparseRows(new int[] {0, 2}, new long[] {0, 1}, new float[] {least, next});
        Matrix ofSparse = Samples.rubbish(1, 150);
        SparseProducts.multiply(
                new SparseWindow(firstRow, Rect.of(1, k)), false, b, ofSparse, false, new Summation(8), 0);
        assertBits(ofSparse, (_, _) -> 0);
    }

    private static void continueSkippingZeros(Matrix a, Matrix b, Span terms, Matrix c, Summation summation) {
        Span rows = Span.of(c.rows());
        Span cols = Span.of(c.cols());
        Packed left = Products.packLeft(
                a.window(new Rect(rows, terms)), false, Samples.dirty(Products.leftBytes(c.rows(), terms.length())));
        Packed right = Products.packRight(
                b.window(new Rect(terms, cols)), false, Samples.dirty(Products.rightBytes(terms.length(), c.cols())));
        Products.multiply(
                left, rows, Products.skippingZeros(right), cols, c, terms.from() > 0, summation, terms.from());
    }

    @ParameterizedTest
    @CsvSource({"1,129,1,8", "7,256,3,8", "45,700,150,10", "13,1300,200,9"})
    void aDescendingChainIsRoundedAtTheSamePointsWhereverItIsCut(int m, int k, int n, int bits) {
        int meeting = 128;
        Matrix a = Samples.normal(m, k, 1);
        Matrix b = Samples.normal(k, n, 2);
        Matrix expected = Samples.of(m, n, (row, col) -> {
            float sum = 0;
            for (int term = k - 1; term >= meeting; term--) {
                sum = Math.fma(a.get(row, term), b.get(term, col), sum);
                sum = term % 128 == 0 ? rounded(sum, bits) : sum;
            }
            return sum;
        });

        for (int step : new int[] {k, 3, 128, 383}) {
            for (int variant = 0; variant < 4; variant++) {
                boolean ta = (variant & 1) != 0;
                boolean tb = (variant & 2) != 0;
                Matrix c = Samples.rubbish(m, n);
                for (int to = k; to > meeting; to -= step) {
                    Span terms = new Span(Math.max(meeting, to - step), to);
                    Matrix left = a.window(new Rect(Span.of(m), terms));
                    Matrix right = b.window(new Rect(terms, Span.of(n)));
                    Products.multiply(
                            ta ? Samples.transpose(left) : left,
                            ta,
                            tb ? Samples.transpose(right) : right,
                            tb,
                            c,
                            to < k,
                            new Summation(bits, meeting),
                            terms.from());
                }
                assertBits(c, expected::get);
            }
        }
    }

    @Test
    void partsOfPackedOperandsGiveTheSameBits() {
        Matrix a = Samples.normal(45, 1300, 1);
        Matrix b = Samples.normal(1300, 300, 2);
        Packed left = Products.packLeft(a, false, Samples.dirty(Products.leftBytes(45, 1300)));
        Packed right = Products.packRight(b, false, Samples.dirty(Products.rightBytes(1300, 300)));
        Matrix c = Samples.rubbish(45, 300);
        for (int row = 0; row < 45; row += Products.ROW_ALIGN) {
            for (int col = 0; col < 300; col += Products.COL_ALIGN) {
                Span rows = new Span(row, Math.min(45, row + Products.ROW_ALIGN));
                Span cols = new Span(col, Math.min(300, col + Products.COL_ALIGN));
                Products.multiply(left, rows, right, cols, c.window(new Rect(rows, cols)), false);
            }
        }
        assertBits(c, (row, col) -> chain(a, row, b, col, 0));
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void tinyValuesCountAsZeroAndNaNSpreads(boolean transpose) {
        Matrix tiny = Samples.of(37, 37, (_, _) -> Math.nextDown(0x1p-50f));
        Matrix least = Samples.of(37, 37, (_, _) -> 0x1p-50f);
        Matrix c = Samples.rubbish(37, 37);
        Products.multiply(tiny, transpose, least, transpose, c, false);
        assertBits(c, (_, _) -> 0);
        Products.multiply(least, transpose, tiny, transpose, c, false);
        assertBits(c, (_, _) -> 0);
        Products.multiply(least, transpose, least, transpose, c, false);
        assertBits(c, (_, _) -> 37 * 0x1p-100f);
        least.set(2, 2, Float.NaN);
        Products.multiply(tiny, transpose, least, transpose, c, false);
        assertThat(c.get(30, 2)).isNaN();
    }

    @Test
    void refusesMemoryThatIsTooSmall() {
        Matrix a = Samples.normal(8, 8, 1);
        Matrix overlong = new Matrix(a.data(), 80, 8, 8);
        assertThatThrownBy(() -> Products.packRight(a, false, Samples.dirty(64)))
                .isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> Products.multiply(Samples.normal(80, 8, 1), false, a, false, overlong, false))
                .isInstanceOf(IndexOutOfBoundsException.class);
    }

    private static float rounded(float sum, int bits) {
        double unit = Math.scalb(1.0, Math.getExponent(sum) + 1 - bits);
        return (float) Math.copySign(Math.floor(Math.abs(sum) / unit + 0.5) * unit, sum);
    }

    private static float chain(Matrix a, int row, Matrix b, int col, float sum) {
        for (int k = 0; k < a.cols(); k++) {
            sum = Math.fma(a.get(row, k), b.get(k, col), sum);
        }
        return sum;
    }
}
