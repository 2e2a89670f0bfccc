package dev.weft.sql.lake.iceberg;

import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.tables.attached.TablePointer;
import dev.weft.sql.tables.attached.TablePointers;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.Location;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;

/**
 * Deletes the files of a table whose pointer says that it is dropped. No later table has any of their names, so this may be done
 * late, twice, or by several gateways at once.
 */
record TableDrop(TableFolder home, TablePointer dropped) {
    /** It fails only if a version may be left. Other files that cannot be deleted are logged. */
    void carryOut(TablePointers.Slot slot) {
        LakeFolder catalog = home.catalog();
        List<VersionFile> versions = ownVersions();
        Set<Location> files = new HashSet<>(versions.isEmpty() ? List.of() : namedBy(versions.getLast()));
        catalog.reach(() -> {
            // The oldest goes first, so that other engines never see the table at an earlier version.
            for (VersionFile version : versions) {
                catalog.files().deleteFile(version.location());
            }
            return null;
        });
        catalog.tidy(home.location(), () -> {
            if (!versions.isEmpty()) {
                new VersionHint(home).set(0);
            }
            FileMark.ofTable(dropped.table()).among(home.allFiles()).stream()
                    .map(FileEntry::location)
                    .forEach(files::add);
            catalog.files().deleteFiles(files);
            catalog.deleteEmptyFolders(home.location());
            slot.move(Optional.of(dropped), dropped.in(TablePointer.State.DROPPED));
        });
    }

    /** Weft has written every version up to the pointer's, so one of those that is damaged goes too. */
    private List<VersionFile> ownVersions() {
        return VersionFile.in(home).stream()
                .filter(version -> version.isByNumber() && version.number() <= dropped.version())
                .gather(Gatherers.mapConcurrent(
                        LakeFolder.READS_AT_ONCE,
                        version -> Optional.of(version)
                                .filter(_ -> version.read(home.catalog())
                                        .map(table -> FileMark.identityOf(table).equals(dropped.table()))
                                        .orElse(true))))
                .flatMap(Optional::stream)
                .toList();
    }

    /** The files of an adopted table bear no mark. */
    private List<Location> namedBy(VersionFile latest) {
        return latest.read(home.catalog()).stream()
                .flatMap(table -> Deletions.filesNamedBy(table, home.catalog().files()).stream())
                .filter(file -> VersionFile.at(file).isEmpty() && home.isWhereWeftWrites(file))
                .toList();
    }
}
