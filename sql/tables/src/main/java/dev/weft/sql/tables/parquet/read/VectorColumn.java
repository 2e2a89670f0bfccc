package dev.weft.sql.tables.parquet.read;

import static io.trino.spi.type.BigintType.BIGINT;

import dev.weft.sql.tables.parquet.Vectors;
import dev.weft.store.FileRef;
import io.trino.parquet.ParquetCorruptionException;
import io.trino.parquet.ParquetDataSource;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.parquet.reader.RowGroupInfo;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;

/** Reads an {@code ARRAY(REAL)} column by row number, beside Trino's reader of the other columns. */
final class VectorColumn {
    private final ParquetDataSource source;
    private final FileRef file;
    private final PageWindow window;
    private final ColumnDescriptor column;
    private final Iterator<RowGroupInfo> groups;
    private final long rowBytesMax;
    private VectorChunk chunk;
    private long groupEndRow;

    VectorColumn(
            ParquetDataSource source,
            FileRef file,
            PageWindow window,
            ColumnDescriptor column,
            List<RowGroupInfo> groups) {
        this.source = source;
        this.file = file;
        this.window = window;
        this.column = column;
        this.groups = groups.iterator();
        rowBytesMax = groups.stream()
                .mapToLong(group -> metadataOf(group, column).getValueCount()
                        * Float.BYTES
                        / Math.max(1, group.prunedBlockMetadata().getRowCount()))
                .max()
                .orElse(0);
    }

    /** The mean size of a row, in the row group where that is largest. */
    long rowBytesMax() {
        return rowBytesMax;
    }

    PageWindow window() {
        return window;
    }

    /**
     * @param rowNumbers places in the file, in any order and all in one row group. None may come before all of those that
     *     were asked for last
     */
    Block read(Block rowNumbers) {
        long[] rows = longsOf(rowNumbers);
        List<Block> runs = new ArrayList<>();
        if (rows.length > 0) {
            chunkOf(rows[0]);
        }
        for (int index = 0, run; index < rows.length; index += run) {
            VectorChunk.Decoded page = chunk.pageOf(rows[index]);
            run = 1;
            while (index + run < rows.length
                    && rows[index + run] == rows[index] + run
                    && page.holds(rows[index] + run)) {
                run++;
            }
            runs.add(page.rows().getRegion((int) (rows[index] - page.firstRow()), run));
        }
        return runs.size() == 1 ? runs.getFirst() : joined(runs, rows.length);
    }

    /** The rows' {@link VectorStubs}. */
    Block stubs(Block rowNumbers, Block hashes) {
        long[] rows = longsOf(rowNumbers);
        return rows.length == 0
                ? VectorStubs.TYPE.createBlockBuilder(null, 0).build()
                : VectorStubs.pointingInto(chunkOf(rows[0]), rows, hashes);
    }

    private static long[] longsOf(Block block) {
        long[] values = new long[block.getPositionCount()];
        Arrays.setAll(values, index -> BIGINT.getLong(block, index));
        return values;
    }

    private Block joined(List<Block> runs, int rows) {
        BlockBuilder out = Vectors.TYPE.createBlockBuilder(null, rows, (int) rowBytesMax);
        runs.forEach(run -> out.appendBlockRange(run, 0, run.getPositionCount()));
        return out.build();
    }

    private VectorChunk chunkOf(long row) {
        while (groupEndRow <= row) {
            RowGroupInfo group = groups.next();
            groupEndRow = group.fileRowOffset() + group.prunedBlockMetadata().getRowCount();
            if (row < groupEndRow) {
                chunk = new VectorChunk(source, file, metadataOf(group, column), group.fileRowOffset(), window);
            }
        }
        return chunk;
    }

    private static ColumnChunkMetadata metadataOf(RowGroupInfo group, ColumnDescriptor column) {
        try {
            return group.prunedBlockMetadata().getColumnChunkMetaData(column);
        } catch (ParquetCorruptionException e) {
            throw new UncheckedIOException(e);
        }
    }
}
