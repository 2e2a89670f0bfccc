package dev.weft.planner.schedule;

import dev.weft.language.Alignment;
import dev.weft.language.Cancellation;
import dev.weft.language.Operator;
import dev.weft.language.Shape;
import dev.weft.language.Slot;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.frame.ValueProperties;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Rects;
import dev.weft.planner.layout.Tile;
import dev.weft.planner.layout.Turns;
import dev.weft.planner.place.OperatorPlacement;
import dev.weft.planner.place.Part;
import dev.weft.planner.place.SumRoutes;
import dev.weft.planner.place.WorkBox;
import dev.weft.planner.task.Granularity;
import dev.weft.planner.task.View;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Turns a placed frame into tasks: the boxes' arithmetic in short pieces, and the transfers between them. */
final class TaskGenerator {
    /** Element-wise work on a whole tile is cut to about this many elements, so that threads can share it. */
    private static final int ELEMENTS_PER_TASK = 1 << 20;

    /**
     * The most rows in a piece of a gradient. A micro-batch that arrives must wait for the piece that is under way, at
     * every node on its way.
     */
    private static final int PIECE_HEIGHT_MAX = 256;

    /** A piece of integers with this many rows is over as soon. */
    private static final int INTEGER_PIECE_HEIGHT_MAX = 512;

    private static final int PIECE_WIDTH_MAX = 1024;

    /** What leaves the frame: an operator's values, handed to a task on each of the given tiles. */
    record Outlet(Work work, int operator, int iteration, List<Tile> tiles) {}

    /**
     * A box's result in the making: the operator's own value at the end of an ascending chain, and a scratch value elsewhere.
     *
     * @param exit the inner index that the sums have reached when they leave the box
     */
    private record Link(WorkBox box, int value, List<Rect> pieces, int exit) {}

    private final Frame frame;
    private final List<Operator> operators;
    private final Layout layout;
    private final OperatorPlacement placement;
    private final List<Outlet> outlets;
    private final Set<Integer> leaving = new HashSet<>();
    private final ResultDemands demands = new ResultDemands();
    private final Map<Integer, List<WorkBox>> boxes = new HashMap<>();
    private final int[] values;
    private final TaskPositions taskPositions;
    private final ValueProperties properties;
    private final TaskList tasks;
    private final RoundOnce roundOnce;

    private TaskGenerator(
            Frame frame, Layout layout, OperatorPlacement placement, List<Outlet> outlets, IntPredicate nodes) {
        this.frame = frame;
        this.operators = frame.operators();
        this.layout = layout;
        this.placement = placement;
        this.outlets = outlets;
        this.values = IntStream.range(0, operators.size()).toArray();
        this.taskPositions = new TaskPositions(frame, layout.grain());
        this.properties = new ValueProperties(operators);
        this.tasks = new TaskList(nodes, operators.size());
        outlets.forEach(outlet -> leaving.add(outlet.operator()));
        this.roundOnce = new RoundOnce(operators, placement, taskPositions, leaving);
    }

    static Schedule lower(
            Frame frame, Layout layout, OperatorPlacement placement, List<Outlet> outlets, IntPredicate nodes) {
        TaskGenerator taskGenerator = new TaskGenerator(frame, layout, placement, outlets, nodes);
        taskGenerator.collectDemands();
        for (int id = 0; id < frame.operators().size(); id++) {
            taskGenerator.lower(id);
        }
        outlets.forEach(taskGenerator::lower);
        return Recomputation.apply(
                new Schedule(frame, taskGenerator.tasks.tasks()),
                layout.thrift().recomputed());
    }

    private void collectDemands() {
        for (Outlet outlet : outlets) {
            outlet.tiles().forEach(tile -> demands.add(outlet.operator(), Part.of(tile)));
        }
        for (int id = operators.size() - 1; id >= 0; id--) {
            Cancellation.pass();
            Operator operator = operators.get(id);
            boxes.put(id, placement.isFree(id) ? demands.asBoxes(id, operator) : placement.boxes(id));
            List<Integer> inputs = operator.inputs();
            for (WorkBox box : boxes.get(id)) {
                List<Rect> operands = Operands.of(operator, box, operators);
                for (int input = 0; input < operands.size(); input++) {
                    Turns turns = shape(inputs.get(input)).batched() ? box.turns() : Turns.ALL;
                    demands.add(
                            inputs.get(input),
                            new Part(roundOnce.toHold(inputs.get(input), operands.get(input)), box.node(), turns));
                }
            }
        }
    }

    private void lower(Outlet outlet) {
        tasks.enter(taskPositions.after(outlet.operator(), outlet.iteration()));
        boolean sliced = outlet.work() instanceof Work.Predict || outlet.work() instanceof Work.Await;
        for (Tile tile : outlet.tiles()) {
            tasks.addReader(outlet.work(), tile.node(), new View(values[outlet.operator()], tile.rect(), sliced));
        }
    }

    private void lower(int id) {
        Cancellation.pass();
        tasks.enter(taskPositions.of(id));
        overwritable(id).ifPresent(input -> values[id] = values[input]);
        if (!concerns(id)) {
            return;
        }
        List<Link> ends =
                placement.routes(id).map(routes -> lowerInAnyOrder(id, routes)).orElseGet(() -> lowerInOrder(id));
        if (!shape(id).batched()) {
            tasks.enter(taskPositions.after(id, frame.iterations().get(id)));
        }
        if (!placement.isFree(id)) {
            for (Link link : ends) {
                View view = view(id, link.box().result(), shape(id).batched()).in(link.value());
                tasks.deliver(
                        view,
                        link.pieces(),
                        new Part(view.rect(), link.box().node(), link.box().turns()),
                        demands.of(id),
                        properties.formOf(id));
            }
        }
    }

    /** Lowers a product whose boxes all multiply at once, and then add up their partial sums. */
    private List<Link> lowerInAnyOrder(int id, SumRoutes routes) {
        boolean sliced = taskPositions.granularity(id) == Granularity.MICRO_BATCH;
        Map<WorkBox, Integer> sums = new IdentityHashMap<>();
        for (WorkBox box : boxes.get(id)) {
            sums.put(box, tasks.newValue());
            for (Rect piece : tasks.wants(box.node()) ? pieces(id, box, List.of()) : List.<Rect>of()) {
                compute(id, new WorkBox(piece, box.inner(), box.node()), sums.get(box), false);
            }
        }
        Optional<Integer> gate = gateOf(id);
        Set<WorkBox> gated = Collections.newSetFromMap(new IdentityHashMap<>());
        gate.ifPresent(known -> boxes.get(id).stream()
                .filter(box -> demands.covers(known, box.result(), box.node()))
                .forEach(gated::add));
        for (SumRoutes.Hop hop : routes.hops()) {
            tasks.addTo(
                    sums.get(hop.to()),
                    View.ofSums(sums.get(hop.from()), hop.rect(), sliced),
                    hop,
                    gate.filter(_ -> gated.contains(hop.from()) && gated.contains(hop.to()))
                            .map(known -> view(known, hop.rect(), sliced)));
        }
        List<Link> ends = new ArrayList<>();
        for (SumRoutes.End end : routes.ends()) {
            Part part = end.part();
            View complete = View.ofSums(sums.get(end.box()), part.rect(), sliced);
            tasks.add(
                    new Work.FinishSums(),
                    part.node(),
                    TaskList.granularityOf(complete),
                    part.turns(),
                    List.of(complete),
                    new View(values[id], part.rect(), sliced));
            ends.add(new Link(WorkBox.whole(part), values[id], List.of(part.rect()), 0));
        }
        return ends;
    }

    private List<Link> lowerInOrder(int id) {
        int meeting = placement.meeting(id, boxes.get(id));
        List<Link> ends = lowerChains(id, meeting, false);
        lowerChains(id, meeting, true).forEach(descending -> ends.forEach(end -> meet(id, descending, end)));
        return ends;
    }

    /** Lowers an operator's chains on one side of the meeting point, and returns their last links. */
    private List<Link> lowerChains(int id, int meeting, boolean descending) {
        Span side = descending ? new Span(meeting, Integer.MAX_VALUE) : Span.of(meeting);
        NavigableMap<Integer, List<WorkBox>> boxesByEntry = new TreeMap<>();
        for (WorkBox box : boxes.get(id)) {
            if (box.inner().overlaps(side)) {
                Span terms = box.inner().intersect(side);
                boxesByEntry
                        .computeIfAbsent(descending ? terms.to() : terms.from(), _ -> new ArrayList<>())
                        .add(new WorkBox(box.result(), terms, box.node(), box.turns()));
            }
        }
        Map<Integer, List<Link>> linksByExit = new HashMap<>();
        (descending ? boxesByEntry.descendingMap() : boxesByEntry).forEach((entry, entering) -> {
            List<Link> before = linksByExit.getOrDefault(entry, List.of());
            for (WorkBox box : entering) {
                Cancellation.pass();
                int exit = descending ? box.inner().from() : box.inner().to();
                int value = exit == meeting && !descending ? values[id] : tasks.newValue();
                Link link = new Link(box, value, pieces(id, box, boxesByEntry.getOrDefault(exit, List.of())), exit);
                before.forEach(from -> passOn(id, from, link));
                linksByExit.computeIfAbsent(exit, _ -> new ArrayList<>()).add(link);
                for (Rect piece : tasks.wants(box.node()) ? link.pieces() : List.<Rect>of()) {
                    compute(id, new WorkBox(piece, box.inner(), box.node(), box.turns()), value, !before.isEmpty());
                }
            }
        });
        return linksByExit.getOrDefault(meeting, List.of());
    }

    /** Adds the sums of a descending chain to those of an ascending one, as far as they are for the same elements. */
    private void meet(int id, Link descending, Link end) {
        Rect arriving = descending.box().result();
        if (!arriving.overlaps(end.box().result())) {
            return;
        }
        int node = end.box().node();
        int value = descending.value();
        if (descending.box().node() != node) {
            value = tasks.newValue();
            passOn(id, descending, new Link(end.box(), value, end.pieces(), end.exit()));
        }
        Work add = new Work.Compute(new Operator.Apply(shape(id), Summation.MEET, List.of(id, id), List.of()));
        Granularity granularity = taskPositions.granularity(id);
        for (Rect piece : end.pieces()) {
            if (piece.overlaps(arriving)) {
                View sums = new View(end.value(), piece.intersect(arriving), granularity != Granularity.ONCE);
                tasks.add(add, node, granularity, List.of(sums, new View(value, sums.rect(), sums.sliced())), sums);
            }
        }
    }

    /** Whether any node whose tasks are wanted has a part in an operator. Most operators are other nodes' business. */
    private boolean concerns(int id) {
        for (WorkBox box : boxes.get(id)) {
            if (tasks.wants(box.node())) {
                return true;
            }
        }
        return demands.of(id).stream().anyMatch(tile -> tasks.wants(tile.node()));
    }

    /**
     * Cuts a box into short pieces. They let the next node of a chain start early, and keep urgent tasks from waiting
     * behind long ones.
     *
     * @param next the boxes that continue the operator's sums from where this one leaves them
     */
    private List<Rect> pieces(int id, WorkBox box, List<WorkBox> next) {
        Rect result = box.result();
        Alignment alignment = operators.get(id).alignment();
        List<Span> rows = List.of(result.rows());
        List<Span> cols = List.of(result.cols());
        switch (operators.get(id)) {
            case Operator.Read _,
                    Operator.Batch _,
                    Operator.Lookup _,
                    Operator.Reduce _,
                    Operator.Transpose _,
                    Operator.Columns _ -> {}
            case Operator.Orthogonalize tiles -> rows = Rects.pieces(result.rows(), tiles.side());
            case Operator.Apply apply
            when !apply.shape().batched() ->
                rows = Rects.pieces(
                        result.rows(),
                        Math.max(1, ELEMENTS_PER_TASK / result.cols().length()),
                        alignment.rows());
            case Operator.Apply _ -> cols = Rects.pieces(result.cols(), layout.pieceWidth(), alignment.cols());
            case Operator.Product product
            when product.shape().batched() ->
                cols = piecesOfOneMessage(result, next, next.isEmpty() ? roundOnce.alignmentOfSums(id) : alignment);
            case Operator.Product product -> {
                cols = Rects.pieces(result.cols(), Math.min(layout.pieceWidth(), PIECE_WIDTH_MAX), alignment.cols());
                // A sum passes from replica to replica, and they can all be busy only if it has more pieces than that.
                int height = Math.clamp(
                        result.rows().length() / (2 * layout.replicas() - 1),
                        1,
                        product.summation().quantizes() ? INTEGER_PIECE_HEIGHT_MAX : PIECE_HEIGHT_MAX);
                rows = Rects.pieces(result.rows(), height, alignment.rows());
            }
        }
        List<Rect> pieces = new ArrayList<>();
        for (Span row : rows) {
            for (Span col : cols) {
                Cancellation.pass();
                pieces.add(new Rect(row, col));
            }
        }
        return pieces;
    }

    /** Cuts a result's columns so that each piece goes whole to one of the next boxes. */
    private List<Span> piecesOfOneMessage(Rect result, List<WorkBox> next, Alignment alignment) {
        List<Tile> takers = new ArrayList<>();
        for (WorkBox box : next) {
            if (box.result().overlaps(result)) {
                takers.add(new Tile(box.result(), box.node()));
            }
        }
        List<Span> pieces = new ArrayList<>();
        Rects.cut(result.cols(), takers, taker -> taker.rect().cols())
                .forEach(cols -> pieces.addAll(Rects.pieces(cols, layout.pieceWidth(), alignment.cols())));
        return pieces;
    }

    private void passOn(int id, Link from, Link to) {
        if (!from.box().result().overlaps(to.box().result())) {
            return;
        }
        int sender = from.box().node();
        int bits = operators.get(id) instanceof Operator.Product product
                ? product.summation().bitsAfter(from.exit())
                : Summation.FLOAT32_BITS;
        Optional<Integer> gate = gateOf(id)
                .filter(operator -> demands.covers(operator, from.box().result(), sender));
        for (Rect piece : from.pieces()) {
            if (piece.overlaps(to.box().result())) {
                View sums = new View(
                        from.value(),
                        piece.intersect(to.box().result()),
                        shape(id).batched());
                tasks.pass(
                        sums,
                        sender,
                        to.value(),
                        to.box().node(),
                        gate.map(known -> view(known, sums.rect(), sums.sliced())),
                        bits);
            }
        }
    }

    private void compute(int id, WorkBox piece, int value, boolean continues) {
        Operator operator = operators.get(id);
        Granularity granularity = taskPositions.granularity(id);
        int node = piece.node();
        boolean sliced = granularity != Granularity.ONCE && operator.shape().batched();
        View write = placement.routes(id).isPresent()
                ? View.ofSums(value, piece.result(), sliced)
                : view(id, piece.result(), sliced).in(value);
        List<Rect> operands = Operands.of(operator, piece, operators);
        List<View> reads = new ArrayList<>();
        List<Integer> inputs = operator.inputs();
        for (int index = 0; index < operands.size(); index++) {
            int input = inputs.get(index);
            reads.add(view(input, operands.get(index), taskPositions.slices(id, index, input)));
        }
        Work work = switch (operator) {
            case Operator.Read(var _, Slot slot) -> new Work.Import(slot);
            case Operator.Batch batch -> new Work.Fetch(batch.part(), batch.firstColumn(), density(id));
            case Operator.Lookup lookup -> {
                tasks.add(new Work.RequestVectors(lookup), node, granularity, List.of(), write);
                yield new Work.LookUp(lookup);
            }
            case Operator.Apply apply -> new Work.Compute(apply);
            case Operator.Reduce reduce -> new Work.Aggregate(reduce, continues);
            case Operator.Columns columns -> new Work.ShiftColumns(columns.offset());
            case Operator.Orthogonalize tiles -> new Work.Orthogonalize(tiles.side(), tiles.integers());
            case Operator.Transpose _ -> new Work.Transpose();
            case Operator.Product product
            when density(product.left()) < 1 ->
                new Work.MultiplySparse(product, piece.inner(), density(product.left()), continues);
            case Operator.Product product
            when layout.thrift().repacks() -> new Work.MultiplyUnpacked(product, piece.inner(), continues);
            case Operator.Product product -> {
                boolean reversed = product.summation().descends(piece.inner());
                var left = new Work.Pack(
                        true,
                        product.transposeLeft(),
                        reversed,
                        product.summation().left());
                var right = new Work.Pack(
                        false,
                        product.transposeRight(),
                        reversed,
                        product.summation().right());
                if (left.transpose()
                        || !reads.get(0).isRounded()
                        || reads.get(0).rounding() != left.quantization()) {
                    reads.set(0, tasks.packed(node, reads.get(0), left, granularity));
                }
                reads.set(1, tasks.packed(node, reads.get(1), right, granularity));
                yield new Work.Multiply(piece.inner(), product.summation(), continues, Optional.empty());
            }
        };
        tasks.add(work, node, granularity, piece.turns(), reads, write);
        if (operator instanceof Operator.Apply) {
            roundOnce.sumsOf(id).ifPresent(tasks::fuseWithProduct);
        }
    }

    private View view(int id, Rect rect, boolean sliced) {
        return new View(values[id], rect, sliced, false, roundOnce.roundingOf(id));
    }

    /** The share of an operator's elements that are held: 1, unless they are a batch of which the zeros are left out. */
    private double density(int id) {
        return operators.get(id) instanceof Operator.Batch batch && placement.isFree(id) && !leaving.contains(id)
                ? SparseBatches.density(
                        batch,
                        id,
                        placement.consumers(id).stream().map(operators::get).toList())
                : 1;
    }

    /**
     * The input that an operator may overwrite with its result: one that is needed for nothing else, and lies where the
     * result will.
     */
    private Optional<Integer> overwritable(int id) {
        Operator operator = operators.get(id);
        if (!(operator instanceof Operator.Apply || operator instanceof Operator.Orthogonalize)
                || placement.isFree(id)
                || roundOnce.roundingOf(id) != Quantization.NONE) {
            return Optional.empty();
        }
        return operator.inputs().stream()
                .filter(input -> !placement.isFree(input)
                        && !(operators.get(input) instanceof Operator.Read)
                        && !leaving.contains(input)
                        && roundOnce.roundingOf(input) == Quantization.NONE
                        && shape(input).equals(operator.shape())
                        && placement.consumers(input).size() == 1
                        && new HashSet<>(placement.tiles(input)).containsAll(placement.tiles(id)))
                .findFirst();
    }

    /**
     * The gate through which alone a sum is ever seen, if that is known before the sum. The closed elements then need
     * not travel.
     */
    private Optional<Integer> gateOf(int id) {
        OptionalInt gate = leaving.contains(id) ? OptionalInt.empty() : properties.gateOf(id, placement.consumers(id));
        return gate.stream()
                .filter(known -> known < id
                        && taskPositions.of(known).phase()
                                <= taskPositions.of(id).phase())
                .boxed()
                .findFirst();
    }

    private Shape shape(int id) {
        return operators.get(id).shape();
    }
}
