package dev.weft.training.scoring.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.training.encoding.PredictionTarget;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class BestConstantTest {
    private static final PredictionTarget AMOUNT = new PredictionTarget.Quantity("y", "double", Optional.empty());

    @Test
    void ofClassesItIsTheEntropyOfTheirWeights() {
        var classes = new PredictionTarget.Classes("y", "varchar", List.of("a", "b", "c"), List.of(1.0, 1.0, 1.0));
        var best = new BestConstant(classes, 0);
        best.add(0, 1);
        best.add(0, 2);
        best.add(2, 1);
        assertThat(best.loss()).isCloseTo(-0.75 * Math.log(0.75) - 0.25 * Math.log(0.25), within(1e-12));
    }

    @Test
    void ofAmountsItIsTheirVariance() {
        assertThat(lossOfAmounts(0)).isCloseTo((3 * 3 + 2 * 1 + 5 * 5) / 4.0, within(1e-9));
    }

    @Test
    void ofAQuantileItIsThePinballLossAtThatQuantile() {
        assertThat(lossOfAmounts(0.5)).isCloseTo(0.5 * (2 + 6) / 4, within(1e-9));
        assertThat(lossOfAmounts(0.9)).isCloseTo(0.1 * (8 + 2 * 6) / 4, within(1e-9));
    }

    private static double lossOfAmounts(double quantile) {
        var best = new BestConstant(AMOUNT, quantile);
        best.add(1e9 + 8, 1);
        best.add(1e9, 1);
        best.add(1e9 + 2, 2);
        return best.loss();
    }
}
