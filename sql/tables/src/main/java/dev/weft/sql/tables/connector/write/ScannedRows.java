package dev.weft.sql.tables.connector.write;

import dev.weft.sql.tables.catalog.ChangeCondition;
import dev.weft.sql.tables.catalog.FileFilter;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.connector.handle.ChangeReads;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.connector.handle.WriteHandle;
import dev.weft.sql.tables.parquet.read.DataFileReader;
import dev.weft.store.Store;
import io.trino.spi.Page;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.TypeUtils;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Tries the condition of a DELETE, UPDATE or MERGE on rows that other statements have written or deleted while it ran. */
public final class ScannedRows implements ChangeCondition {
    /** The gateway reads no more than this for one condition. Beyond it, each row that the bounds leave in doubt is taken to match. */
    private static final long BYTES_MAX = 256 << 20;

    private static final long FILE_BYTES_MIN = 64 << 10;

    private final Store store;
    private final ChangeReads.Read filter;
    private final TupleDomain<String> predicate;
    private final FileFilter files;
    private final List<WeftColumn> columns;
    private long bytesRead;

    /** One condition for each scan of its own table that a statement has. */
    public static List<ChangeCondition> of(Store store, WriteHandle write, ChangeReads reads) {
        return reads.all(write.scan().orElseThrow()).stream()
                .<ChangeCondition>map(read -> new ScannedRows(store, write, read, reads.predicateOf(read)))
                .toList();
    }

    private ScannedRows(Store store, WriteHandle write, ChangeReads.Read filter, TupleDomain<String> predicate) {
        this.store = store;
        this.filter = filter;
        this.predicate = predicate;
        this.files = new FileFilter(write.definition(), predicate);
        Stream<WeftColumn> bounded = write.columns().stream()
                .filter(column -> domains().containsKey(column.field()))
                .filter(column -> !filter.columns().contains(column));
        this.columns = Stream.concat(filter.columns().stream(), bounded).toList();
    }

    @Override
    public boolean test(ManifestEntry entry) {
        return files.test(entry);
    }

    @Override
    public boolean dependsOnKeptRows() {
        return filter.dependsOnKeptRows();
    }

    @Override
    public boolean mayMatch(ManifestEntry file, RoaringBitmap except) {
        if (bytesRead > BYTES_MAX) {
            return true;
        }
        try (var reader = new DataFileReader(
                store::read,
                file.ref(),
                except,
                0,
                file.ref().size(),
                columns.stream().map(WeftColumn::inFile).toList(),
                file.rowBytes(),
                predicate,
                MemoryContext.NO_LIMIT)) {
            for (SourcePage page = reader.getNextSourcePage(); page != null; page = reader.getNextSourcePage()) {
                Page rows = page.getPage();
                int[] within = IntStream.range(0, rows.getPositionCount())
                        .filter(row -> isWithinDomains(rows, row))
                        .toArray();
                if (within.length > 0 && filter.passesAny().test(rows.getPositions(within, 0, within.length))) {
                    return true;
                }
            }
            bytesRead += Math.max(FILE_BYTES_MIN, reader.getCompletedBytes());
            return false;
        }
    }

    private boolean isWithinDomains(Page page, int row) {
        for (int channel = 0; channel < columns.size(); channel++) {
            if (domains().get(columns.get(channel).field()) instanceof Domain domain
                    && !domain.includesNullableValue(
                            TypeUtils.readNativeValue(domain.getType(), page.getBlock(channel), row))) {
                return false;
            }
        }
        return true;
    }

    private Map<String, Domain> domains() {
        return predicate.getDomains().orElse(Map.of());
    }
}
