package dev.weft.training.job.layout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class IterationSplitTest {
    @Test
    void whatAShiftAddsToTheWaitIsNoRoundTrip() {
        List<IterationTime> times = new ArrayList<>();
        for (int iteration = 1; iteration <= 3; iteration++) {
            float seconds = iteration == 2 ? 7 : 4;
            times.add(new IterationTime(0, iteration, 1, seconds, 1, 1, 0, seconds - 1, 0, 0, false));
            times.add(new IterationTime(1, iteration, 1, seconds, 2, 2, 1, seconds - 3, 0, 0, iteration == 2));
        }

        assertThat(IterationSplit.of(times))
                .containsExactly(
                        new IterationSplit(1, 1.5, 0.5, 1, 1, 0),
                        new IterationSplit(2, 1.5, 0.5, 1, 1, 3),
                        new IterationSplit(3, 1.5, 0.5, 1, 1, 0));
    }
}
