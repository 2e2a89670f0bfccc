package dev.weft.sql.lake.parquet;

import dev.weft.sql.lake.folder.LakeFolder;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Tells what a failed statement left in a table's folder from a file of an earlier table that someone has put back, which looks just
 * the same. A write has an empty marker in the folder from before its first file until after its commit. The marker of a write that
 * failed stays until the table is dropped, since a paused node may still finish one of its files.
 */
record UnfinishedWrites(LakeFolder folder, Location table) {
    private static final String PREFIX = "_weft_unfinished-";

    static boolean isMarker(String path) {
        return path.matches(PREFIX + "[-0-9a-f]{36}");
    }

    Location marker(String write) {
        return table.appendPath(PREFIX + write);
    }

    void mark(String write) throws IOException {
        TrinoFileSystem files = folder.files();
        try {
            if (!files.newInputFile(marker(write)).exists()) {
                files.newOutputFile(marker(write)).create().close();
            }
        } catch (FileAlreadyExistsException _) {
            // Another task of the same write was quicker.
        }
    }

    /**
     * A test of the paths that the manifest does not list, which passes those that are known to hold no table's rows. They are of a
     * marked write, or of a failed attempt within the write that the manifest commits.
     */
    Predicate<String> leftovers(Optional<TableFiles.Manifest> manifest) {
        Map<String, Boolean> known = new HashMap<>();
        manifest.flatMap(TableFiles::writeOf).ifPresent(write -> known.put(write, true));
        return path -> TableFiles.isWrittenFor(table, path)
                && known.computeIfAbsent(TableFiles.writeOf(path).orElseThrow(), this::isMarked);
    }

    boolean isMarked(String write) {
        return folder.reach(() -> folder.files().newInputFile(marker(write)).exists());
    }
}
