package dev.weft.planner.explain;

import dev.weft.language.Cancellation;
import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.language.Shape;
import dev.weft.planner.Plan;
import dev.weft.planner.Planner;
import dev.weft.planner.cost.Estimate;
import dev.weft.planner.cost.NodeLoad;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.Tile;
import dev.weft.planner.schedule.FrameScheduler;
import dev.weft.tensor.Rect;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A run planned down to every node's schedule, for people and for programs to read.
 *
 * @param operators of the unrolled program, before any rewriting
 * @param frameShapes how many frames had to be scheduled; the rest repeat one of those
 * @param cutBytes what crosses all cuts between frames
 */
public record Explanation(
        Plan plan,
        ArithmeticProfile workload,
        double peakFlops,
        int machinesOffered,
        long iterations,
        long operators,
        long frames,
        int frameShapes,
        int largestFrame,
        int iterationsPerFrame,
        long cutBytes,
        MemoryShortage shortage) {

    private static final int HOMES_SHOWN_MAX = 24;
    private static final int NODES_AT_A_TIME = 200;

    public static Explanation of(
            Program program,
            long firstIteration,
            long iterations,
            Geometry geometry,
            List<Machine> machines,
            LinkCosts costs) {
        Frame steady = Planner.steadyIteration(program);
        return of(
                Planner.plan(program, steady, geometry, machines, costs),
                program,
                steady,
                firstIteration,
                iterations,
                machines);
    }

    private static Explanation of(
            Plan plan, Program program, Frame steady, long firstIteration, long iterations, List<Machine> machines) {
        List<Frame> shapes = new ArrayList<>();
        Iterator<Frame> cut = Planner.frames(program, firstIteration, plan.layout());
        long end = firstIteration + iterations;
        long operators = 0;
        long frames = 0;
        long cutBytes = 0;
        int largest = 0;
        int span = 0;
        Frame previous = null;
        for (long iteration = firstIteration; iteration < end; ) {
            Frame frame = cut.next();
            boolean repeats = frame == previous && frame.completes() > 0 && iteration > program.steadyFrom();
            long count = repeats ? Math.ceilDiv(end - iteration, frame.completes()) : 1;
            if (frame != previous) {
                shapes.add(frame);
            }
            long completed = Math.min(count * frame.completes(), end - iteration);
            for (long offset = 0; offset < (repeats ? 1 : completed); offset++) {
                operators += program.step(iteration + offset).operators().size() * (repeats ? completed : 1);
            }
            frames += count;
            cutBytes += count * crossingBytes(frame);
            largest = Math.max(largest, frame.operators().size());
            span = Math.max(span, frame.completes());
            iteration += completed;
            previous = frame;
        }
        scheduleAllNodes(plan.layout(), program, steady, firstIteration, shapes);
        double peak = machines.stream().mapToDouble(Machine::totalFlops).sum();
        ArithmeticProfile workload = ArithmeticProfile.of(program);
        return new Explanation(
                plan,
                workload,
                peak,
                machines.size(),
                iterations,
                operators,
                frames,
                shapes.size(),
                largest,
                span,
                cutBytes,
                new MemoryShortage(plan, steady, workload.batchRows()));
    }

    /**
     * Schedules the frames for every node, as each node will for itself. What is explained is thus known to be what
     * they can run.
     */
    private static void scheduleAllNodes(
            Layout layout, Program program, Frame steady, long firstIteration, List<Frame> frames) {
        Runnable check = Cancellation.current();
        IntStream.range(0, Math.ceilDiv(layout.nodeCount(), NODES_AT_A_TIME))
                .parallel()
                .forEach(group -> Cancellation.during(check, () -> {
                    FrameScheduler scheduler =
                            new FrameScheduler(layout, steady, node -> node / NODES_AT_A_TIME == group);
                    if (firstIteration > 0) {
                        scheduler.resume(program, firstIteration - 1);
                    }
                    frames.forEach(scheduler::next);
                    return scheduler;
                }));
    }

    /** The figures by name, for JSON. */
    public Map<String, Object> figures(long planningMillis) {
        Layout layout = plan.layout();
        Estimate estimate = plan.estimate();
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("iterations", iterations);
        figures.put("operators", operators);
        figures.put("block_operations", estimate.blockOperations() * iterations);
        figures.put("frames", frames);
        figures.put("frame_shapes", frameShapes);
        figures.put("planning_ms", planningMillis);
        figures.put("cut_bytes", cutBytes);
        figures.putAll(shortage.figures(iterations));
        figures.put("layout", layout.strategy().toString());
        figures.put("nodes", layout.nodeCount());
        figures.put("spare_nodes", machinesOffered - layout.nodeCount());
        figures.put("replicas", layout.replicas());
        figures.put("block", layout.block());
        figures.put("micro_batch", layout.microBatch());
        figures.put("state_bytes", workload.stateBytes());
        figures.put("network_bytes_per_iteration", estimate.networkBytes());
        figures.put("max_fan_in", estimate.maxFanIn());
        figures.put("max_node_bytes", estimate.maxMemoryBytes());
        figures.put("max_node_network_bytes", mostMoved());
        figures.put("mean_node_network_bytes", 2 * estimate.networkBytes() / layout.nodeCount());
        figures.put("seconds_per_iteration", expectedSeconds());
        figures.put("samples_per_second", workload.batchRows() / expectedSeconds());
        figures.put("share_of_peak", shareOfPeak());
        return figures;
    }

    public String text() {
        Layout layout = plan.layout();
        Estimate estimate = plan.estimate();
        NodeLoad busiest = estimate.nodes().stream()
                .max(Comparator.comparingDouble(NodeLoad::busySeconds))
                .orElseThrow();
        StringBuilder text = new StringBuilder();
        line(text, "Frames");
        line(
                text,
                "  %s, unrolled to %,d operators and run as %,d block operations",
                count(iterations, "iteration"),
                operators,
                estimate.blockOperations() * iterations);
        line(
                text,
                "  %s of %s; the largest has %,d operators, the longest ends %s",
                count(frames, "frame"),
                count(frameShapes, "shape"),
                largestFrame,
                count(iterationsPerFrame, "iteration"));
        line(
                text,
                "  %s cross the cuts%s",
                size(cutBytes),
                estimate.spills() ? "" : ", all in memory; nothing is spilled");
        text.append(shortage.text());
        line(text, "Layout: %s", layout.strategy());
        line(
                text,
                "  %d of %s, in %s; blocks of %d, micro-batches of %d rows",
                layout.nodeCount(),
                count(machinesOffered, "node"),
                count(layout.replicas(), "replica"),
                layout.block(),
                layout.microBatch());
        layout.homes().stream().limit(HOMES_SHOWN_MAX).forEach(home -> describe(text, home));
        if (layout.homes().size() > HOMES_SHOWN_MAX) {
            line(text, "  and %,d more", layout.homes().size() - HOMES_SHOWN_MAX);
        }
        if (workload.keyedBytes() > 0) {
            line(
                    text,
                    "  vectors for all the keys that are expected take %s, spread evenly over these nodes",
                    size(workload.keyedBytes()));
        }
        line(text, "Each iteration");
        line(
                text,
                "  %s cross the network; a node moves %s on average, %s at most, and hears from at most %d others",
                size(estimate.networkBytes()),
                size(2 * estimate.networkBytes() / layout.nodeCount()),
                size(mostMoved()),
                estimate.maxFanIn());
        estimate.bytesByKind().forEach((kind, bytes) -> line(text, "    %s of values that are %s", size(bytes), kind));
        line(
                text,
                "  the busiest node: %s arithmetic, %s packing, %s network; the mean node: %s in all",
                time(busiest.arithmeticSeconds()),
                time(busiest.packingSeconds()),
                time(busiest.networkSeconds()),
                time(estimate.meanSeconds()));
        line(
                text,
                "  a micro-batch's round trip takes %s; a node needs at most %s of memory",
                time(estimate.roundTripSeconds()),
                size(estimate.maxMemoryBytes()));
        line(
                text,
                "Expected: %s an iteration, %,.0f samples a second, %.0f%% of the cluster's peak",
                time(expectedSeconds()),
                workload.batchRows() / expectedSeconds(),
                100 * shareOfPeak());
        return text.toString();
    }

    /**
     * What an iteration should really take. The plan's price, which only has to rank layouts, is that of nodes that never vary in speed.
     * Real ones wait for whichever is slow just then, which makes an iteration 1.2 to 1.4 times as long. And beginning and reporting an
     * iteration wakes several threads, one after another.
     */
    public double expectedSeconds() {
        double waitingForOthers = plan.layout().nodeCount() > 1 ? 1.25 : 1;
        double secondsOfWaking = 0.2e-3;
        return waitingForOthers * plan.seconds() + secondsOfWaking;
    }

    private double shareOfPeak() {
        return workload.flops() / expectedSeconds() / peakFlops;
    }

    private long mostMoved() {
        return plan.estimate().nodes().stream()
                .mapToLong(NodeLoad::bytesMoved)
                .max()
                .orElseThrow();
    }

    private static void describe(StringBuilder text, Layout.Home home) {
        Rect whole = Tile.hull(home.tiles());
        long strips =
                home.tiles().stream().map(tile -> tile.rect().cols()).distinct().count();
        line(
                text,
                "  %s, %,d x %,d: %s in %s",
                home.slot(),
                whole.rows().length(),
                whole.cols().length(),
                count(home.tiles().size(), "tile"),
                count(strips, "strip"));
    }

    private static long crossingBytes(Frame frame) {
        return frame.exports().values().stream()
                .map(frame.operators()::get)
                .map(Operator::shape)
                .mapToLong(Shape::bytes)
                .sum();
    }

    private static String count(long count, String noun) {
        return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
    }

    private static String time(double seconds) {
        return seconds < 0.01
                ? String.format(Locale.ROOT, "%.2f ms", 1e3 * seconds)
                : String.format(Locale.ROOT, "%.3f s", seconds);
    }

    public static String size(long bytes) {
        List<String> units = List.of("B", "kB", "MB", "GB", "TB", "PB");
        int unit = bytes < 1000 ? 0 : Math.min(units.size() - 1, (int) (Math.log10(bytes) / 3));
        return String.format(
                Locale.ROOT, unit == 0 ? "%.0f %s" : "%.1f %s", bytes / Math.pow(1000, unit), units.get(unit));
    }

    private static void line(StringBuilder text, String format, Object... arguments) {
        text.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }
}
