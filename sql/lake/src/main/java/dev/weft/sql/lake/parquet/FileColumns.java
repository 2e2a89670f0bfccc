package dev.weft.sql.lake.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.weft.sql.io.load.parquet.FileType;
import dev.weft.sql.io.load.parquet.ForeignParquet;
import dev.weft.sql.io.load.parquet.Refusal;
import dev.weft.sql.lake.folder.Footers;
import dev.weft.sql.lake.folder.LakeFolder;
import io.trino.filesystem.FileEntry;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;

/** Remembers each file's columns, since reading all footers of a large table would take minutes for each statement. */
final class FileColumns {
    /** All catalogs together remember one file for so many bytes of heap. That file takes about 150 of them. */
    private static final int HEAP_BYTES_FOR_A_FILE = 8 << 10;

    private static final Cache<HashCode, Columns> KNOWN = CacheBuilder.newBuilder()
            .maximumSize(Runtime.getRuntime().maxMemory() / HEAP_BYTES_FOR_A_FILE)
            .softValues()
            .build();
    private static final Interner<Columns> SHARED = Interners.newWeakInterner();

    /** The columns of a file, by their names in lower case. Files that are written alike share one. */
    record Columns(Map<String, FileType> readable, Set<String> unreadable) {}

    private final LakeFolder folder;

    /** Two catalogs may mean different servers by one address. */
    private final UUID catalog = UUID.randomUUID();

    FileColumns(LakeFolder folder) {
        this.folder = folder;
    }

    /** Visits the files in their order. */
    void forEach(List<FileEntry> files, BiConsumer<FileEntry, Columns> visitor) {
        files.stream()
                .gather(Gatherers.mapConcurrent(LakeFolder.READS_AT_ONCE, file -> Map.entry(file, columnsIn(file))))
                .forEachOrdered(found -> visitor.accept(found.getKey(), found.getValue()));
    }

    private Columns columnsIn(FileEntry file) {
        HashCode key = Hashing.sha256()
                .hashString(
                        "%s %s %s %s %s"
                                .formatted(catalog, file.length(), file.lastModified(), file.tags(), file.location()),
                        UTF_8);
        Columns columns = KNOWN.getIfPresent(key);
        if (columns == null) {
            try {
                columns = SHARED.intern(Footers.with(folder, file, FileColumns::of));
            } catch (TrinoException e) {
                if (e.getErrorCode().equals(StandardErrorCode.NOT_SUPPORTED.toErrorCode())) {
                    // A damaged file fails only the statements that read it.
                    return new Columns(Map.of(), Set.of());
                }
                throw e;
            }
            KNOWN.put(key, columns);
        }
        return columns;
    }

    private static Columns of(ForeignParquet file) {
        try {
            return new Columns(file.columns(), Set.of());
        } catch (Refusal _) {
            return new Columns(Map.of(), Set.copyOf(file.names()));
        }
    }
}
