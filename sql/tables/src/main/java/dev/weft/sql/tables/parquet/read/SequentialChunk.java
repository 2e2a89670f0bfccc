package dev.weft.sql.tables.parquet.read;

import com.google.common.collect.ImmutableListMultimap;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.parquet.DiskRange;
import io.trino.parquet.ParquetDataSource;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.parquet.reader.ChunkedInputStream;
import io.trino.parquet.reader.PageReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.apache.parquet.column.ColumnDescriptor;

/** A chunk without an index, as earlier releases wrote them. To reach a page, it decodes all those before. */
final class SequentialChunk implements VectorChunk {
    private final ChunkedInputStream input;
    private final VectorPages pages;
    private final Deque<Decoded> decoded = new ArrayDeque<>();
    private long nextRow;
    private long lowestRow;

    SequentialChunk(
            ParquetDataSource source,
            ColumnDescriptor column,
            ColumnChunkMetadata metadata,
            long firstRow,
            AggregatedMemoryContext memory) {
        var range = ImmutableListMultimap.of(column, new DiskRange(metadata.getStartingPos(), metadata.getTotalSize()));
        input = source.planRead(range, memory).get(column);
        pages = new VectorPages(PageReader.createPageReader(
                source.getId(), input, metadata, column, null, Optional.empty(), Optional.empty(), Integer.MAX_VALUE));
        nextRow = firstRow;
    }

    @Override
    public void skipTo(long row) {
        lowestRow = row;
        decoded.removeIf(page -> page.endRow() <= row);
    }

    @Override
    public Decoded pageOf(long row) {
        while (nextRow <= row) {
            Decoded page = new Decoded(nextRow, pages.next());
            nextRow = page.endRow();
            if (nextRow > lowestRow) {
                decoded.add(page);
            }
        }
        return decoded.stream().filter(page -> page.holds(row)).findFirst().orElseThrow();
    }

    @Override
    public void close() {
        input.close();
    }
}
