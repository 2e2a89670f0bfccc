package dev.weft.sql.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.tables.attached.TablePointer;
import dev.weft.sql.tables.attached.TablePointers;
import io.trino.filesystem.Location;
import io.trino.spi.TrinoException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.zip.GZIPOutputStream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;

/**
 * Shows one commit to other engines. Its version is first written as a draft, which they do not see. Once the pointer has moved,
 * anyone may copy the draft to the version's own name, and all who do write the same bytes.
 */
record Publication(TableFolder home, TablePointer commit, byte[] contents) {
    enum Outcome {
        SHOWN,
        /** Another writer has taken the version's name, so the commit was never seen. */
        REFUSED,
        /** The table was dropped meanwhile, or another program committed the same number under another name. */
        WITHDRAWN
    }

    /** The version is compressed if the table says so, since Iceberg's own writer would otherwise find its name free. */
    static Publication of(TableFolder home, TablePointer commit, TableMetadata version) throws IOException {
        byte[] text = TableMetadataParser.toJson(version).getBytes(UTF_8);
        if (!version.property(TableProperties.METADATA_COMPRESSION, "").equalsIgnoreCase("gzip")) {
            return new Publication(home, commit, text);
        }
        var compressed = new ByteArrayOutputStream();
        try (var gzip = new GZIPOutputStream(compressed)) {
            gzip.write(text);
        }
        return new Publication(home, commit, compressed.toByteArray());
    }

    static Optional<Publication> pending(TableFolder home, TablePointer commit) {
        return home.catalog().readIfPresent(draft(home, commit)).map(draft -> new Publication(home, commit, draft));
    }

    static boolean isPending(TableFolder home, TablePointer commit) {
        return pending(home, commit).isPresent();
    }

    TableMetadata version() {
        return file().parse(contents).ifWhole().orElseThrow();
    }

    private VersionFile file() {
        return VersionFile.numbered(home, commit.version(), VersionFile.isCompressed(contents));
    }

    void writeDraft(TablePointers pointers) throws IOException {
        home.catalog().files().newOutputFile(draft(home, commit)).createOrOverwrite(contents);
        try {
            home.catalog().mounted(draft(home, commit)).ifPresent(pointers::requireShared);
        } catch (TrinoException e) {
            home.catalog().tidy(home.location(), this::deleteDraft);
            throw e;
        }
    }

    void deleteDraft() throws IOException {
        home.catalog().files().deleteFile(draft(home, commit));
    }

    Outcome show(TablePointers.Slot slot) throws IOException {
        LakeFolder catalog = home.catalog();
        VersionFile file = file();
        if (!catalog.publish(file.location(), contents)) {
            return Outcome.REFUSED;
        }
        List<VersionFile> versions = VersionFile.in(home);
        boolean isLatest = VersionFile.highest(versions) == file.number();
        boolean hasRival = versions.stream()
                .anyMatch(other -> other.isByNumber() && other.number() == file.number() && !other.equals(file));
        if ((isLatest && hasRival) || isDropped(slot, file, versions)) {
            deleteDraft();
            catalog.files().deleteFile(file.location());
            catalog.tidy(home.location(), () -> catalog.deleteEmptyFolders(home.location()));
            return Outcome.WITHDRAWN;
        }
        new VersionHint(home).set(VersionFile.highest(versions));
        catalog.tidy(home.location(), this::deleteDraft);
        return Outcome.SHOWN;
    }

    /** A later commit to the same table may have let this one's snapshot expire. */
    private boolean isDropped(TablePointers.Slot slot, VersionFile file, List<VersionFile> versions) {
        Optional<TablePointer> now =
                slot.read().filter(pointer -> pointer.table().equals(commit.table()));
        if (now.isPresent() && !now.get().isLive()) {
            return true;
        }
        boolean hasSuccessor = VersionFile.highest(versions) > file.number()
                && versions.getLast()
                        .read(home.files())
                        .ifWhole()
                        .map(FileMark::identityOf)
                        .equals(Optional.of(commit.table()));
        return !hasSuccessor
                && file.parse(contents)
                        .ifWhole()
                        .filter(version -> TableStanding.isHollow(home, version))
                        .isPresent();
    }

    private static Location draft(TableFolder home, TablePointer commit) {
        return home.metadata().appendPath(FileMark.ofTable(commit.table()).on(".draft-" + commit.commit()));
    }
}
