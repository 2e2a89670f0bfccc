package dev.weft.training.version;

import dev.weft.cluster.base.ClusterException;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import dev.weft.training.model.ModelException;
import java.util.List;
import java.util.Optional;

/** Asks the holders of a version's files whether it can still be read. */
public final class DamageProbe {
    private DamageProbe() {}

    /**
     * Names what is lost, or returns nothing if every file has a copy on a node that is up.
     *
     * @throws ClusterException if some file cannot be reached, but may yet be
     */
    public static Optional<String> whatIsLost(Version version, Store store) {
        return probe(version, store, false);
    }

    /** Like {@link #whatIsLost}, but what is out of reach counts as whole. */
    public static Optional<String> whatIsKnownLost(Version version, Store store) {
        try {
            return whatIsLost(version, store);
        } catch (ClusterException _) {
            return Optional.empty();
        }
    }

    /** Like {@link #whatIsLost}, but reads every byte, and so finds damage that no holder has noticed yet. */
    public static Optional<String> whatIsUnreadable(Version version, Store store) {
        return probe(version, store, true);
    }

    /** @throws ModelException if {@link #whatIsUnreadable} names something */
    public static void requireReadable(Version version, Store store) {
        whatIsUnreadable(version, store).ifPresent(loss -> {
            throw new ModelException(ModelException.Reason.LOST, loss);
        });
    }

    private static Optional<String> probe(Version version, Store store, boolean everyByte) {
        String part = "the manifest";
        try {
            VersionManifest versionManifest = VersionManifest.read(store, version.manifest());
            // This node may have it cached, but the nodes that load the version need a copy.
            if (everyByte
                    || store.locate(List.of(version.manifest()))
                            .get(version.manifest())
                            .isEmpty()) {
                readThrough(version.manifest(), store);
            }
            for (var located : store.locate(versionManifest.stateFiles()).entrySet()) {
                if (everyByte || located.getValue().isEmpty()) {
                    part = describe(versionManifest, located.getKey());
                    readThrough(located.getKey(), store);
                }
            }
            return Optional.empty();
        } catch (UnreadableFileException e) {
            if (!e.lost()) {
                throw new ClusterException(
                        "Version %d cannot be read until one of %s is back: they hold %s; this can be retried"
                                .formatted(version.number(), String.join(", ", e.machines()), part),
                        e);
            }
            return Optional.of(
                    "Version %d has lost every copy of %s (file %s)".formatted(version.number(), part, e.file()));
        }
    }

    /**
     * Reads a whole file. Only that tells holders that are silent from those that say no, and two damaged copies may
     * still add up to one.
     */
    private static void readThrough(FileRef file, Store store) {
        FileCopies.readThrough(store, file, _ -> {});
    }

    private static String describe(VersionManifest versionManifest, FileRef file) {
        List<String> tiles = versionManifest.tiles().stream()
                .filter(tile -> tile.file().equals(file))
                .map(tile -> tile.slot() + " " + tile.rect())
                .toList();
        if (tiles.isEmpty()) {
            return versionManifest.shards().stream()
                    .filter(shard ->
                            shard.runs().stream().anyMatch(run -> run.file().equals(file)))
                    .map(shard -> "some rows of " + shard.slots().getFirst())
                    .findFirst()
                    .orElseThrow();
        }
        return tiles.getFirst() + (tiles.size() > 1 ? " and %d more tiles".formatted(tiles.size() - 1) : "");
    }
}
