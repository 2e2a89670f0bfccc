package dev.weft.planner.schedule;

import dev.weft.language.Cancellation;
import dev.weft.planner.frame.ValueProperties;
import dev.weft.planner.layout.Rects;
import dev.weft.planner.layout.Tile;
import dev.weft.planner.task.Granularity;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.TaskPosition;
import dev.weft.planner.task.View;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Collects the tasks of some nodes. Transfers are numbered alike whichever nodes those are, so that both ends agree. Each
 * operator has a range of numbers to itself, so a node can pass over those that it has no part in.
 */
final class TaskList {
    /** The most elements in a message that is not cut by micro-batch. */
    private static final int MESSAGE_ELEMENTS_MAX = 1 << 20;

    /** The most columns in a message that carries a finished part of a micro-batch. */
    private static final int DELIVERY_WIDTH_MAX = 4096;

    private record Packing(int node, int value, Rect rect, Work.Pack pack, Granularity granularity) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Packing that
                    && node == that.node
                    && value == that.value
                    && rect.equals(that.rect)
                    && pack.left() == that.pack.left()
                    && pack.transpose() == that.pack.transpose()
                    && pack.reversed() == that.pack.reversed()
                    && pack.quantization() == that.pack.quantization()
                    && granularity == that.granularity;
        }

        @Override
        public int hashCode() {
            return (rect.hashCode() * 31 + value) * 8191 + node;
        }
    }

    private record Packed(View view, int phase) {}

    private final IntPredicate wanted;
    private final List<Task> tasks = new ArrayList<>();
    private final Map<Packing, Packed> packings = new HashMap<>();
    private final int transfersPerOperator;
    private int values;
    private int transfers;
    private TaskPosition taskPosition;

    TaskList(IntPredicate wanted, int operators) {
        this.wanted = wanted;
        this.values = operators;
        this.transfersPerOperator = Integer.MAX_VALUE / Math.max(1, operators);
    }

    List<Task> tasks() {
        return tasks;
    }

    boolean wants(int node) {
        return wanted.test(node);
    }

    void enter(TaskPosition next) {
        transfers = taskPosition != null && taskPosition.operator() == next.operator() ? transfers : 0;
        taskPosition = next;
    }

    int newValue() {
        return values++;
    }

    void add(Work work, int node, Granularity granularity, List<View> reads, View write) {
        Cancellation.pass();
        if (wants(node)) {
            tasks.add(new Task(work, node, taskPosition, granularity, reads, Optional.of(write)));
        }
    }

    void addReader(Work work, int node, View read) {
        if (wants(node)) {
            tasks.add(new Task(work, node, taskPosition, Granularity.ONCE, List.of(read), Optional.empty()));
        }
    }

    /** Packs an operand once, however many products on the node use it. */
    View packed(int node, View source, Work.Pack pack, Granularity granularity) {
        Granularity ownGranularity = source.sliced() ? granularity : Granularity.ONCE;
        Packing packing = new Packing(node, source.value(), source.rect(), pack, ownGranularity);
        Packed packed = packings.get(packing);
        // Rows that are packed in a later phase would wait in its window for this one to end.
        if (packed == null || (source.sliced() && packed.phase() > taskPosition.phase())) {
            packed = new Packed(new View(newValue(), source.rect(), source.sliced()), taskPosition.phase());
            add(pack, node, ownGranularity, List.of(source), packed.view());
            packings.put(packing, packed);
        }
        return packed.view();
    }

    /**
     * Brings the finished pieces of a box to all other nodes that need a part of them. The pieces of a micro-batch travel together, since a
     * product cannot begin before it has the last of them, and each message has a price.
     */
    void deliver(View box, List<Rect> pieces, int from, Collection<Tile> demands, ValueProperties.Form form) {
        List<Tile> takersOfBox = takers(box.rect(), from, demands);
        if (takersOfBox.isEmpty()) {
            return;
        }
        for (Rect piece : box.sliced() ? List.of(box.rect()) : pieces) {
            Cancellation.pass();
            List<Tile> takers = takers(piece, from, takersOfBox);
            List<Span> colCuts = new ArrayList<>();
            for (Span cols : Rects.cut(piece.cols(), takers, Rect::cols)) {
                colCuts.addAll(box.sliced() ? Rects.pieces(cols, DELIVERY_WIDTH_MAX) : List.of(cols));
            }
            for (Span rows : Rects.cut(piece.rows(), takers, Rect::rows)) {
                for (Span cols : colCuts) {
                    Rect cell = new Rect(rows, cols);
                    List<Integer> route = route(cell, takers);
                    if (!route.isEmpty()) {
                        send(
                                new View(box.value(), cell, box.sliced()),
                                from,
                                box.value(),
                                route,
                                Optional.empty(),
                                form);
                    }
                }
            }
        }
    }

    private static List<Tile> takers(Rect rect, int from, Collection<Tile> demands) {
        List<Tile> takers = new ArrayList<>();
        for (Tile demand : demands) {
            if (demand.node() != from && demand.rect().overlaps(rect)) {
                takers.add(demand);
            }
        }
        return takers;
    }

    private static List<Integer> route(Rect cell, List<Tile> takers) {
        Set<Integer> route = new LinkedHashSet<>();
        for (Tile taker : takers) {
            if (taker.rect().contains(cell)) {
                route.add(taker.node());
            }
        }
        return List.copyOf(route);
    }

    /** Hands partial sums to the next box of a chain. */
    void pass(View sums, int from, int toValue, int to, Optional<Integer> gate, int bits) {
        if (from == to) {
            add(new Work.Copy(), to, granularityOf(sums), List.of(sums), new View(toValue, sums.rect(), sums.sliced()));
        } else {
            send(sums, from, toValue, List.of(to), gate, new ValueProperties.Form(false, gate.isPresent(), bits));
        }
    }

    private void send(
            View source,
            int from,
            int toValue,
            List<Integer> route,
            Optional<Integer> gate,
            ValueProperties.Form form) {
        Rect whole = source.rect();
        boolean sliced = source.sliced();
        int rowsMax = sliced
                ? whole.rows().length()
                : Math.max(1, MESSAGE_ELEMENTS_MAX / whole.cols().length());
        for (Span rows : Rects.pieces(whole.rows(), rowsMax)) {
            Rect rect = new Rect(rows, whole.cols());
            int transfer = taskPosition.operator() * transfersPerOperator
                    + Objects.checkIndex(transfers++, transfersPerOperator);
            if (wants(from)) {
                List<View> reads = new ArrayList<>(List.of(new View(source.value(), rect, sliced)));
                gate.ifPresent(value -> reads.add(new View(value, rect, sliced)));
                tasks.add(new Task(
                        new Work.Send(transfer, route, form),
                        from,
                        taskPosition,
                        granularityOf(source),
                        reads,
                        Optional.empty()));
            }
            Work receive = new Work.Receive(transfer, route);
            View target = new View(toValue, rect, sliced);
            for (int node : route) {
                add(receive, node, granularityOf(source), List.of(), target);
            }
        }
    }

    private static Granularity granularityOf(View view) {
        return view.sliced() ? Granularity.MICRO_BATCH : Granularity.ONCE;
    }
}
