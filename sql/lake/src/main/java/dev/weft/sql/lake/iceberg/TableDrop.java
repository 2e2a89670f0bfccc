package dev.weft.sql.lake.iceberg;

import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.tables.attached.TablePointer;
import dev.weft.sql.tables.attached.TablePointers;
import io.trino.filesystem.Location;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import org.apache.iceberg.TableMetadata;

/**
 * Deletes the files of a table whose pointer says that it is dropped. No later table has any of their names, so this may be done
 * late, twice, or by several gateways at once. The pointer does not say which folder is meant, since a copy may be put in the table's
 * place, or have its path on another server. So a drop leaves a notice in the folder, from before the pointer moves until the versions are gone.
 */
record TableDrop(TableFolder home, TablePointer dropped) {
    void announce() {
        home.catalog().reach(() -> {
            home.files().newOutputFile(notice()).createOrOverwrite(new byte[0]);
            return null;
        });
    }

    boolean isAnnounced() {
        return home.catalog().reach(() -> home.files().newInputFile(notice()).exists());
    }

    /** It fails only if a version may be left. Other files that cannot be deleted are logged. */
    void carryOut(TablePointers.Slot slot) {
        LakeFolder catalog = home.catalog();
        List<VersionFile> versions = ownVersions();
        Optional<TableMetadata> latest = versions.reversed().stream()
                .flatMap(version -> version.read(catalog.files()).ifWhole().stream())
                .findFirst();
        // Whoever has deleted the versions knew whether the files may go.
        boolean takesFiles =
                !versions.isEmpty() && latest.map(Deletions::areAllowedBy).orElse(true);
        Set<Location> files =
                new HashSet<>(latest.filter(_ -> takesFiles).map(this::namedBy).orElse(List.of()));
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
            catalog.files().deleteFile(notice());
            if (takesFiles) {
                FileMark.ofTable(dropped.table()).among(home.allFiles()).forEach(file -> files.add(file.location()));
                catalog.files().deleteFiles(files);
            }
            catalog.deleteEmptyFolders(home.location());
        });
        catalog.tidy(home.location(), () -> slot.move(Optional.of(dropped), dropped.in(TablePointer.State.DROPPED)));
    }

    private Location notice() {
        return home.metadata().appendPath(FileMark.ofTable(dropped.table()).on(".dropping-" + dropped.version()));
    }

    /** Weft has written every version up to the pointer's, so one of those that is damaged goes too. */
    private List<VersionFile> ownVersions() {
        return VersionFile.in(home).stream()
                .filter(version -> version.isByNumber() && version.number() <= dropped.version())
                .gather(Gatherers.mapConcurrent(
                        LakeFolder.READS_AT_ONCE,
                        version -> Optional.of(version)
                                .filter(_ -> version.read(home.files())
                                        .ifWhole()
                                        .map(table -> FileMark.identityOf(table).equals(dropped.table()))
                                        .orElse(true))))
                .flatMap(Optional::stream)
                .toList();
    }

    /** The files of an adopted table bear no mark. */
    private List<Location> namedBy(TableMetadata latest) {
        return Deletions.filesNamedBy(latest, home.catalog().files()).stream()
                .filter(file -> VersionFile.at(file).isEmpty() && home.isWhereWeftWrites(file))
                .toList();
    }
}
