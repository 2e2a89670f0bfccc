package dev.weft.language.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.language.ExtraInputs;
import dev.weft.language.Operator;
import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.Slot;
import dev.weft.language.network.NetworkDesign;
import dev.weft.language.network.Optimization;
import dev.weft.language.network.StandardNetwork;
import dev.weft.language.network.StandardNetwork.Activation;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.language.network.StandardNetwork.Options;
import dev.weft.language.network.StandardNetwork.Task;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

final class StandardNetworkTest {
    private static final int ROWS = 13;
    private static final int FEATURES = 7;
    private static final int LABELS = 3;
    private static final List<Integer> HIDDEN = List.of(11, 5);

    static List<Options> networks() {
        List<Options> networks = new ArrayList<>();
        for (Optimizer optimizer : Optimizer.values()) {
            for (Activation activation : Activation.values()) {
                networks.add(new Options(Task.CLASSIFICATION, HIDDEN, activation, optimizer, 0, 0, false));
                networks.add(new Options(Task.CLASSIFICATION, HIDDEN, activation, optimizer, 0.05, 0.3, true));
                networks.add(new Options(Task.REGRESSION, HIDDEN, activation, optimizer, 0, 0, false));
            }
            networks.add(new Options(Task.CLASSIFICATION, List.of(), Activation.RELU, optimizer, 0, 0.5, false));
            networks.add(new Options(Task.REGRESSION, List.of(1), Activation.TANH, optimizer, 1e-4, 0, false));
        }
        return networks;
    }

    @ParameterizedTest
    @MethodSource("networks")
    void eachStepMatchesAFloat64Reference(Options options) {
        Random random = new Random(1);
        Run run = new Run(bind(options, ROWS, 0.05));
        for (int iteration = 1; iteration <= 3; iteration++) {
            Run.Batch batch = batch(options, random, ROWS, 1);
            ReferenceNetwork reference = new ReferenceNetwork(options, 0.05, run.state(), masks(options, iteration));
            double loss = reference.step(batch, iteration);

            assertThat(run.step(batch)).isCloseTo(loss, within(1e-5 * loss));
            assertThat(run.state().keySet()).isEqualTo(reference.state().keySet());
            reference
                    .state()
                    .forEach((slot, expected) ->
                            Run.assertClose(slot, run.state().get(slot), expected, 1e-4));
        }
    }

    @ParameterizedTest
    @MethodSource("networks")
    void allVersionsAreScoredAlike(Options plain) {
        var schedule = new Optimization.RateSchedule(3, 10, Optimization.DecayShape.COSINE, 0.1);
        var scheduled = new Optimization(plain.optimization().optimizer(), 0.05, 1, schedule);
        var design = new NetworkDesign(1, NetworkDesign.Normalization.LAYER, NetworkDesign.InitialWeights.AUTO, 0);
        var elaborate = new Options(
                plain.task(), List.of(5, 5), plain.activation(), plain.dropout(), plain.weighted(), design, scheduled);
        for (Options options : List.of(plain, elaborate, provisional(scheduled))) {
            Program program = bind(options, ROWS, 0.05);
            assertThat(List.of(1L, 2L, 7L, 1000L)).allMatch(version -> program.scoresAlike(0, version));
        }
    }

    /** The reference holds the settled weights and the guess as two whole networks, and knows nothing of pending changes. */
    @ParameterizedTest
    @EnumSource(Optimizer.class)
    void theProvisionalUpdateMatchesAFloat64Reference(Optimizer optimizer) {
        Options options = provisional(Optimization.of(optimizer, 0));
        Random random = new Random(1);
        Run run = new Run(bind(options, ROWS, 0.05));
        ReferenceNetwork settled = new ReferenceNetwork(options, 0.05, run.state(), List.of());
        ReferenceNetwork guess = settled.copy();
        for (int step = 1; step <= 4; step++) {
            Run.Batch first = batch(options, random, ROWS, 1);
            Run.Batch second = batch(options, random, ROWS, 1);
            Map<Slot, double[][]> early = guess.gradients(first);
            Map<Slot, double[][]> late = settled.gradients(second);

            run.step(first);
            for (Slot slot : early.keySet()) {
                Run.assertClose(slot, run.state().get(slot), settled.state().get(slot), 1e-4);
            }

            run.step(second);
            guess = settled.copy();
            for (Slot slot : early.keySet()) {
                guess.update(slot, early.get(slot), step);
                settled.update(slot, Run.combine(early.get(slot), late.get(slot), (x, y) -> (x + y) / 2), step);
                Run.assertClose(slot, run.state().get(slot), guess.state().get(slot), 1e-4);
            }
        }
    }

    /**
     * If both batches of the first step are the same, they are both met by the initial weights, and the step is the usual one. That checks
     * decay, clipping and the printed program.
     */
    @ParameterizedTest
    @EnumSource(Optimizer.class)
    void aProvisionalStepOnOneBatchTwiceIsAnExactStep(Optimizer optimizer) {
        Optimization exact = new Optimization(optimizer, 0.05, 0.1, Optimization.RateSchedule.CONSTANT);
        Options options = provisional(exact);
        Run.Batch batch = batch(options, new Random(1), ROWS, 1);
        Run once = new Run(ProgramCompiler.bind(StandardNetwork.forwardPass(options), signature(ROWS, 0.05), exact));
        once.step(batch);
        Run twice = new Run(bind(options, ROWS, 0.05));
        twice.step(batch);
        twice.step(batch);
        twice.step(batch);

        once.state()
                .forEach((slot, expected) -> Run.assertClose(slot, twice.state().get(slot), expected, 1e-5));
        theDerivedStepsPrintAsJoinsThatTrainToTheSameBits(options);
        everyIterationIsOneStepWithoutTransposes(options);
    }

    /** So does one whose size is merely computed from {@code key_space}. */
    @Test
    void aDenseTableCountsTowardsTheClippedNormBesideAKeyedOneOfItsFamily() {
        var inputs = new ExtraInputs(List.of(new ExtraInputs.Keys(Optional.empty(), 10)), List.of());
        String derived = ProgramCompiler.derived(
                """
                w[0][1] AS (random_blocks(key_space, 4, stream => 1)),
                w[0][2] AS (random_blocks(4, 1, stream => 2)),
                b[0] AS (zero_blocks(key_space / 2000000000, 1)),
                cost[i:1...] AS (mean(pow(matmul(matmul(keys[i][1], w[i-1][1]), w[i-1][2]) + b[i-1] - labels[i], 2)))
                MINIMIZE cost[i] OVER w, b""",
                new Signature(ROWS, FEATURES, 1, 0, Map.of("learning_rate", 0.1), inputs),
                new Optimization(Optimizer.SGD, 0, 1, Optimization.RateSchedule.CONSTANT));

        assertThat(derived.lines().filter(line -> line.contains("sum(total(m * m))")))
                .satisfiesExactly(
                        line -> assertThat(line).contains("w_gradient[i][2]"),
                        line -> assertThat(line).contains("b_gradient[i]"));
    }

    private static Options provisional(Optimization optimization) {
        return new Options(
                Task.CLASSIFICATION,
                HIDDEN,
                Activation.TANH,
                0,
                false,
                NetworkDesign.PLAIN,
                optimization.withProvisionalUpdate());
    }

    static Stream<Options> networksOfTheFirstRelease() {
        return networks().stream()
                .filter(options -> options.optimization().optimizer().compareTo(Optimizer.ADAM) <= 0);
    }

    /** 13 rows, so that dividing by the size of the batch rounds. */
    @ParameterizedTest
    @MethodSource("networksOfTheFirstRelease")
    void theDerivedNetworkHasTheBitsOfTheHandWrittenOne(Options options) {
        assertSameBits(options, bind(options, ROWS, 0.05), HandWrittenNetwork.text(options));
    }

    @ParameterizedTest
    @MethodSource("networks")
    void theDerivedStepsPrintAsJoinsThatTrainToTheSameBits(Options options) {
        String derived = ProgramCompiler.derived(
                StandardNetwork.forwardPass(options), signature(ROWS, 0.05), options.optimization());
        assertThat(derived).doesNotContain("GRADIENT(", "MINIMIZE", "softmax(", "cross_entropy(", "zeros_like(");
        assertSameBits(options, bind(options, ROWS, 0.05), derived);
    }

    /** The stream is wide enough to be rounded, so the printed program must have the same points of rounding. */
    @ParameterizedTest
    @CsvSource({"NONE, RELU, 0", "LAYER, RELU, 0", "LAYER, RELU, 0.2", "RMS, RELU, 0", "RMS, GELU, 0.2"})
    void aRoundedResidualNetworkPrintsAsJoinsThatTrainToTheSameBits(
            NetworkDesign.Normalization normalization, Activation activation, double dropout) {
        Options options = new Options(
                Task.CLASSIFICATION,
                Collections.nCopies(5, 130),
                activation,
                dropout,
                false,
                new NetworkDesign(2, normalization, NetworkDesign.InitialWeights.AUTO, 0),
                ProgramCompiler.PLAIN_DESCENT);
        String derived = ProgramCompiler.derived(
                StandardNetwork.forwardPass(options), signature(ROWS, 0.05), options.optimization());
        for (Precision precision : List.of(Precision.MIXED, Precision.INT8)) {
            assertSameBits(
                    options,
                    precision.applyTo(bind(options, ROWS, 0.05)),
                    precision.applyTo(ProgramCompiler.bind(derived, signature(ROWS, 0.05))));
        }
    }

    private static void assertSameBits(Options options, Program program, String other) {
        assertSameBits(options, program, ProgramCompiler.bind(other, signature(ROWS, 0.05)));
    }

    private static void assertSameBits(Options options, Program program, Program other) {
        Random random = new Random(1);
        Run run = new Run(program);
        Run twin = new Run(other);
        for (int iteration = 1; iteration <= 5; iteration++) {
            Run.Batch batch = batch(options, random, ROWS, 1);
            assertThat(run.step(batch)).isEqualTo(twin.step(batch));
            run.assertSameBits(twin);
            assertThat(run.predict(batch.features())).isDeepEqualTo(twin.predict(batch.features()));
        }
    }

    /** Adam divides by the root of a second moment of about 1e-21 here, which must not have been flushed to zero. */
    @ParameterizedTest
    @EnumSource(Optimizer.class)
    void gradientsOfABillionthStillMoveTheWeights(Optimizer optimizer) {
        Options options = new Options(Task.REGRESSION, List.of(), Activation.RELU, optimizer, 0, 0, false);
        double learningRate = optimizer == Optimizer.ADAM || optimizer == Optimizer.ADAMW ? 0.5 : 1e8;
        Run run = new Run(bind(options, ROWS, learningRate));
        Run.Batch batch = batch(options, new Random(2), ROWS, 1e-8);
        Slot weights = new Slot(StandardNetwork.WEIGHTS, List.of(1));
        double[][] before = run.state().get(weights);
        ReferenceNetwork reference = new ReferenceNetwork(options, learningRate, run.state(), List.of());
        reference.step(batch, 1);
        run.step(batch);

        assertThat(reference.smallestGradient()).isLessThan(1e-9);
        Run.assertClose(
                weights,
                Run.combine(run.state().get(weights), before, (x, y) -> x - y),
                Run.combine(reference.state().get(weights), before, (x, y) -> x - y),
                1e-5);
    }

    @Test
    void scoresAnyNumberOfRowsWithDropoutOff() {
        Options options = new Options(Task.CLASSIFICATION, HIDDEN, Activation.GELU, Optimizer.ADAM, 0, 0.5, true);
        Run run = new Run(bind(options, ROWS, 0.05));
        run.step(batch(options, new Random(3), ROWS, 1));
        for (int rows : List.of(1, 2, 100)) {
            double[][] features = batch(options, new Random(4), rows, 1).features();
            double[][] expected = new ReferenceNetwork(options, 0, run.state(), List.of()).predict(features);
            Run.assertClose("predictions", run.predict(features), expected, 1e-5);
        }
    }

    @Test
    void hugeLogitsGiveAFiniteLoss() {
        Options options = new Options(Task.CLASSIFICATION, List.of(), Activation.RELU, Optimizer.SGD, 0, 0, false);
        Run run = new Run(bind(options, ROWS, 0));
        assertThat(run.step(batch(options, new Random(5), ROWS, 1e4)))
                .isFinite()
                .isGreaterThan(100);
    }

    @Test
    void twelveRectifiedLayersLearnWithPlainGradientDescent() {
        List<Integer> hidden = Collections.nCopies(12, 128);
        Options options = new Options(Task.CLASSIFICATION, hidden, Activation.RELU, Optimizer.SGD, 0, 0, false);
        Run run = new Run(bind(options, 32, 0.02));
        Run.Batch batch = batch(options, new Random(6), 32, 1);
        double first = run.step(batch);
        double last = first;
        for (int iteration = 0; iteration < 60; iteration++) {
            last = run.step(batch);
        }
        assertThat(first).isBetween(0.9, 3.0);
        assertThat(last).isLessThan(first / 2);
    }

    @ParameterizedTest
    @MethodSource("networks")
    void everyIterationIsOneStepWithoutTransposes(Options options) {
        Program program = bind(options, ROWS, 0.05);
        assertThat(program.steadyFrom()).isEqualTo(1);
        assertThat(program.step(1_000_000_000_000L)).isSameAs(program.step(1));
        assertThat(program.step(1).operators()).noneMatch(Operator.Transpose.class::isInstance);
    }

    private static Program bind(Options options, int rows, double learningRate) {
        return ProgramCompiler.bind(StandardNetwork.text(options), signature(rows, learningRate));
    }

    private static Signature signature(int rows, double learningRate) {
        return new Signature(rows, FEATURES, LABELS, 7, Map.of(StandardNetwork.LEARNING_RATE, learningRate));
    }

    /** What dropout does to a matrix of ones, for each hidden layer. */
    private static List<double[][]> masks(Options options, int iteration) {
        List<double[][]> masks = new ArrayList<>();
        for (int layer = 1; options.dropout() > 0 && layer <= options.hidden().size(); layer++) {
            Run run = new Run(ProgramCompiler.bind(
                    """
                    mask[i:0...] AS (SELECT r, c, dropout(m, %s, %s) FROM TABLE(constant_blocks(batch_size, %s, 1))),
                    keep[i:1...] AS (SELECT * FROM mask[i-1])
                    """.formatted(options.dropout(), layer, options.hidden().get(layer - 1)), signature(ROWS, 0)));
            masks.add(run.skip(iteration).get("mask"));
        }
        return masks;
    }

    private static Run.Batch batch(Options options, Random random, int rows, double scale) {
        double[][] features = Run.random(random, rows, FEATURES, scale);
        double[][] labels = Run.random(random, rows, LABELS, 1);
        double[][] weights = new double[rows][1];
        for (int row = 0; row < rows && options.task() == Task.CLASSIFICATION; row++) {
            int label = random.nextInt(LABELS);
            labels[row] = new double[LABELS];
            labels[row][label] = 1;
            weights[row][0] = options.weighted() ? 0.5 + 2 * label : 1;
        }
        return new Run.Batch(features, labels, weights);
    }
}
