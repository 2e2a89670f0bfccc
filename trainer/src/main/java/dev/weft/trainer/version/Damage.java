package dev.weft.trainer.version;

import dev.weft.cluster.base.ClusterException;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** Asks the holders of a version's files whether it can still be read. */
public final class Damage {
    private Damage() {}

    /**
     * Empty if every file has a copy on a node that is up.
     *
     * @throws ClusterException if some file cannot be reached, but may yet be
     */
    public static Optional<String> whatIsLost(Version version, Store store) {
        String part = "the manifest";
        try {
            Contents contents = Contents.read(store, version.manifest());
            for (var located : store.locate(contents.tileFiles()).entrySet()) {
                if (located.getValue().isEmpty()) {
                    part = describe(contents, located.getKey());
                    // Only a read tells holders that are silent from holders that say no.
                    store.read(located.getKey(), 0, ByteBuffer.allocate(1));
                }
            }
            return Optional.empty();
        } catch (UnreadableFileException e) {
            if (!e.lost()) {
                throw new ClusterException("Version %d cannot be read until one of %s is back: they hold %s"
                        .formatted(version.number(), String.join(", ", e.machines()), part));
            }
            return Optional.of(
                    "Version %d has lost every copy of %s (file %s)".formatted(version.number(), part, e.file()));
        }
    }

    private static String describe(Contents contents, FileRef file) {
        List<String> tiles = contents.tiles().stream()
                .filter(tile -> tile.file().equals(file))
                .map(tile -> tile.slot() + " " + tile.rect())
                .toList();
        return tiles.getFirst() + (tiles.size() > 1 ? " and %d more tiles".formatted(tiles.size() - 1) : "");
    }
}
