package dev.weft.language;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.language.compile.ProgramCompiler;
import dev.weft.language.network.StandardNetwork;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Summation;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MixedPrecisionTest {
    private static final int ROWS = 8;
    private static final int COLS = 128;

    /** The lengths are the greatest for each number of chains and of bits, and so have the greatest errors. */
    @ParameterizedTest(name = "{0} terms")
    @CsvSource({"4096, 8, 2147483647", "8192, 8, 4096", "32768, 9, 16384"})
    void aLongSumIsOffByLessThanOnePercent(int terms, int bits, int meeting) {
        Operator.Product product = secondLayer(terms);
        assertThat(product.summation()).isEqualTo(new Summation(bits, meeting));
        Random random = new Random(terms);
        Matrix left = normal(ROWS, terms, random);
        Matrix right = normal(terms, COLS, random);

        Matrix sums = Matrix.zeros(ROWS, COLS);
        WholeOperator.of(product).compute(1, id -> id == product.left() ? left : right, sums);

        double squaredErrors = 0;
        double squaredSums = 0;
        for (int row = 0; row < ROWS; row++) {
            for (int col = 0; col < COLS; col++) {
                double exact = 0;
                for (int term = 0; term < terms; term++) {
                    exact += (double) left.get(row, term) * right.get(term, col);
                }
                squaredErrors += Math.pow(sums.get(row, col) - exact, 2);
                squaredSums += exact * exact;
            }
        }
        assertThat(Math.sqrt(squaredErrors / squaredSums)).isBetween(0.005, 0.008);
    }

    private static Operator.Product secondLayer(int inputs) {
        var options = new StandardNetwork.Options(
                StandardNetwork.Task.CLASSIFICATION,
                List.of(inputs, COLS),
                StandardNetwork.Activation.RELU,
                Optimizer.SGD,
                0,
                0,
                false);
        Program exact = ProgramCompiler.bind(
                StandardNetwork.text(options), new Signature(ROWS, 3, 2, 7, Map.of("learning_rate", 0.01)));
        return Precision.MIXED.applyTo(exact).step(1).operators().stream()
                .filter(Operator.Product.class::isInstance)
                .map(Operator.Product.class::cast)
                .filter(product -> product.shape().batched() && product.shape().cols() == COLS)
                .findFirst()
                .orElseThrow();
    }

    private static Matrix normal(int rows, int cols, Random random) {
        Matrix matrix = Matrix.zeros(rows, cols);
        for (int row = 0; row < rows; row++) {
            for (int col = 0; col < cols; col++) {
                matrix.set(row, col, (float) random.nextGaussian());
            }
        }
        return matrix;
    }
}
