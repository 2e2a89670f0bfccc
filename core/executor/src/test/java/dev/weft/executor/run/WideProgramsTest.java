package dev.weft.executor.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.weft.language.Interpreter;
import dev.weft.language.Operator;
import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.language.Slot;
import dev.weft.planner.Planner;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.tensor.Matrix;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random networks that are wide enough for every precision to round, and for the planner to cut their layers. */
final class WideProgramsTest {
    private static final int BATCH = 64;
    private static final int FEATURES = 20;
    private static final int CLASSES = 3;

    /** In these, Z is a layer's sums, H its input, and S a family of three such sums. */
    private static final List<String> LAYERS = List.of(
            "relu(Z)",
            "gelu(Z)",
            "tanh(relu(Z))",
            "dropout(relu(Z), 0.1, 1)",
            "H + relu(Z)",
            "layer_norm(relu(Z))",
            "maximum(Z, H)",
            "maximum(relu(Z), 0.1 * Z)",
            "SELECT r, c, max(m) FROM S[1...3] GROUP BY r, c",
            "SELECT r, c, max(tanh(m)) FROM S[1...3] GROUP BY r, c",
            "tanh(Z) * row_maxima(tanh(Z))",
            "concat(columns(relu(Z), 1, 100), columns(tanh(Z), 101, 200))",
            "relu(matmul(H, stop_gradient(W)) + Z)");

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("executor.seeds", 12));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void areLaidOutOnOneToEightNodes(int seed) {
        for (Precision precision : Precision.values()) {
            Program program = precision.applyTo(bind(seed));
            IntStream.rangeClosed(1, 8)
                    .forEach(nodes -> assertThatCode(() -> Planner.plan(
                                    program,
                                    Geometry.parse("nodes = " + nodes),
                                    Collections.nCopies(nodes, new Machine(1e11, 1, 1L << 30)),
                                    LinkCosts.LOOPBACK))
                            .as("%s on %d nodes:%n%s", precision, nodes, text(seed))
                            .doesNotThrowAnyException());
        }
    }

    /** Rounding adds noise, and more at kinks. But little of that lies along the exact gradient, of which none may be lost. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void haveTheGradientsOfFloat32InEveryPrecision(int seed) {
        Program exact = bind(seed);
        Map<Slot, Matrix> weights =
                Interpreter.run(exact.step(0), 0, _ -> null, _ -> null).state();
        Random random = new Random(seed);
        Matrix features = Matrix.zeros(BATCH, FEATURES);
        Matrix labels = Matrix.zeros(BATCH, CLASSES);
        for (int row = 0; row < BATCH; row++) {
            labels.set(row, row % CLASSES, 1);
            for (int col = 0; col < FEATURES; col++) {
                features.set(row, col, (float) random.nextGaussian());
            }
        }
        var interpreter =
                new Interpreter(weights::get, part -> part == Operator.BatchPart.FEATURES ? features : labels);
        Map<Slot, Matrix> expected = interpreter.run(exact.step(1), 1).state();
        for (Precision precision : List.of(Precision.MIXED, Precision.INT8)) {
            interpreter.run(precision.applyTo(exact).step(1), 1).state().forEach((slot, gradient) -> {
                double length = dot(expected.get(slot), expected.get(slot));
                assertThat(List.of(
                                dot(gradient, expected.get(slot)) / length,
                                Math.sqrt(dot(gradient, gradient) / length)))
                        .as("%s in %s:%n%s", slot, precision, text(seed))
                        .allMatch(share -> Math.abs(share - 1) < 0.15);
            });
        }
    }

    private static Program bind(int seed) {
        return ExecutorTest.bind(text(seed), BATCH, FEATURES, CLASSES);
    }

    /** Each version after the first holds the gradient of the one before. */
    private static String text(int seed) {
        Random random = new Random(seed * 86_028_121L);
        List<String> tables = new ArrayList<>();
        String first = parameter(tables, "feature_width", 300, 0.2);
        tables.add("h0[i:1...] AS (relu(matmul(features[i], %s)))".formatted(first));
        int layers = random.nextInt(2, 4);
        String penalty = random.nextInt(4) == 0 ? " + mean(col_maxima(h0[i]))" : "";
        for (int layer = 1; layer <= layers; layer++) {
            String body = LAYERS.get(random.nextInt(LAYERS.size()));
            String input = "h%d[i]".formatted(layer - 1);
            String weights = "";
            for (int sums = 1; sums <= (body.contains("S[") ? 3 : 1); sums++) {
                weights = parameter(tables, "300", 300, 0.06);
                tables.add("s%d[i:1...][%d] AS (matmul(%s, %s))".formatted(layer, sums, input, weights));
            }
            tables.add("h%d[i:1...] AS (%s)"
                    .formatted(
                            layer,
                            body.replace("Z", "S[1]")
                                    .replace("S[", "s%d[i][".formatted(layer))
                                    .replace("H", input)
                                    .replace("W", weights)));
        }
        tables.add("cost[i:1...] AS (mean(cross_entropy(matmul(h%d[i], %s), labels[i]))%s)"
                .formatted(layers, parameter(tables, "300", CLASSES, 0.05), penalty));
        return String.join(",\n", tables) + " LOSS cost[i]";
    }

    private static String parameter(List<String> tables, String rows, int cols, double scale) {
        int number = tables.size() + 1;
        tables.add("w%d[0] AS (random_blocks(%s, %d, stream => %d, scale => %s))"
                .formatted(number, rows, cols, number, scale));
        tables.add("w%1$d[i:1...] AS (GRADIENT(cost[i], w%1$d[i-1]))".formatted(number));
        return "w%d[i-1]".formatted(number);
    }

    private static double dot(Matrix one, Matrix other) {
        double sum = 0;
        for (int row = 0; row < one.rows(); row++) {
            for (int col = 0; col < one.cols(); col++) {
                sum += (double) one.get(row, col) * other.get(row, col);
            }
        }
        return sum;
    }
}
