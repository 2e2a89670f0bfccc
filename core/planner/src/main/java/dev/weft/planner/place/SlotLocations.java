package dev.weft.planner.place;

import dev.weft.language.Shape;
import dev.weft.language.Slot;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Tile;
import dev.weft.planner.layout.Tiler;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Where each slot lives under one layout. The layout settles the heavy ones, and first use the others. */
public final class SlotLocations {
    private static final long ONE_NODE_ELEMENTS_MAX = 1 << 18;

    private record Key(Slot slot, Rect whole) {}

    private final Layout layout;
    private final Map<Key, List<Tile>> homes = new HashMap<>();

    public SlotLocations(Layout layout) {
        this.layout = layout;
        for (Layout.Home home : layout.homes()) {
            homes.put(new Key(home.slot(), Tile.hull(home.tiles())), home.tiles());
        }
    }

    public Optional<List<Tile>> find(Slot slot, Shape shape) {
        return find(slot, shape.whole());
    }

    public Optional<List<Tile>> find(Slot slot, Rect whole) {
        return Optional.ofNullable(homes.get(new Key(slot, whole)));
    }

    /**
     * Returns the slot's home. If it has none yet, the proposed tiles become its home, provided that they are made of
     * whole blocks.
     */
    public List<Tile> settle(Slot slot, Shape shape, List<Tile> proposed) {
        return homes.computeIfAbsent(
                new Key(slot, shape.whole()), _ -> isWholeBlocks(proposed) ? proposed : spread(shape));
    }

    /** Chooses tiles for a matrix that has no reason to be on any particular node. */
    public List<Tile> anywhere(Shape shape) {
        if (!shape.batched()) {
            return spread(shape);
        }
        List<Tile> tiles = new ArrayList<>();
        for (int replica = 0; replica < layout.replicas(); replica++) {
            Rect rect = new Rect(layout.rowsOf(replica, shape.rows()), Span.of(shape.cols()));
            tiles.add(new Tile(rect, layout.peerInReplica(0, replica)));
        }
        return tiles;
    }

    private List<Tile> spread(Shape shape) {
        long wanted = Math.ceilDiv(shape.whole().elements(), ONE_NODE_ELEMENTS_MAX);
        List<Tiler.Share> shares = IntStream.range(0, (int) Math.min(wanted, layout.nodesPerReplica()))
                .mapToObj(node -> new Tiler.Share(layout.peerInReplica(node, layout.replicas() - 1), 1))
                .toList();
        return Tiler.tile(shape, shares, layout.grain().tile());
    }

    private boolean isWholeBlocks(List<Tile> tiles) {
        return tiles.stream()
                .map(Tile::rect)
                .allMatch(rect ->
                        rect.rows().from() % layout.block() == 0 && rect.cols().from() % layout.block() == 0);
    }
}
