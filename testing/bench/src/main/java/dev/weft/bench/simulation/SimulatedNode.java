package dev.weft.bench.simulation;

import dev.weft.executor.Activity;
import dev.weft.executor.CriticalPath;
import dev.weft.executor.RunProfile;
import dev.weft.executor.flow.InputPacer;
import dev.weft.executor.flow.ReadyQueue;
import dev.weft.language.Slot;
import dev.weft.planner.cost.Estimator;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.task.BroadcastTree;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.DoubleFunction;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A node that runs its real dataflow in the executor's order, but only counts the time that each operation would take.
 *
 * <p>Sending and receiving take a core from the arithmetic at once.
 */
final class SimulatedNode {

    /** What all nodes of a simulation share. */
    record World(
            EventQueue time, List<SimulatedNode> nodes, Machine machine, Network network, RandomGenerator random) {}

    /** One execution of a frame. */
    private static final class Frame {
        final int number;
        final long iteration;
        final PricedFlow flow;
        final Layout layout;
        final int[] waits;
        final CriticalPath[] paths;
        final Map<Integer, Tile> exports = new HashMap<>();

        Frame(int number, long iteration, PricedFlow flow, Layout layout) {
            this.number = number;
            this.iteration = iteration;
            this.flow = flow;
            this.layout = layout;
            this.waits = flow.waits.clone();
            this.paths = new CriticalPath[waits.length];
        }
    }

    private record Operation(Frame frame, int index) implements Comparable<Operation> {
        Task task() {
            return frame.flow.tasks[index];
        }

        @Override
        public int compareTo(Operation other) {
            int order = Byte.compare(frame.flow.precedences[index], other.frame.flow.precedences[other.index]);
            if (order != 0) {
                return order;
            }
            return frame != other.frame
                    ? Integer.compare(frame.number, other.frame.number)
                    : Long.compare(frame.flow.ranks[index], frame.flow.ranks[other.index]);
        }
    }

    /** A tile that one frame hands to the next. */
    private static final class Tile {
        final List<Operation> waiting = new ArrayList<>();
        boolean made;
    }

    private static final class Core {
        Operation running;
        double startedAt;
        double doneAt;
        double linksDoneAt;
    }

    private record Message(int frame, int transfer, int row, double bytes, CriticalPath path) {
        Message after(CriticalPath longer) {
            return new Message(frame, transfer, row, bytes, longer);
        }
    }

    private final World world;
    private final EventQueue time;
    private final LongConsumer finished;
    private final List<Core> cores;
    private final PriorityQueue<Operation> ready = new PriorityQueue<>();
    private final List<Operation> early = new ArrayList<>();
    private final Map<Integer, Frame> frames = new HashMap<>();
    private final Map<List<Object>, Tile> tiles = new HashMap<>();
    private final NavigableMap<Long, Integer> unfinished = new TreeMap<>();
    private final Map<Long, Double> batchEnteredAt = new HashMap<>();
    private final double[] seconds = new double[Activity.values().length];
    private DoubleFunction<RecordedSpeeds.Slowdown> slowdown;
    private CriticalPath cause = CriticalPath.startingAt(0);
    private CriticalPath ended = cause;
    private final Set<Long> shiftedAt = new HashSet<>();
    private boolean inRounds;
    private int shifts;
    private double busySeconds;
    private double flops;
    private double bytesSent;
    private double bytesReceived;
    private long iterations;
    private double finishedAt;
    private double lastIterationSeconds;
    private int turn;
    private long messagesSent;
    private double outboundFreeAt;
    private double inboundFreeAt;

    SimulatedNode(World world, DoubleFunction<RecordedSpeeds.Slowdown> slowdown, LongConsumer finished) {
        this.world = world;
        this.time = world.time;
        this.slowdown = slowdown;
        this.finished = finished;
        this.cores = Stream.generate(Core::new).limit(world.machine.cores()).toList();
    }

    /** All nodes must begin the same frames, with the same numbers, before any of them runs an operation of one. */
    void begin(int number, long iteration, PricedFlow flow, Layout layout) {
        Frame frame = new Frame(number, iteration, flow, layout);
        frames.put(number, frame);
        cause = cause.then(CriticalPath.Part.HELD, time.nanos());
        unfinished.merge(iteration, flow.tasks.length, Integer::sum);
        for (int index = 0; index < flow.tasks.length; index++) {
            if (flow.tasks[index].work() instanceof Work.Import(Slot slot)
                    && tiles.get(List.of(
                                    slot,
                                    flow.tasks[index].write().orElseThrow().rect()))
                            instanceof Tile tile
                    && !tile.made) {
                tile.waiting.add(new Operation(frame, index));
                frame.waits[index]++;
            }
        }
        for (int index = 0; index < flow.tasks.length; index++) {
            if (flow.tasks[index].work() instanceof Work.Export(Slot slot)) {
                frame.exports.put(index, new Tile());
                tiles.put(List.of(slot, flow.tasks[index].reads().getFirst().rect()), frame.exports.get(index));
            }
            if (frame.waits[index] == 0) {
                frame.paths[index] = cause;
                ready.add(new Operation(frame, index));
            }
        }
        time.at(time.now(), () -> {
            dispatch();
            reportFinished();
        });
    }

    void slowBy(RecordedSpeeds.Slowdown lasting) {
        DoubleFunction<RecordedSpeeds.Slowdown> recorded = slowdown;
        slowdown = seconds -> recorded.apply(seconds).times(lasting);
    }

    /** The frames to come are the rounds of a forward pass, which are not paced, and which a node takes one at a time. */
    void passInRounds() {
        inRounds = true;
    }

    void shiftsIn(long iteration) {
        shiftedAt.add(iteration);
    }

    /** Takes a core from the arithmetic for a while, and returns when that ends. */
    double interrupt(double length) {
        Core core = cores.get(turn++ % cores.size());
        for (Core other : cores) {
            core = other.running == null && other.linksDoneAt <= time.now() ? other : core;
        }
        core.linksDoneAt = Math.max(time.now(), core.linksDoneAt) + length;
        core.doneAt += length;
        return core.linksDoneAt;
    }

    long messagesSent() {
        return messagesSent;
    }

    RunProfile profile() {
        Map<Activity, Double> spent = new EnumMap<>(Activity.class);
        for (Activity activity : Activity.values()) {
            spent.put(activity, seconds[activity.ordinal()]);
        }
        spent.put(Activity.WAITING, cores.size() * time.now() - busySeconds);
        return new RunProfile(
                time.now(),
                cores.size(),
                iterations,
                spent,
                flops,
                Map.of("", (long) bytesSent),
                (long) bytesReceived,
                0,
                RunProfile.Spills.NONE,
                0,
                ended.seconds(),
                shifts);
    }

    private void dispatch() {
        for (Core core : cores) {
            while (core.running == null && !ready.isEmpty()) {
                Operation operation = ready.remove();
                if (operation.frame.iteration > unfinished.firstKey() + (inRounds ? 0 : ReadyQueue.ITERATIONS_AHEAD)) {
                    early.add(operation);
                    continue;
                }
                double due = dueAt(operation);
                if (due > time.now()) {
                    time.at(due, () -> {
                        ready.add(operation);
                        dispatch();
                    });
                } else {
                    start(core, operation);
                }
            }
        }
    }

    /** The batch enters the pipeline over a part of an iteration, as the executor lets it. */
    private double dueAt(Operation operation) {
        PricedFlow flow = operation.frame.flow;
        if (inRounds || !flow.entersBatch.get(operation.index)) {
            return 0;
        }
        double part = (double) flow.rows[operation.index].from()
                / operation.task().rows().to();
        return batchEnteredAt.computeIfAbsent(operation.frame.iteration, _ -> time.now())
                + part * InputPacer.SHARE_OF_AN_ITERATION * lastIterationSeconds;
    }

    private void start(Core core, Operation operation) {
        double length = operation.frame.flow.prices[operation.index]
                / world.machine.flops()
                * slowdown.apply(time.now()).arithmetic();

        seconds[operation.frame.flow.activities[operation.index]] += length;
        core.running = operation;
        core.startedAt = time.now();
        core.doneAt = Math.max(time.now(), core.linksDoneAt) + length;
        time.at(core.doneAt, () -> finish(core));
    }

    private void finish(Core core) {
        if (core.doneAt > time.now()) {
            time.at(core.doneAt, () -> finish(core));
            return;
        }
        Operation operation = core.running;
        Frame frame = operation.frame;
        core.running = null;
        busySeconds += time.now() - core.startedAt;
        cause = frame.paths[operation.index].thenRun(
                CriticalPath.Part.of(operation.task()), (long) (1e9 * core.startedAt), time.nanos());
        frame.paths[operation.index] = null;
        double share = frame.flow.shareOfTask(operation.index);
        switch (operation.task().work()) {
            case Work.Send send -> {
                Span rows = frame.flow.rows[operation.index];
                double bytes = share * Estimator.bytes(operation.task(), frame.layout.wire());
                var message = new Message(frame.number, send.transfer(), rows.from(), bytes, cause);
                operation.task().routes(rows).forEach(route -> send(message, route));
            }
            case Work.Export _ -> {
                frame.exports.get(operation.index).made = true;
                frame.exports.get(operation.index).waiting.forEach(this::satisfy);
            }
            case Work.Multiply _, Work.MultiplyUnpacked _ -> flops += frame.flow.flops[operation.index];
            default -> {}
        }
        for (int follower : frame.flow.followers[operation.index]) {
            satisfy(new Operation(frame, follower));
        }
        if (unfinished.merge(frame.iteration, -1, Integer::sum) == 0) {
            reportFinished();
        }
        dispatch();
    }

    private void reportFinished() {
        while (!unfinished.isEmpty() && unfinished.firstEntry().getValue() == 0) {
            long iteration = unfinished.pollFirstEntry().getKey();
            frames.values().removeIf(frame -> frame.iteration == iteration);
            lastIterationSeconds = time.now() - finishedAt;
            finishedAt = time.now();
            iterations++;
            ended = cause;
            shifts += shiftedAt.remove(iteration) ? 1 : 0;
            early.forEach(operation -> operation.frame.paths[operation.index] = cause);
            ready.addAll(early);
            early.clear();
            finished.accept(iteration);
        }
    }

    private void satisfy(Operation operation) {
        if (--operation.frame.waits[operation.index] == 0) {
            operation.frame.paths[operation.index] = cause;
            ready.add(operation);
        }
    }

    private void send(Message message, List<Integer> route) {
        bytesSent += message.bytes;
        SimulatedNode next = world.nodes.get(route.getFirst());
        messagesSent++;
        double leavesAt = Math.max(carry(message), outboundFreeAt);
        outboundFreeAt = leavesAt + world.network.transitSeconds(message.bytes, linkSlowdown());
        double delay = world.network.delaySeconds(linkSlowdown(), world.random)
                + world.network.delaySeconds(next.linkSlowdown(), world.random);
        Message leaving = message.after(message.path.then(CriticalPath.Part.OUTBOX, (long) (1e9 * leavesAt)));
        time.at(leavesAt + delay, () -> next.arrive(leaving, route.subList(1, route.size())));
    }

    /** Takes in a message whose first byte has reached the node's cable. */
    private void arrive(Message message, List<Integer> onward) {
        inboundFreeAt =
                Math.max(time.now(), inboundFreeAt) + world.network.transitSeconds(message.bytes, linkSlowdown());
        time.at(inboundFreeAt, () -> time.at(carry(message), () -> receive(message, onward)));
    }

    private void receive(Message message, List<Integer> onward) {
        bytesReceived += message.bytes;
        cause = message.path.arrivedAt(time.nanos());
        BroadcastTree.branches(onward).forEach(branch -> send(message.after(cause), branch));
        Frame frame = frames.get(message.frame);
        satisfy(new Operation(frame, frame.flow.receiver(message.transfer, message.row)));
        dispatch();
    }

    /** Does one end's half of the work of a message, and returns when that is done. */
    private double carry(Message message) {
        return interrupt(world.network.workSeconds(message.bytes, linkSlowdown(), world.random));
    }

    private double linkSlowdown() {
        return slowdown.apply(time.now()).links();
    }
}
