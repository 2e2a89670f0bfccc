package dev.weft.training.version;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.UnknownFormat;
import dev.weft.language.KeyedTable;
import dev.weft.language.Slot;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.ManifestExcerpt;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** What a version's manifest says. Any node can read it, and through it any part of the version. */
public record VersionManifest(
        int format,
        List<StoredTile> tiles,
        LossHistory history,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<StoredShard> shards) {
    private static final int FORMAT = 2;

    /**
     * The format of a version with keyed tables. It differs so that a release which does not know them cannot take the
     * version for whole.
     */
    private static final int KEYED_FORMAT = 3;

    public VersionManifest {

        tiles = List.copyOf(tiles);
        shards = shards == null ? List.of() : List.copyOf(shards);
    }

    public static VersionManifest of(List<StoredTile> tiles, LossHistory history) {
        return of(tiles, List.of(), history);
    }

    public static VersionManifest of(List<StoredTile> tiles, List<StoredShard> shards, LossHistory history) {
        return new VersionManifest(shards.isEmpty() ? FORMAT : KEYED_FORMAT, tiles, history, shards);
    }

    public static VersionManifest read(Store store, FileRef manifest) {
        return parse(store.readManifest(manifest));
    }

    public static VersionManifest parse(Manifest manifest) {
        VersionManifest versionManifest = Json.unpack(manifest.payload(), VersionManifest.class);
        UnknownFormat.check(
                "This version of the model",
                versionManifest.format,
                versionManifest.shards.isEmpty() ? FORMAT : KEYED_FORMAT);
        return versionManifest;
    }

    /** The same content, at the end of another history. */
    public VersionManifest withHistory(LossHistory other) {
        return of(tiles, shards, other);
    }

    /** The same content, with some of its files replaced by their copies. */
    public VersionManifest in(Map<FileRef, FileRef> copies) {
        UnaryOperator<FileRef> moved = file -> copies.getOrDefault(file, file);
        return of(
                tiles.stream().map(tile -> tile.in(moved.apply(tile.file()))).toList(),
                shards.stream()
                        .map(shard -> new StoredShard(
                                shard.slots(),
                                shard.widths(),
                                shard.buckets(),
                                shard.keys(),
                                shard.runs().stream()
                                        .map(run -> run.in(moved.apply(run.file())))
                                        .toList()))
                        .toList(),
                history);
    }

    public Manifest toManifest() {
        List<FileRef> children =
                Stream.concat(stateFiles().stream(), history.files().stream()).toList();
        Map<Integer, ManifestExcerpt> excerpts = new HashMap<>();
        history.excerpts().forEach((manifest, excerpt) -> excerpts.put(children.indexOf(manifest), excerpt));
        return new Manifest(children, Json.pack(this), excerpts);
    }

    /** The size of the state. */
    public long bytes() {
        return tiles.stream().mapToLong(tile -> tile.rect().bytes()).sum()
                + shards.stream().mapToLong(StoredShard::bytes).sum();
    }

    public List<FileRef> tileFiles() {
        return tiles.stream().map(StoredTile::file).distinct().toList();
    }

    /** The files of the keyed tables, which other versions may share. */
    public List<FileRef> runFiles() {
        return shards.stream()
                .flatMap(shard -> shard.runs().stream())
                .map(StoredRun::file)
                .distinct()
                .toList();
    }

    public List<FileRef> stateFiles() {
        return Stream.concat(tileFiles().stream(), runFiles().stream()).toList();
    }

    /** The stored shards of a keyed table, in ascending order of their buckets. */
    public List<StoredShard> shardsOf(KeyedTable table) {
        return shards.stream()
                .filter(shard -> shard.isOf(table))
                .sorted(Comparator.comparingInt(shard -> shard.buckets().from()))
                .toList();
    }

    public List<StoredTile> tilesOf(Slot slot) {
        return tiles.stream().filter(tile -> tile.slot().equals(slot)).toList();
    }

    /** Copies a rectangle of a slot into a matrix of the same size. */
    public void read(Store store, Slot slot, Rect rect, Matrix into) {
        long found = 0;
        for (StoredTile tile : tilesOf(slot)) {
            if (tile.rect().overlaps(rect)) {
                tile.read(store, rect, into);
                found += tile.rect().intersect(rect).elements();
            }
        }
        checkState(found == rect.elements(), "this version has no %s of %s", rect, slot);
    }
}
