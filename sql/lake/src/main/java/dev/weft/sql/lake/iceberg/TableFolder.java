package dev.weft.sql.lake.iceberg;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;

import dev.weft.sql.lake.folder.LakeFolder;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.spi.TrinoException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;

/**
 * The subfolder of one Iceberg table. A table's metadata can name any file at all, so whatever Weft writes or deletes for the table
 * is held against this folder, in which the table was found.
 */
record TableFolder(LakeFolder catalog, Location location) {
    static final String METADATA_PATH = "write.metadata.path";

    /** The properties, present and former, that say where a table's new data files go. */
    private static final List<String> DATA_PATHS =
            List.of("write.data.path", "write.object-storage.path", "write.folder-storage.path");

    /** The paths that Weft writes for a table. Data files bear the id of a statement. Checksums are Hadoop's. */
    private static final Pattern WRITTEN =
            Pattern.compile("metadata/[^/]*(?<!\\.crc)|data/.*\\d{8}_\\d{6}_\\d{5}_\\w{5}-[^/]*");

    /** The table's name in SQL. */
    String name() {
        return location.fileName().toLowerCase(Locale.ROOT);
    }

    Location metadata() {
        return location.appendPath("metadata");
    }

    /** The files below the folder, by their paths from there. */
    Map<String, FileEntry> allFiles() {
        Map<String, FileEntry> all = new HashMap<>();
        catalog.walk(location, all::put);
        return all;
    }

    /** Keeps a new table from moving in among another program's files, whose readers it would confuse. No deletion rests on this. */
    void checkIsVacant() {
        allFiles().keySet().stream()
                .filter(path -> !WRITTEN.matcher(path).matches())
                .findAny()
                .ifPresent(path -> {
                    // The engine would take the code ALREADY_EXISTS for a success, after OR REPLACE or IF NOT EXISTS.
                    throw new TrinoException(
                            NOT_SUPPORTED,
                            "Cannot create a table in " + location + ", which holds other files, such as " + path
                                    + "; they may be another table's data, so choose another name");
                });
    }

    boolean isWhereWeftWrites(Location file) {
        return catalog.pathWithin(location, file)
                .filter(WRITTEN.asMatchPredicate())
                .isPresent();
    }

    /** Another program's table may have a location that is none, such as a relative path. */
    boolean isAt(String place) {
        try {
            return catalog.pathWithin(location, Location.of(place)).equals(Optional.of(""));
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    void checkWritesHere(TableMetadata table) {
        if (!isAt(table.location())) {
            throw new TrinoException(
                    NOT_SUPPORTED,
                    "The table in " + location + " was copied or moved from " + table.location()
                            + " and still names the files there, so it cannot be changed; copy it with CREATE TABLE AS");
        }
        DATA_PATHS.stream()
                .map(table.properties()::get)
                .filter(Objects::nonNull)
                .forEach(this::checkIsDataFolder);
        Optional.ofNullable(table.properties().get(METADATA_PATH)).ifPresent(path -> checkIsWithin(metadata(), path));
    }

    void checkIsDataFolder(String path) {
        checkIsWithin(location.appendPath("data"), path);
    }

    private void checkIsWithin(Location folder, String path) {
        Location place = catalog.confined(Location.of(path));
        if (catalog.pathWithin(folder, place).isEmpty()) {
            throw new TrinoException(
                    NOT_SUPPORTED, "A table in this catalog writes such files only to " + folder + ", not to " + path);
        }
    }

    /** Reads anywhere in the catalog, but writes only in this folder, and leaves alone what it is told to delete elsewhere. */
    TrinoFileSystem files() {
        return Deletions.divert(
                catalog.files(),
                file -> checkIsWithin(location, file.toString()),
                files -> catalog.reach(() -> {
                    catalog.files()
                            .deleteFiles(files.stream()
                                    .filter(file ->
                                            catalog.pathWithin(location, file).isPresent())
                                    .toList());
                    return null;
                }));
    }
}
