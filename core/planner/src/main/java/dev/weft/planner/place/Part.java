package dev.weft.planner.place;

import dev.weft.planner.layout.Tile;
import dev.weft.planner.layout.Turns;
import dev.weft.tensor.Rect;

/** A rectangle of a value that a node makes or needs, for some of the micro-batches or for all. */
public record Part(Rect rect, int node, Turns turns) {
    public static Part of(Tile tile) {
        return new Part(tile.rect(), tile.node(), Turns.ALL);
    }

    // These methods are written out for speed, as Rect's are.
    @Override
    public boolean equals(Object other) {
        return other instanceof Part part
                && node == part.node
                && rect.equals(part.rect)
                && turns.seats().equals(part.turns.seats());
    }

    @Override
    public int hashCode() {
        return 31 * rect.hashCode() + node;
    }
}
