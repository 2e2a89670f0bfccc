package dev.weft.planner.place;

import dev.weft.language.Cancellation;
import dev.weft.language.Operator;
import dev.weft.language.Shape;
import dev.weft.language.Slot;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.frame.ValueProperties;
import dev.weft.planner.layout.Anchor;
import dev.weft.planner.layout.FirstProducts;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Tile;
import dev.weft.planner.layout.TilingGroups;
import dev.weft.planner.layout.TurnWeights;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides which nodes compute which parts of each operator of a frame. A product runs where its {@link Anchor} lives,
 * and element-wise work runs where its input was made. The layout places only the heavy matrices; a light one goes to
 * whichever nodes first use it.
 *
 * <p>For example, let {@code z = x * w} multiply a batch by a 200 x 100 weight, whose upper half is on node 0 and whose
 * lower half is on node 1. The product gets two {@link WorkBox}es: node 0 sums over the inner indices 0 to 99, and node
 * 1 continues those sums over 100 to 199. So the finished {@code z} appears on node 1, and {@code relu(z + b)} runs
 * there. That gives the light bias {@code b} its home on node 1, and its gradient and its next version follow it,
 * because they are in its {@linkplain TilingGroups tiling group}.
 */
public final class OperatorPlacement {
    private static final Span ONE = Span.of(1);

    private final List<Operator> operators;
    private final Layout layout;
    private final TurnWeights turnWeights;
    private final SlotLocations slotLocations;
    private final Map<Slot, List<Tile>> imports;
    private final TilingGroups tilingGroups;
    private final ValueProperties properties;
    private final FirstProducts firstProducts;
    private final boolean[] free;
    private final BitSet wantsOnePlace = new BitSet();
    private final List<List<Integer>> consumers = new ArrayList<>();
    private final Map<Integer, List<Tile>> groupTiles = new HashMap<>();
    private final Map<Integer, List<WorkBox>> boxes = new HashMap<>();
    private final Map<Integer, List<Part>> finished = new HashMap<>();
    private final Map<Integer, SumRoutes> routes = new HashMap<>();
    /** Where element-wise work has had each batched matrix sent. */
    private final Map<Integer, List<List<Part>>> copies = new HashMap<>();

    /** @param imports where earlier frames left each slot */
    public OperatorPlacement(
            Frame frame,
            Layout layout,
            TurnWeights turnWeights,
            SlotLocations slotLocations,
            Map<Slot, List<Tile>> imports) {
        this.operators = frame.operators();
        this.layout = layout;
        this.turnWeights = turnWeights;
        this.slotLocations = slotLocations;
        this.imports = imports;
        this.properties = new ValueProperties(operators);
        this.free = new boolean[operators.size()];
        List<Map.Entry<Slot, Integer>> writes = new ArrayList<>(frame.exports().entrySet());
        for (Frame.Result result : frame.results()) {
            if (result instanceof Frame.State state) {
                writes.add(Map.entry(state.slot(), state.operator()));
            }
        }
        this.tilingGroups = new TilingGroups(operators, writes);
        this.firstProducts = new FirstProducts(operators);
        for (int id = 0; id < operators.size(); id++) {
            Cancellation.pass();
            survey(id);
        }
        for (int id = operators.size() - 1; id >= 0; id--) {
            wantsOnePlace.set(id, wantsOnePlace(id));
        }
        writes.forEach(write -> slotLocations
                .find(write.getKey(), shape(write.getValue()))
                .ifPresent(home -> adopt(write.getValue(), home)));
        for (int id = 0; id < operators.size(); id++) {
            Cancellation.pass();
            if (!free[id]) {
                place(id);
            }
        }
    }

    /** Whether an operator needs nothing from any node, so that each node that wants a part of it makes that part. */
    public boolean isFree(int id) {
        return free[id];
    }

    public List<Integer> consumers(int id) {
        return consumers.get(id);
    }

    public List<WorkBox> boxes(int id) {
        return boxes.computeIfAbsent(id, _ -> WorkBox.aligned(wholeBoxes(groupTiles(id)), operators.get(id)));
    }

    /** Where an operator's finished values appear or, if nodes take turns at that, those of the first micro-batch. */
    public List<Tile> tiles(int id) {
        if (free[id]) {
            return groupTiles(id);
        }
        List<Tile> tiles = new ArrayList<>();
        for (Part part : parts(id)) {
            if (part.turns().include(0)) {
                tiles.add(new Tile(part.rect(), part.node()));
            }
        }
        return tiles;
    }

    /** How an operator's partial sums come together, if it is a product that adds in any order. */
    public Optional<SumRoutes> routes(int id) {
        return Optional.ofNullable(routes.get(id));
    }

    private List<Part> parts(int id) {
        return finished.computeIfAbsent(
                id,
                _ -> routes(id)
                        .map(sum -> sum.ends().stream().map(SumRoutes.End::part).toList())
                        .orElseGet(() -> chainEnds(boxes(id), meeting(id, boxes(id)))));
    }

    /** The inner index at which an operator's ascending chains end. Any terms from there on belong to descending ones. */
    public int meeting(int id, List<WorkBox> parts) {
        int end = 0;
        for (WorkBox box : parts) {
            end = Math.max(end, box.inner().to());
        }
        return operators.get(id) instanceof Operator.Product product
                ? Math.min(end, product.summation().meeting())
                : end;
    }

    private static List<Part> chainEnds(List<WorkBox> parts, int meeting) {
        List<Part> ends = new ArrayList<>();
        for (WorkBox box : parts) {
            if (reaches(box.inner(), meeting)) {
                ends.add(new Part(box.result(), box.node(), box.turns()));
            }
        }
        return List.copyOf(ends);
    }

    /** Whether some terms include the last one before a meeting point. */
    private static boolean reaches(Span terms, int meeting) {
        return terms.from() < meeting && meeting <= terms.to();
    }

    private void survey(int id) {
        Operator operator = operators.get(id);
        consumers.add(new ArrayList<>());
        operator.inputs().forEach(input -> consumers.get(input).add(id));
        free[id] = operator instanceof Operator.Batch
                || ((operator instanceof Operator.Apply || operator instanceof Operator.Columns)
                        && operator.inputs().stream().allMatch(input -> free[input]));
        if (operator instanceof Operator.Read(var shape, var slot)) {
            List<Tile> tiles =
                    imports.getOrDefault(slot, slotLocations.find(slot, shape).orElse(null));
            if (tiles != null) {
                boxes.put(id, wholeBoxes(tiles));
                adopt(id, tiles);
            }
        }
    }

    /**
     * Places one operator. One that gets no boxes here runs on the tiles of its tiling group, which a later operator
     * may still choose.
     */
    private void place(int id) {
        switch (operators.get(id)) {
            case Operator.Read _, Operator.Batch _, Operator.Orthogonalize _ -> {}
            case Operator.Lookup lookup -> settle(id, KeyPlacement.lookups(lookup, layout));
            case Operator.Apply apply -> placeApply(id, apply);
            case Operator.Product product -> settle(id, productBoxes(id, product));
            case Operator.Reduce reduce -> settle(id, reduceBoxes(id, reduce));
            case Operator.Columns columns -> settle(id, shiftedBoxes(columns));
            case Operator.Transpose transpose ->
                settle(
                        id,
                        tiles(transpose.input()).stream()
                                .map(tile -> WorkBox.whole(tile.rect().transpose(), tile.node()))
                                .toList());
        }
    }

    private void settle(int id, List<WorkBox> parts) {
        boxes.put(id, WorkBox.aligned(parts, operators.get(id)));
        if (operators.get(id) instanceof Operator.Product product
                && product.summation().anyOrder()
                && boxes(id).stream().anyMatch(box -> box.inner().from() > 0)) {
            routes.put(
                    id,
                    new SumRoutes(
                            boxes(id), Anchor.streamsRows(product, operators) && !wantsOnePlace.get(id), turnWeights));
        }
        adopt(id, tiles(id));
    }

    /**
     * Whether a value, or one that is made of it element by element, has a reader that needs all of its rows on one node. Nodes that made
     * it in turns would have to send it there. A sum of rows does not count if they go to a product's nodes anyway.
     */
    private boolean wantsOnePlace(int id) {
        boolean multiplied =
                consumers(id).stream().anyMatch(reader -> operators.get(reader) instanceof Operator.Product);
        return consumers(id).stream().anyMatch(reader -> switch (operators.get(reader)) {
            case Operator.Product _ -> false;
            case Operator.Apply _ -> wantsOnePlace.get(reader);
            case Operator.Reduce reduce -> reduce.over() == Operator.Axis.COLS || !multiplied;
            default -> true;
        });
    }

    private void placeApply(int id, Operator.Apply apply) {
        Shape shape = apply.shape();
        if (!shape.batched()) {
            return;
        }
        List<Integer> operands = apply.inputs().stream()
                .filter(input -> !free[input] && shape(input).equals(shape))
                .distinct()
                .sorted(Comparator.reverseOrder())
                .toList();
        List<Part> parts = operands.stream()
                .map(this::parts)
                .min(Comparator.comparingInt(candidate -> traffic(operands, candidate)))
                .orElseGet(() ->
                        slotLocations.anywhere(shape).stream().map(Part::of).toList());
        operands.forEach(operand ->
                copies.computeIfAbsent(operand, _ -> new ArrayList<>()).add(parts));
        settle(id, parts.stream().map(WorkBox::whole).toList());
        for (int input : apply.inputs()) {
            Shape row = shape(input);
            if (!row.batched() && row.rows() == 1 && row.cols() == shape.cols()) {
                adopt(
                        input,
                        lastRows(tiles(id), shape).stream()
                                .map(tile -> new Tile(new Rect(ONE, tile.rect().cols()), tile.node()))
                                .toList());
            }
        }
    }

    /**
     * The cost of bringing matrices of one shape to some tiles. A dense matrix counts 2 and a sparse one 1, since zeros
     * do not travel.
     */
    private int traffic(List<Integer> operands, List<Part> destination) {
        return operands.stream()
                .filter(operand -> !parts(operand).equals(destination)
                        && !copies.getOrDefault(operand, List.of()).contains(destination))
                .mapToInt(operand -> properties.formOf(operand).sparse() ? 1 : 2)
                .sum();
    }

    private List<WorkBox> productBoxes(int id, Operator.Product product) {
        Span rows = Span.of(product.shape().rows());
        Span cols = Span.of(product.shape().cols());
        Span inner = Span.of(Anchor.innerLength(product, operators));
        Anchor anchor = Anchor.of(product, operators);
        boolean streams = Anchor.streamsRows(product, operators);
        boolean sums = Anchor.sumsOverBatch(product, operators);
        if (streams && !product.transposeRight() && !groupTiles.containsKey(tilingGroups.head(product.right()))) {
            placeLightWeight(id, product);
        }
        List<WorkBox> parts = new ArrayList<>();
        for (Tile tile : groupTiles(anchor.operator(product, id))) {
            WorkBox box = switch (anchor) {
                case LEFT -> {
                    Rect left = product.transposeLeft() ? tile.rect().transpose() : tile.rect();
                    yield new WorkBox(new Rect(left.rows(), cols), left.cols(), tile.node());
                }
                case RIGHT -> {
                    Rect right = product.transposeRight() ? tile.rect().transpose() : tile.rect();
                    yield new WorkBox(new Rect(rows, right.cols()), right.rows(), tile.node());
                }
                case RESULT -> new WorkBox(tile.rect(), inner, tile.node());
            };
            parts.addAll(streams ? splitRows(box) : sums ? splitInner(box) : List.of(box));
        }
        return parts;
    }

    /**
     * Chooses the tiles of a light weight on the right of a product, so that the wide operand need not travel.
     *
     * <p>Take a last layer of 1,000 x 10, whose input has its columns 0 to 499 on node 3 and the rest on node 4. Then
     * rows 0 to 499 of the weight go to node 3 and the rest to node 4, and only sums of 10 columns cross the network.
     *
     * <p>A first layer of 20 x 1,000 reads the batch, which every node can fetch, so its result is the wide side. Its
     * columns go to the nodes that will finish the next layer's errors for them: those that have the matching rows of
     * the next weight, in the column of tiles where those sums end.
     */
    private void placeLightWeight(int id, Operator.Product product) {
        Shape weight = shape(product.right());
        for (Operator.Product partner : firstProducts.partnersOf(id)) {
            List<Tile> placed = groupTiles.get(tilingGroups.head(partner.right()));
            if (placed != null) {
                adopt(
                        product.right(),
                        lastRows(placed, shape(partner.right())).stream()
                                .map(tile -> new Tile(
                                        new Rect(
                                                Span.of(weight.rows()),
                                                tile.rect().cols()),
                                        tile.node()))
                                .toList());
                return;
            }
        }
        if (!free[product.left()] && !firstProducts.isLookedUp(product.left())) {
            adopt(
                    product.right(),
                    lastRows(tiles(product.left()), shape(product.left())).stream()
                            .map(tile -> new Tile(new Rect(tile.rect().cols(), Span.of(weight.cols())), tile.node()))
                            .toList());
            return;
        }
        int value = id;
        while (!consumers.get(value).isEmpty()) {
            int consumer = consumers.get(value).getFirst();
            if (operators.get(consumer) instanceof Operator.Product next && next.left() == value) {
                List<Tile> downstream = groupTiles.get(tilingGroups.head(next.right()));
                if (downstream != null && !next.transposeLeft() && !next.transposeRight()) {
                    int meeting = meetingOfErrors(next);
                    adopt(
                            product.right(),
                            downstream.stream()
                                    .filter(tile -> reaches(tile.rect().cols(), meeting))
                                    .map(tile -> new Tile(
                                            new Rect(
                                                    Span.of(weight.rows()),
                                                    tile.rect().rows()),
                                            tile.node()))
                                    .toList());
                }
                return;
            }
            if (!(operators.get(consumer) instanceof Operator.Apply)
                    || !shape(consumer).equals(product.shape())) {
                return;
            }
            value = consumer;
        }
    }

    /** The column of a product's weight at which the sums of the errors end, on their way back. */
    private int meetingOfErrors(Operator.Product forward) {
        int meeting = forward.shape().cols();
        for (int reader : consumers.get(forward.right())) {
            if (operators.get(reader) instanceof Operator.Product backward && backward.transposeRight()) {
                meeting = Math.min(meeting, backward.summation().meeting());
            }
        }
        return meeting;
    }

    private List<WorkBox> reduceBoxes(int id, Operator.Reduce reduce) {
        Shape input = shape(reduce.input());
        boolean overRows = reduce.over() == Operator.Axis.ROWS;
        if (overRows && input.batched() && groupTiles.containsKey(tilingGroups.head(id))) {
            return groupTiles(id).stream()
                    .flatMap(tile -> splitInner(new WorkBox(tile.rect(), Span.of(input.rows()), tile.node())).stream())
                    .toList();
        }
        return tiles(reduce.input()).stream()
                .map(tile -> overRows
                        ? new WorkBox(
                                new Rect(ONE, tile.rect().cols()), tile.rect().rows(), tile.node())
                        : new WorkBox(
                                new Rect(tile.rect().rows(), ONE), tile.rect().cols(), tile.node()))
                .toList();
    }

    /**
     * Places a slice or a padding of columns. The input's columns stay on their nodes, and zeros are made beside the
     * first and the last.
     */
    private List<WorkBox> shiftedBoxes(Operator.Columns columns) {
        int inputCols = shape(columns.input()).cols();
        int cols = columns.shape().cols();
        List<WorkBox> parts = new ArrayList<>();
        for (Tile tile : tiles(columns.input())) {
            Span span = tile.rect().cols();
            int from = span.from() == 0 ? 0 : Math.max(0, span.from() - columns.offset());
            int to = span.to() == inputCols ? cols : Math.min(cols, span.to() - columns.offset());
            if (from < to) {
                parts.add(WorkBox.whole(new Rect(tile.rect().rows(), new Span(from, to)), tile.node()));
            }
        }
        return parts;
    }

    private List<WorkBox> splitRows(WorkBox box) {
        List<WorkBox> parts = new ArrayList<>();
        for (int replica = 0; replica < layout.replicas(); replica++) {
            Span rows = layout.rowsOf(replica, box.result().rows().length());
            parts.add(new WorkBox(
                    new Rect(rows, box.result().cols()), box.inner(), layout.peerInReplica(box.node(), replica)));
        }
        return parts;
    }

    private List<WorkBox> splitInner(WorkBox box) {
        List<WorkBox> parts = new ArrayList<>();
        for (int replica = 0; replica < layout.replicas(); replica++) {
            parts.add(new WorkBox(
                    box.result(),
                    layout.rowsOf(replica, box.inner().length()),
                    layout.peerInReplica(box.node(), replica)));
        }
        return parts;
    }

    private void adopt(int id, List<Tile> tiles) {
        groupTiles.putIfAbsent(tilingGroups.head(id), tiles);
    }

    private List<Tile> groupTiles(int id) {
        return groupTiles.computeIfAbsent(tilingGroups.head(id), _ -> slotLocations.anywhere(shape(id)));
    }

    private Shape shape(int id) {
        return operators.get(id).shape();
    }

    /** The tiles along the bottom edge: for a batch, those of the last replica, where the model's homes are. */
    private static List<Tile> lastRows(List<Tile> tiles, Shape shape) {
        return tiles.stream()
                .filter(tile -> tile.rect().rows().to() == shape.rows())
                .toList();
    }

    private static List<WorkBox> wholeBoxes(List<Tile> tiles) {
        return tiles.stream()
                .map(tile -> WorkBox.whole(tile.rect(), tile.node()))
                .toList();
    }
}
