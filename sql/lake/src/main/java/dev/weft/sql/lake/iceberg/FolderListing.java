package dev.weft.sql.lake.iceberg;

import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.lake.folder.StoreReads;
import io.airlift.log.Logger;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;

/**
 * One listing of the folder of an Iceberg table, which says what may be deleted there. Other tables and other programs can have files
 * in the same folder, so that is only what the table names, what bears its {@link FileMark}, and its versions.
 *
 * @param entries the files below the folder, by their paths from there
 */
record FolderListing(TrinoFileSystem files, Location location, Map<String, FileEntry> entries) {
    static FolderListing of(TrinoFileSystem files, Location location) {
        Map<String, FileEntry> entries = new HashMap<>();
        StoreReads.reach(
                location,
                () -> StoreReads.anyFile(files, location, (path, entry) -> {
                    entries.put(path, entry);
                    return false;
                }));
        return new FolderListing(files, location, entries);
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
    List<FileEntry> possibleOrphansOf(TableMetadata table) {
        List<FileEntry> own = new ArrayList<>(FileMark.of(table).among(entries));
        List<String> remembered = table.previousFiles().stream()
                .map(previous -> Location.of(previous.file()).fileName())
                .toList();
        // Weft never gives a number twice, so it is safe to delete the versions that the table no longer remembers.
        Stamp.on(table)
                .ifPresent(stamp -> versions()
                        .filter(version -> version.isByNumber()
                                && version.number() < stamp.version()
                                && !remembered.contains(version.location().fileName())
                                && isOf(table, version))
                        .forEach(version -> own.add(entries.get(pathOf(version)))));
        return own;
    }

    /** Refuses to judge a folder by a version that a catalog service has, if Weft has gone on from that. */
    void checkIsUpToDate(TableMetadata table) {
        if (hasGoneOnFrom(table)) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    location
                            + " holds later versions of the table than its service knows, so Weft cannot tell which files are unused");
        }
    }

    /** What goes with a table that a catalog service has forgotten. */
    List<Location> filesOf(TableMetadata table) {
        if (!Deletions.areAllowedBy(table) || hasGoneOnFrom(table)) {
            Logger.get(FolderListing.class).info("The files in %s stay, since another table may need them", location);
            return List.of();
        }
        Set<String> named = Deletions.filesNamedBy(table, files).stream()
                .filter(file -> holds(location, file))
                .map(Location::path)
                .collect(Collectors.toSet());
        List<Location> versions = versions()
                .gather(Gatherers.mapConcurrent(
                        LakeFolder.READS_AT_ONCE,
                        version -> Optional.of(version.location()).filter(_ -> isOf(table, version))))
                .flatMap(Optional::stream)
                .toList();
        Set<Location> own = new HashSet<>(versions);
        FileMark.of(table).among(entries).forEach(file -> own.add(file.location()));
        entries.values().stream()
                .map(FileEntry::location)
                .filter(file -> named.contains(file.path()))
                .forEach(own::add);
        if (!versions.isEmpty() && versions.size() == versions().count()) {
            Optional.ofNullable(entries.get("metadata/" + VersionHint.NAME))
                    .ifPresent(hint -> own.add(hint.location()));
        }
        return List.copyOf(own);
    }

    /** The files of the one table whose versions are here, or none if there may be several. */
    List<Location> filesOfOnlyTable() {
        List<Optional<TableMetadata>> all = versions()
                .gather(Gatherers.mapConcurrent(LakeFolder.READS_AT_ONCE, this::read))
                .toList();
        if (all.stream().map(table -> table.map(FileMark::of)).distinct().count() > 1) {
            return List.of();
        }
        return all.stream()
                .flatMap(Optional::stream)
                .max(Comparator.comparingLong(TableMetadata::lastUpdatedMillis))
                .map(this::filesOf)
                .orElse(List.of());
    }

    /**
     * A folder's table may have been registered with a service at one of its versions, which knows nothing of the later ones. One that
     * cannot be read may be such a version.
     */
    private boolean hasGoneOnFrom(TableMetadata table) {
        List<VersionFile> remembered = Stream.concat(
                        Stream.ofNullable(table.metadataFileLocation()),
                        table.previousFiles().stream().map(TableMetadata.MetadataLogEntry::file))
                .flatMap(file -> VersionFile.at(Location.of(file)).stream())
                .toList();
        int known = Math.max(
                VersionFile.highest(remembered),
                Stamp.on(table).map(Stamp::version).orElse(0));
        return known > 0
                && versions()
                        .anyMatch(version -> version.isByNumber()
                                && version.number() > known
                                && !version.read(files).isSurelyNotOf(table));
    }

    private Stream<VersionFile> versions() {
        return entries.entrySet().stream()
                .filter(file -> file.getKey().matches("metadata/[^/]*"))
                .flatMap(file -> VersionFile.at(file.getValue().location()).stream());
    }

    private static String pathOf(VersionFile version) {
        return "metadata/" + version.location().fileName();
    }

    private boolean isOf(TableMetadata table, VersionFile version) {
        return read(version).map(FileMark::of).equals(Optional.of(FileMark.of(table)));
    }

    private Optional<TableMetadata> read(VersionFile version) {
        return version.read(files).ifWhole();
    }
}
