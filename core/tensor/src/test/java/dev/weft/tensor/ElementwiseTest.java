package dev.weft.tensor;

import static dev.weft.tensor.Samples.assertBits;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.tensor.Formula.Binary;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.Distribution;
import dev.weft.tensor.Formula.Input;
import dev.weft.tensor.Formula.Unary;
import dev.weft.tensor.Formula.UnaryFunction;
import dev.weft.tensor.elementwise.Elementwise;
import dev.weft.tensor.raw.HashCounters;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

final class ElementwiseTest {
    private static final float[] SPECIAL = {
        0f,
        -0f,
        1,
        -1,
        0.3f,
        1e-30f,
        -1e-20f,
        Float.MIN_NORMAL,
        -1.5f * Float.MIN_NORMAL,
        3e38f,
        -3e38f,
        88.72283f,
        88.72284f,
        -87.3f,
        -87.4f,
        Float.POSITIVE_INFINITY,
        Float.NEGATIVE_INFINITY,
        Float.NaN,
        Float.intBitsToFloat(0xffc12345)
    };

    @ParameterizedTest
    @EnumSource
    void binaryFunctionsEqualTheirScalarTwins(BinaryFunction function) {
        int n = SPECIAL.length;
        Matrix column = Samples.of(n, 1, (row, _) -> SPECIAL[row]);
        Matrix line = Samples.of(1, n, (_, col) -> SPECIAL[col]);
        Matrix out = apply(new Binary(function, new Input(0), new Input(1)), n, n, column, line);
        assertBits(out, (row, col) -> canonical(twin(function, SPECIAL[row], SPECIAL[col])));
    }

    @ParameterizedTest
    @CsvSource({
        "NEGATE,0",
        "ABS,0",
        "SIGN,0",
        "SQRT,0",
        "RELU,0",
        "STEP,0",
        "EXP,1",
        "LN,1",
        "SIGMOID,2",
        "BFLOAT16,0",
        "TANH,2",
        "GELU,8",
        "GELU_SLOPE,8"
    })
    void unaryFunctionsAreAccurate(UnaryFunction function, int ulps) {
        Random random = new Random(1);
        Matrix in = Samples.of(
                40,
                1001,
                (row, col) -> row == 0
                        ? SPECIAL[col % SPECIAL.length]
                        : (float) Math.scalb(random.nextGaussian(), row % 13 - 7));
        Matrix out = apply(new Unary(function, new Input(0)), 40, 1001, in);
        for (int row = 0; row < in.rows(); row++) {
            for (int col = 0; col < in.cols(); col++) {
                float x = in.get(row, col);
                float expected = canonical((float) exact(function, x));
                // The slope crosses zero, so its error is relative to its terms. GELU flushes a factor first.
                float scale = function == UnaryFunction.GELU_SLOPE && x > -2 && x < 0 ? 0.25f : expected;
                float tolerance = ulps * Math.max(Math.ulp(scale), Math.abs(expected) < 1e-36 ? 1e-37f : 0);
                if (Float.floatToRawIntBits(out.get(row, col)) != Float.floatToRawIntBits(expected)) {
                    assertThat(ulps > 0 && Float.isFinite(expected))
                            .as("exact at %s", x)
                            .isTrue();
                    assertThat(Math.abs(out.get(row, col) - expected))
                            .as("error at %s", x)
                            .isLessThanOrEqualTo(tolerance);
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1,1", "3,16", "5,1024", "4,1100"})
    void worksInPlaceWithParametersAndConstants(int rows, int cols) {
        Matrix weights = Samples.normal(rows, cols, 1);
        Matrix before = Samples.normal(rows, cols, 1);
        Matrix gradient = Samples.normal(rows, cols, 2);
        Formula step = new Binary(BinaryFunction.MULTIPLY, new Formula.Parameter(1), new Input(1));
        Formula decayed = new Binary(BinaryFunction.MULTIPLY, new Input(0), new Formula.Constant(0.99f));
        Elementwise.compile(new Binary(BinaryFunction.SUBTRACT, decayed, step))
                .apply(new Matrix[] {weights, gradient}, new double[] {0, 0.01}, weights, 0, 0);
        assertBits(weights, (row, col) -> before.get(row, col) * 0.99f - 0.01f * gradient.get(row, col));
    }

    /** Short rows share a strip, whether or not they lie next to each other in memory. */
    @ParameterizedTest
    @CsvSource({"700,1", "301,3", "70,16", "19,64", "11,100", "5,256", "1,7"})
    void shortRowsGiveWhatLongOnesGive(int rows, int cols) {
        Formula repeated = new Binary(BinaryFunction.MULTIPLY, new Input(1), new Input(2));
        Formula noisy = new Binary(BinaryFunction.ADD, new Input(0), new Formula.Random(Distribution.NORMAL, 0));
        Formula number = new Binary(BinaryFunction.ADD, repeated, new Input(3));
        Elementwise formula = Elementwise.compile(new Binary(BinaryFunction.SUBTRACT, noisy, number));
        Matrix[] wide = {
            Samples.normal(rows, 600, 1), Samples.normal(1, 600, 2), Samples.normal(rows, 1, 3), Samples.normal(1, 1, 4)
        };
        Matrix expected = Matrix.zeros(rows, 600);
        formula.apply(wide, new double[] {7}, expected, 5, 9);
        for (int stride : new int[] {cols, cols + 5}) {
            Matrix[] narrow = Arrays.stream(wide)
                    .map(input -> withStride(input, Math.min(cols, input.cols()), stride - cols))
                    .toArray(Matrix[]::new);
            formula.apply(narrow, new double[] {7}, narrow[0], 5, 9);
            assertBits(Samples.of(rows, cols, narrow[0]::get), expected::get);
        }
    }

    private static Matrix withStride(Matrix source, int cols, int padding) {
        Matrix room = Matrix.zeros(1, source.rows() * (cols + padding));
        Matrix copy = new Matrix(room.data(), source.rows(), cols, cols + padding);
        source.window(Rect.of(source.rows(), cols)).copyTo(copy);
        return copy;
    }

    @Test
    void evaluatesASharedNodeOnce() {
        Formula formula = new Input(0);
        for (int i = 0; i < 100; i++) {
            formula = new Binary(BinaryFunction.ADD, formula, formula);
        }
        assertBits(apply(formula, 1, 1, Samples.of(1, 1, (_, _) -> 1)), (_, _) -> 0x1p100f);
    }

    @ParameterizedTest
    @EnumSource
    void randomNumbersDependOnlyOnKeyAndPosition(Distribution distribution) {
        Matrix whole = random(distribution, 7, 20, 700, 2_000_000_000, 1_000_000);
        Matrix part = random(distribution, 7, 9, 601, 2_000_000_003, 1_000_037);
        assertBits(part, (row, col) -> whole.get(row + 3, col + 37));
        if (distribution == Distribution.UNIFORM) {
            assertBits(
                    whole,
                    (row, col) -> (SplitMix.mix(HashCounters.counter(7, 2_000_000_000 + row, 1_000_000 + col)) >>> 40)
                            * 0x1p-24f);
        }
    }

    @Test
    void normalNumbersHaveTheRightMomentsAndNoCorrelation() {
        int side = 700;
        Matrix x = random(Distribution.NORMAL, 1, side + 1, side + 1, 0, 0);
        Matrix nextKey = random(Distribution.NORMAL, 2, side, side, 0, 0);
        double error = 4.0 / side;
        assertThat(mean(side, x::get)).isCloseTo(0, within(error));
        assertThat(mean(side, (r, c) -> x.get(r, c) * x.get(r, c))).isCloseTo(1, within(1.5 * error));
        assertThat(mean(side, (r, c) -> (float) Math.pow(x.get(r, c), 4))).isCloseTo(3, within(10 * error));
        assertThat(mean(side, (r, c) -> x.get(r, c) < -2 ? 1 : 0)).isCloseTo(0.02275, within(0.15 * error));
        assertThat(mean(side, (r, c) -> x.get(r, c) * x.get(r, c + 1))).isCloseTo(0, within(error));
        assertThat(mean(side, (r, c) -> x.get(r, c) * x.get(r + 1, c))).isCloseTo(0, within(error));
        assertThat(mean(side, (r, c) -> x.get(r, c) * nextKey.get(r, c))).isCloseTo(0, within(error));
    }

    private static double mean(int side, Samples.Values values) {
        double sum = 0;
        for (int i = 0; i < side * side; i++) {
            sum += values.at(i / side, i % side);
        }
        return sum / side / side;
    }

    private static Matrix random(Distribution distribution, long key, int rows, int cols, int top, int left) {
        Matrix out = Samples.rubbish(rows, cols);
        Elementwise.compile(new Formula.Random(distribution, 0))
                .apply(new Matrix[0], new double[] {key}, out, top, left);
        return out;
    }

    private static Matrix apply(Formula formula, int rows, int cols, Matrix... inputs) {
        Matrix out = Samples.rubbish(rows, cols);
        Elementwise.compile(formula).apply(inputs, new double[0], out, 0, 0);
        return out;
    }

    private static float twin(BinaryFunction function, float x, float y) {
        return switch (function) {
            case ADD -> flush(x + y);
            case SUBTRACT -> flush(x - y);
            case MULTIPLY -> flush(x * y);
            case DIVIDE -> flush(x / y);
            case MAX -> Math.max(x, y);
            case MIN -> Math.min(x, y);
            case GATE -> y > 0 ? x : 0;
        };
    }

    private static double exact(UnaryFunction function, double x) {
        double finite = Math.max(-40, x);
        return switch (function) {
            case NEGATE -> -x;
            case ABS -> Math.abs(x);
            case SIGN -> Math.signum(x) + 0.0;
            case SQRT -> Math.sqrt(x) + 0.0;
            case EXP -> StrictMath.exp(x);
            case LN -> StrictMath.log(x);
            case RELU -> Math.max(x, 0);
            case STEP -> x > 0 ? 1 : 0;
            case SIGMOID -> 1 / (1 + StrictMath.exp(-x));
            case TANH -> StrictMath.tanh(x);
            case INT8_SIGNED, INT8_UNSIGNED, INT8_RECTIFIED -> throw new AssertionError("it needs the whole segment");
            case BFLOAT16 ->
                Math.abs(x) < Float.MIN_NORMAL
                        ? x
                        : Math.scalb(Math.rint(Math.scalb(x, 7 - Math.getExponent(x))), Math.getExponent(x) - 7);
            case GELU -> finite * cumulative(finite);
            case GELU_SLOPE -> cumulative(finite) + Math.min(40, finite) * density(finite);
        };
    }

    private static double density(double x) {
        return Math.exp(-x * x / 2) / Math.sqrt(2 * Math.PI);
    }

    /**
     * The normal distribution's function, by the Taylor series near zero, and by Laplace's continued fraction in the
     * tails.
     */
    private static double cumulative(double x) {
        double a = Math.abs(x);
        double value = 0;
        for (int n = 80; n > 0; n--) {
            value = a < 3 ? (1 + value) * a * a / (2 * n + 1) : n / (a + value);
        }
        double tail = a < 3 ? 0.5 - density(a) * a * (1 + value) : density(a) / (a + value);
        return x > 0 ? 1 - tail : tail;
    }

    private static float flush(float x) {
        return Math.abs(x) < Float.MIN_NORMAL ? 0 : x;
    }

    private static float canonical(float x) {
        return Float.isNaN(x) ? Float.NaN : x;
    }
}
