package dev.weft.training.input.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LowestRanksTest {
    private static final int COMMON_ROWS = 180_000;
    private static final int RARE_ROWS = 24_000;
    private static final int SAMPLES = 10;

    @ParameterizedTest
    @ValueSource(ints = {100, 300, 800, 2000})
    void rareClassesAreNotOverestimatedHoweverManyThereAre(int classes) {
        var hold = new SourceScan.Hold(classes + 1, 0, 4096, COMMON_ROWS + RARE_ROWS, List.of(), 2, true);
        var random = new Random(classes);

        assertThat(IntStream.range(0, SAMPLES)
                        .mapToDouble(_ -> rareRowsBehindASample(hold, random))
                        .average()
                        .orElseThrow())
                .isCloseTo(RARE_ROWS, withinPercentage(5));
    }

    private static double rareRowsBehindASample(SourceScan.Hold hold, Random random) {
        long[][] rows = IntStream.range(0, hold.strata())
                .mapToObj(at -> random.longs(at == 0 ? COMMON_ROWS : RARE_ROWS / (hold.strata() - 1))
                        .toArray())
                .toArray(long[][]::new);
        LowestRanks none = LowestRanks.none(hold);
        long[] all = Arrays.stream(rows).flatMapToLong(Arrays::stream).toArray();
        LowestRanks ranks = none.plus(new LowestRanks(all, rows, none.seen(), none.complete()), hold);
        RankBounds bounds = ranks.sample(hold);
        long[] drawn = IntStream.range(0, rows.length)
                .mapToLong(at -> Arrays.stream(rows[at])
                        .filter(rank -> rank <= Math.max(bounds.all(), bounds.byStratum()[at]))
                        .count())
                .toArray();
        assertThat(Arrays.stream(drawn).sum()).isEqualTo(hold.rows());
        return Arrays.stream(ranks.rowsBehind(hold, drawn)).skip(1).sum();
    }
}
