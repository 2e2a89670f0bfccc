package dev.weft.sql.lake.parquet;

import com.google.common.hash.Hashing;
import dev.weft.cluster.base.Json;
import dev.weft.sql.io.load.parquet.ForeignParquet;
import dev.weft.sql.lake.folder.EntityTags;
import dev.weft.sql.lake.folder.Footers;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.lake.folder.PinnedFile;
import dev.weft.sql.spi.query.AttachedPins;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.Location;
import io.trino.metastore.Column;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.SchemaTableName;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The files and the columns that a folder of Parquet had at one moment. Another program can replace a file under its name, so a scan
 * counts only if all that it has read still has its size, its time and its tag afterwards.
 */
record PinnedFolder(List<PinnedFile> files, List<Column> columns, long rows) implements AttachedPins.Pin {
    private static final int FOOTERS_MAX = 8;

    static PinnedFolder of(LakeFolder folder, SortedMap<String, FileEntry> listed, List<Column> columns) {
        return new PinnedFolder(
                listed.entrySet().stream()
                        .map(file -> PinnedFile.of(file.getKey(), file.getValue()))
                        .toList(),
                columns,
                guessRows(folder, List.copyOf(listed.values())));
    }

    private static long guessRows(LakeFolder folder, List<FileEntry> files) {
        double rows = 0;
        long bytes = 0;
        for (int index = 0; index < files.size(); index += Math.ceilDiv(files.size(), FOOTERS_MAX)) {
            FileEntry file = files.get(index);
            try {
                rows += Footers.with(folder, file, ForeignParquet::rows);
                bytes += file.length();
            } catch (TrinoException _) {
                // A damaged file fails only the statements that read it.
            }
        }
        return Math.round(rows
                / Math.max(1, bytes)
                * files.stream().mapToLong(FileEntry::length).sum());
    }

    @Override
    public long version() {
        return Hashing.sha256().hashBytes(Json.toBytes(files)).asLong() >>> 1;
    }

    /** Lists the pinned files, and has those that the query reads checked when it ends. */
    TableListing listing(LakeFolder folder, Location table, SchemaTableName name, AttachedPins.OfCatalog pins) {
        SortedMap<String, FileEntry> entries = new TreeMap<>();
        files.forEach(file -> entries.put(
                file.path(),
                EntityTags.with(
                        file.tag(),
                        new FileEntry(
                                table.appendPath(file.path()),
                                file.length(),
                                Instant.ofEpochMilli(file.modifiedMillis()),
                                Optional.empty()))));
        var listing = new TableListing(table, entries);
        pins.checkAfterwards(() -> {
            Map<String, FileEntry> present = new HashMap<>();
            folder.walk(table, present::put);
            for (PinnedFile file : files) {
                if (listing.hasServed(file.path()) && !file.isStill(present.get(file.path()))) {
                    throw pins.broken(
                            name,
                            "its file %s has been %s"
                                    .formatted(file.path(), present.containsKey(file.path()) ? "changed" : "removed"));
                }
            }
        });
        return listing;
    }
}
