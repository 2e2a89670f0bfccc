package dev.weft.trainer.exec;

import dev.weft.algebra.Slot;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One node's tiles of a version. State is never changed once made, so these are the executor's own buffers, not copies.
 * They stay valid until this is closed, even if the run is closed first.
 */
public final class FrozenVersion implements AutoCloseable {
    /** @param rect whole blocks of the slot's matrix */
    public record Tile(Slot slot, Rect rect, Matrix values) {}

    private final long number;
    private final List<Tile> tiles;
    private final Runnable release;
    private final AtomicBoolean closed = new AtomicBoolean();

    public FrozenVersion(long number, List<Tile> tiles, Runnable release) {
        this.number = number;
        this.tiles = tiles;
        this.release = release;
    }

    public long number() {
        return number;
    }

    public List<Tile> tiles() {
        return tiles;
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            release.run();
        }
    }
}
