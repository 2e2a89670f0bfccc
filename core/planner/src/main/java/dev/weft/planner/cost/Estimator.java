package dev.weft.planner.cost;

import dev.weft.language.Operator;
import dev.weft.planner.frame.ValueProperties;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.schedule.Schedule;
import dev.weft.planner.task.BroadcastTree;
import dev.weft.planner.task.Granularity;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.View;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Formula;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Summation;
import dev.weft.tensor.product.OrthogonalTiles;
import dev.weft.tensor.wire.MatrixCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Prices the very tasks that will run, so that the cost model cannot drift from the executor. */
public final class Estimator {
    // These price work that is bound by memory, as the floating-point operations that a core could have done instead.
    private static final double FLOPS_PER_ELEMENT_PACKED = 110;
    private static final double FLOPS_PER_ELEMENT_TOUCHED = 35;
    private static final double FLOPS_PER_FUNCTION = 25;
    private static final double FLOPS_PER_HARD_FUNCTION = 80;
    private static final double FLOPS_PER_ELEMENT_ENCODED = 60;
    private static final double FLOPS_PER_WEIGHT_STREAMED = 24;
    private static final double FLOPS_PER_SPARSE_ENTRY = 2_000;
    private static final double FLOPS_PER_SPARSE_TERM = 30;
    private static final double FLOPS_PER_TASK = 1e6;
    private static final double FLOPS_PER_ROW_FETCHED = 15_000;
    private static final double BRIEF_FLOPS = 1.5e6;

    /** Starting a brief operation is no vector arithmetic, and takes as long whatever the width of a processor's vectors. */
    private static final double SECONDS_PER_BRIEF_TASK = 1e-6;

    /**
     * How many times as fast as in float32 a core multiplies 8-bit integers, with their scales. A machine's speed and the price of its links
     * are always given in float32.
     */
    public static final double INTEGER_SPEEDUP = 3;

    /** The same for orthogonal tiles, which round all their operands. */
    private static final double INTEGER_TILE_SPEEDUP = 1.6;

    /** What a partial sum that adds in any order takes on a link. */
    private static final double BITS_PER_SUM = 8.3;

    /** The same for an activation or an error that has been rounded to integers. Short of the tight code, it takes a byte. */
    private static final double BITS_PER_INTEGER = 6.2;

    /** What the tight code takes for an exponent, with its share of each row's header. */
    private static final double EXPONENT_BITS = 3;

    private static final class Tally {
        double arithmetic;
        double packing;
        double network;
        double deferred;
        double brief;
        double fetching;
        double flops;
        double sent;
        double received;
        final BitSet senders = new BitSet();
    }

    private final Layout layout;
    private final LinkCosts costs;
    private final List<Machine> machines;
    private final List<Tally> tallies = new ArrayList<>();
    private final Map<Integer, Set<Integer>> strides = new HashMap<>();
    private final Map<Estimate.SentKind, Long> bytesByKind = new LinkedHashMap<>();
    private long blockOperations;

    private Estimator(Layout layout, List<Machine> offered, LinkCosts costs) {
        this.layout = layout;
        this.costs = costs;
        this.machines = layout.machines().stream().map(offered::get).toList();
        machines.forEach(_ -> tallies.add(new Tally()));
    }

    /**
     * Estimates time and traffic. {@link MemoryModel} adds memory, and what a lack of it costs.
     *
     * @param iteration the schedule of one iteration, with the tasks of all nodes
     */
    public static Estimate estimate(Schedule iteration, Layout layout, List<Machine> offered, LinkCosts costs) {
        Estimator estimator = new Estimator(layout, offered, costs);
        RoundTrip trip = new RoundTrip(layout.nodeCount());
        iteration.tasks().forEach(task -> estimator.price(task, trip));
        List<NodeLoad> loads = new ArrayList<>();
        for (int node = 0; node < layout.nodeCount(); node++) {
            Tally tally = estimator.tallies.get(node);
            int cores = estimator.machines.get(node).cores();
            // One thread reads the batch, and one at a time runs the brief operations, however many cores there are.
            double unshared =
                    Math.max(tally.brief, tally.fetching) - (tally.arithmetic + tally.packing + tally.network) / cores;
            loads.add(new NodeLoad(
                    tally.arithmetic / cores + Math.max(0, unshared),
                    tally.packing / cores,
                    tally.network / cores,
                    0,
                    tally.deferred / cores,
                    tally.flops,
                    (long) tally.sent,
                    (long) tally.received,
                    0,
                    tally.senders.cardinality()));
        }
        return new Estimate(
                loads,
                trip.seconds(),
                estimator.blockOperations,
                estimator.bytesByKind,
                new Estimate.InFlight(1, 0, layout.slack()),
                List.of());
    }

    private void price(Task task, RoundTrip trip) {
        Tally tally = tallies.get(task.node());
        Machine machine = machines.get(task.node());
        int slices = task.sliceCount(layout);
        if (slices == 0) {
            return;
        }
        blockOperations += slices;
        tally.flops +=
                task.work() instanceof Work.Multiply || task.work() instanceof Work.MultiplyUnpacked ? task.flops() : 0;
        if (task.work() instanceof Work.LookUp || task.work() instanceof Work.Scatter) {
            chargeOwners(task);
        }
        double seconds = seconds(task, layout, machine);
        tally.brief += isBrief(task, slices) ? seconds : 0;
        tally.fetching += task.work() instanceof Work.Fetch
                ? seconds + FLOPS_PER_ROW_FETCHED * task.rows().length() / machine.flops()
                : 0;
        switch (task.work()) {
            case Work.Send send -> {
                tally.network += seconds;
                trip.send(task, send.transfer(), travel(task, send, slices));
            }
            case Work.Receive receive -> {
                tally.network += seconds;
                // Partial sums reach their owner together, and it takes them in one after another.
                double queueing = receive.continues()
                        ? (seconds
                                        + flopsOfHop(task.share(layout) * bytesOfSums(task, layout.wire()), slices)
                                                / 2
                                                / machine.flops())
                                / slices
                        : 0;
                trip.receive(task, receive.transfer(), queueing / machine.cores());
            }
            default -> {
                if (task.work() instanceof Work.Pack) {
                    tally.packing += seconds;
                } else {
                    tally.arithmetic += seconds;
                }
                tally.deferred += task.granularity() == Granularity.GROUP && layout.replicas() == 1 ? seconds : 0;
                // A sum that passes from replica to replica leaves each only when all its rows are in.
                boolean whole = task.granularity() == Granularity.GROUP && layout.replicas() > 1;
                if (whole || task.granularity() != Granularity.GROUP) {
                    trip.compute(
                            task,
                            seconds / (whole ? 1 : slices),
                            task.stripCount(layout, machine.cores()),
                            machine.cores());
                }
            }
        }
    }

    /** Every node owns an equal share of the keys, and exchanges their rows with the task's node. */
    private void chargeOwners(Task task) {
        boolean looksUp = task.work() instanceof Work.LookUp;
        double bytes = KeyCosts.bytes(task) / tallies.size();
        double hop = bytes * costs.flopsPerByte() + KeyCosts.messages(task) * costs.flopsPerMessage();
        for (int owner = 0; owner < tallies.size(); owner++) {
            tallies.get(owner).arithmetic += KeyCosts.flopsAtTheOwners(task)
                    / tallies.size()
                    / machines.get(owner).flops();
            if (owner != task.node()) {
                int from = looksUp ? owner : task.node();
                int to = looksUp ? task.node() : owner;
                tallies.get(from).sent += bytes;
                tallies.get(from).network += hop / 2 / machines.get(from).flops();
                tallies.get(to).received += bytes;
                tallies.get(to).network += hop / 2 / machines.get(to).flops();
                tallies.get(to).senders.set(from);
            }
        }
    }

    /** What one strip of one slice of a task costs, in the floating-point operations that a core could have done instead. */
    public static double priceOfSlice(Task task, double shareOfRows, double shareOfCols) {
        double allRows = flops(task, 0);
        return shareOfCols * (shareOfRows * allRows + (flops(task, 1) - allRows)) + FLOPS_PER_TASK;
    }

    /**
     * What a task takes of one core. A short operation costs less to start on a node that works alone, where no link threads
     * compete for its locks and caches, unless a window has to keep count of it. That price rises with the work and has no step,
     * which a plan would exploit by cutting its tasks finer.
     */
    static double seconds(Task task, Layout layout, Machine machine) {
        int slices = task.sliceCount(layout);
        double flops = task.share(layout) * flops(task, slices);
        double starting = layout.nodeCount() == 1 && layout.thrift().window() == 0
                ? Math.min(FLOPS_PER_TASK * slices, SECONDS_PER_BRIEF_TASK * machine.flops() * slices + flops / 8)
                : FLOPS_PER_TASK * slices;
        return (flops + starting) / machine.flops();
    }

    /**
     * Whether each operation of a task is over in a few microseconds, which is less than it would take to hand it to another
     * thread. Whatever moves data between nodes never counts as brief, as another node may be waiting for it.
     */
    public static boolean isBrief(Task task, int slices) {
        return switch (task.work()) {
            case Work.Send _, Work.Receive _, Work.Fetch _ -> false;
            case Work.RequestVectors _, Work.LookUp _, Work.Scatter _ -> false;
            default -> task.turns().share() * flops(task, slices) < BRIEF_FLOPS * slices;
        };
    }

    private static double flops(Task task, int slices) {
        double written = task.write().isPresent() ? task.write().get().elements() : 0;
        return switch (task.work()) {
            case Work.Multiply multiply -> {
                boolean streamsBytes = multiply.summation().quantizes() && task.granularity() != Granularity.GROUP;
                yield task.flops() / speedOf(multiply.summation())
                        + FLOPS_PER_WEIGHT_STREAMED * streamed(task, slices) / (streamsBytes ? Float.BYTES : 1)
                        + (multiply.finish().isPresent()
                                ? flopsOfFormula(multiply.finish().get().apply(), task, 2)
                                : 0);
            }
            case Work.MultiplyUnpacked multiply ->
                task.flops() / speedOf(multiply.product().summation())
                        + FLOPS_PER_ELEMENT_PACKED * (streamed(task, slices) + read(task));
            case Work.MultiplySparse multiply -> {
                Rect left = task.reads().getFirst().rect();
                int width = task.reads().getLast().rect().cols().length();
                yield FLOPS_PER_ELEMENT_TOUCHED * written
                        + left.elements()
                                * multiply.density()
                                * (FLOPS_PER_SPARSE_ENTRY + FLOPS_PER_SPARSE_TERM * width);
            }
            case Work.Fetch fetch when fetch.sparse() -> FLOPS_PER_SPARSE_ENTRY * fetch.density() * written;
            case Work.Pack _ -> FLOPS_PER_ELEMENT_PACKED * written;
            case Work.Compute(var apply) -> flopsOfFormula(apply, task, 0);
            case Work.Aggregate _, Work.Transpose _, Work.ShiftColumns _, Work.Copy _, Work.Fetch _ ->
                FLOPS_PER_ELEMENT_TOUCHED * (written + read(task));
            case Work.AddSums _, Work.FinishSums _ -> FLOPS_PER_ELEMENT_TOUCHED * (written + read(task));
            case Work.Send _ -> FLOPS_PER_ELEMENT_ENCODED * read(task);
            case Work.Receive _ -> FLOPS_PER_ELEMENT_ENCODED * written;
            case Work.LookUp _, Work.Scatter _ -> KeyCosts.flopsAtTheBatch(task);
            case Work.Orthogonalize(int side, boolean integers) ->
                OrthogonalTiles.flopsPerElement(side) * written / (integers ? INTEGER_TILE_SPEEDUP : 1);
            case Work.RequestVectors _ -> 0;
            case Work.Import _, Work.Export _, Work.Keep _, Work.ReportLoss _, Work.Predict _, Work.Await _ -> 0;
        };
    }

    private static double speedOf(Summation summation) {
        return summation.quantizes() ? INTEGER_SPEEDUP : 1;
    }

    private static double flopsOfFormula(Operator.Apply apply, Task task, int firstInput) {
        View write = task.write().orElseThrow();
        double bytes = write.bytes();
        for (int input = firstInput; input < task.reads().size(); input++) {
            bytes += task.reads().get(input).bytes();
        }
        return Math.max(
                FLOPS_PER_ELEMENT_TOUCHED * bytes / Float.BYTES, flopsPerElement(apply.formula()) * write.elements());
    }

    /** A long formula, such as an optimizer's, is bound by its own arithmetic and not by memory. */
    private static double flopsPerElement(Formula formula) {
        return switch (formula) {
            case Formula.Unary(var function, var operand) ->
                flopsPerElement(operand)
                        + switch (function) {
                            case SQRT, EXP, LN, SIGMOID, TANH, GELU, GELU_SLOPE -> FLOPS_PER_HARD_FUNCTION;
                            default -> FLOPS_PER_FUNCTION;
                        };
            case Formula.Binary(var function, var left, var right) ->
                flopsPerElement(left)
                        + flopsPerElement(right)
                        + (function == Formula.BinaryFunction.DIVIDE ? FLOPS_PER_HARD_FUNCTION : FLOPS_PER_FUNCTION);
            case Formula.Random _ -> FLOPS_PER_HARD_FUNCTION;
            default -> 0;
        };
    }

    private static double read(Task task) {
        double elements = 0;
        for (View view : task.reads()) {
            elements += view.elements();
        }
        return elements;
    }

    /** The elements that pass through the cache: the tile that stays does so once for each slice of the batch. */
    private static double streamed(Task task, int slices) {
        View tile = task.granularity() == Granularity.GROUP
                        && !task.write().orElseThrow().sliced()
                ? task.write().orElseThrow()
                : task.reads().get(1);
        return (double) tile.rect().elements() * slices;
    }

    /** What a send is expected to write to its socket, if it has all turns. */
    public static double bytes(Task send, MatrixCodec.Effort wire) {
        if (send.reads().getFirst().wide()) {
            return bytesOfSums(send, wire);
        }
        ValueProperties.Form form = ((Work.Send) send.work()).form();
        if (form.integers()) {
            double coded = form.sparse() ? BITS_PER_INTEGER / 2 + 1 : BITS_PER_INTEGER;
            return send.reads().getFirst().elements() * (wire == MatrixCodec.Effort.TIGHT ? coded / Byte.SIZE : 1);
        }
        double bits = wire == MatrixCodec.Effort.TIGHT
                ? (form.nonNegative() ? 0 : 1) + EXPONENT_BITS + form.bits() - 1
                : Float.SIZE;
        // Half of the elements are left out, and a bitmap says which.
        bits = form.sparse() && wire != MatrixCodec.Effort.PLAIN ? bits / 2 + 1 : bits;
        return send.reads().getFirst().rect().elements() * bits / Byte.SIZE;
    }

    /** The bytes of the partial sums that a task sends or receives. Both ends have any gate, which is taken to close half of those that are coded. */
    private static double bytesOfSums(Task task, MatrixCodec.Effort wire) {
        List<View> views = task.views();
        double bits = wire.codesSums() ? BITS_PER_SUM / (views.size() > 1 ? 2 : 1) : Short.SIZE;
        return views.getFirst().elements() * bits / Byte.SIZE;
    }

    private double flopsOfHop(double bytes, int messages) {
        return bytes * costs.flopsPerByte() + messages * costs.flopsPerMessage();
    }

    /** Charges a transfer to its sender and its route, and returns how long one message takes to reach them all. */
    private double travel(Task task, Work.Send send, int slices) {
        double bytes = task.share(layout) * bytes(task, layout.wire());
        double hop = flopsOfHop(bytes, slices);
        Tally sender = tallies.get(task.node());
        int copies = BroadcastTree.firstCopies(send.route().size(), task.turns());
        sender.sent += copies * bytes;
        var kind = new Estimate.SentKind(
                task.reads().size() > 1, send.form().sparse(), send.form().bits());
        bytesByKind.merge(kind, (long) bytes * send.route().size(), Long::sum);
        Machine machine = machines.get(task.node());
        sender.network += copies * hop / 2 / machine.flops();
        List<Integer> route = send.route();
        double passedOn = (double) (route.size() - copies) / route.size();
        int branch = Math.ceilDiv(route.size(), copies);
        Set<Integer> ahead = strides.computeIfAbsent(branch, BroadcastTree::strides);
        for (int index = 0; index < route.size(); index++) {
            Tally taker = tallies.get(route.get(index));
            taker.received += bytes;
            taker.sent += bytes * passedOn;
            taker.network +=
                    hop / 2 * (1 + passedOn) / machines.get(route.get(index)).flops();
            taker.senders.set(task.node());
            for (int stride : ahead) {
                taker.senders.set(route.get(Math.floorMod(index - stride, route.size())));
            }
        }
        double message = hop / slices / machine.flops();
        double behindOtherCopies = (Math.ceilDiv(copies, machine.cores()) - 1) * message / 2;
        return behindOtherCopies + BroadcastTree.depth(branch) * (message + costs.latencySeconds());
    }
}
