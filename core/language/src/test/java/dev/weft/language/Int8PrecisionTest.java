package dev.weft.language;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.language.compile.ProgramCompiler;
import dev.weft.tensor.Grid;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import dev.weft.tensor.product.Products;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class Int8PrecisionTest {
    private static final int ROWS = 300;
    private static final int FEATURES = 130;
    private static final int CLASSES = 200;

    /** Each iteration takes the gradient itself off the weights. */
    private static final String NETWORK = """
            w[0][l:1...3] AS (random_blocks(ARRAY[feature_width, %1$d, 300][l], ARRAY[%1$d, 300, label_width][l],
                                            stream => l, scale => sqrt(1e0 / ARRAY[feature_width, %1$d, 300][l]))),
            a[i:1...][0] AS (features[i]),
            z[i:1...][l:1...3] AS (matmul(a[i][l-1], w[i-1][l])),
            a[i:1...][l:1...2] AS (%2$s),
            cost[i:1...] AS (mean(cross_entropy(z[i][3], labels[i]))),
            g[i:1...][l:1...3] AS (GRADIENT(cost[i], w[i-1][l])),
            w[i:1...][l:1...3] AS (w[i-1][l] - g[i][l])
            LOSS cost[i] PREDICT z[i][3]""";

    private static final Signature SIGNATURE = new Signature(ROWS, FEATURES, CLASSES, 7, Map.of());

    @Test
    void thePrintedProgramSaysHowEachTableIsRounded() {
        assertThat(notes(NETWORK.formatted(4200, "relu(z[i][l])"), SIGNATURE)).endsWith("""
                   A product whose sums are rounded to 8 bits after every 128 terms
                       z[1] d_a_2
                   Rounded to 0...127, and to at least 1 if above zero
                       a[1] a[2]
                   A product of 0...127 by -127...127, whose segments are rounded to a grid and added exactly
                       z[2]
                   A product of 0...127 by -127...127, whose segments are added in order, in float32
                       z[3]
                   Rounded to bfloat16
                       d_z_3 d_z_1
                   Rounded to -63...63
                       d_z_2
                   A product of -63...63 by -127...127, whose segments are added in order, in float32
                       d_a_1
                   A product of -63...63 by -127...127, both dithered, whose segments are added in order, in float32
                       g[1]
                   A product of 0...127 by -127...127, both dithered, whose segments are added in order, in float32
                       g[2]
                */""");
    }

    @Test
    void aSlopeSeesMoreDigitsThanTheProductsDo() {
        assertThat(notes(NETWORK.formatted(300, "tanh(z[i][l])"), SIGNATURE))
                .containsPattern("For products and sums over the batch only: Rounded to -63...63\\s+a\\[1] a\\[2]");
    }

    @Test
    void dropoutKeepsAValueRectifiedAndNeedsNoCopy() {
        assertThat(notes(NETWORK.formatted(300, "dropout(relu(z[i][l]), 0.1, l)"), SIGNATURE))
                .contains("at least 1 if above zero")
                .doesNotContain("only:");
    }

    @Test
    void onlyTheLargestTilesOfAnUpdateAreOrthogonalisedInIntegers() {
        String network = NETWORK.formatted(300, "relu(z[i][l])");
        String update = network.replace("- g[i][l]", "- orthogonalize(g[i][l], 128)");
        String forward = network.replace("l-1], w[i-1][l])", "l-1], w[i-1][l] + orthogonalize(w[0][l], 128))");

        assertThat(notes(update, SIGNATURE)).contains("Orthogonalised with products of 8-bit integers");
        assertThat(notes(update.replace("128", "64"), SIGNATURE)).doesNotContain("Orthogonalised");
        assertThat(Precision.INT8
                        .applyTo(ProgramCompiler.bind(forward, SIGNATURE))
                        .step(1)
                        .operators())
                .filteredOn(Operator.Orthogonalize.class::isInstance)
                .isNotEmpty()
                .noneMatch(operator -> ((Operator.Orthogonalize) operator).integers());
    }

    @Test
    void sparseFeaturesAreNeverRounded() {
        var sparse = new Signature(ROWS, FEATURES, CLASSES, 7, Map.of(), new ExtraInputs(List.of(), List.of(), 6));
        assertThat(notes(NETWORK.formatted(300, "relu(z[i][l])"), sparse))
                .contains("g[2]")
                .doesNotContain("g[1]");
    }

    @ParameterizedTest
    @CsvSource({"512, 512, true", "511, 4000, false", "4000, 511, false"})
    void aLayerIsWideIfBothOfItsSidesAre(int inputs, int outputs, boolean wide) {
        String text = NETWORK.replace("300", String.valueOf(outputs)).formatted(inputs, "relu(z[i][l])");
        assertThat(IntegerProducts.hasWideLayer(ProgramCompiler.bind(text, SIGNATURE)))
                .isEqualTo(wide);
    }

    /** Rounding moves some sums across zero, where the slope of relu jumps. So its gradients differ more. */
    @ParameterizedTest
    @CsvSource({"300, relu, 0.2", "300, gelu, 0.06", "300, tanh, 0.06", "4200, tanh, 0.08"})
    void gradientsAreCloseToThoseOfFloat32(int width, String activation, double errorMax) {
        Program exact = ProgramCompiler.bind(NETWORK.formatted(width, activation + "(z[i][l])"), SIGNATURE);
        Map<Slot, Matrix> before = initialState(exact);
        Matrix features = normal(ROWS, FEATURES, 1);
        Matrix labels = Matrix.zeros(ROWS, CLASSES);
        for (int row = 0; row < ROWS; row++) {
            labels.set(row, row % CLASSES, 1);
        }
        var interpreter = new Interpreter(before::get, part -> part == Operator.BatchPart.FEATURES ? features : labels);
        Map<Slot, Matrix> expected = interpreter.run(exact.step(1), 1).state();
        Map<Slot, Matrix> actual =
                interpreter.run(Precision.INT8.applyTo(exact).step(1), 1).state();

        assertThat(before.keySet())
                .hasSize(3)
                .allSatisfy(slot -> assertThat(distance(actual.get(slot), expected.get(slot))
                                / distance(before.get(slot), expected.get(slot)))
                        .isBetween(0.002, errorMax));
    }

    @Test
    void aFixedGridKeepsItsRoomInALargeBatch() {
        assertThat(gridsOf(4096, true)).isEqualTo(gridsOf(128, false)).isNotEqualTo(gridsOf(4096, false));
    }

    private static List<Grid> gridsOf(int rows, boolean fixed) {
        Program program = ProgramCompiler.bind(
                NETWORK.replace("300", "4200").formatted(128, "relu(z[i][l])"),
                new Signature(rows, FEATURES, CLASSES, 7, Map.of()));
        return Precision.INT8.applyTo(program, fixed).step(1).operators().stream()
                .flatMap(operator -> operator instanceof Operator.Product product
                        ? Stream.of(product.summation().grid())
                        : Stream.empty())
                .toList();
    }

    /** The sizes are those of the main job, for a row to which a rare label was given one chance in 20,000. */
    @Test
    void theGridKeepsTheSmallErrorsOfALargeBatch() {
        int rows = 8192;
        int width = 24_482;
        Program program = ProgramCompiler.bind(
                NETWORK.replace("300", String.valueOf(width)).formatted(128, "relu(z[i][l])"),
                new Signature(rows, FEATURES, CLASSES, 7, Map.of()));
        Summation backward = Precision.INT8.applyTo(program).step(1).operators().stream()
                .flatMap(operator -> operator instanceof Operator.Product product && product.transposeRight()
                        ? Stream.of(product.summation())
                        : Stream.empty())
                .filter(Summation::anyOrder)
                .findFirst()
                .orElseThrow();
        Matrix errors = normal(1, width, 5e-5 / rows * Math.sqrt(128) / width);
        Matrix weights = normal(width, 16, Math.sqrt(2.0 / width));
        Matrix exact = Matrix.zeros(1, 16);
        Matrix rounded = Matrix.zeros(1, 16);
        Products.multiply(errors, false, weights, false, exact, false);
        Products.multiply(errors, false, weights, false, rounded, false, backward, 0);

        assertThat(distance(rounded, exact) / distance(Matrix.zeros(1, 16), exact))
                .isLessThan(0.1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"relu", "gelu"})
    void aPredictionDependsOnItsRowAlone(String activation) {
        Program program = Precision.INT8.applyTo(
                ProgramCompiler.bind(NETWORK.formatted(530, activation + "(z[i][l])"), SIGNATURE));
        Map<Slot, Matrix> weights = initialState(program);
        Matrix features = normal(ROWS, FEATURES, 1);
        features.set(4, 0, 1e20f);
        features.set(6, 0, Float.NaN);
        Span row = new Span(5, 6);

        Matrix together = Interpreter.run(program.scoring(0, ROWS).orElseThrow(), 1, weights::get, _ -> features)
                .result()
                .orElseThrow();
        Matrix alone = Interpreter.run(
                        program.scoring(0, 1).orElseThrow(),
                        1,
                        weights::get,
                        _ -> features.window(new Rect(row, Span.of(FEATURES))))
                .result()
                .orElseThrow();
        assertThat(distance(alone, together.window(new Rect(row, Span.of(CLASSES)))))
                .isZero();
    }

    private static String notes(String text, Signature signature) {
        return ProgramCompiler.roundingNotes(
                ProgramCompiler.derived(text, signature, ProgramCompiler.PLAIN_DESCENT), signature);
    }

    private static Map<Slot, Matrix> initialState(Program program) {
        return Interpreter.run(program.step(0), 0, _ -> null, _ -> null).state();
    }

    private static double distance(Matrix one, Matrix other) {
        double squares = 0;
        for (int row = 0; row < one.rows(); row++) {
            for (int col = 0; col < one.cols(); col++) {
                squares += Math.pow(one.get(row, col) - other.get(row, col), 2);
            }
        }
        return Math.sqrt(squares);
    }

    private static Matrix normal(int rows, int cols, double deviation) {
        Random random = new Random(1);
        Matrix matrix = Matrix.zeros(rows, cols);
        for (int row = 0; row < rows; row++) {
            for (int col = 0; col < cols; col++) {
                matrix.set(row, col, (float) (deviation * random.nextGaussian()));
            }
        }
        return matrix;
    }
}
