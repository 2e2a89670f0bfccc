package dev.weft.trainer.version;

import dev.weft.store.StoredFile;
import java.util.List;

/**
 * One node's share of a version, once it is synced.
 *
 * @param fingerprint the parts' fingerprints add up to the version's
 */
public record Part(StoredFile stored, List<Tile> tiles, long fingerprint) {
    public Part {
        tiles = List.copyOf(tiles);
    }

    public static List<Tile> tilesOf(List<Part> parts) {
        return parts.stream().flatMap(part -> part.tiles.stream()).toList();
    }
}
