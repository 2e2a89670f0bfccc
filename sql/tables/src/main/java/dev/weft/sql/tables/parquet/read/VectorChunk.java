package dev.weft.sql.tables.parquet.read;

import dev.weft.store.FileRef;
import io.trino.parquet.ParquetDataSource;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.parquet.metadata.IndexReference;
import io.trino.spi.block.Block;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/**
 * One row group's part of an {@code ARRAY(REAL)} column, as {@code VectorChunkWriter} wrote it. Only the pages that are
 * asked for are read. Rows are numbered within the file.
 */
final class VectorChunk {
    private static final long AHEAD_BYTES_MAX = 1 << 20;

    private final FileRef file;
    private final PageWindow window;
    private final boolean compressed;
    private final long end;
    private final List<PageLocation> pages;
    private final long[] firstRows;
    private Decoded last;
    /** The size of the pages that were last read without a gap, which is the best guess at how much more will be. */
    private long streakBytes;

    record Decoded(long firstRow, Block rows) {
        long endRow() {
            return firstRow + rows.getPositionCount();
        }

        boolean holds(long row) {
            return firstRow <= row && row < endRow();
        }
    }

    VectorChunk(
            ParquetDataSource source, FileRef file, ColumnChunkMetadata metadata, long firstRow, PageWindow window) {
        this.file = file;
        this.window = window;
        compressed = metadata.getCodec() == CompressionCodecName.ZSTD;
        end = metadata.getStartingPos() + metadata.getTotalSize();
        IndexReference index = metadata.getOffsetIndexReference();
        try {
            pages = Util.readOffsetIndex(source.readFully(index.getOffset(), index.getLength())
                            .getInput())
                    .getPage_locations();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        firstRows = pages.stream()
                .mapToLong(page -> firstRow + page.getFirst_row_index())
                .toArray();
    }

    Decoded pageOf(long row) {
        if (last == null || !last.holds(row)) {
            int page = numberOfPageWith(row);
            PageWindow.Place place = placeOf(page);
            streakBytes = last != null && last.endRow() == firstRows[page] ? streakBytes + place.length() : 0;
            long aheadBytes =
                    Math.min(Math.min(4 * streakBytes, AHEAD_BYTES_MAX), end - place.position() - place.length());
            last = new Decoded(firstRows[page], window.decode(place, aheadBytes));
        }
        return last;
    }

    int numberOfPageWith(long row) {
        int found = Arrays.binarySearch(firstRows, row);
        return found >= 0 ? found : -found - 2;
    }

    /** The first row of a page. For the page after the last, it is a row that no file has. */
    long firstRowOf(int page) {
        return page < firstRows.length ? firstRows[page] : Long.MAX_VALUE;
    }

    PageWindow.Place placeOf(int page) {
        return new PageWindow.Place(
                file, pages.get(page).getOffset(), pages.get(page).getCompressed_page_size(), compressed);
    }
}
