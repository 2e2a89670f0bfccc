package dev.weft.tensor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.tensor.product.OrthogonalTiles;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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

        OrthogonalTiles.apply(tile, 128, tile);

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

    @Test
    void aTileDependsOnItselfAlone() {
        Matrix in = random(150, 131);
        Matrix whole = Matrix.zeros(150, 131);
        OrthogonalTiles.apply(in, 64, whole);

        Rect part = new Rect(new Span(64, 150), new Span(64, 131));
        OrthogonalTiles.apply(in.window(part), 64, in.window(part));

        assertThat(bits(in.window(part))).isEqualTo(bits(whole.window(part)));
    }

    @Test
    void nothingStaysNothingAndAnOverflowIsNotHidden() {
        Matrix row = Matrix.zeros(1, 8);
        row.set(0, 2, 1e-20f);
        row.set(0, 4, Float.NEGATIVE_INFINITY);
        row.set(0, 7, Float.NaN);

        OrthogonalTiles.apply(row, 2, row);

        int nan = Float.floatToRawIntBits(Float.NaN);
        assertThat(bits(row)).containsExactly(0, 0, 0, 0, nan, nan, nan, nan);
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
