package dev.weft.sql.trino.mend;

import static io.trino.spi.type.BigintType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;

import io.trino.operator.BigintGroupByHash;
import io.trino.operator.UpdateMemory;
import io.trino.operator.WorkProcessor;
import io.trino.spi.Page;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.DictionaryBlock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each case also runs on Trino's own classes, where it shows the fault. */
final class SpillMendsTest {
    @Test
    void aMergeTakesTiedRowsRunByRun() throws Exception {
        List<Integer> inOrder = IntStream.range(0, 30).boxed().toList();

        assertThat(MendedClasses.call(MergeByTens.class)).isEqualTo(inOrder);
        assertThat(new MergeByTens().call()).isNotEqualTo(inOrder);
    }

    @Test
    void aGroupingThatHasMemoryTakesItsWholePageWhereverNullComes() throws Exception {
        assertThat(MendedClasses.call(CountUnfinishedPages.class)).isEqualTo(0);
        assertThat(new CountUnfinishedPages().call()).isPositive();
    }

    static final class MergeByTens implements Callable<List<Integer>> {
        @Override
        public List<Integer> call() {
            List<WorkProcessor<Integer>> runs = IntStream.range(0, 10)
                    .mapToObj(run -> WorkProcessor.of(3 * run, 3 * run + 1, 3 * run + 2))
                    .toList();
            List<Integer> merged = new ArrayList<>();
            WorkProcessor.mergeSorted(runs, Comparator.comparingInt(row -> row / 10))
                    .iterator()
                    .forEachRemaining(merged::add);
            return merged;
        }
    }

    static final class CountUnfinishedPages implements Callable<Integer> {
        private static final int KEYS = 30;

        @Override
        public Integer call() {
            int unfinished = 0;
            for (int nullAt = 0; nullAt < KEYS; nullAt++) {
                BlockBuilder keys = BIGINT.createFixedSizeBlockBuilder(KEYS);
                for (int key = 0; key < KEYS; key++) {
                    if (key == nullAt) {
                        keys.appendNull();
                    } else {
                        BIGINT.writeLong(keys, key);
                    }
                }
                int[] ids = IntStream.range(0, 2 * KEYS).map(row -> row % KEYS).toArray();
                var page = new Page(DictionaryBlock.create(ids.length, keys.build(), ids));
                unfinished += table().addPage(page).process() ? 0 : 1;
                unfinished += table().getGroupIds(page).process() ? 0 : 1;
            }
            return unfinished;
        }

        private static BigintGroupByHash table() {
            return new BigintGroupByHash(1, UpdateMemory.NOOP);
        }
    }
}
