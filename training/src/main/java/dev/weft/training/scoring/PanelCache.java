package dev.weft.training.scoring;

import dev.weft.cluster.base.Clock;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.NativeUse;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import dev.weft.tensor.product.Packed;
import dev.weft.tensor.product.Products;
import dev.weft.training.version.StoredTile;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Multiplies by stored tiles, a panel at a time, and keeps the packed panels within a budget.
 *
 * <p>Scoring goes round and round over the same panels, so evicting the least recently used would evict exactly the one
 * needed next. A panel in recent use therefore stays, and one that finds no room is read again each time.
 */
final class PanelCache {
    private static final int SIDE = 1024;
    private static final Duration IN_RECENT_USE = Duration.ofSeconds(5);

    private record Key(List<StoredTile> tiles, Rect rect, boolean transposed, Quantization quantization) {}

    private static final class Panel {
        final Arena arena;
        final Packed packed;
        int users;
        long lastUsedNanos;

        Panel(Arena arena, Packed packed) {
            this.arena = arena;
            this.packed = packed;
        }
    }

    private final Store store;
    private final Clock clock;
    private final long budgetBytes;
    private final Map<Key, Panel> leastRecentFirst = new LinkedHashMap<>(16, 0.75f, true);
    private long usedBytes;

    PanelCache(Store store, Clock clock, long budgetBytes) {
        this.store = store;
        this.clock = clock;
        this.budgetBytes = budgetBytes;
    }

    long budgetBytes() {
        return budgetBytes;
    }

    void multiply(Matrix left, RightOperand rightOperand, Matrix sums) {
        try (var workspace = new Workspace(0)) {
            multiply(left, rightOperand, sums, workspace);
        }
    }

    /** Continues {@code sums} with {@code left} times a part of the weights. Both are as wide as that part's sides. */
    void multiply(Matrix left, RightOperand rightOperand, Matrix sums, Workspace workspace) {
        Span rows = Span.of(left.rows());
        for (Span inner : cut(rightOperand.inner())) {
            Matrix slice =
                    left.window(new Rect(rows, inner.shift(-rightOperand.inner().from())));
            long bytes = Products.leftBytes(slice.rows(), slice.cols(), rightOperand.left());
            Matrix room = workspace.take(1, Math.toIntExact(Math.ceilDiv(bytes, Float.BYTES)));
            Packed packedLeft = Products.packLeft(slice, false, false, rightOperand.left(), room.data());
            for (Span outer : cut(rightOperand.outer())) {
                ScoringThrottle.awaitTurn();
                Rect rect = rightOperand.transposed() ? new Rect(outer, inner) : new Rect(inner, outer);
                multiply(
                        packedLeft,
                        rightOperand,
                        rect,
                        sums.window(
                                new Rect(rows, outer.shift(-rightOperand.outer().from()))));
            }
            workspace.giveBack(room);
        }
    }

    private void multiply(Packed left, RightOperand rightOperand, Rect rect, Matrix sums) {
        Summation summation = rightOperand.summation();
        Key key = new Key(rightOperand.tilesOf(rect), rect, rightOperand.transposed(), summation.right());
        int firstTerm = (key.transposed() ? rect.cols() : rect.rows()).from();
        long bytes = Products.rightBytes(left.inner(), sums.cols(), key.quantization());
        Panel panel = acquire(key);
        if (panel == null && reserve(bytes)) {
            panel = loadAndKeep(key, bytes);
        }
        Span rows = Span.of(sums.rows());
        if (panel == null) {
            try (Arena arena = Arena.ofConfined()) {
                Products.multiply(
                        left, rows, load(key, bytes, arena), Span.of(sums.cols()), sums, true, summation, firstTerm);
            }
            return;
        }
        try {
            Products.multiply(left, rows, panel.packed, Span.of(sums.cols()), sums, true, summation, firstTerm);
        } finally {
            release(panel);
        }
    }

    private Panel loadAndKeep(Key key, long bytes) {
        Arena arena = Arena.ofShared();
        try {
            return keep(key, new Panel(arena, load(key, bytes, arena)));
        } catch (RuntimeException e) {
            free(arena, bytes);
            throw e;
        }
    }

    private Packed load(Key key, long bytes, Arena arena) {
        try (Arena temporary = Arena.ofConfined()) {
            Matrix weights = Matrix.allocate(
                    temporary, key.rect().rows().length(), key.rect().cols().length());
            key.tiles().forEach(tile -> tile.read(store, key.rect(), weights));
            return Products.skippingZeros(Products.packRight(
                    weights, key.transposed(), false, key.quantization(), arena.allocate(bytes, Matrix.ALIGNMENT)));
        }
    }

    private synchronized Panel acquire(Key key) {
        Panel panel = leastRecentFirst.get(key);
        if (panel != null) {
            panel.users++;
        }
        return panel;
    }

    /** Adds a panel to the cache, unless another thread has loaded the same one meanwhile. */
    private synchronized Panel keep(Key key, Panel loaded) {
        if (leastRecentFirst.putIfAbsent(key, loaded) != null) {
            free(loaded.arena, loaded.packed.data().byteSize());
        }
        return acquire(key);
    }

    private synchronized void release(Panel panel) {
        panel.users--;
        panel.lastUsedNanos = clock.nanos();
    }

    private synchronized boolean reserve(long bytes) {
        evict(IN_RECENT_USE, budgetBytes - bytes);
        if (usedBytes + bytes > budgetBytes) {
            return false;
        }
        usedBytes += bytes;
        NativeUse.WEIGHTS.add(bytes);
        return true;
    }

    /** Frees panels that have been idle for some time, until few enough bytes are left. */
    synchronized void evict(Duration idle, long bytesLeft) {
        Iterator<Panel> panels = leastRecentFirst.values().iterator();
        while (usedBytes > bytesLeft && panels.hasNext()) {
            Panel panel = panels.next();
            if (panel.users == 0 && clock.nanos() - panel.lastUsedNanos >= idle.toNanos()) {
                panels.remove();
                free(panel.arena, panel.packed.data().byteSize());
            }
        }
    }

    private synchronized void free(Arena arena, long bytes) {
        arena.close();
        usedBytes -= bytes;
        NativeUse.WEIGHTS.add(-bytes);
    }

    private static List<Span> cut(Span span) {
        List<Span> pieces = new ArrayList<>();
        for (int from = span.from(); from < span.to(); from = pieces.getLast().to()) {
            pieces.add(new Span(from, (int) Math.min(span.to(), (from / SIDE + 1L) * SIDE)));
        }
        return pieces;
    }
}
