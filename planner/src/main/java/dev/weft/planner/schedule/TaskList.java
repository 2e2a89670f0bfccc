package dev.weft.planner.schedule;

import dev.weft.planner.layout.Tile;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;

/** Collects the tasks of some nodes. Transfers are numbered alike whichever nodes those are, so that both ends agree. */
final class TaskList {
    /** Bounds a message that is not cut by micro-batch. */
    private static final int MESSAGE_ELEMENTS_MAX = 1 << 20;

    private record Packing(int node, View source, Work.Pack pack, Pace pace) {}

    private final IntPredicate wanted;
    private final List<Task> tasks = new ArrayList<>();
    private final Map<Packing, View> packings = new HashMap<>();
    private int values;
    private int transfers;
    private Origin origin;

    TaskList(IntPredicate wanted, int firstFreeValue) {
        this.wanted = wanted;
        this.values = firstFreeValue;
    }

    List<Task> tasks() {
        return tasks;
    }

    boolean wants(int node) {
        return wanted.test(node);
    }

    void enter(Origin next) {
        origin = next;
    }

    int newValue() {
        return values++;
    }

    void add(Work work, int node, Pace pace, List<View> reads, View write) {
        if (wants(node)) {
            tasks.add(new Task(work, node, origin, pace, reads, Optional.of(write)));
        }
    }

    void addReader(Work work, int node, View read) {
        if (wants(node)) {
            tasks.add(new Task(work, node, origin, Pace.ONCE, List.of(read), Optional.empty()));
        }
    }

    /** Packs an operand once, however many products on the node use it. */
    View packed(int node, View source, Work.Pack pack, Pace pace) {
        Pace ownPace = source.sliced() ? pace : Pace.ONCE;
        return packings.computeIfAbsent(new Packing(node, source, pack, ownPace), _ -> {
            View packed = new View(newValue(), source.rect(), source.sliced());
            add(pack, node, ownPace, List.of(source), packed);
            return packed;
        });
    }

    /** Brings a finished piece to all other nodes that need a part of it. */
    void deliver(View piece, int from, Collection<Tile> demands, boolean sparse) {
        Rect rect = piece.rect();
        List<Tile> takers = new ArrayList<>();
        for (Tile demand : demands) {
            if (demand.node() != from && demand.rect().overlaps(rect)) {
                takers.add(demand);
            }
        }
        if (takers.isEmpty()) {
            return;
        }
        List<Span> colCuts = Rects.cut(
                rect.cols(), takers.stream().map(tile -> tile.rect().cols()).toList());
        for (Span rows : Rects.cut(
                rect.rows(), takers.stream().map(tile -> tile.rect().rows()).toList())) {
            for (Span cols : colCuts) {
                Rect cell = new Rect(rows, cols);
                List<Integer> route = takers.stream()
                        .filter(taker -> taker.rect().contains(cell))
                        .map(Tile::node)
                        .distinct()
                        .toList();
                if (!route.isEmpty()) {
                    send(
                            new View(piece.value(), cell, piece.sliced()),
                            from,
                            piece.value(),
                            route,
                            Optional.empty(),
                            sparse);
                }
            }
        }
    }

    /** Hands partial sums to the next box of a chain. */
    void pass(View sums, int from, int toValue, int to, Optional<Integer> gate) {
        if (from == to) {
            add(new Work.Copy(), to, paceOf(sums), List.of(sums), new View(toValue, sums.rect(), sums.sliced()));
        } else {
            send(sums, from, toValue, List.of(to), gate, gate.isPresent());
        }
    }

    private void send(View source, int from, int toValue, List<Integer> route, Optional<Integer> gate, boolean sparse) {
        Rect whole = source.rect();
        boolean sliced = source.sliced();
        int rowsMax = sliced
                ? whole.rows().length()
                : Math.max(1, MESSAGE_ELEMENTS_MAX / whole.cols().length());
        for (Span rows : Rects.pieces(whole.rows(), rowsMax)) {
            Rect rect = new Rect(rows, whole.cols());
            int transfer = transfers++;
            if (wants(from)) {
                List<View> reads = new ArrayList<>(List.of(new View(source.value(), rect, sliced)));
                gate.ifPresent(value -> reads.add(new View(value, rect, sliced)));
                tasks.add(new Task(
                        new Work.Send(transfer, route, sparse), from, origin, paceOf(source), reads, Optional.empty()));
            }
            Work receive = new Work.Receive(transfer, route);
            View target = new View(toValue, rect, sliced);
            route.forEach(node -> add(receive, node, paceOf(source), List.of(), target));
        }
    }

    private static Pace paceOf(View view) {
        return view.sliced() ? Pace.MICRO_BATCH : Pace.ONCE;
    }
}
