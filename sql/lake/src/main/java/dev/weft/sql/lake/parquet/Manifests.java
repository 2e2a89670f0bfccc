package dev.weft.sql.lake.parquet;

import dev.weft.cluster.base.Json;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.lake.parquet.TableFiles.Manifest;
import dev.weft.sql.tables.attached.TablePointer;
import dev.weft.sql.tables.attached.TablePointers;
import io.trino.filesystem.Location;
import io.trino.plugin.hive.HiveErrorCode;
import io.trino.spi.TrinoException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Says which write a folder of Parquet holds. Its pointer in the cluster's catalog decides each creation and drop, and the folder's
 * manifest then shows that to other programs and clusters. Every table's manifest has the same name, so a late request can delete
 * it or bring back an earlier one. The next statement then puts it right, from a draft that has a name of its own.
 */
record Manifests(LakeFolder folder, TablePointers pointers) {
    static final String PUBLISHED = "_weft_files.json";

    /** In the data format 2, a table could have its only manifest in this folder. */
    private static final String SPARES = "_weft_spare";

    private static final Pattern ANY =
            Pattern.compile("_weft_files\\.json|(_weft_draft-|" + SPARES + "/)[-0-9a-f]{36}\\.json");

    static boolean isManifest(String path) {
        return ANY.matcher(path).matches();
    }

    static Location draft(Location table, String write) {
        return table.appendPath("_weft_draft-" + write + ".json");
    }

    TablePointers.Slot slot(Location table) {
        return pointers.at("parquet", table.toString());
    }

    /** The manifest of the table that Weft has written in a folder, if there is one. */
    Optional<Manifest> current(Location table) {
        return current(table, slot(table).read());
    }

    /** @param pointer as it was read just before */
    Optional<Manifest> current(Location table, Optional<TablePointer> pointer) {
        Optional<Manifest> published = published(table);
        if (pointer.isEmpty()) {
            return published;
        }
        TablePointer last = pointer.get();
        if (isOf(last, published) && last.isLive()) {
            return published;
        }
        if (isOf(last, published) && isBeingDropped(table, last)) {
            return Optional.empty();
        }
        // The pointer may be behind, as after a restore, and someone may have put a dropped table back.
        Optional<Manifest> other = published.filter(manifest -> !isHollow(table, manifest));
        return other.isPresent() || !last.isLive() ? other : finishCommit(table, last);
    }

    /** A drop marks its folder before it moves the pointer. A copy that is put in the table's place, or lies on another server, has no such mark. */
    boolean isBeingDropped(Location table, TablePointer last) {
        return last.state() == TablePointer.State.DROPPING
                && new UnfinishedWrites(folder, table).isMarked(last.table());
    }

    /**
     * Shows a commit that the pointer has decided.
     *
     * @return false if another cluster has made a table there first
     */
    boolean publish(Location table, TablePointer commit, Manifest manifest) throws IOException {
        Location file = table.appendPath(PUBLISHED);
        if (commit.version() > 1
                && read(file).filter(late -> isHollow(table, late)).isPresent()) {
            folder.files().deleteFile(file);
        }
        if (!folder.publish(file, Json.toBytes(manifest))) {
            return false;
        }
        boolean isDropped = slot(table)
                .read()
                .filter(now -> now.table().equals(commit.table()) && !now.isLive())
                .isPresent();
        if (isDropped || isHollow(table, manifest)) {
            withdraw(table, commit);
            throw new IOException("The table in " + table + " was dropped during its commit");
        }
        // Only the folder's first table need not fear a late request about an earlier one.
        if (commit.version() == 1) {
            folder.tidy(table, () -> folder.files().deleteFile(draft(table, commit.table())));
        }
        return true;
    }

    /**
     * Deletes a table whose pointer says that it is dropped. It fails only if the manifest may be left.
     *
     * @param leftovers of other writes, none of which can commit any more
     */
    void carryOutDrop(Location table, TablePointer dropped, Collection<Location> leftovers) {
        String write = dropped.table();
        folder.reach(() -> {
            withdraw(table, dropped);
            return null;
        });
        folder.tidy(table, () -> slot(table).move(Optional.of(dropped), dropped.in(TablePointer.State.DROPPED)));
        folder.tidy(table, () -> {
            List<Location> files = new ArrayList<>();
            List<Location> markers = new ArrayList<>(List.of(new UnfinishedWrites(folder, table).marker(write)));
            leftovers.forEach(file -> (UnfinishedWrites.isMarker(file.fileName()) ? markers : files).add(file));
            folder.walk(table, (path, _) -> {
                if (TableFiles.writeOf(path).equals(Optional.of(write))) {
                    files.add(table.appendPath(path));
                }
            });
            files.add(draft(table, write));
            folder.files().deleteFiles(files);
            folder.files().deleteFiles(markers);
            folder.deleteEmptyFolders(table);
        });
    }

    private void withdraw(Location table, TablePointer write) throws IOException {
        Location spare = table.appendPath(SPARES).appendPath(write.table() + ".json");
        for (Location manifest : List.of(spare, table.appendPath(PUBLISHED))) {
            if (isOf(write, read(manifest))) {
                folder.files().deleteFile(manifest);
            }
        }
    }

    /** A pointer without a draft is of a table that was deleted by other means, or whose commit has been finished just now. */
    private Optional<Manifest> finishCommit(Location table, TablePointer commit) {
        Optional<Manifest> draft = read(draft(table, commit.table())).filter(manifest -> !isHollow(table, manifest));
        if (draft.isPresent() && (folder.isReadOnly() || folder.reach(() -> publish(table, commit, draft.get())))) {
            return draft;
        }
        return published(table).filter(manifest -> !isHollow(table, manifest));
    }

    private Optional<Manifest> published(Location table) {
        return read(table.appendPath(PUBLISHED)).or(() -> {
            List<Location> spares = new ArrayList<>();
            folder.walk(table.appendPath(SPARES), (name, spare) -> {
                if (isManifest(SPARES + "/" + name)) {
                    spares.add(spare.location());
                }
            });
            if (spares.size() > 1) {
                throw TableFiles.refusal(
                        table + " has manifests of several tables in " + SPARES + "; delete all but one");
            }
            return spares.stream().findAny().flatMap(this::read);
        });
    }

    /** Whether all of a manifest's files are gone, as those of a dropped table are. */
    private boolean isHollow(Location table, Manifest manifest) {
        Set<String> listed = new HashSet<>(manifest.files());
        return !folder.anyFile(table, (path, _) -> listed.contains(path));
    }

    private static boolean isOf(TablePointer pointer, Optional<Manifest> manifest) {
        return manifest.flatMap(TableFiles::writeOf).equals(Optional.of(pointer.table()));
    }

    private Optional<Manifest> read(Location manifest) {
        try {
            return folder.readIfPresent(manifest).map(contents -> Json.read(contents, Manifest.class));
        } catch (IllegalArgumentException _) {
            throw new TrinoException(
                    HiveErrorCode.HIVE_BAD_DATA,
                    manifest
                            + " is damaged, so Weft cannot tell which files hold the table's rows; put a sound copy back");
        }
    }
}
