package dev.weft.executor;

import dev.weft.language.Slot;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * One node's tiles of a version. State is never changed once made, so these are the executor's own buffers, not copies.
 * They can be read until this is closed, even if the run is closed first.
 */
public final class FrozenVersion implements AutoCloseable {
    /** @param rect whole blocks of the slot's matrix */
    public record Tile(Slot slot, Rect rect, Matrix values) {}

    /** A tile may have been spilled, so it is sure to be in memory only while its reader runs. */
    public interface Source {
        void show(Consumer<Tile> reader);
    }

    private final long number;
    private final List<Source> tiles;
    private final List<FrozenRows> rows;
    private final Runnable release;
    private final AtomicBoolean closed = new AtomicBoolean();

    public FrozenVersion(long number, List<Source> tiles, Runnable release) {
        this(number, tiles, List.of(), release);
    }

    public FrozenVersion(long number, List<Source> tiles, List<FrozenRows> rows, Runnable release) {
        this.rows = rows;
        this.number = number;
        this.tiles = tiles;
        this.release = release;
    }

    public long number() {
        return number;
    }

    public boolean isEmpty() {
        return tiles.isEmpty() && rows.isEmpty();
    }

    /** This node's share of each keyed table. */
    public List<FrozenRows> rows() {
        return rows;
    }

    public void forEachTile(Consumer<Tile> reader) {
        tiles.forEach(tile -> tile.show(reader));
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            release.run();
        }
    }
}
