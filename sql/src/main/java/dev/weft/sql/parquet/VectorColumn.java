package dev.weft.sql.parquet;

import static io.trino.spi.type.BigintType.BIGINT;

import com.google.common.collect.ImmutableListMultimap;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.parquet.DiskRange;
import io.trino.parquet.ParquetCorruptionException;
import io.trino.parquet.ParquetDataSource;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.parquet.reader.ChunkedInputStream;
import io.trino.parquet.reader.PageReader;
import io.trino.parquet.reader.RowGroupInfo;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.column.ColumnDescriptor;

/** Reads an {@code ARRAY(REAL)} column by row number, beside Trino's reader of the other columns. */
final class VectorColumn implements AutoCloseable {
    private record Decoded(long firstRow, Block rows) {
        long endRow() {
            return firstRow + rows.getPositionCount();
        }
    }

    private final ParquetDataSource source;
    private final ColumnDescriptor column;
    private final Iterator<RowGroupInfo> groups;
    private final AggregatedMemoryContext memory;
    private final long rowBytesMax;

    private final Deque<Decoded> decoded = new ArrayDeque<>();
    private ChunkedInputStream chunk;
    private VectorPages pages;
    private long nextRow;
    private long groupEndRow;

    VectorColumn(
            ParquetDataSource source,
            ColumnDescriptor column,
            List<RowGroupInfo> groups,
            AggregatedMemoryContext memory) {
        this.source = source;
        this.column = column;
        this.groups = groups.iterator();
        this.memory = memory;
        rowBytesMax = groups.stream()
                .mapToLong(group -> chunkOf(group, column).getValueCount()
                        * Float.BYTES
                        / Math.max(1, group.prunedBlockMetadata().getRowCount()))
                .max()
                .orElse(0);
    }

    /** The mean size of a row, in the row group where that is largest. */
    long rowBytesMax() {
        return rowBytesMax;
    }

    /**
     * @param rowNumbers places in the file, in any order and all in one row group. None may come before all of those that
     *     were asked for last
     */
    Block read(Block rowNumbers) {
        int count = rowNumbers.getPositionCount();
        if (count == 0) {
            return VectorPages.TYPE.createBlockBuilder(null, 0).build();
        }
        long[] rows = new long[count];
        long lowest = Long.MAX_VALUE;
        long highest = 0;
        boolean consecutive = true;
        for (int index = 0; index < count; index++) {
            rows[index] = BIGINT.getLong(rowNumbers, index);
            lowest = Math.min(lowest, rows[index]);
            highest = Math.max(highest, rows[index]);
            consecutive &= rows[index] == rows[0] + index;
        }
        decode(lowest, highest);
        Decoded first = decoded.getFirst();
        if (consecutive && highest < first.endRow()) {
            return first.rows().getRegion((int) (lowest - first.firstRow()), count);
        }
        return gather(rows);
    }

    private Block gather(long[] rows) {
        Block sample = decoded.getFirst().rows();
        BlockBuilder out = VectorPages.TYPE.createBlockBuilder(
                null, rows.length, (int) (sample.getSizeInBytes() / sample.getPositionCount()));
        for (int index = 0; index < rows.length; ) {
            Decoded page = pageOf(rows[index]);
            int run = 1;
            while (index + run < rows.length
                    && rows[index + run] == rows[index] + run
                    && rows[index + run] < page.endRow()) {
                run++;
            }
            out.appendBlockRange(page.rows(), (int) (rows[index] - page.firstRow()), run);
            index += run;
        }
        return out.build();
    }

    private Decoded pageOf(long row) {
        return decoded.stream()
                .filter(page -> page.firstRow() <= row && row < page.endRow())
                .findFirst()
                .orElseThrow();
    }

    private void decode(long lowest, long highest) {
        decoded.removeIf(page -> page.endRow() <= lowest);
        if (lowest >= groupEndRow) {
            openGroupOf(lowest);
        }
        while (nextRow <= highest) {
            Decoded page = new Decoded(nextRow, pages.next());
            nextRow = page.endRow();
            if (nextRow > lowest) {
                decoded.add(page);
            }
        }
    }

    private void openGroupOf(long row) {
        RowGroupInfo group;
        do {
            group = groups.next();
            nextRow = group.fileRowOffset();
            groupEndRow = nextRow + group.prunedBlockMetadata().getRowCount();
        } while (groupEndRow <= row);
        close();
        ColumnChunkMetadata metadata = chunkOf(group, column);
        var range = ImmutableListMultimap.of(column, new DiskRange(metadata.getStartingPos(), metadata.getTotalSize()));
        chunk = source.planRead(range, memory).get(column);
        pages = new VectorPages(PageReader.createPageReader(
                source.getId(), chunk, metadata, column, null, Optional.empty(), Optional.empty(), Integer.MAX_VALUE));
    }

    private static ColumnChunkMetadata chunkOf(RowGroupInfo group, ColumnDescriptor column) {
        try {
            return group.prunedBlockMetadata().getColumnChunkMetaData(column);
        } catch (ParquetCorruptionException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        if (chunk != null) {
            chunk.close();
        }
    }
}
