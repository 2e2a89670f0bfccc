package dev.weft.sql.tables.connector.write;

import static io.trino.spi.type.BigintType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;

import io.trino.spi.Page;
import io.trino.spi.block.LongArrayBlock;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SortedRunsTest {
    private static final long ALLOWANCE = 16 << 20;
    private static final int PAGE_ROWS = 8192;

    private final WriterMemory memory = new WriterMemory(48 << 20, ALLOWANCE);
    private long waitingRows;

    @Test
    void theChangesOfANodeShareOneAllowanceAndGiveItBack() {
        List<SortedRuns> changes = Stream.generate(() -> new SortedRuns(
                        List.of(BIGINT),
                        new int[] {0},
                        memory,
                        true,
                        sorted -> waitingRows -= sorted.getPositionCount()))
                .limit(8)
                .toList();

        for (int round = 0; round < 50; round++) {
            changes.forEach(change ->
                    change.add(new Page(new LongArrayBlock(PAGE_ROWS, Optional.empty(), new long[PAGE_ROWS]))));
            waitingRows += (long) changes.size() * PAGE_ROWS;
            assertThat(waitingRows * 3 * Long.BYTES).isLessThanOrEqualTo(ALLOWANCE);
        }
        changes.forEach(SortedRuns::discard);

        assertThat(memory.isCrowdedBy(Integer.MAX_VALUE)).isFalse();
    }
}
