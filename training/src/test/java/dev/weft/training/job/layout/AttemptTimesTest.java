package dev.weft.training.job.layout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class AttemptTimesTest {
    @Test
    void earlierAttemptsKeepTheirLatestRowsWhileThereIsRoom() {
        List<AttemptTimes> two = attempt(2, 30_000).after(List.of(attempt(1, 10)));
        assertThat(two).containsExactly(attempt(1, 10), attempt(2, 30_000));

        List<AttemptTimes> three = attempt(3, 20_000).after(two);

        assertThat(three).extracting(AttemptTimes::attempt).containsExactly(2L, 3L);
        assertThat(three.getFirst().times()).hasSizeBetween(19_990, 20_000).endsWith(time(0, 30_000));
    }

    @Test
    void iterationsBeforeANodeJoinedAreSplitWithoutIt() {
        List<IterationTime> times = List.of(time(0, 1), time(0, 2), time(1, 2), time(0, 3));

        assertThat(IterationSplit.of(times))
                .extracting(IterationSplit::iteration)
                .containsExactly(1L, 2L);
    }

    private static AttemptTimes attempt(long number, int iterations) {
        return new AttemptTimes(
                number,
                List.of("a:1"),
                LongStream.rangeClosed(1, iterations)
                        .mapToObj(iteration -> time(0, iteration))
                        .toList());
    }

    private static IterationTime time(int place, long iteration) {
        return new IterationTime(place, iteration, 1, 3, 1, 1, 1, 1, 0, 0, false);
    }
}
