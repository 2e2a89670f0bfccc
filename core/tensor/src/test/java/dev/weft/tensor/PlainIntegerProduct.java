package dev.weft.tensor;

import static dev.weft.tensor.Quantization.SEGMENT;

import java.util.Arrays;
import java.util.stream.IntStream;

/** The definition of a quantized product, element by element. It shares no code with the kernels. */
final class PlainIntegerProduct {
    /** One segment of a row of the left operand, or of a column of the right one. */
    private static final class Line {
        final double[] values;
        final float norm;

        Line(Matrix matrix, int row, int term, Quantization range) {
            double[] given = IntStream.range(term, Math.min(matrix.cols(), term + SEGMENT))
                    .mapToDouble(col -> matrix.get(row, col))
                    .toArray();
            double scale = scale(Arrays.stream(given).map(Math::abs).max().orElseThrow(), range);
            values = IntStream.range(0, given.length)
                    .mapToDouble(i -> Math.rint((float) (given[i] / scale) + range.dither(i)))
                    .map(integer -> Math.clamp(integer, range.lowest(), range.highest()) * scale)
                    .toArray();
            norm = (float) Math.sqrt(times(this));
        }

        double times(Line other) {
            double sum = 0;
            for (int i = 0; i < values.length; i++) {
                sum += values[i] * other.values[i];
            }
            return sum;
        }
    }

    private PlainIntegerProduct() {}

    static Matrix of(Matrix a, Matrix b, Summation summation) {
        Matrix columns = Samples.transpose(b);
        double[][] sums = new double[a.rows()][b.cols()];
        for (int term = 0; term < a.cols(); term += SEGMENT) {
            for (int first = 0; first < b.cols(); first += SEGMENT) {
                Line[] block = new Line[Math.min(SEGMENT, b.cols() - first)];
                double squares = 0;
                for (int col = 0; col < block.length; col++) {
                    block[col] = new Line(columns, first + col, term, summation.right());
                    squares += Float.isNaN(block[col].norm) ? 0 : (double) block[col].norm * block[col].norm;
                }
                float rootMeanSquare = (float) Math.sqrt(squares / block[0].values.length / block.length);
                for (int row = 0; row < a.rows(); row++) {
                    Line left = new Line(a, row, term, summation.left());
                    for (int col = 0; col < block.length; col++) {
                        double before = sums[row][first + col];
                        double exact = left.times(block[col]);
                        sums[row][first + col] = summation.anyOrder()
                                ? before + rounded(exact, left.norm * rootMeanSquare, summation.grid())
                                : (float) (before + exact);
                    }
                }
            }
        }
        return Samples.of(a.rows(), b.cols(), (row, col) -> (float) sums[row][col]);
    }

    private static double scale(double largest, Quantization range) {
        if (!(largest < 0x1p100)) {
            return Double.NaN;
        }
        double scale = 0x1p-60;
        while (Math.rint(largest / scale) > range.highest()) {
            scale *= 2;
        }
        return scale;
    }

    private static double rounded(double sum, float typical, Grid grid) {
        double step = Math.scalb(
                1.0, Math.clamp(Math.getExponent(0.1f * typical), grid.finestExponent(), grid.limitExponent()));
        double rounded = Math.rint(sum / step) * step;
        return Math.abs(rounded) > Math.scalb(1.0, grid.limitExponent()) ? Double.NaN : rounded;
    }
}
