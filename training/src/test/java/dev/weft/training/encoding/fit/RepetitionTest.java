package dev.weft.training.encoding.fit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.training.encoding.RowHashes;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class RepetitionTest {
    @Test
    void rowsThatAllDifferNeedNoNumbers() {
        for (long rows : new long[] {1, 100, 40_000, 3_000_000}) {
            assertThat(skews(rows, 0)).as("%d rows", rows).isFalse();
        }
    }

    /** Such a row hardly moves the average number of copies. */
    @Test
    void oneCommonRowAmongManySingleOnesIsNoticed() {
        assertThat(skews(40_000, 30)).isTrue();
        assertThat(skews(3_000_000, 200)).isTrue();
    }

    private static boolean skews(long singleRows, long copiesOfAnother) {
        var repetition = new Repetition();
        LongStream.range(-copiesOfAnother, singleRows)
                .forEach(row -> repetition.add(RowHashes.combine(1, Math.max(-1, row))));
        return repetition.skewsSamples(singleRows + copiesOfAnother);
    }
}
