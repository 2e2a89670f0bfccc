package dev.weft.training.version;

import static com.google.common.base.Preconditions.checkState;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.UnknownFormat;
import dev.weft.language.Slot;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import java.util.List;
import java.util.stream.Stream;

/** What a version's manifest says. Any node can read it, and through it any part of the version. */
public record VersionManifest(int format, List<StoredTile> tiles, LossHistory history) {
    private static final int FORMAT = 2;

    public VersionManifest {

        tiles = List.copyOf(tiles);
    }

    public static VersionManifest of(List<StoredTile> tiles, LossHistory history) {
        return new VersionManifest(FORMAT, tiles, history);
    }

    public static VersionManifest read(Store store, FileRef manifest) {
        VersionManifest versionManifest =
                Json.unpack(store.readManifest(manifest).payload(), VersionManifest.class);
        UnknownFormat.check("This version of the model", versionManifest.format, FORMAT);
        return versionManifest;
    }

    public Manifest toManifest() {
        return new Manifest(
                Stream.concat(tileFiles().stream(), history.files().stream()).toList(), Json.pack(this));
    }

    public List<FileRef> tileFiles() {
        return tiles.stream().map(StoredTile::file).distinct().toList();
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
