package dev.weft.training.version;

import dev.weft.cluster.base.ClusterException;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** Asks the holders of a version's files whether it can still be read. */
public final class DamageProbe {
    private static final int READ_BYTES = 1 << 20;

    private DamageProbe() {}

    /**
     * Names what is lost, or returns nothing if every file has a copy on a node that is up.
     *
     * @throws ClusterException if some file cannot be reached, but may yet be
     */
    public static Optional<String> whatIsLost(Version version, Store store) {
        String part = "the manifest";
        try {
            VersionManifest versionManifest = VersionManifest.read(store, version.manifest());
            // This node may have it cached, but the nodes that load the version need a copy.
            if (store.locate(List.of(version.manifest()))
                    .get(version.manifest())
                    .isEmpty()) {
                readThrough(version.manifest(), store);
            }
            for (var located : store.locate(versionManifest.stateFiles()).entrySet()) {
                if (located.getValue().isEmpty()) {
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
        ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
        for (long position = 0; position < file.size(); position += READ_BYTES) {
            store.read(file, position, buffer.clear().limit((int) Math.min(READ_BYTES, file.size() - position)));
        }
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
