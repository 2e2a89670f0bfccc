package dev.weft.sql.trino;

import static io.trino.memory.context.AggregatedMemoryContext.newSimpleAggregatedMemoryContext;
import static io.trino.spi.type.BigintType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trino.FeaturesConfig;
import io.trino.execution.TaskManagerConfig;
import io.trino.metadata.InternalBlockEncodingSerde;
import io.trino.spi.Page;
import io.trino.spi.block.BlockEncodingSerde;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spiller.FileSingleStreamSpillerFactory;
import io.trino.spiller.NodeSpillConfig;
import io.trino.spiller.SingleStreamSpiller;
import io.trino.spiller.SpillerStats;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CheckedSpillerTest {
    private static final int PAGES = 4;
    private static final int ROWS = 10_000;

    @TempDir
    Path folder;

    private FileSingleStreamSpillerFactory files;
    private SingleStreamSpiller spiller;

    @BeforeEach
    void spill() throws Exception {
        BlockEncodingSerde blocks = InternalBlockEncodingSerde.TESTING_BLOCK_ENCODING_SERDE;
        FeaturesConfig config = new FeaturesConfig()
                .setSpillerSpillPaths(List.of(folder.toString()))
                .setSpillMaxUsedSpaceThreshold(1);
        files = new FileSingleStreamSpillerFactory(
                blocks, new SpillerStats(), config, new NodeSpillConfig(), new TaskManagerConfig());
        spiller = CheckedSpiller.around(files, blocks)
                .create(
                        List.of(BIGINT),
                        _ -> {},
                        newSimpleAggregatedMemoryContext().newLocalMemoryContext("spill"),
                        false);
        spiller.spill(IntStream.range(0, PAGES)
                        .mapToObj(page -> LongStream.rangeClosed(page * ROWS + 1, (page + 1) * ROWS)
                                .toArray())
                        .map(values -> new Page(new LongArrayBlock(ROWS, Optional.empty(), values)))
                        .iterator())
                .get();
    }

    @Test
    void pagesComeBackInTheirOrder() throws Exception {
        assertThat(spiller.getAllSpilledPages().get())
                .extracting(page -> BIGINT.getLong(page.getBlock(0), ROWS - 1))
                .containsExactly(10_000L, 20_000L, 30_000L, 40_000L);
    }

    @Test
    void aPageOfZerosFailsTheQuery() throws IOException {
        try (RandomAccessFile file = spillFile()) {
            file.seek(8192);
            file.write(new byte[4096]);
        }
        assertThatThrownBy(() -> spiller.getAllSpilledPages().get()).hasMessageContaining("came back damaged");
    }

    @Test
    void aFileThatHasLostItsEndFailsTheQuery() throws IOException {
        try (RandomAccessFile file = spillFile()) {
            file.setLength(file.length() / PAGES);
        }
        assertThatThrownBy(() -> spiller.getSpilledPages().forEachRemaining(_ -> {}))
                .hasMessageContaining("came back damaged");
    }

    private RandomAccessFile spillFile() throws IOException {
        try (Stream<Path> all = Files.list(folder)) {
            return new RandomAccessFile(all.findFirst().orElseThrow().toFile(), "rw");
        }
    }

    @AfterEach
    void close() {
        spiller.close();
        files.destroy();
    }
}
