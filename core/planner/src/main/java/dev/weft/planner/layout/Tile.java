package dev.weft.planner.layout;

import dev.weft.tensor.Rect;
import java.util.List;

/** A rectangle of a matrix, and the node that has it. Nodes count from 0 in the order of {@link Layout#machines}. */
public record Tile(Rect rect, int node) {
    public static Rect hull(List<Tile> tiles) {
        return tiles.stream().map(Tile::rect).reduce(Rect::hull).orElseThrow();
    }

    // These methods are written out for speed, as Rect's are.
    @Override
    public boolean equals(Object other) {
        return other instanceof Tile tile && node == tile.node && rect.equals(tile.rect);
    }

    @Override
    public int hashCode() {
        return 31 * rect.hashCode() + node;
    }
}
