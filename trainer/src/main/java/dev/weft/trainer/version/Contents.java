package dev.weft.trainer.version;

import static com.google.common.base.Preconditions.checkState;

import dev.weft.algebra.Slot;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.UnknownFormat;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import java.util.List;
import java.util.stream.Stream;

/** What a version's manifest says. Any node can read it, and through it any part of the version. */
public record Contents(int format, List<Tile> tiles, History history) {
    private static final int FORMAT = 2;

    public Contents {

        tiles = List.copyOf(tiles);
    }

    public static Contents of(List<Tile> tiles, History history) {
        return new Contents(FORMAT, tiles, history);
    }

    public static Contents read(Store store, FileRef manifest) {
        Contents contents = Json.unpack(store.readManifest(manifest).payload(), Contents.class);
        UnknownFormat.check("This version of the model", contents.format, FORMAT);
        return contents;
    }

    public Manifest toManifest() {
        return new Manifest(
                Stream.concat(tileFiles().stream(), history.files().stream()).toList(), Json.pack(this));
    }

    public List<FileRef> tileFiles() {
        return tiles.stream().map(Tile::file).distinct().toList();
    }

    public List<Tile> tilesOf(Slot slot) {
        return tiles.stream().filter(tile -> tile.slot().equals(slot)).toList();
    }

    /** Copies a rectangle of a slot into a matrix of the same size. */
    public void read(Store store, Slot slot, Rect rect, Matrix into) {
        long found = 0;
        for (Tile tile : tilesOf(slot)) {
            if (tile.rect().overlaps(rect)) {
                tile.read(store, rect, into);
                found += tile.rect().intersect(rect).elements();
            }
        }
        checkState(found == rect.elements(), "this version has no %s of %s", rect, slot);
    }
}
