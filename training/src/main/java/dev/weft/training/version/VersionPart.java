package dev.weft.training.version;

import dev.weft.store.StoredFile;
import java.util.List;

/**
 * One node's share of a version, once it is synced.
 *
 * @param fingerprint the parts' fingerprints add up to the version's
 */
public record VersionPart(StoredFile stored, List<StoredTile> tiles, long fingerprint) {
    public VersionPart {
        tiles = List.copyOf(tiles);
    }

    public static List<StoredTile> tilesOf(List<VersionPart> parts) {
        return parts.stream().flatMap(part -> part.tiles.stream()).toList();
    }
}
