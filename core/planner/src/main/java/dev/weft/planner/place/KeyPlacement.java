package dev.weft.planner.place;

import dev.weft.language.KeyedUpdate;
import dev.weft.language.Operator;
import dev.weft.language.Shape;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Tile;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.List;

/**
 * Which nodes look up the keys of a batch, and which scatter its sums. Each replica does so for its own examples, and the
 * sparse inputs take turns among a replica's nodes. The keyed tables themselves are spread evenly over all nodes.
 */
public final class KeyPlacement {
    private KeyPlacement() {}

    static List<WorkBox> lookups(Operator.Lookup lookup, Layout layout) {
        return tiles(lookup.shape(), lookup.input(), layout, 1).stream()
                .map(tile -> WorkBox.whole(tile.rect(), tile.node()))
                .toList();
    }

    /**
     * The tiles on which an operand of a keyed update is summed by key. Such a sum is defined by blocks of examples, so
     * no tile may cut through one.
     */
    public static List<Tile> scatters(Shape shape, KeyedUpdate.Operand operand, Layout layout) {
        return operand.isScattered()
                ? tiles(shape, operand.input(), layout, KeyedUpdate.BLOCK_ROWS)
                : List.of(new Tile(shape.whole(), layout.nodeCount() - 1));
    }

    private static List<Tile> tiles(Shape shape, int input, Layout layout, int blockRows) {
        List<Tile> tiles = new ArrayList<>();
        int from = 0;
        for (int replica = 0; replica < layout.replicas(); replica++) {
            int end = layout.rowsOf(replica, shape.rows()).to();
            int to = end == shape.rows() ? end : Math.min(shape.rows(), (end + blockRows / 2) / blockRows * blockRows);
            if (to > from) {
                tiles.add(new Tile(
                        new Rect(new Span(from, to), Span.of(shape.cols())), layout.peerInReplica(input, replica)));
                from = to;
            }
        }
        return tiles;
    }
}
