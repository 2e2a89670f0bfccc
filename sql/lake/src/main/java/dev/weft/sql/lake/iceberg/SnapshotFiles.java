package dev.weft.sql.lake.iceberg;

import dev.weft.sql.lake.folder.EntityTags;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.lake.folder.PinnedFile;
import dev.weft.sql.lake.folder.StoreReads;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;

/**
 * Holds the files of a snapshot to their sizes, times and tags. Iceberg forbids replacing one, but a program that syncs folders does not know that.
 *
 * @param table its current version
 */
record SnapshotFiles(TableMetadata table, TrinoFileSystem files) {
    /** @return by their whole addresses */
    List<PinnedFile> pin(long snapshot) {
        Set<String> named = StoreReads.reach(home(), () -> namedBy(table.snapshot(snapshot)));
        Map<String, FileEntry> found = find(named);
        return found.entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .map(file -> PinnedFile.of(file.getKey(), file.getValue()))
                .toList();
    }

    /** A file that is gone is passed over, since it fails the queries that read it. */
    Optional<String> firstChanged(List<PinnedFile> pinned) {
        Map<String, FileEntry> found =
                find(pinned.stream().map(PinnedFile::path).toList());
        return pinned.stream()
                .filter(file -> found.containsKey(file.path()) && !file.isStill(found.get(file.path())))
                .map(PinnedFile::path)
                .findFirst();
    }

    private Set<String> namedBy(Snapshot snapshot) {
        FileIO io = Deletions.io(files);
        Set<String> named = new TreeSet<>();
        Optional.ofNullable(snapshot.manifestListLocation()).ifPresent(named::add);
        snapshot.allManifests(io).stream()
                .gather(Gatherers.mapConcurrent(
                        LakeFolder.READS_AT_ONCE, manifest -> StoreReads.reach(home(), () -> namedBy(manifest, io))))
                .forEach(named::addAll);
        return named;
    }

    private List<String> namedBy(ManifestFile manifest, FileIO io) throws IOException {
        List<String> named = new ArrayList<>(List.of(manifest.path()));
        try (ManifestReader<?> entries = manifest.content() == ManifestContent.DATA
                ? ManifestFiles.read(manifest, io, table.specsById())
                : ManifestFiles.readDeleteManifest(manifest, io, table.specsById())) {
            entries.select(List.of("file_path")).forEach(file -> named.add(file.location()));
        }
        return named;
    }

    /** One listing serves for the files in the table's folder. Any others are asked for one by one. */
    private Map<String, FileEntry> find(Collection<String> addresses) {
        Optional<Map<String, FileEntry>> listed = listing();
        Map<String, FileEntry> found = new HashMap<>();
        List<String> others = new ArrayList<>();
        for (String address : addresses) {
            Location file = Location.of(address);
            if (listed.isPresent() && FolderListing.holds(home(), file)) {
                Optional.ofNullable(listed.get().get(file.path())).ifPresent(entry -> found.put(address, entry));
            } else {
                others.add(address);
            }
        }
        others.stream()
                .gather(Gatherers.mapConcurrent(
                        LakeFolder.READS_AT_ONCE, address -> Map.entry(address, lookAt(Location.of(address)))))
                .forEach(file -> file.getValue().ifPresent(entry -> found.put(file.getKey(), entry)));
        return found;
    }

    /** Is empty if the keys may read files, but not list them, or if the folder holds a symbolic link. */
    private Optional<Map<String, FileEntry>> listing() {
        Map<String, FileEntry> byPath = new HashMap<>();
        return ifAllowed(
                        home(),
                        () -> EntityTags.anyFile(files, home(), (_, entry) -> {
                            byPath.put(entry.location().path(), entry);
                            return false;
                        }))
                .map(_ -> byPath);
    }

    private Optional<FileEntry> lookAt(Location file) {
        return ifAllowed(file, () -> EntityTags.lookAt(files, file));
    }

    private static <T> Optional<T> ifAllowed(Location place, LakeFolder.Work<T> work) {
        try {
            return Optional.of(StoreReads.reach(place, work));
        } catch (TrinoException e) {
            if (StoreReads.isRefusal(e)
                    || e.getCause() instanceof FileNotFoundException
                    || e.getErrorCode().equals(StandardErrorCode.PERMISSION_DENIED.toErrorCode())) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private Location home() {
        return Location.of(table.location());
    }
}
