package dev.weft.executor.flow;

import dev.weft.executor.memory.PooledMatrix;
import dev.weft.language.Slot;
import dev.weft.tensor.Rect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The tiles that cross from one frame to the next on this node. They stay in memory, and a later frame may be under way
 * before they exist. The {@link ReadyQueue}'s lock guards this object.
 */
public final class SlotTiles {
    private final Map<Slot, Map<Rect, Cell>> cells = new HashMap<>();

    /**
     * A tile that exists or is yet to be made. It is freed once its slot has moved on and its last reader has taken it.
     */
    public static final class Cell {
        private final List<ReadyOperation> waiting = new ArrayList<>();
        private int claims = 1;
        private volatile PooledMatrix tile;

        public PooledMatrix tile() {
            return tile;
        }

        /** Claims the tile for an operation, and says whether the operation must wait for it. */
        boolean claim(ReadyOperation readyOperation) {
            claims++;
            return tile == null && waiting.add(readyOperation);
        }

        /** Supplies the tile, and returns the operations that were waiting for it. */
        List<ReadyOperation> fill(PooledMatrix made) {
            tile = made;
            if (claims == 0) {
                made.release();
            }
            List<ReadyOperation> woken = List.copyOf(waiting);
            waiting.clear();
            return woken;
        }

        void unclaim() {
            if (--claims == 0 && tile != null) {
                tile.release();
            }
        }
    }

    Cell get(Slot slot, Rect rect) {
        Cell cell = cells.getOrDefault(slot, Map.of()).get(rect);
        if (cell == null) {
            throw new IllegalStateException("No frame left " + slot + rect + " on this node");
        }
        return cell;
    }

    Cell promise(Slot slot, Rect rect) {
        return cells.computeIfAbsent(slot, _ -> new HashMap<>()).computeIfAbsent(rect, _ -> new Cell());
    }

    void drop(Slot slot) {
        Map<Rect, Cell> dropped = cells.remove(slot);
        if (dropped != null) {
            dropped.values().forEach(Cell::unclaim);
        }
    }
}
