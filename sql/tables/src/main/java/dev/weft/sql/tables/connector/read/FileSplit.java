package dev.weft.sql.tables.connector.read;

import dev.weft.sql.tables.catalog.manifest.ColumnSummary;
import dev.weft.sql.tables.catalog.manifest.DeletedRows;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.store.FileRef;
import io.trino.spi.HostAddress;
import io.trino.spi.SplitWeight;
import io.trino.spi.connector.ConnectorSplit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The row groups that start in a range of a file. It runs on one of its holders if any is up, and anywhere otherwise.
 *
 * @param work about how many bytes the scan reads from it
 * @param rowBytes the average size in memory of one of the file's rows, for each field that is wide
 */
public record FileSplit(
        FileRef file,
        DeletedRows deleted,
        long start,
        long length,
        long work,
        Map<String, Long> rowBytes,
        List<HostAddress> holders)
        implements ConnectorSplit {
    /** The most work in a split, except in a scan so large that each core gets many splits. */
    static final long WORK_MAX = 16 << 20;

    /** A field whose values take less than this on average is not wide. */
    private static final long WIDE_BYTES = 64;

    static Map<String, Long> rowBytesOf(ManifestEntry file, Optional<Set<String>> fields) {
        long rows = Math.max(1, file.storedRows());
        Map<String, Long> wide = new HashMap<>();
        for (String field : fields.orElseGet(file.columns()::keySet)) {
            if (file.columns().get(field) instanceof ColumnSummary column && column.bytes() / rows >= WIDE_BYTES) {
                wide.put(field, column.bytes() / rows);
            }
        }
        return Map.copyOf(wide);
    }

    /** The average size of some columns of a row, vectors aside. */
    long rowBytes(List<FileColumn> columns) {
        return columns.stream()
                .filter(column -> !column.isVector())
                .mapToLong(column -> rowBytes.getOrDefault(column.field(), 0L))
                .sum();
    }

    FileSplit on(HostAddress node) {
        return new FileSplit(file, deleted, start, length, work, rowBytes, List.of(node));
    }

    @Override
    public List<HostAddress> getAddresses() {
        return holders;
    }

    @Override
    public SplitWeight getSplitWeight() {
        return SplitWeight.fromProportion(Math.clamp((double) work / WORK_MAX, 0.05, 1));
    }

    @Override
    public long getRetainedSizeInBytes() {
        return 256
                + deleted.bitmaps().stream()
                        .mapToLong(blob -> blob.inline().map(String::length).orElse(64))
                        .sum();
    }
}
