package dev.weft.executor.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MemoryPoolTest {
    private static final int BUDGET = 1 << 20;

    @TempDir
    Path scratch;

    @Test
    void theBlockThatIsNeededLastIsTheOneSpilled() {
        MemoryPool pool = new MemoryPool(BUDGET, scratch);
        List<MemoryPool.Block> blocks = new ArrayList<>();
        for (long nextUse : List.of(2L, 9L, 1L, 3L)) {
            blocks.add(pool.allocate(BUDGET / 4));
            blocks.getLast().maySpill(() -> nextUse);
        }
        assertThat(pool.spills().bytesWritten()).isZero();

        pool.allocate(BUDGET / 4);
        List.of(0, 2, 3).forEach(index -> blocks.get(index).pin(false));
        assertThat(pool.spills().bytesWritten()).isEqualTo(BUDGET / 4);
        assertThat(pool.spills().bytesRead()).isZero();
        assertThatThrownBy(() -> blocks.get(1).pin(false)).isInstanceOf(OutOfBudgetException.class);
        pool.leave();
    }

    /** Together the threads would pin more than there is, so they must also take turns. */
    @Test
    void threadsThatHoldManyTimesTheBudgetFindWhatTheyWrote() {
        MemoryPool pool = new MemoryPool(BUDGET, scratch);
        IntStream.range(0, 6)
                .mapToObj(seed -> CompletableFuture.runAsync(
                        () -> churn(pool, new Random(seed)),
                        task -> Thread.ofPlatform().start(task)))
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(pool.spills().bytesRead()).isGreaterThan(10 * BUDGET);
        assertThat(pool.allocate(BUDGET).memory().byteSize())
                .as("nothing has leaked")
                .isEqualTo(BUDGET);
        pool.leave();
    }

    private static void churn(MemoryPool pool, Random random) {
        MemoryPool.Block[] blocks = new MemoryPool.Block[12];
        byte[] contents = new byte[blocks.length];
        for (int step = 0; step < 500; step++) {
            int index = random.nextInt(blocks.length);
            if (blocks[index] == null) {
                int bytes = 1 + random.nextInt(BUDGET / 4);
                blocks[index] = pool.patiently(() -> pool.allocate(bytes));
                blocks[index].memory().fill(contents[index]);
                long nextUse = random.nextLong();
                blocks[index].maySpill(() -> nextUse);
            }
            try (PinnedBlocks pinnedBlocks = PinnedBlocks.of(blocks[index], pool)) {
                byte[] found = blocks[index].memory().toArray(ValueLayout.JAVA_BYTE);
                assertThat(IntStream.range(0, found.length).allMatch(at -> found[at] == contents[index]))
                        .isTrue();
                if (random.nextBoolean()) {
                    pinnedBlocks.add(blocks[index], true);
                    blocks[index].memory().fill(++contents[index]);
                }
            }
            if (random.nextInt(5) == 0) {
                blocks[index].release();
                blocks[index] = null;
            }
        }
        for (MemoryPool.Block block : blocks) {
            if (block != null) {
                block.release();
            }
        }
    }
}
