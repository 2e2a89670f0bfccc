package dev.weft.training.encoding.fit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.tensor.SplitMix;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DistinctCountTest {
    private static final int ROWS = 2_000_000;
    private static final int ONE_IN = 64;

    /** Half of the rows have one key, and the others have keys with so many rows each. */
    @ParameterizedTest
    @ValueSource(ints = {1, 50, 1000})
    void aCommonKeyHidesNoOthersFromASample(int repeats) {
        var random = new Random(1);
        var count = new DistinctCount();
        for (int row = 0; row < ROWS; row++) {
            if (random.nextInt(ONE_IN) == 0) {
                count.add(SplitMix.mix(row % 2 == 0 ? -1 : row / 2 / repeats));
            }
        }
        count.standFor(ONE_IN);
        assertThat(count.estimate() * 2.0 * repeats / ROWS).isBetween(0.7, 1.3);
    }
}
