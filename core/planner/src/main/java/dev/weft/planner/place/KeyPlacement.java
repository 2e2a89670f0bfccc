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
 * Decides which nodes look up the keys of a batch, and which scatter its sums. The keyed tables themselves are spread evenly
 * over all nodes.
 *
 * <p>Each replica handles its own examples. All the vectors of an example pass through the node that handles it, so a replica
 * divides its examples among its nodes when they have many keys or long vectors. Each further node exchanges messages with
 * every owner, so an input with few bytes stays on one node, and such inputs take turns among the nodes.
 */
public final class KeyPlacement {
    /** A node's part of an input is large enough for its message to each owner to carry this much, which repays the price of a message. */
    private static final long MESSAGE_BYTES_MIN = 64 << 10;

    /** An input of less than twice this many bytes cannot make a node hot, however few owners there are. */
    private static final long PART_BYTES_MIN = 2 << 20;

    private KeyPlacement() {}

    static List<WorkBox> lookups(Operator.Lookup lookup, Layout layout) {
        return tiles(lookup.shape(), lookup.input(), lookup.keysPerExample(), layout, 1).stream()
                .map(tile -> WorkBox.whole(tile.rect(), tile.node()))
                .toList();
    }

    /**
     * The tiles on which an operand of a keyed update is summed by key. Such a sum is defined by blocks of examples, so
     * no tile may cut through one.
     */
    public static List<Tile> scatters(Shape shape, KeyedUpdate.Operand operand, Layout layout) {
        return operand.isScattered()
                ? tiles(shape, operand.input(), operand.keysPerExample(), layout, KeyedUpdate.BLOCK_ROWS)
                : List.of(new Tile(shape.whole(), layout.nodeCount() - 1));
    }

    private static List<Tile> tiles(Shape shape, int input, int keysPerExample, Layout layout, int blockRows) {
        int parts = partsPerReplica(shape.bytes() * keysPerExample, layout);
        List<Tile> tiles = new ArrayList<>();
        int from = 0;
        for (int replica = 0; replica < layout.replicas(); replica++) {
            Span rows = layout.rowsOf(replica, shape.rows());
            for (int part = 0; part < parts; part++) {
                int end = rows.from() + (int) ((long) rows.length() * (part + 1) / parts);
                int to = end == shape.rows()
                        ? end
                        : Math.min(shape.rows(), (end + blockRows / 2) / blockRows * blockRows);
                if (to > from) {
                    int node = layout.peerInReplica(input + part * layout.nodesPerReplica() / parts, replica);
                    tiles.add(new Tile(new Rect(new Span(from, to), Span.of(shape.cols())), node));
                    from = to;
                }
            }
        }
        return tiles;
    }

    /** @param bytes of the vectors of all keys in the batch */
    private static int partsPerReplica(long bytes, Layout layout) {
        long partBytes = Math.max(PART_BYTES_MIN, MESSAGE_BYTES_MIN * layout.nodeCount());
        return Math.clamp(bytes / layout.replicas() / partBytes, 1, layout.nodesPerReplica());
    }
}
