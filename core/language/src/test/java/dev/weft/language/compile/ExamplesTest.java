package dev.weft.language.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.Slot;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ExamplesTest {
    private final Random random = new Random(1);

    @Test
    void theDocumentedNetworkLearns() {
        Run run = new Run(ProgramCompiler.bind(Examples.TINY, new Signature(256, 2, 1, 7, Map.of())));
        double first = run.step(batch(256, 2));
        for (int iteration = 0; iteration < 500; iteration++) {
            run.step(batch(256, 2));
        }
        assertThat(run.step(batch(256, 2))).isLessThan(first / 10);
        assertThat(run.state().keySet()).map(Slot::toString).containsExactlyInAnyOrder("w[1]", "w[2]", "w[3]");
    }

    /** A small step down the true gradient g lowers the loss by the rate times |g|^2, and down no other vector does. */
    @ParameterizedTest
    @ValueSource(strings = {"skip_connections", "tied_autoencoder"})
    void theGradientIsTheLossesOwn(String example) {
        double rate = 2e-4;
        Run run = new Run(bind(example, rate));
        Run.Batch batch = batch(64, 4);
        Map<Slot, double[][]> before = run.state();
        double loss = run.step(batch);
        double squares = 0;
        for (Map.Entry<Slot, double[][]> after : run.state().entrySet()) {
            for (double[] row : Run.combine(after.getValue(), before.get(after.getKey()), (x, y) -> (x - y) / rate)) {
                for (double slope : row) {
                    squares += after.getKey().family().equals("velocity") ? 0 : slope * slope;
                }
            }
        }
        assertThat(loss - run.step(batch)).isCloseTo(rate * squares, within(0.02 * rate * squares));
    }

    @Test
    void powerIterationFindsTheDirectionOfGreatestVariance() {
        Run run = new Run(bind("power_iteration", 0));
        double[] truth = {0.5, 0.5, -0.1, 0.7};
        for (int iteration = 0; iteration < 100; iteration++) {
            double[][] amounts = Run.random(random, 64, 1, 1);
            run.step(new Run.Batch(
                    Run.table(64, 4, (row, col) -> amounts[row][0] * truth[col] + 0.1 * random.nextGaussian()),
                    null,
                    null));
        }
        Run.assertClose("direction", run.get("direction"), Run.table(4, 1, (row, _) -> truth[row]), 0.01);
    }

    private static Program bind(String example, double rate) {
        return ProgramCompiler.bind(Examples.named(example), new Signature(64, 4, 1, 7, Map.of("learning_rate", rate)));
    }

    private Run.Batch batch(int rows, int width) {
        double[][] features = Run.random(random, rows, width, 1);
        return new Run.Batch(
                features, Run.table(rows, 1, (row, _) -> features[row][0] - Math.abs(features[row][1])), null);
    }
}
