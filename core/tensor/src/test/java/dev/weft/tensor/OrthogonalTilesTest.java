package dev.weft.tensor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.tensor.product.OrthogonalTiles;
import dev.weft.tensor.product.Products;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrthogonalTilesTest {
    @ParameterizedTest
    @CsvSource({"64, 64, 1", "64, 64, 1e-12", "64, 64, 1e36", "128, 128, 1", "5, 64, 1", "33, 17, 1", "1, 1, 3"})
    void singularValuesComeNearOneAndVectorsStay(int rows, int cols, double size) {
        int rank = Math.min(rows, cols);
        Matrix tile = Matrix.zeros(rows, cols);
        for (int k = 0; k < rank; k++) {
            for (int row = 0; row < rows; row++) {
                double left = size * (0.015 + Math.pow(0.5, k)) * wave(k, row, rows);
                for (int col = 0; col < cols; col++) {
                    tile.set(row, col, (float) (tile.get(row, col) + left * wave(rank - 1 - k, col, cols)));
                }
            }
        }

        OrthogonalTiles.apply(tile, 128, false, tile);

        double unexplained = IntStream.of(bits(tile))
                .mapToDouble(value -> Math.pow(Float.intBitsToFloat(value), 2))
                .sum();
        for (int k = 0; k < rank; k++) {
            double singular = 0;
            for (int row = 0; row < rows; row++) {
                for (int col = 0; col < cols; col++) {
                    singular += tile.get(row, col) * wave(k, row, rows) * wave(rank - 1 - k, col, cols);
                }
            }
            assertThat(singular).isBetween(0.7, 1.3);
            unexplained -= singular * singular;
        }
        assertThat(unexplained).isCloseTo(0, within(1e-4));
    }

    /** Momenta have a low rank, and rows and columns of very different sizes. Those could carry the iteration out of its range. */
    @ParameterizedTest
    @CsvSource({
        "128, 128, 200, 0",
        "128, 128, 40, 1",
        "128, 128, 7, 3",
        "128, 128, 2, 1",
        "128, 128, 1, 0",
        "70, 9, 9, 0"
    })
    void integersGiveNearlyTheSameDirection(int rows, int cols, int rank, double spread) {
        Random random = new Random(rank);
        double cosines = 0;
        for (int trial = 0; trial < 10; trial++) {
            Matrix in = Matrix.zeros(rows, cols);
            Products.multiply(
                    uneven(rows, rank, spread, random), false, uneven(cols, rank, spread, random), true, in, false);
            Matrix exact = Matrix.zeros(rows, cols);
            Matrix rounded = Matrix.zeros(rows, cols);
            OrthogonalTiles.apply(in, 128, false, exact);
            OrthogonalTiles.apply(in, 128, true, rounded);

            assertThat(bits(rounded)).isNotEqualTo(bits(exact));
            // Either may leave a singular value anywhere from 0.7 to 1.3.
            assertThat(Math.sqrt(dot(rounded, rounded) / dot(exact, exact))).isBetween(0.7 / 1.3, 1.3 / 0.7);
            cosines += dot(exact, rounded) / Math.sqrt(dot(exact, exact) * dot(rounded, rounded));
        }
        assertThat(cosines / 10).isGreaterThan(rank < 10 ? 0.9 : 0.985);
    }

    @ParameterizedTest
    @CsvSource({"64, false", "128, true"})
    void aTileDependsOnItselfAlone(int side, boolean integers) {
        Matrix in = random(2 * side + 22, 2 * side + 3);
        Matrix whole = Matrix.zeros(in.rows(), in.cols());
        OrthogonalTiles.apply(in, side, integers, whole);

        Rect part = new Rect(new Span(side, in.rows()), new Span(side, in.cols()));
        OrthogonalTiles.apply(in.window(part), side, integers, in.window(part));

        assertThat(bits(in.window(part))).isEqualTo(bits(whole.window(part)));
    }

    @ParameterizedTest
    @CsvSource({"2, false", "128, true"})
    void nothingStaysNothingAndAnOverflowIsNotHidden(int side, boolean integers) {
        Matrix row = Samples.of(1, 4 * side, (_, _) -> 0);
        row.set(0, side, 1e-20f);
        row.set(0, 2 * side, Float.NEGATIVE_INFINITY);
        row.set(0, 4 * side - 1, Float.NaN);

        OrthogonalTiles.apply(row, side, integers, row);

        Samples.assertBits(row, (_, col) -> col < 2 * side ? 0 : Float.NaN);
    }

    private static Matrix uneven(int rows, int cols, double spread, Random random) {
        double[] sizes = IntStream.range(0, rows)
                .mapToDouble(_ -> Math.exp(spread * random.nextGaussian()))
                .toArray();
        return Samples.of(rows, cols, (row, _) -> (float) (sizes[row] * random.nextGaussian()));
    }

    private static double dot(Matrix one, Matrix other) {
        return IntStream.range(0, one.rows() * one.cols())
                .mapToDouble(
                        at -> one.get(at / one.cols(), at % one.cols()) * other.get(at / one.cols(), at % one.cols()))
                .sum();
    }

    /** The cosine transform's basis, which is orthonormal. */
    private static double wave(int k, int at, int length) {
        return Math.sqrt((k == 0 ? 1.0 : 2.0) / length) * Math.cos(Math.PI * k * (at + 0.5) / length);
    }

    private static Matrix random(int rows, int cols) {
        Random random = new Random(1);
        Matrix matrix = Matrix.zeros(rows, cols);
        IntStream.range(0, rows * cols).forEach(at -> matrix.set(at / cols, at % cols, random.nextFloat() - 0.5f));
        return matrix;
    }

    private static int[] bits(Matrix matrix) {
        return IntStream.range(0, matrix.rows() * matrix.cols())
                .map(at -> Float.floatToRawIntBits(matrix.get(at / matrix.cols(), at % matrix.cols())))
                .toArray();
    }
}
