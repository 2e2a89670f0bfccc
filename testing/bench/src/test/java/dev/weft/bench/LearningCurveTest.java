package dev.weft.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.bench.LearningCurve.Check;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LearningCurveTest {
    private final LearningCurve curve = new LearningCurve(
            List.of(new Check(10, 5, 3), new Check(20, 7, 2), new Check(30, 9, Double.NaN), new Check(40, 11, 1)));

    @Test
    void aLossIsReachedBetweenTheChecksOnEitherSide() {
        assertThat(curve.reaching(2.5)).contains(new Check(15, 6, 2.5));
    }

    @Test
    void nothingIsGuessedWhereNothingWasMeasured() {
        assertThat(curve.reaching(4)).contains(new Check(10, 5, 3));
        assertThat(curve.reaching(1.5)).contains(new Check(40, 11, 1));
        assertThat(curve.reaching(0.5)).isEmpty();
        assertThat(curve.lowest()).isEqualTo(1);
    }
}
