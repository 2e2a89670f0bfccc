package dev.weft.sql.lake.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.airlift.log.Logger;
import io.trino.filesystem.Location;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Keeps a commit or a drop from striking the next table in the same folder. A folder offers no lock, and a gateway can be paused
 * between any check and its next step. So each such change has an empty file in the folder from before its first check until after
 * its last step, and for good if one of its requests may still reach the store.
 * While one of those is there, no Iceberg table is made, and a folder of Parquet only in a way that the change cannot harm.
 */
public record ChangeMarkers(LakeFolder catalog, Location folder) {
    private static final String PREFIX = ".changing-";

    public static boolean isMarker(String path) {
        return path.startsWith(PREFIX);
    }

    /** @param table the UUID of the table that is changed */
    public void duringCommit(String table, Runnable commit) {
        during(prefixOfCommits(table), () -> {
            commit.run();
            return null;
        });
    }

    public <T> T duringDrop(LakeFolder.Work<T> drop) {
        return during(PREFIX + "drop-", () -> catalog.reach(drop));
    }

    /** The names of the markers that are there now. */
    public Set<String> present() {
        Set<String> names = new HashSet<>();
        catalog.walk(folder, (name, _) -> {
            if (isMarker(name)) {
                names.add(name);
            }
        });
        return names;
    }

    public void checkNone() {
        checkAll(_ -> false);
    }

    public void checkOnlyCommitsTo(String table) {
        checkAll(name -> name.startsWith(prefixOfCommits(table)));
    }

    private void checkAll(Predicate<String> harmless) {
        catalog.walk(folder, (name, file) -> {
            if (isMarker(name) && !harmless.test(name)) {
                throw new TrinoException(
                        StandardErrorCode.TRANSACTION_CONFLICT,
                        "A dropped table of this name is still being changed. Try again; if the gateway that changed it"
                                + " has died or lost a request to the store, wait 15 minutes and delete "
                                + file.location());
            }
        });
    }

    /** The UUID comes from a file that anyone may have written, so it does not go into a path as it is. */
    private static String prefixOfCommits(String table) {
        return PREFIX + UUID.nameUUIDFromBytes(String.valueOf(table).getBytes(UTF_8)) + "-";
    }

    private <T> T during(String prefix, Supplier<T> change) {
        Location marker = folder.appendPath(prefix + UUID.randomUUID());
        var unsettled = new UnsettledWrites();
        try {
            catalog.reach(() -> {
                catalog.files().newOutputFile(marker).create().close();
                return null;
            });
            return unsettled.watch(change::get);
        } finally {
            if (unsettled.any()) {
                Logger.get(ChangeMarkers.class).warn("%s stays, since a request of its change may yet arrive", marker);
            } else {
                remove(marker);
            }
        }
    }

    /** A statement that is cancelled has its thread interrupted, which must not leave the marker behind. */
    private void remove(Location marker) {
        boolean interrupted = Thread.interrupted();
        try {
            catalog.files().deleteFile(marker);
        } catch (IOException | RuntimeException e) {
            Logger.get(ChangeMarkers.class).warn("Cannot delete %s: %s", marker, e.getMessage());
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
