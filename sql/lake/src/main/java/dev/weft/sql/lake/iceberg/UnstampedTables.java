package dev.weft.sql.lake.iceberg;

import dev.weft.sql.lake.folder.LakeFolder;
import io.trino.filesystem.Location;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.EnvironmentContext;
import org.apache.iceberg.TableMetadata;

/**
 * Knows the tables that Weft created in the data formats 1 and 2, which have neither a pointer nor a {@link Stamp}. Trino signs
 * each snapshot, and makes one as it creates a table, but only within Weft does it name a version by its number.
 */
final class UnstampedTables {
    private UnstampedTables() {}

    /** Whether Weft wrote both the oldest version in a folder and the latest, with all the snapshots that they remember. */
    static boolean areWefts(LakeFolder catalog, List<VersionFile> versions, TableMetadata latest) {
        VersionFile oldest = versions.getFirst();
        return versions.stream().allMatch(UnstampedTables::hasWeftsName)
                && isWefts(latest, versions.getLast())
                && oldest.read(catalog.files())
                        .ifWhole()
                        .filter(first -> FileMark.of(first).equals(FileMark.of(latest)) && isWefts(first, oldest))
                        .isPresent();
    }

    private static boolean isWefts(TableMetadata table, VersionFile file) {
        List<Optional<VersionFile>> earlier = table.previousFiles().stream()
                .map(previous -> VersionFile.at(Location.of(previous.file())))
                .toList();
        int before = earlier.isEmpty()
                ? 0
                : earlier.getLast().map(VersionFile::number).orElse(0);
        return Stamp.on(table).isEmpty()
                && before == file.number() - 1
                && earlier.stream()
                        .allMatch(version ->
                                version.filter(UnstampedTables::hasWeftsName).isPresent())
                && !table.snapshots().isEmpty()
                && table.snapshots().stream()
                        .allMatch(snapshot -> snapshot.summary() != null
                                && "trino".equals(snapshot.summary().get(EnvironmentContext.ENGINE_NAME)));
    }

    private static boolean hasWeftsName(VersionFile version) {
        return version.location().fileName().equals("v" + version.number() + ".metadata.json");
    }
}
