package dev.weft.planner.schedule;

import dev.weft.language.Cancellation;
import dev.weft.planner.frame.ValueProperties;
import dev.weft.planner.layout.Rects;
import dev.weft.planner.layout.Turns;
import dev.weft.planner.place.Part;
import dev.weft.planner.place.SumRoutes;
import dev.weft.planner.task.Granularity;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.TaskPosition;
import dev.weft.planner.task.View;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Collects the tasks of some nodes. Transfers are numbered alike whichever nodes those are, so that both ends agree. Each
 * operator has a range of numbers to itself, so a node can pass over those that it has no part in.
 */
final class TaskList {
    /** The most elements in a message that is not cut by micro-batch. */
    private static final int MESSAGE_ELEMENTS_MAX = 1 << 20;

    /** The most columns in a message that carries a finished part of a micro-batch. Integers are small enough for twice as many. */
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

    private record Product(int node, View sums, Turns turns) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Product that
                    && node == that.node
                    && sums.value() == that.sums.value()
                    && sums.rect().equals(that.sums.rect())
                    && turns.seats().equals(that.turns.seats());
        }

        @Override
        public int hashCode() {
            return (sums.rect().hashCode() * 31 + sums.value()) * 8191 + node;
        }
    }

    private record Packed(View view, int phase) {}

    private final IntPredicate wanted;
    private final List<Task> tasks = new ArrayList<>();
    private final Map<Packing, Packed> packings = new HashMap<>();

    /** The positions of the tasks that multiply micro-batches, and of those that a later task has taken in. */
    private final Map<Product, Integer> products = new HashMap<>();

    private final BitSet fused = new BitSet();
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
        return IntStream.range(0, tasks.size())
                .filter(position -> !fused.get(position))
                .mapToObj(tasks::get)
                .toList();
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
        add(work, node, granularity, Turns.ALL, reads, write);
    }

    void add(Work work, int node, Granularity granularity, Turns turns, List<View> reads, View write) {
        Cancellation.pass();
        if (wants(node)) {
            if (work instanceof Work.Multiply && write.sliced()) {
                products.put(new Product(node, write, turns), tasks.size());
            }
            tasks.add(new Task(work, node, taskPosition, granularity, turns, reads, Optional.of(write)));
        }
    }

    /** Has the formula that was just added take the place of the task that makes one of its inputs, if that is a product of the same size. */
    void fuseWithProduct(int input) {
        Task formula = tasks.getLast();
        Integer position =
                products.remove(new Product(formula.node(), formula.reads().get(input), formula.turns()));
        if (position == null) {
            return;
        }
        Task product = tasks.get(position);
        fused.set(position);
        var multiply = (Work.Multiply) product.work();
        List<View> reads = new ArrayList<>(product.reads());
        reads.addAll(formula.reads());
        if (!multiply.continues()) {
            reads.remove(product.reads().size() + input);
        }
        var finish = new Work.Finish(((Work.Compute) formula.work()).apply(), input, multiply.continues());
        tasks.set(
                tasks.size() - 1,
                new Task(
                        new Work.Multiply(multiply.terms(), multiply.summation(), false, Optional.of(finish)),
                        formula.node(),
                        formula.origin(),
                        formula.granularity(),
                        formula.turns(),
                        reads,
                        formula.write()));
    }

    void addReader(Work work, int node, View read) {
        if (wants(node)) {
            tasks.add(new Task(
                    work, node, taskPosition, granularityOf(read), Turns.ALL, List.of(read), Optional.empty()));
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
    void deliver(View box, List<Rect> pieces, Part from, Collection<Part> demands, ValueProperties.Form form) {
        List<Part> takersOfBox = takers(from, demands);
        if (takersOfBox.isEmpty()) {
            return;
        }
        for (Span seats : Rects.cut(
                from.turns().seats(), takersOfBox, taker -> taker.turns().seats())) {
            for (Rect rect : box.sliced() ? List.of(box.rect()) : pieces) {
                Part piece = new Part(rect, from.node(), new Turns(seats));
                deliver(box, piece, takers(piece, takersOfBox), form);
            }
        }
    }

    private void deliver(View box, Part piece, List<Part> takers, ValueProperties.Form form) {
        Cancellation.pass();
        int widthMax = (form.integers() ? 2 : 1) * DELIVERY_WIDTH_MAX;
        List<Span> colCuts = new ArrayList<>();
        for (Span cols :
                Rects.cut(piece.rect().cols(), takers, taker -> taker.rect().cols())) {
            colCuts.addAll(box.sliced() ? Rects.pieces(cols, widthMax, Quantization.SEGMENT) : List.of(cols));
        }
        for (Span rows :
                Rects.cut(piece.rect().rows(), takers, taker -> taker.rect().rows())) {
            for (Span cols : colCuts) {
                View cell = box.at(new Rect(rows, cols));
                List<Integer> route = route(cell.rect(), takers);
                if (!route.isEmpty()) {
                    send(cell, piece.node(), piece.turns(), box.value(), route, Optional.empty(), form);
                }
            }
        }
    }

    private static List<Part> takers(Part made, Collection<Part> demands) {
        List<Part> takers = new ArrayList<>();
        for (Part demand : demands) {
            if (demand.node() != made.node()
                    && demand.rect().overlaps(made.rect())
                    && demand.turns().seats().overlaps(made.turns().seats())) {
                takers.add(demand);
            }
        }
        return takers;
    }

    private static List<Integer> route(Rect cell, List<Part> takers) {
        Set<Integer> route = new LinkedHashSet<>();
        for (Part taker : takers) {
            if (taker.rect().contains(cell)) {
                route.add(taker.node());
            }
        }
        return List.copyOf(route);
    }

    /** Has the box at the end of a hop add another's partial sums to its own. */
    void addTo(int toValue, View sums, SumRoutes.Hop hop, Optional<View> gate) {
        int to = hop.to().node();
        if (hop.from().node() == to) {
            add(new Work.AddSums(), to, granularityOf(sums), hop.turns(), List.of(sums), sums.in(toValue));
        } else {
            send(
                    sums,
                    hop.from().node(),
                    hop.turns(),
                    toValue,
                    List.of(to),
                    gate,
                    new ValueProperties.Form(false, gate.isPresent(), ValueProperties.Form.INTEGER_BITS));
        }
    }

    /** Hands partial sums to the next box of a chain. */
    void pass(View sums, int from, int toValue, int to, Optional<View> gate, int bits) {
        if (from == to) {
            add(new Work.Copy(), to, granularityOf(sums), List.of(sums), sums.in(toValue));
        } else {
            send(
                    sums,
                    from,
                    Turns.ALL,
                    toValue,
                    List.of(to),
                    gate,
                    new ValueProperties.Form(false, gate.isPresent(), bits));
        }
    }

    private void send(
            View source,
            int from,
            Turns turns,
            int toValue,
            List<Integer> route,
            Optional<View> gate,
            ValueProperties.Form form) {
        Rect whole = source.rect();
        boolean sliced = source.sliced();
        int rowsMax = sliced
                ? whole.rows().length()
                : Math.max(1, MESSAGE_ELEMENTS_MAX / whole.cols().length());
        for (Span rows : Rects.pieces(whole.rows(), rowsMax)) {

            int transfer = taskPosition.operator() * transfersPerOperator
                    + Objects.checkIndex(transfers++, transfersPerOperator);
            List<View> gates = gate.isPresent() ? List.of(gate.get().withRows(rows)) : List.of();
            if (wants(from)) {
                List<View> reads = new ArrayList<>(List.of(source.withRows(rows)));
                reads.addAll(gates);
                tasks.add(new Task(
                        new Work.Send(transfer, route, form),
                        from,
                        taskPosition,
                        granularityOf(source),
                        turns,
                        reads,
                        Optional.empty()));
            }
            Work receive = new Work.Receive(transfer, route, source.wide());
            View target = source.withRows(rows).in(toValue);
            for (int node : route) {
                // Only wide sums are decoded by the gate, and the receiver of others may not have it.
                add(receive, node, granularityOf(source), turns, source.wide() ? gates : List.of(), target);
            }
        }
    }

    static Granularity granularityOf(View view) {
        return view.sliced() ? Granularity.MICRO_BATCH : Granularity.ONCE;
    }
}
