package dev.weft.language.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.language.ExtraInputs;
import dev.weft.language.ProgramException;
import dev.weft.language.Signature;
import dev.weft.language.Slot;
import dev.weft.language.network.NetworkDesign;
import dev.weft.language.network.Optimization;
import dev.weft.language.network.Optimization.DecayShape;
import dev.weft.language.network.Optimization.RateSchedule;
import dev.weft.language.network.StandardNetwork;
import dev.weft.language.network.StandardNetwork.Activation;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.language.network.StandardNetwork.Options;
import dev.weft.language.network.StandardNetwork.Task;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rates that follow the width, the schedule without an end, Muon, and averaged weights. */
final class RecipeTest {
    private static final int ROWS = 13;
    private static final double RATE = 0.05;
    private static final Signature SIGNATURE = new Signature(ROWS, 9, 1, 1, Map.of("learning_rate", RATE));
    private static final Optimization MUON =
            new Optimization(Optimizer.MUON, 0, 0, RateSchedule.CONSTANT, false, 6, 0, 4);

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachLayerHasTheRateOfItsWidth(boolean muon) {
        Options options =
                network(muon ? MUON : Optimization.of(Optimizer.ADAMW, 0.1).withBaseWidth(6));
        Run run = start(options);
        for (int iteration = 1; iteration <= 3; iteration++) {
            Run.Batch batch = batch();
            var reference = new ReferenceNetwork(options, RATE, run.state(), List.of());
            reference.step(batch, iteration);
            run.step(batch);

            reference
                    .state()
                    .forEach((slot, expected) ->
                            Run.assertClose(slot, run.state().get(slot), expected, 1e-4));
        }
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true"})
    void deadLayersComeBack(boolean muon, boolean provisional) {
        Optimization plain = muon ? MUON : Optimization.of(Optimizer.ADAM, 0).withBaseWidth(6);
        for (int dead = 1; dead <= 3; dead++) {
            Run run = start(new Options(
                    Task.REGRESSION,
                    List.of(8, 8, 8),
                    Activation.RELU,
                    0,
                    false,
                    NetworkDesign.PLAIN,
                    provisional ? plain.withProvisionalUpdate() : plain));
            run.set(new Slot("biases", List.of(dead)), Run.table(1, 8, (_, _) -> -1000));
            double[][] features = batch().features();
            var batch = new Run.Batch(features, Run.table(ROWS, 1, (row, _) -> features[row][0]), null);
            double least = Double.MAX_VALUE;
            double ofConstant = run.step(batch);
            for (int iteration = 2; iteration <= 1000; iteration++) {
                double loss = run.step(batch);
                ofConstant = iteration <= 40 ? Math.min(ofConstant, loss) : ofConstant;
                least = Math.min(least, loss);
            }
            assertThat(least).as("layer %d", dead).isLessThan(ofConstant / 4);
        }
    }

    /** Programs that are older than the revival of units may use the names of its tables. */
    @ParameterizedTest
    @CsvSource({"b_silent, own", "w_revived, own", "b_revived, b_revived_", "own, b_silent", "own, w_revived"})
    void theRevivalTakesNoNameThatIsInUse(String table, String group) {
        Run.Batch batch = batch();
        Run named = withNames(table, group);
        Run plain = withNames("own", "inputs");
        for (int iteration = 1; iteration <= 3; iteration++) {
            assertThat(named.step(batch)).isEqualTo(plain.step(batch));
        }
        named.assertSameBits(plain);
    }

    private static Run withNames(String table, String group) {
        String text = """
                w[0][1] AS (random_blocks(9, 4)), w[0][2] AS (random_blocks(4, 1, stream => 1)),
                b[0][1] AS (zero_blocks(1, 4)), b[0][2] AS (zero_blocks(1, 1)),
                %1$s[i:1...] AS (relu(matmul(%2$s[i], w[i-1][1]) + b[i-1][1])),
                cost[i:1...] AS (mean(pow(matmul(%1$s[i], w[i-1][2]) + b[i-1][2] - labels[i], 2)))
                MINIMIZE cost[i] OVER w, b""".formatted(table, group);
        var inputs = new ExtraInputs(List.of(), List.of(new ExtraInputs.Group(group, 0, 9)));
        return new Run(ProgramCompiler.bind(
                text, new Signature(ROWS, 9, 1, 1, SIGNATURE.constants(), inputs), MUON.averagedOver(5)));
    }

    @Test
    void onlyAWideLastLayerStartsSmaller() {
        Run scaled = start(network(MUON));
        Run plain = start(network(MUON.withBaseWidth(0)));

        assertThat(scaled.get("weights", 3)).isDeepEqualTo(plain.get("weights", 3));
        Run.assertClose(
                "last",
                scaled.get("weights", 4),
                Run.table(24, 1, (row, _) -> plain.get("weights", 4)[row][0] / 2),
                1e-6);
    }

    @Test
    void theRateFallsAsARootUntilItsFloor() {
        var options = new Optimization(Optimizer.SGD, 0, 0, new RateSchedule(2, 1, DecayShape.ROOT, 0.55));
        Run run = new Run(ProgramCompiler.bind(
                "w[0] AS (zero_blocks(1, 1)), cost[i:1...] AS (total(w[i-1])) MINIMIZE cost[i] OVER w",
                SIGNATURE,
                options));
        double expected = 0;
        for (double share : List.of(0.5, 1.0, 1.0, 1 / Math.sqrt(2), 1 / Math.sqrt(3), 0.55, 0.55)) {
            expected -= RATE * share;
            Run.assertClose("w", run.skip(1).get("w"), new double[][] {{expected}}, 1e-6);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theAveragePredictsAndLeavesTrainingAlone(boolean provisional) {
        Optimization optimization = provisional ? MUON.withProvisionalUpdate() : MUON;
        Options options = network(optimization.averagedOver(2));
        Run plain = start(network(optimization));
        Run averaged = start(options);
        Run printed = new Run(ProgramCompiler.bind(
                ProgramCompiler.derived(StandardNetwork.forwardPass(options), SIGNATURE, options.optimization()),
                SIGNATURE));
        double[][] mean = plain.get("weights", 2);
        for (int iteration = 1; iteration <= 15; iteration++) {
            Run.Batch batch = batch();
            assertThat(averaged.step(batch)).isEqualTo(plain.step(batch)).isEqualTo(printed.step(batch));
            double share = Math.max(0.5, 10.0 / (iteration + 9));
            mean = Run.combine(mean, plain.get("weights", 2), (old, next) -> old + share * (next - old));
        }
        assertThat(averaged.get("weights_live", 2)).isDeepEqualTo(plain.get("weights", 2));
        Run.assertClose("the average", averaged.get("weights", 2), mean, 1e-6);
        printed.assertSameBits(averaged);

        double[][] features = batch().features();
        assertThat(averaged.predict(features))
                .isNotEqualTo(plain.predict(features))
                .isDeepEqualTo(printed.predict(features));
        averaged.state().forEach(plain::set);
        assertThat(averaged.predict(features)).isDeepEqualTo(plain.predict(features));
    }

    @Test
    void theLayersOfAProgramOfOnesOwnAreFoundFromItsProducts() {
        String text = """
                first[0] AS (random_blocks(feature_width, 12)),
                W[0][j:1...2][l:1...j] AS (random_blocks(12, 12, stream => 2 * j + l)),
                last[0] AS (random_blocks(1, 12, stream => 1)),
                h[i:1...] AS (matmul(tanh(matmul(features[i], first[i-1])), w /* tied */ [i-1][1][1])),
                z[i:1...] AS (matmul(matmul(tanh(h[i]), w[i-1][2][2]), transpose(last[i-1]))),
                size[i:1...] AS (mean(pow(w[i-1][2][1], 2))),
                cost[i:1...] AS (mean(pow(z[i] - labels[i], 2)) + size[i])
                MINIMIZE cost[i] OVER first, w, last LOSS size[i] PREDICT z[i]""";
        Run run = new Run(ProgramCompiler.bind(text, SIGNATURE, MUON.averagedOver(5)));
        double first = run.get("first")[0][0];
        double last = run.get("last")[0][0];
        run.step(batch());

        assertThat(run.state().keySet())
                .map(Slot::toString)
                .filteredOn(slot -> slot.contains("moment2"))
                .containsExactlyInAnyOrder("first_moment2", "last_moment2", "w_moment2[2][1]");
        double[][] moves = {{Math.abs(run.get("first")[0][0] - first), Math.abs(run.get("last")[0][0] - last)}};
        Run.assertClose("Adam's first moves", moves, new double[][] {{RATE, RATE / 2}}, 1e-4);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            matmul(features[i], orthogonalize(w[i-1], 4))                | z[i]                        | orthogonalize has no gradient
            matmul(features[i], w[i-1] + orthogonalize(w[0], 48))        | z[i]                        | a power of two from 2 to 128, not 48
            matmul(orthogonalize(features[i], 4), w[i-1])                | z[i]                        | a row for each example
            matmul(features[i], w[i-1])), w_live[0] AS (zero_blocks(1, 1) | z[i]                       | MINIMIZE defines w_live
            matmul(features[i], w[i-1])                                  | z[i] USING v FOR w          | v cannot be used for w
            matmul(features[i], w[i-1])                                  | z[i] USING w[i] FOR w       | expected two names without indices
            matmul(features[i], w[i-1])                                  | z[i] USING w FOR w, w FOR w | named twice
            """)
    void mistakesAreNamed(String forward, String prediction, String message) {
        String text =
                "w[0] AS (zero_blocks(feature_width, 1)), z[i:1...] AS (%s), cost[i:1...] AS (mean(z[i])) MINIMIZE cost[i] OVER w PREDICT %s"
                        .formatted(forward, prediction);

        assertThatThrownBy(() -> ProgramCompiler.bind(text, SIGNATURE, MUON.averagedOver(5)))
                .isInstanceOf(ProgramException.class)
                .hasMessageContaining(message);
    }

    private static Options network(Optimization optimization) {
        return new Options(
                Task.REGRESSION, List.of(11, 5, 24), Activation.TANH, 0, false, NetworkDesign.PLAIN, optimization);
    }

    private static Run start(Options options) {
        return new Run(ProgramCompiler.bind(StandardNetwork.forwardPass(options), SIGNATURE, options.optimization()));
    }

    private Run.Batch batch() {
        return new Run.Batch(
                Run.random(random, ROWS, 9, 1), Run.random(random, ROWS, 1, 1), Run.table(ROWS, 1, (_, _) -> 1));
    }
}
