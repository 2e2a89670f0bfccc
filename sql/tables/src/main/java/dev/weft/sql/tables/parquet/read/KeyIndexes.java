package dev.weft.sql.tables.parquet.read;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.sql.tables.parquet.StoredType;
import dev.weft.store.FileRef;
import io.trino.parquet.ParquetTypeUtils;
import io.trino.parquet.PrimitiveField;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.parquet.metadata.ParquetMetadata;
import io.trino.parquet.writer.ParquetSchemaConverter;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import org.apache.parquet.schema.MessageType;
import org.roaringbitmap.RoaringBitmap;

/**
 * Indexes of the small files in which keys are looked up often. One holds a hash of each row's key and the places of each column's
 * pages, so that a lookup reads and unpacks only the pages of its own rows. Files never change, so an index cannot go stale.
 */
public final class KeyIndexes {
    private static final long FILE_BYTES_MAX = 8 << 20;
    private static final int FILE_ROWS_MAX = 1 << 19;

    /** If more rows of a group than this have the values, they are no keys, and a scan is the faster. */
    private static final int MATCHES_MAX = 256;

    /** A file gets an index only if it is asked for twice among so many. Making one costs about two scans. */
    private static final int RECENT_FILES = 256;

    private sealed interface Part {
        int heapBytes();
    }

    /** @param groups is empty if only a {@link DataFileReader} can read the column */
    private record Pages(StoredType type, List<PageDirectory> groups) implements Part {
        @Override
        public int heapBytes() {
            return 256 + groups.stream().mapToInt(PageDirectory::heapBytes).sum();
        }
    }

    private record Hashes(List<int[]> groups) implements Part {
        @Override
        public int heapBytes() {
            return 256
                    + groups.stream()
                            .mapToInt(hashes -> hashes.length * Integer.BYTES)
                            .sum();
        }
    }

    private record Name(FileRef file, FileColumn column, Class<? extends Part> kind) {}

    private final DataFileReader.Bytes bytes;
    private final ToLongBiFunction<Type, Object> valueHash;
    private final Cache<Name, Part> parts;
    private final Cache<FileRef, Boolean> recent =
            CacheBuilder.newBuilder().maximumSize(RECENT_FILES).build();

    /** @param valueHash must agree with the equality of SQL */
    public KeyIndexes(DataFileReader.Bytes bytes, ToLongBiFunction<Type, Object> valueHash, long capacityBytes) {
        this.bytes = bytes;
        this.valueHash = valueHash;
        this.parts = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .softValues()
                .maximumWeight(capacityBytes)
                .weigher((Name _, Part part) -> part.heapBytes())
                .build();
    }

    /**
     * Some rows of a file, among which are all that satisfy the predicate. It is empty if the file had better be scanned.
     *
     * @param deleted the positions of the rows to leave out
     * @param predicate is keyed by field
     */
    public Optional<List<Page>> lookUp(
            FileRef file, RoaringBitmap deleted, List<FileColumn> columns, TupleDomain<String> predicate) {
        if (file.size() > FILE_BYTES_MAX
                || !columns.stream()
                        .allMatch(column -> StoredType.parts(column.type()).isEmpty())
                || recent.asMap().put(file, true) == null) {
            return Optional.empty();
        }
        Supplier<ParquetMetadata> footer = Suppliers.memoize(() -> DataFileReader.footerOf(bytes, file));
        List<Pages> pages = columns.stream()
                .map(column -> part(file, column, Pages.class, () -> pagesOf(file, footer.get(), column)))
                .toList();
        if (pages.stream().anyMatch(column -> column.groups.isEmpty())) {
            return Optional.empty();
        }
        Map<String, Domain> domains = predicate.getDomains().orElse(Map.of());
        for (int channel = 0; channel < columns.size(); channel++) {
            FileColumn column = columns.get(channel);
            Pages ofKeys = pages.get(channel);
            if (domains.get(column.field()) instanceof Domain keys
                    && !keys.isNullAllowed()
                    && keys.getValues().isDiscreteSet()) {
                int[] wanted = keys.getValues().getDiscreteSet().stream()
                        .mapToInt(key -> hash(column, key))
                        .sorted()
                        .toArray();
                List<int[]> rows = new ArrayList<>();
                int firstRow = 0;
                for (int[] hashes : part(file, column, Hashes.class, () -> hashesOf(column, ofKeys)).groups) {
                    rows.add(matches(hashes, wanted, firstRow, deleted));
                    firstRow += hashes.length;
                }
                if (rows.stream().allMatch(some -> some.length <= MATCHES_MAX)) {
                    return Optional.of(read(pages, rows));
                }
            }
        }
        return Optional.empty();
    }

    /** Two threads may both make a part. Neither waits for the other, which could be waiting for a silent node. */
    private <T extends Part> T part(FileRef file, FileColumn column, Class<T> kind, Supplier<T> make) {
        var name = new Name(file, column, kind);
        Part part = parts.getIfPresent(name);
        if (part == null) {
            part = make.get();
            parts.put(name, part);
        }
        return kind.cast(part);
    }

    private Pages pagesOf(FileRef file, ParquetMetadata footer, FileColumn column) {
        StoredType type = column.storedIn(footer);
        MessageType schema = footer.getFileMetaData().getSchema();
        MessageType asNowWritten = new ParquetSchemaConverter(
                        List.of(type.stored()), List.of(column.field()), false, false)
                .getMessageType();
        if (!schema.getFields().containsAll(asNowWritten.getFields())
                || footer.getParquetMetadata().getNum_rows() > FILE_ROWS_MAX) {
            return new Pages(type, List.of());
        }
        var field = (PrimitiveField) ParquetTypeUtils.constructField(
                        type.stored(),
                        ParquetTypeUtils.getColumnIO(schema, asNowWritten).getChild(column.field()))
                .orElseThrow();
        try {
            List<PageDirectory> groups = new ArrayList<>();
            for (BlockMetadata group : footer.getBlocks()) {
                for (ColumnChunkMetadata chunk : group.columns()) {
                    if (chunk.getPath().toArray()[0].equals(column.field())) {
                        groups.add(new PageDirectory(bytes, file, chunk, field));
                    }
                }
            }
            return new Pages(type, groups);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Hashes hashesOf(FileColumn column, Pages pages) {
        List<int[]> groups = new ArrayList<>();
        for (PageDirectory group : pages.groups) {
            IntStream.Builder hashes = IntStream.builder();
            group.readAll(stored -> {
                Block keys = pages.type.decode(stored);
                for (int row = 0; row < keys.getPositionCount(); row++) {
                    hashes.add(hash(column, TypeUtils.readNativeValue(column.type(), keys, row)));
                }
            });
            groups.add(hashes.build().toArray());
        }
        return new Hashes(groups);
    }

    private int hash(FileColumn column, Object value) {
        return (int) valueHash.applyAsLong(column.type(), value);
    }

    /** The live rows of a group that have one of the wanted hashes, up to one more than are of any use. */
    private static int[] matches(int[] hashes, int[] wanted, int firstRow, RoaringBitmap deleted) {
        int[] rows = new int[MATCHES_MAX + 1];
        int count = 0;
        for (int row = 0; row < hashes.length && count < rows.length; row++) {
            if ((wanted.length == 1 ? hashes[row] == wanted[0] : Arrays.binarySearch(wanted, hashes[row]) >= 0)
                    && !deleted.contains(firstRow + row)) {
                rows[count++] = row;
            }
        }
        return Arrays.copyOf(rows, count);
    }

    private static List<Page> read(List<Pages> columns, List<int[]> rowsByGroup) {
        List<Page> found = new ArrayList<>();
        for (int group = 0; group < rowsByGroup.size(); group++) {
            int[] rows = rowsByGroup.get(group);
            Block[][] values = new Block[rows.length][columns.size()];
            for (int channel = 0; channel < columns.size(); channel++) {
                Pages column = columns.get(channel);
                List<Block> stored = column.groups.get(group).read(rows);
                for (int row = 0; row < rows.length; row++) {
                    values[row][channel] = column.type.decode(stored.get(row));
                }
            }
            Arrays.stream(values).map(Page::new).forEach(found::add);
        }
        return found;
    }
}
