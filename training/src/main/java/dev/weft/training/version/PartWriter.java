package dev.weft.training.version;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.weft.language.Slot;
import dev.weft.language.network.Minimization;
import dev.weft.store.FileWriter;
import dev.weft.store.StoredFile;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.fold.Fingerprint;
import dev.weft.tensor.fold.Folds;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/** Writes one node's tiles of a version to one file, and takes their fingerprint on the way. */
public final class PartWriter implements AutoCloseable {
    /**
     * The size of the buffer in which blocks are gathered. It is small enough to stay in the cache from the copy to the
     * write.
     */
    private static final long STAGE_BYTES = 512 << 10;

    /** A tile holds NaN or an infinity. */
    public static final class NotFiniteException extends RuntimeException {
        NotFiniteException(Slot slot) {
            super(slot + " holds NaN or an infinity");
        }
    }

    private record Placed(Slot slot, Rect rect, long offset) {}

    private final FileWriter file;
    private final BlockShape block;
    private final MemorySegment stage;
    private final List<Placed> placed = new ArrayList<>();
    private long staged;
    private long fingerprint;
    private long ofWeights;

    /** @param stage from {@link #newStage}; one writer after another may use it */
    public PartWriter(FileWriter file, BlockShape block, MemorySegment stage) {
        this.file = file;
        this.block = block;
        this.stage = stage;
    }

    public static MemorySegment newStage(BlockShape block) {
        return Arena.ofAuto().allocate(Math.max(STAGE_BYTES, block.bytes()), Matrix.ALIGNMENT);
    }

    /** Writes a tile. Its values are not needed once this returns. */
    public void add(Slot slot, Rect rect, Matrix values) {
        placed.add(new Placed(slot, rect, file.position() + staged));

        long before = fingerprint;
        List<Span> columns = block.columns(rect, rect);
        for (Span band : block.bands(rect, rect)) {
            for (Span cols : columns) {
                Rect stored = new Rect(band, cols);
                if (staged + stored.bytes() > stage.byteSize()) {
                    flush();
                }
                Matrix copy = new Matrix(stage.asSlice(staged), band.length(), cols.length(), cols.length());
                values.window(stored.within(rect)).copyTo(copy);
                if (!Folds.allFinite(copy)) {
                    throw new NotFiniteException(slot);
                }
                fingerprint += fingerprintOf(slot, stored, copy);
                staged += stored.bytes();
            }
        }
        if (holdsWeights(slot)) {
            ofWeights += fingerprint - before;
        }
    }

    /** Whether a slot counts for {@link Standing#weights}. */
    public static boolean holdsWeights(Slot slot) {
        return !Minimization.isBookkeeping(slot.family());
    }

    /** What a rectangle of a slot adds to a version's fingerprint. */
    public static long fingerprintOf(Slot slot, Rect rect, Matrix values) {
        long key = Hashing.farmHashFingerprint64()
                .hashString(slot.toString(), UTF_8)
                .asLong();
        return Fingerprint.of(values, key, rect.rows().from(), rect.cols().from());
    }

    /** Ends the file, and returns once every copy is synced. */
    public VersionPart finish() {
        flush();
        StoredFile stored = file.finish();
        List<StoredTile> tiles = placed.stream()
                .map(tile -> new StoredTile(tile.slot, tile.rect, block, stored.ref(), tile.offset))
                .toList();
        return new VersionPart(stored, tiles, fingerprint, ofWeights, List.of());
    }

    private void flush() {
        file.write(stage.asSlice(0, staged));
        staged = 0;
    }

    @Override
    public void close() {
        file.close();
    }
}
