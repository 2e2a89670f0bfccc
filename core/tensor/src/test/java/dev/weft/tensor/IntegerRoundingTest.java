package dev.weft.tensor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.tensor.Formula.UnaryFunction;
import dev.weft.tensor.elementwise.Elementwise;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class IntegerRoundingTest {
    /** Values are quarters, so ties are common. Short rows share a strip, and long ones end inside a vector. */
    @ParameterizedTest
    @EnumSource(names = {"INT8_SIGNED", "INT8_UNSIGNED", "INT8_RECTIFIED"})
    void eachSegmentOfARowGoesToTheNearestMultiplesOfItsScale(UnaryFunction function) {
        Random random = new Random(1);
        for (int cols : new int[] {1, 129, 256, 257, 1031}) {
            Matrix values = Matrix.zeros(7, cols);
            for (int row = 0; row < values.rows(); row++) {
                for (int col = 0; col < cols; col++) {
                    int quarters = random.nextInt(4 * function.quantization().lowest(), 500);
                    values.set(row, col, Math.scalb(quarters / 4f, 5 * row - 7 * (col / Quantization.SEGMENT)));
                }
            }
            Matrix rounded = apply(function, values, 0);
            for (int row = 0; row < values.rows(); row++) {
                for (int col = 0; col < cols; col++) {
                    assertThat(rounded.get(row, col)).isEqualTo(expected(function, values, row, col));
                }
            }
        }
    }

    @Test
    void aSegmentWithANaNStaysAsItIsAndSparesTheNext() {
        Matrix values = Matrix.zeros(1, 300);
        values.set(0, 0, 0.3f);
        values.set(0, 1, Float.NaN);
        values.set(0, 256, 100.3f);
        Matrix rounded = apply(UnaryFunction.INT8_RECTIFIED, values, 0);
        assertThat(rounded.get(0, 0)).isEqualTo(0.3f);
        assertThat(rounded.get(0, 1)).isNaN();
        assertThat(rounded.get(0, 256)).isEqualTo(100f);
    }

    @Test
    void aCutInsideASegmentIsRefused() {
        assertThatThrownBy(() -> apply(UnaryFunction.INT8_SIGNED, Matrix.zeros(1, 8), 128))
                .isInstanceOf(IllegalArgumentException.class);
    }

    private static float expected(UnaryFunction function, Matrix values, int row, int col) {
        int first = col / Quantization.SEGMENT * Quantization.SEGMENT;
        float largest = 0;
        for (int other = first; other < Math.min(values.cols(), first + Quantization.SEGMENT); other++) {
            largest = Math.max(largest, Math.abs(values.get(row, other)));
        }
        float scale = function.quantization().scale(largest);
        float integer = (float) Math.rint(values.get(row, col) / scale);
        return scale
                * (function == UnaryFunction.INT8_RECTIFIED && values.get(row, col) > 0
                        ? Math.max(1, integer)
                        : integer);
    }

    private static Matrix apply(UnaryFunction function, Matrix values, int colOrigin) {
        Matrix out = Matrix.zeros(values.rows(), values.cols());
        Elementwise.compile(new Formula.Unary(function, new Formula.Input(0)))
                .apply(new Matrix[] {values}, new double[0], out, 0, colOrigin);
        return out;
    }
}
