package dev.weft.sql.tables.parquet.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.airlift.slice.Slices;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.parquet.AbstractParquetDataSource;
import io.trino.parquet.ChunkReader;
import io.trino.parquet.DiskRange;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.ParquetReaderOptions;
import java.io.IOException;
import java.util.Random;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

final class ChunkReadsTest {
    private static final int COLUMNS = 10;
    private static final int GROUPS = 20;
    private static final int CHUNK_BYTES = 150_000;

    private final byte[] content = new byte[COLUMNS * GROUPS * CHUNK_BYTES];
    private int reads;

    @Test
    void aFilterThatMatchesNothingCostsOnlyItsColumn() throws IOException {
        assertThat(bytesRead(chunk -> chunk % COLUMNS == 7)).isEqualTo(GROUPS * CHUNK_BYTES);
    }

    @Test
    void aFullScanGetsLongReads() throws IOException {
        assertThat(bytesRead(_ -> true)).isEqualTo(content.length);
        assertThat(reads).isLessThan(GROUPS);
    }

    @Test
    void readsShrinkOnceTheMatchesEnd() throws IOException {
        assertThat(bytesRead(chunk -> chunk < 2 * COLUMNS || chunk % COLUMNS == 0))
                .isLessThan(content.length / 3);
    }

    private long bytesRead(IntPredicate isDecoded) throws IOException {
        new Random(1).nextBytes(content);
        var source =
                new AbstractParquetDataSource(
                        new ParquetDataSourceId("file"), content.length, ParquetReaderOptions.defaultOptions()) {
                    @Override
                    protected void readInternal(long position, byte[] buffer, int offset, int length) {
                        reads++;
                        System.arraycopy(content, (int) position, buffer, offset, length);
                    }
                };
        ListMultimap<Integer, DiskRange> ranges = ArrayListMultimap.create();
        for (int chunk = 0; chunk < COLUMNS * GROUPS; chunk++) {
            ranges.put(chunk, new DiskRange((long) chunk * CHUNK_BYTES, CHUNK_BYTES));
        }
        AggregatedMemoryContext memory = AggregatedMemoryContext.newSimpleAggregatedMemoryContext();
        ListMultimap<Integer, ChunkReader> readers = ChunkReads.plan(source, ranges, memory);
        for (int first = 0; first < COLUMNS * GROUPS; first += COLUMNS) {
            for (int chunk = first; chunk < first + COLUMNS; chunk++) {
                if (isDecoded.test(chunk)) {
                    assertThat(readers.get(chunk).getFirst().read())
                            .isEqualTo(Slices.wrappedBuffer(content, chunk * CHUNK_BYTES, CHUNK_BYTES));
                }
            }
            for (int chunk = first; chunk < first + COLUMNS; chunk++) {
                readers.get(chunk).forEach(ChunkReader::free);
            }
        }
        assertThat(memory.getBytes()).isZero();
        return source.getReadBytes();
    }
}
