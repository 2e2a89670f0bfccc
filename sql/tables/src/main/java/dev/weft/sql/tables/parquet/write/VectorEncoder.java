package dev.weft.sql.tables.parquet.write;

import com.google.common.collect.Iterables;
import com.google.common.io.CountingOutputStream;
import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.sql.tables.parquet.VectorHash;
import io.airlift.slice.DynamicSliceOutput;
import io.trino.parquet.writer.ParquetWriter;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/**
 * Writes rows that have vectors. Each {@code ARRAY(REAL)} gets a {@link VectorChunkWriter}, and a column of {@link
 * VectorHash hashes} that no table shows.
 *
 * <p>Trino's writer takes no column from outside. So for each row group it writes the other columns as a small file of
 * their own, the vectors follow, and one footer at the end names all the parts. Parquet allows the gaps that this leaves.
 */
final class VectorEncoder implements Encoder {
    /** More than a row group of ours can hold, so that Trino's writer never ends one by itself. */
    private static final long NO_LIMIT_BYTES = Integer.MAX_VALUE;

    private static final long STRIDE_BYTES = 1 << 20;

    private final CountingOutputStream out;
    private final int[] otherChannels;
    private final int[] vectorChannels;
    /** The columns that Trino's writer encodes: all but the vectors, and then the hashes. */
    private final List<FileColumn> general;

    private final List<ColumnDescriptor> vectorElements;
    private final FileMetaData footer;
    private final List<RowGroup> groups = new ArrayList<>();
    private Group group;

    VectorEncoder(List<FileColumn> columns, OutputStream out) throws IOException {
        this.out = new CountingOutputStream(out);
        otherChannels = channels(columns, false);
        vectorChannels = channels(columns, true);
        List<FileColumn> vectors =
                Arrays.stream(vectorChannels).mapToObj(columns::get).toList();
        general = Stream.concat(
                        Arrays.stream(otherChannels).mapToObj(columns::get),
                        vectors.stream().map(FileColumn::hashes))
                .toList();
        var empty = new GeneralEncoder(
                Stream.concat(general.stream(), vectors.stream()).toList(),
                GROUP_BYTES,
                OutputStream.nullOutputStream());
        empty.finish();
        footer = empty.footer();
        List<ColumnDescriptor> leaves = empty.schema().getColumns();
        vectorElements = leaves.subList(leaves.size() - vectors.size(), leaves.size());
    }

    private static int[] channels(List<FileColumn> columns, boolean vectors) {
        return IntStream.range(0, columns.size())
                .filter(channel -> columns.get(channel).isVector() == vectors)
                .toArray();
    }

    @Override
    public void write(Page page) throws IOException {
        // A page whose rows share their vectors may be far larger once they are written out.
        long stride = Math.max(1, STRIDE_BYTES * page.getPositionCount() / Math.max(1, page.getSizeInBytes()));
        for (int from = 0; from < page.getPositionCount(); ) {
            if (group == null) {
                group = new Group();
            }
            // Trino's writer would end its row group on reaching the limit.
            int count = (int) Math.min(stride, Math.min(page.getPositionCount() - from, GROUP_ROWS - 1 - group.rows));
            group.add(page.getRegion(from, count));
            from += count;
            if (group.bytes() >= GROUP_BYTES || group.rows == GROUP_ROWS - 1) {
                endGroup();
            }
        }
    }

    @Override
    public void endGroup() throws IOException {
        if (group != null) {
            groups.add(group.finish());
            group = null;
        }
    }

    @Override
    public long writtenBytes() {
        return out.getCount() + (group == null ? 0 : group.bytes());
    }

    @Override
    public long heapBytes() {
        return group == null ? 0 : group.others.heapBytes() + group.vectorBytes();
    }

    @Override
    public long chunks() {
        return groups.isEmpty() ? 0 : (long) groups.size() * groups.getFirst().getColumnsSize();
    }

    @Override
    public void finish() throws IOException {
        endGroup();
        if (groups.isEmpty()) {
            out.write(ParquetWriter.MAGIC.getBytes());
        }
        long rows = groups.stream().mapToLong(RowGroup::getNum_rows).sum();
        var tail = new DynamicSliceOutput(1024);
        Util.writeFileMetaData(footer.setRow_groups(groups).setNum_rows(rows), tail);
        out.write(tail.appendInt(tail.size())
                .appendBytes(ParquetWriter.MAGIC)
                .slice()
                .getBytes());
    }

    private final class Group {
        private final long start = out.getCount();
        private final GeneralEncoder others = new GeneralEncoder(general, NO_LIMIT_BYTES, out);
        private final List<VectorChunkWriter> vectors =
                vectorElements.stream().map(VectorChunkWriter::new).toList();
        private int rows;

        void add(Page page) throws IOException {
            Page narrow = page.getColumns(otherChannels);
            for (int vector = 0; vector < vectorChannels.length; vector++) {
                Block block = page.getBlock(vectorChannels[vector]);
                vectors.get(vector).add(block);
                narrow = narrow.appendColumn(VectorHash.ofEach(block));
            }
            others.write(narrow);
            rows += page.getPositionCount();
        }

        long bytes() {
            return others.writtenBytes() + vectorBytes();
        }

        long vectorBytes() {
            return vectors.stream().mapToLong(VectorChunkWriter::bytes).sum();
        }

        RowGroup finish() throws IOException {
            others.finish();
            RowGroup part = Iterables.getOnlyElement(others.footer().getRow_groups());
            List<ColumnChunk> chunks = new ArrayList<>(part.getColumns());
            chunks.forEach(chunk -> shift(chunk.getMeta_data()));
            for (VectorChunkWriter vector : vectors) {
                chunks.add(vector.writeTo(out));
            }
            long plainBytes = chunks.stream()
                    .mapToLong(chunk -> chunk.getMeta_data().getTotal_uncompressed_size())
                    .sum();
            return new RowGroup(chunks, plainBytes, rows);
        }

        private void shift(ColumnMetaData chunk) {
            chunk.setData_page_offset(start + chunk.getData_page_offset());
            if (chunk.isSetDictionary_page_offset()) {
                chunk.setDictionary_page_offset(start + chunk.getDictionary_page_offset());
            }
        }
    }
}
