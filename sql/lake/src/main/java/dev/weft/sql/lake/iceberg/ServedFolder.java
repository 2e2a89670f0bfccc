package dev.weft.sql.lake.iceberg;

import io.trino.filesystem.FileEntry;
import io.trino.filesystem.FileIterator;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/**
 * One listing of the folder of a table that belongs to a catalog service. It says which files are the table's by the rules of
 * {@link TableFolder}. A service also lets two tables have the same folder, and there a file's name does not tell whose it is.
 *
 * @param lacksOwnVersion whether the table keeps its versions elsewhere, so that any here are another's
 * @param entries the files below the folder, by their paths from there
 */
record ServedFolder(TrinoFileSystem files, Location location, boolean lacksOwnVersion, Map<String, FileEntry> entries) {
    private static final int READS_AT_ONCE = 8;

    static ServedFolder of(TrinoFileSystem files, TableMetadata table) throws IOException {
        Location location = Location.of(table.location());
        String version = table.metadataFileLocation();
        return list(files, location, version == null || !holds(location.appendPath("metadata"), Location.of(version)));
    }

    /** The folder of a materialized view's rows, which always holds their versions. */
    static ServedFolder ofView(TrinoFileSystem files, Location location) throws IOException {
        return list(files, location, false);
    }

    private static ServedFolder list(TrinoFileSystem files, Location location, boolean lacksOwnVersion)
            throws IOException {
        int prefix = location.path().isEmpty()
                ? 0
                : location.path().replaceFirst("/?$", "/").length();
        Map<String, FileEntry> entries = new HashMap<>();
        for (FileIterator found = files.listFiles(location); found.hasNext(); ) {
            FileEntry entry = found.next();
            entries.put(entry.location().path().substring(prefix), entry);
        }
        return new ServedFolder(files, location, lacksOwnVersion, entries);
    }

    /** Whether a file is below a folder. Programs write the same bucket as s3://, s3a:// or s3n://. */
    static boolean holds(Location folder, Location file) {
        return file.host().equals(folder.host())
                && ("/" + file.path()).startsWith(("/" + folder.path()).replaceFirst("/*$", "/"));
    }

    static boolean holdsDirectly(Location folder, Location file) {
        return holds(folder, file) && holds(file.parentDirectory(), folder.appendPath(file.fileName()));
    }

    /** The files that a search for orphans may delete, if the table does not name them. */
    List<FileEntry> filesOfIcebergWriters() {
        if (mayBeShared()) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    location
                            + " holds versions of another table too, or one that cannot be read, or none of this table,"
                            + " so Weft cannot tell which files are orphans");
        }
        return TableFolder.possibleOrphansAmong(entries);
    }

    /** The files here that the table names, and its older versions. What failed writes left stays, since a lodger's files look the same. */
    List<Location> filesOf(TableMetadata table) {
        Set<String> keys = TableFolder.filesNamedBy(() -> table, files).stream()
                .filter(file -> file.host().equals(location.host()))
                .map(Location::path)
                .collect(Collectors.toSet());
        Set<String> named = entries.keySet().stream()
                .filter(path -> keys.contains(entries.get(path).location().path()))
                .collect(Collectors.toSet());
        return mayBeShared()
                ? named.stream().map(path -> entries.get(path).location()).toList()
                : TableFolder.namedOrAboutVersions(entries, named);
    }

    /** The files of the one table whose versions are here, or none if there are several. */
    List<Location> filesOfOnlyTable() {
        return mayBeShared()
                ? List.of()
                : versions()
                        .map(this::read)
                        .max(Comparator.comparingLong(TableMetadata::lastUpdatedMillis))
                        .map(this::filesOf)
                        .orElse(List.of());
    }

    private boolean mayBeShared() {
        return lacksOwnVersion
                || versions()
                                .gather(Gatherers.mapConcurrent(READS_AT_ONCE, this::tableOfVersion))
                                .distinct()
                                .limit(2)
                                .count()
                        > 1;
    }

    private Stream<String> versions() {
        return entries.keySet().stream().filter(TableFolder.OWN_VERSION.asMatchPredicate());
    }

    /** A version that cannot be read may be anyone's, so it counts as a table of its own. */
    private String tableOfVersion(String path) {
        try {
            return String.valueOf(read(path).uuid());
        } catch (RuntimeException _) {
            return path;
        }
    }

    private TableMetadata read(String version) {
        return TableMetadataParser.read(
                TableFolder.io(files), entries.get(version).location().toString());
    }
}
