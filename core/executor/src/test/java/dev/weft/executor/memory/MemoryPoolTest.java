package dev.weft.executor.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.executor.NodeMemory;
import dev.weft.tensor.NativeUse;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void whatCannotBeSpilledOverdrawsAFullyBookedNodeOnlyByATrifle() {
        NodeMemory node = new NodeMemory(BUDGET);
        NodeMemory.Account other = node.open(BUDGET / 2);
        MemoryPool pool = new MemoryPool(BUDGET, node.open(BUDGET / 2), scratch);
        pool.allocate(BUDGET / 2);

        pool.allocate(BUDGET / 64);
        assertThatThrownBy(() -> pool.allocate(BUDGET / 16)).isInstanceOf(OutOfBudgetException.class);

        other.close();
        pool.allocate(BUDGET / 4);
        assertThat(pool.spills().bytesWritten()).isZero();
        pool.leave();
    }

    /** The mapping is larger than the booking, as when the run began on an empty node. */
    @ParameterizedTest
    @ValueSource(ints = {2, 64})
    void threadsKeepToTheBookingAndFindWhatTheyWrote(int timesLarger) {
        NodeMemory node = new NodeMemory(BUDGET);
        NodeMemory.Account account = node.open(BUDGET);
        MemoryPool pool = new MemoryPool((long) timesLarger * BUDGET, account, scratch);

        churnOnThreads(pool, 2);

        assertThat(pool.highWater()).isLessThanOrEqualTo(account.heldBytes()).isLessThanOrEqualTo(BUDGET + BUDGET / 32);
        assertThat(pool.spills().bytesRead()).isGreaterThan(BUDGET);
        pool.leave();
    }

    /** Together the threads would pin more than there is, so they must also take turns. */
    @Test
    void threadsThatHoldManyTimesTheBudgetFindWhatTheyWrote() {
        MemoryPool pool = new MemoryPool(BUDGET, scratch);
        churnOnThreads(pool, 6);

        assertThat(pool.spills().bytesRead()).isGreaterThan(10 * BUDGET);
        assertThat(pool.allocate(BUDGET).memory().byteSize())
                .as("nothing has leaked")
                .isEqualTo(BUDGET);
        pool.leave();
    }

    private static void churnOnThreads(MemoryPool pool, int threads) {
        IntStream.range(0, threads)
                .mapToObj(seed -> CompletableFuture.runAsync(
                        () -> churn(pool, new Random(seed)),
                        task -> Thread.ofPlatform().start(task)))
                .toList()
                .forEach(CompletableFuture::join);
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

    /** So it is when a node's share of a job has been large for a while, and has then shifted to others. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aPoolThatHoldsLittleAgainGivesItsPagesBack() throws IOException {
        MemoryPool pool = new MemoryPool(256 << 20, scratch);
        long address = pool.allocate(1 << 20).memory().address();
        List<MemoryPool.Block> share =
                IntStream.range(0, 64).mapToObj(_ -> pool.allocate(1 << 20)).toList();
        share.forEach(block -> block.memory().fill((byte) 1));

        share.forEach(MemoryPool.Block::release);
        pool.giveBackIdlePages();
        pool.giveBackIdlePages();

        long resident = residentKilobytesOfMappingAt(address);
        pool.leave();
        assertThat(resident >> 10).as("resident megabytes").isLessThan(30);
    }

    @Test
    void thePagesThatAPoolHoldsAreCountedUntilTheyAreGivenBack() {
        long before = NativeUse.BLOCKS.bytes();
        MemoryPool pool = new MemoryPool(256 << 20, scratch);
        pool.allocate(8 << 20);
        pool.allocate(64 << 20).release();
        assertThat((NativeUse.BLOCKS.bytes() - before) >> 20).isBetween(72L, 76L);

        pool.giveBackIdlePages();
        pool.giveBackIdlePages();
        assertThat((NativeUse.BLOCKS.bytes() - before) >> 20).isBetween(8L, 14L);

        pool.leave();
        assertThat(NativeUse.BLOCKS.bytes()).isEqualTo(before);
    }

    @Test
    void pagesThatEachIterationTakesAgainAreKept() {
        MemoryPool pool = new MemoryPool(256 << 20, scratch);
        for (int iteration = 0; iteration < 5; iteration++) {
            MemoryPool.Block block = pool.allocate(8 << 20);
            assertThat(block.memory().get(ValueLayout.JAVA_INT, 4 << 20)).isEqualTo(iteration);
            block.memory().set(ValueLayout.JAVA_INT, 4 << 20, iteration + 1);
            block.release();
            pool.giveBackIdlePages();
        }
        pool.leave();
    }

    @Test
    void givingPagesBackLeavesEveryLiveBlockWhole() {
        MemoryPool pool = new MemoryPool((100 << 20) + 4096, scratch);
        MemorySegment ones = MemorySegment.ofArray(new byte[8 << 20]).fill((byte) 1);
        Random random = new Random(1);
        List<MemoryPool.Block> live = new ArrayList<>();
        for (int step = 0; step < 500; step++) {
            if (live.size() <= random.nextInt(6)) {
                live.add(pool.allocate(random.nextLong(ones.byteSize())));
                live.getLast().memory().fill((byte) 1);
            } else {
                MemoryPool.Block block = live.remove(random.nextInt(live.size()));
                MemorySegment memory = block.memory();
                assertThat(memory.mismatch(ones.asSlice(0, memory.byteSize()))).isEqualTo(-1);
                block.release();
            }
            pool.giveBackIdlePages();
        }
        pool.leave();
    }

    private static long residentKilobytesOfMappingAt(long address) throws IOException {
        return Pattern.compile("(?ms)^(\\p{XDigit}+)-(\\p{XDigit}+) .*?^Rss: +(\\d+)")
                .matcher(Files.readString(Path.of("/proc/self/smaps")))
                .results()
                .filter(mapping -> Long.parseUnsignedLong(mapping.group(1), 16) <= address
                        && address < Long.parseUnsignedLong(mapping.group(2), 16))
                .mapToLong(mapping -> Long.parseLong(mapping.group(3)))
                .findFirst()
                .orElseThrow();
    }
}
