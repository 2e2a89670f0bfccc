package dev.weft.planner;

import dev.weft.planner.cost.Estimate;
import dev.weft.planner.cost.Estimator;
import dev.weft.planner.cost.MemoryModel;
import dev.weft.planner.cost.MemorySaving;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.MemoryPolicy;
import dev.weft.planner.schedule.FrameScheduler;
import dev.weft.planner.schedule.Recomputation;
import dev.weft.planner.schedule.Schedule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Prices one tiling by its real schedule and, if memory is short, finds the cheapest way to make it fit. */
final class LayoutPricer {
    /**
     * The largest iteration that may have a row window. A window needs its iteration in one frame, and frames are
     * bounded.
     */
    private static final int WINDOWED_OPERATORS_MAX = 20_000;
    /**
     * The factor by which waiting for saves, or spilling what they hold, is taken to slow a run. It costs nothing on
     * most days and much on some.
     */
    private static final double SLOW_SAVES = 1.03;

    /**
     * The factor for any recomputing or spilling at all. Work that is added to a node which does not set the pace is
     * still taken from its queries.
     */
    private static final double ANY_SAVING = 1.01;

    /** What a plan may give up for the sake of memory. */
    record MemoryOptions(boolean thrifty, boolean repacks, boolean spills) {
        static final MemoryOptions NONE = new MemoryOptions(false, false, false);
    }

    private final Layout tiling;
    private final MemoryOptions memoryOptions;
    private final List<Machine> machines;
    private final LinkCosts costs;
    private final int batchRows;
    private final Schedule schedule;
    private final Map<List<Integer>, Estimate> times = new HashMap<>();
    private MemoryModel memoryModel;

    LayoutPricer(
            Layout tiling,
            MemoryOptions memoryOptions,
            Frame iteration,
            int batchRows,
            List<Machine> machines,
            LinkCosts costs) {
        this.tiling = tiling.with(new MemoryPolicy(0, false, memoryOptions.repacks(), List.of()));
        this.memoryOptions = memoryOptions;
        this.machines = machines;
        this.costs = costs;
        this.batchRows = batchRows;
        this.schedule = new FrameScheduler(this.tiling, iteration, _ -> true).next(iteration);
    }

    int taskCount() {
        return schedule.tasks().size();
    }

    /** Prices time and traffic only, and leaves out how much memory the nodes need. */
    Plan withoutMemory(int microBatch) {
        Layout layout = tiling.withMicroBatch(microBatch);
        return new Plan(layout, time(layout));
    }

    private Estimate time(Layout layout) {
        return times.computeIfAbsent(
                List.of(layout.microBatch(), layout.groupRows()),
                _ -> Estimator.estimate(schedule, layout, machines, costs));
    }

    /**
     * The cheapest plan at this size of micro-batch that fits in memory or, if none fits, the one that comes nearest.
     */
    Plan at(int microBatch) {
        return at(microBatch, tiling.groupRowsMax());
    }

    Plan at(int microBatch, int groupRowsMax) {
        Layout layout = tiling.withMicroBatch(microBatch).withGroupRowsMax(groupRowsMax);
        Estimate time = time(layout);
        if (memoryModel == null) {
            memoryModel = new MemoryModel(schedule, tiling.nodeCount(), batchRows);
        }
        if (!memoryOptions.thrifty()) {
            return new Plan(layout, memoryModel.addTo(time, layout, machines, Set.of()));
        }
        List<Plan> sketches = sketches(layout, time);
        // Sorting is stable, so among equals the one that gives up least comes first.
        return sketches.stream()
                .filter(sketch -> sketch.fits(machines))
                .sorted(Comparator.comparingDouble(LayoutPricer::cost))
                .map(this::finish)
                .filter(plan -> plan.fits(machines))
                .findFirst()
                .orElseGet(() -> finish(sketches.stream()
                        .min(Comparator.comparingDouble(sketch -> sketch.fullness(machines)))
                        .orElseThrow()));
    }

    /**
     * Roughly prices the row windows from the widest down, until a narrower one could only be slower than what already
     * fits.
     */
    private List<Plan> sketches(Layout layout, Estimate time) {
        List<Plan> sketches = new ArrayList<>();
        double best = Double.MAX_VALUE;
        for (int window : windows(layout)) {
            for (boolean waits : List.of(false, true)) {
                Layout thrifty = layout.with(new MemoryPolicy(window, waits, memoryOptions.repacks(), List.of()));
                Plan plan = new Plan(thrifty, memoryModel.addTo(time, thrifty, machines, Set.of()));
                if (cost(plan) >= best) {
                    continue;
                }
                for (Set<MemorySaving.Kind> allowed : savings(thrifty.thrift())) {
                    plan = plan.fits(machines)
                            ? plan
                            : new Plan(thrifty, memoryModel.addTo(time, thrifty, machines, allowed));
                }
                sketches.add(plan);
                best = plan.fits(machines) ? Math.min(best, cost(plan)) : best;
            }
        }
        return sketches;
    }

    /**
     * The sets of ways to save memory that are worth trying. Recomputing needs a window, since a copy is made only when
     * the window reaches it. The disk comes last, after the spare version has been given up.
     */
    private List<Set<MemorySaving.Kind>> savings(MemoryPolicy memoryPolicy) {
        List<Set<MemorySaving.Kind>> savings = new ArrayList<>();
        if (memoryPolicy.window() > 0) {
            savings.add(Set.of(MemorySaving.Kind.RECOMPUTE));
        }
        if (memoryPolicy.waitsForSaves() && memoryOptions.spills()) {
            savings.add(
                    memoryPolicy.window() > 0
                            ? Set.of(MemorySaving.Kind.RECOMPUTE, MemorySaving.Kind.SPILL)
                            : Set.of(MemorySaving.Kind.SPILL));
        }
        return savings;
    }

    /** The figure by which plans are compared: their time, with penalties for what they give up. */
    static double cost(Plan plan) {
        return plan.seconds()
                * (plan.layout().thrift().waitsForSaves() ? SLOW_SAVES : 1)
                * (plan.estimate().savings().isEmpty() ? 1 : ANY_SAVING)
                * (plan.estimate().spills() ? SLOW_SAVES : 1);
    }

    /**
     * The row windows to try, where 0 is none. A sum that passes from replica to replica takes each one's rows in turn,
     * so a layout with replicas cannot have a window.
     */
    private List<Integer> windows(Layout layout) {
        List<Integer> windows = new ArrayList<>(List.of(0));
        if (layout.replicas() == 1 && schedule.frame().operators().size() <= WINDOWED_OPERATORS_MAX) {
            for (int rows = Integer.highestOneBit(batchRows); rows >= layout.microBatch(); rows /= 2) {
                windows.addAll(List.of(rows, rows - rows / 4));
            }
            windows.removeIf(rows -> rows > 0 && (rows >= batchRows || rows < layout.microBatch()));
        }
        return windows;
    }

    /** A sketch only guesses what its window and its recomputing cost. This prices the tasks that will run. */
    private Plan finish(Plan sketch) {
        List<MemorySaving> recomputed = sketch.estimate().savings().stream()
                .filter(saving -> saving.kind() == MemorySaving.Kind.RECOMPUTE)
                .toList();
        MemoryPolicy memoryPolicy = sketch.layout()
                .thrift()
                .recomputing(recomputed.stream()
                        .map(saving -> new MemoryPolicy.Recomputed(
                                saving.node(), saving.origin().place()))
                        .toList());
        Layout layout = sketch.layout().with(memoryPolicy);
        Schedule real = Recomputation.apply(schedule, memoryPolicy.recomputed());
        Estimate time = Estimator.estimate(real, layout, machines, costs);
        MemoryModel held = real == schedule ? memoryModel : new MemoryModel(real, layout.nodeCount(), batchRows);
        Set<MemorySaving.Kind> allowed = sketch.estimate().spills() ? Set.of(MemorySaving.Kind.SPILL) : Set.of();
        return new Plan(layout, held.addTo(time, layout, machines, allowed).plus(recomputed));
    }
}
