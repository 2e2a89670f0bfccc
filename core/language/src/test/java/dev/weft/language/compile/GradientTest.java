package dev.weft.language.compile;

import static dev.weft.language.compile.Float64Interpreter.KEYS;
import static dev.weft.language.compile.RandomForwardPass.BATCH;
import static dev.weft.language.compile.RandomForwardPass.FEATURES;
import static dev.weft.language.compile.RandomForwardPass.LABELS;
import static dev.weft.language.compile.RandomForwardPass.SPARSE_INPUTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.language.ExtraInputs;
import dev.weft.language.KeyedTable;
import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GradientTest {
    private static final int PROGRAMS = Integer.getInteger("gradient.programs", 300);
    private static final Signature SIGNATURE = new Signature(BATCH, FEATURES, LABELS, 7, Map.of("learning_rate", 0.5));
    private static final Signature SPARSE_SIGNATURE = new Signature(
            BATCH,
            FEATURES,
            LABELS,
            7,
            Map.of(),
            new ExtraInputs(
                    Collections.nCopies(SPARSE_INPUTS, new ExtraInputs.Keys(Optional.empty(), KEYS)), List.of()));
    private static final double NUDGE = 1e-7;

    /**
     * The slopes on the two sides of a point differ only at a kink, as where relu gives 0 to abs. Such elements are counted,
     * and must be rare.
     */
    @ParameterizedTest(name = "with sparse inputs: {0}")
    @ValueSource(booleans = {false, true})
    void theGradientsOfRandomProgramsMatchFiniteDifferencesInFloat64(boolean sparse) {
        int elements = 0;
        int kinks = 0;
        for (int seed = 0; seed < (sparse ? PROGRAMS / 3 : PROGRAMS); seed++) {
            boolean secondOrder = seed % 4 == 3;
            String text = sparse
                    ? RandomForwardPass.withSparseInputs(seed, secondOrder)
                    : RandomForwardPass.text(seed, secondOrder);
            Program program = ProgramCompiler.bind(text, sparse ? SPARSE_SIGNATURE : SIGNATURE);
            Step step = program.step(1);
            Map<Slot, double[][]> state = new Run(program).state();
            Random random = new Random(seed);
            Run.Batch batch = batch(random);
            List<double[][]> keys = Stream.generate(
                            () -> Run.table(BATCH, KEYS, (_, _) -> random.nextInt(2) * random.nextDouble(0.5, 2)))
                    .limit(SPARSE_INPUTS)
                    .toList();
            assertThat(program.keyedTables().isEmpty()).isNotEqualTo(sparse);
            for (KeyedTable table : program.keyedTables()) {
                table.slots().forEach(slot -> state.put(slot, Run.random(random, KEYS, table.widthOf(slot), 1)));
            }
            Float64Interpreter derived = new Float64Interpreter(step, state, batch, keys);
            double loss = loss(step, state, batch, keys);
            for (Slot slot : state.keySet()) {
                double[][] values = state.get(slot);
                double[][] gradient = derived.next(slot);
                for (int row = 0; row < values.length; row++) {
                    for (int col = 0; col < values[row].length; col++) {
                        double value = values[row][col];
                        values[row][col] = value + NUDGE;
                        double above = (loss(step, state, batch, keys) - loss) / NUDGE;
                        values[row][col] = value - NUDGE;
                        double below = (loss - loss(step, state, batch, keys)) / NUDGE;
                        values[row][col] = value;
                        elements++;
                        if (Math.abs(above - below) > 1e-3 * (1 + Math.abs(above))) {
                            kinks++;
                            continue;
                        }
                        assertThat(gradient[row][col])
                                .as("%s at %d, %d in program %d:%n%s", slot, row, col, seed, text)
                                .isCloseTo((above + below) / 2, within(2e-6 * (1 + Math.abs(above))));
                    }
                }
            }
        }
        assertThat(kinks).isLessThan(elements / 100);
    }

    @Test
    void randomProgramsPrintAsJoinsThatTrainToTheSameBits() {
        for (int seed = 0; seed < PROGRAMS; seed++) {
            assertPrintsToTheSameBits(RandomForwardPass.text(seed, seed % 4 == 3));
        }
    }

    @Test
    void tablesWithoutIndicesAndDefinitionsThatChangePrintToTheSameBits() {
        assertPrintsToTheSameBits("""
                mask AS (step(random_blocks(3, 2, stream => 4))),
                start AS (w[0] * 2 + mask),
                w[0] AS (random_blocks(3, 2)),
                noise[t:1...] AS (random_blocks(3, 2, stream => t / 2 + 9, scale => if(t < 3, 1e-3, 1e-12) / t)),
                cost[t:1...2] AS (mean(pow(matmul(features[t], w[t-1] * mask + noise[t]) - labels[t], 2))),
                cost[t:3...] AS (mean(abs(w[t-1] - start)) + mean(w[t-1] * w[t-3] * w[1]))
                MINIMIZE cost[t] OVER w""");
    }

    @Test
    void stopGradientPassesTheValueAndNotTheGradient() {
        assertThat(gradient("w[i-1] * stop_gradient(w[i-1])")).containsExactly(-2, 0, 3, 3);
        assertThat(gradient("w[i-1] * w[i-1]")).containsExactly(-4, 0, 6, 6);
    }

    @Test
    void kinksHavePyTorchsSlopes() {
        assertThat(gradient("relu(w[i-1])")).containsExactly(0, 0, 1, 1);
        assertThat(gradient("abs(w[i-1])")).containsExactly(-1, 0, 1, 1);
        assertThat(gradient("maximum(w[i-1], 0)")).containsExactly(0, 0.5, 1, 1);
        assertThat(gradient("row_maxima(w[i-1])")).containsExactly(0, 0, 0.5, 0.5);
        assertThat(gradient("pow(abs(w[i-1]), 1.5)")[1]).isZero();
    }

    @Test
    void tablesThatTieForTheMaximumOfAUnionGetEqualShares() {
        String text = """
                w[0][k:1...5] AS (constant_blocks(1, 1, if(k = 2, -1, 0))), cost[i:1...] AS (SELECT max(m) FROM w[i-1][1...5])
                MINIMIZE cost[i] OVER w""";
        assertThat(stepsDown(text, true)).containsExactly(-0.25, -1.0, -0.25, -0.25, -0.25);
        assertThat(stepsDown(text, false))
                .as("a model from before that rule")
                .containsExactly(-0.125, -1.0, -0.125, -0.25, -0.5);
        assertPrintsToTheSameBits(text);
    }

    private static List<Double> stepsDown(String text, boolean evenTies) {
        var signature =
                new Signature(BATCH, FEATURES, LABELS, 7, Map.of("learning_rate", 1.0), ExtraInputs.NONE, evenTies);
        Run run = new Run(ProgramCompiler.bind(text, signature));
        run.step(batch(new Random(0)));
        return IntStream.rangeClosed(1, 5)
                .mapToObj(table -> run.get("w", table)[0][0])
                .toList();
    }

    @Test
    void slicesAndConcatenationsMoveColumns() {
        assertThat(gradient("pow(columns(w[i-1], 3, 1), 2)")).containsExactly(0, 0, 6, 0);
        assertThat(gradient("columns(concat(w[i-1], 10 * w[i-1]), 4, 2)")).containsExactly(10, 0, 0, 1);
        assertThat(gradient("columns(pad_columns(w[i-1], 2, 1), 1, 3)")).containsExactly(1, 0, 0, 0);
    }

    /** The two tables are one operator, but only one of them is on the way to the loss twice. */
    @Test
    void tablesWithEqualValuesHaveGradientsOfTheirOwn() {
        Run run = new Run(ProgramCompiler.bind("""
                x[i:0...] AS (constant_blocks(1, 1, 3)),
                y[i:0...] AS (constant_blocks(1, 1, 3)),
                cost[i:0...] AS (x[i] * x[i] + y[i]),
                g[i:0...][1] AS (SELECT g.m FROM TABLE(GRADIENT(cost[i], x[i])) g),
                g[i:0...][2] AS (GRADIENT(cost[i], y[i])),
                keep[i:1...] AS (sum(g[i-1][1...2]))""", SIGNATURE));
        assertThat(run.get("g", 1)[0]).containsExactly(6);
        assertThat(run.get("g", 2)[0]).containsExactly(1);
    }

    /** The second definition makes iteration 1 a range of its own. */
    @ParameterizedTest
    @ValueSource(strings = {"", ", unread[i:2...] AS (zero_blocks(1, 1))"})
    void aFixedTableIsConstantWhateverElseIsDefined(String other) {
        Run run = new Run(ProgramCompiler.bind("""
                w[0] AS (constant_blocks(1, 1, 1)),
                cost[i:1...] AS (w[i-1] + w[0])%s
                MINIMIZE cost[i] OVER w""".formatted(other), SIGNATURE));
        assertThat(run.skip(1).get("w")[0]).containsExactly(0.5);
    }

    @Test
    void aLongChainIsDifferentiatedWithoutRecursion() {
        Run run = new Run(ProgramCompiler.bind("""
                w[0] AS (constant_blocks(1, 1, 1)),
                h[i:1...][0] AS (w[i-1]),
                h[i:1...][k:1...10000] AS ((h[i][k-1] + h[i][k-1]) / 2),
                cost[i:1...] AS (h[i][10000])
                MINIMIZE cost[i] OVER w""", SIGNATURE));
        assertThat(run.skip(1).get("w")[0]).containsExactly(0.5);
    }

    /** The gradient of the sum of an expression at w = (-2, 0, 3, 3). */
    private static double[] gradient(String expression) {
        Program program = ProgramCompiler.bind(
                "w[0] AS (zero_blocks(1, 4)), w[i:1...] AS (GRADIENT(total(" + expression + "), w[i-1]))", SIGNATURE);
        Step step = program.step(1);
        Slot slot = step.state().firstEntry().getKey();
        return new Float64Interpreter(step, Map.of(slot, new double[][] {{-2, 0, 3, 3}}), Run.Batch.NONE, List.of())
                .next(slot)[0];
    }

    private static void assertPrintsToTheSameBits(String text) {
        String derived = ProgramCompiler.derived(text, SIGNATURE, ProgramCompiler.PLAIN_DESCENT);
        assertThat(derived).doesNotContain("GRADIENT(", "MINIMIZE");
        assertThat(ProgramCompiler.derived(derived, SIGNATURE, ProgramCompiler.PLAIN_DESCENT))
                .isEqualTo(derived);
        for (Precision precision : Precision.values()) {
            assertSameBits(text, derived, precision);
        }
    }

    private static void assertSameBits(String text, String derived, Precision precision) {
        Run run = new Run(precision.applyTo(ProgramCompiler.bind(text, SIGNATURE)));
        Run twin = new Run(precision.applyTo(ProgramCompiler.bind(derived, SIGNATURE)));
        Random random = new Random(1);
        for (int iteration = 1; iteration <= 5; iteration++) {
            Run.Batch batch = batch(random);
            assertThat(Double.valueOf(twin.step(batch)))
                    .as(text + "\n" + derived)
                    .isEqualTo(Double.valueOf(run.step(batch)));
            run.assertSameBits(twin);
        }
    }

    private static double loss(Step step, Map<Slot, double[][]> state, Run.Batch batch, List<double[][]> keys) {
        return new Float64Interpreter(step, state, batch, keys)
                .valueOf(step.result().orElseThrow())[0][0];
    }

    private static Run.Batch batch(Random random) {
        double[][] labels = new double[BATCH][LABELS];
        for (double[] row : labels) {
            row[random.nextInt(LABELS)] = 1;
        }
        return new Run.Batch(Run.random(random, BATCH, FEATURES, 1), labels, null);
    }
}
