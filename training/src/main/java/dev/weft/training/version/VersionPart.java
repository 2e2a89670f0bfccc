package dev.weft.training.version;

import dev.weft.store.StoredFile;
import java.util.List;
import java.util.Set;

/**
 * One node's share of a version, once it is synced.
 *
 * @param fingerprint the parts' fingerprints add up to the version's
 * @param ofWeights these add up to {@link Standing#weights}
 * @param keyed its share of each keyed table
 */
public record VersionPart(
        StoredFile stored, List<StoredTile> tiles, long fingerprint, long ofWeights, List<ShardWriter.Written> keyed) {
    public VersionPart {
        tiles = List.copyOf(tiles);
        keyed = keyed == null ? List.of() : List.copyOf(keyed);
    }

    public VersionPart with(List<ShardWriter.Written> shards) {
        return new VersionPart(
                stored,
                tiles,
                fingerprint
                        + shards.stream()
                                .mapToLong(ShardWriter.Written::fingerprint)
                                .sum(),
                ofWeights,
                shards);
    }

    /** The fewest machines that have any of its files. */
    public int minCopies() {
        return keyed.stream()
                .mapToInt(ShardWriter.Written::copies)
                .reduce(Set.copyOf(stored.machines()).size(), Math::min);
    }

    public static List<StoredShard> shardsOf(List<VersionPart> parts) {
        return parts.stream()
                .flatMap(part -> part.keyed.stream())
                .map(ShardWriter.Written::shard)
                .toList();
    }

    public static List<StoredTile> tilesOf(List<VersionPart> parts) {
        return parts.stream().flatMap(part -> part.tiles.stream()).toList();
    }
}
