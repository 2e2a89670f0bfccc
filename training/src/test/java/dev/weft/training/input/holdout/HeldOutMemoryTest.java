package dev.weft.training.input.holdout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class HeldOutMemoryTest {
    private static final long LEAST_HEAP = 512L << 20;

    private record Check(int number) implements HeldOutMemory.Key<double[]> {
        @Override
        public int doublesIn(double[] losses) {
            return losses.length;
        }
    }

    private final HeldOutMemory memory = new HeldOutMemory(LEAST_HEAP);

    @Test
    void aSearchOnTheMostRowsTakesASixteenthOfTheHeap() {
        double[] losses = new double[500_000];
        IntStream.range(0, 72).forEach(check -> memory.keep(new Check(check), losses));

        assertThat(IntStream.range(0, 72)
                        .filter(check -> memory.find(new Check(check)).isPresent()))
                .containsExactly(64, 65, 66, 67, 68, 69, 70, 71);
    }

    /** The published version is scored after a job's first check, and is asked for at its end. */
    @Test
    void whatWasScoredEarlyOutlastsManyChecksOfTheUsualSize() {
        double[] losses = new double[4096];
        IntStream.range(0, 300).forEach(check -> memory.keep(new Check(check), losses));

        assertThat(memory.find(new Check(0))).containsSame(losses);
    }
}
