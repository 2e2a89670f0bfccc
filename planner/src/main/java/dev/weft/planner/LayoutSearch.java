package dev.weft.planner;

import dev.weft.planner.cost.Estimate;
import dev.weft.planner.cost.Estimator;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.Costs;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Geometry.Strategy;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Lineup;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.Stages;
import dev.weft.planner.layout.Tiler;
import dev.weft.planner.layout.Tiler.Share;
import dev.weft.planner.layout.Workload;
import dev.weft.planner.schedule.Schedule;
import dev.weft.planner.schedule.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Tries a few arrangements of the nodes, prices each by its real schedule, and evens out the best. */
final class LayoutSearch {
    private static final int PIECE_WIDTH = 1024;
    private static final List<Integer> MICRO_BATCHES = List.of(64, 96, 128, 256, 512);
    private static final int MICRO_BATCH_DEFAULT = 128;
    private static final int BALANCING_ROUNDS_MAX = 8;

    /** Planning stops improving once it has priced about this many tasks and operators. */
    private static final long EFFORT_MAX = 450_000;

    /** Below this much arithmetic for each node, fewer nodes may be faster. */
    private static final double NODE_SECONDS_MIN = 0.2;

    /** More nodes must be this much faster to be worth taking from the analysts. */
    private static final double GAIN_MIN = 1.03;

    private record Arrangement(Strategy strategy, int nodes, int replicas, double snap) {}

    private record Trial(Arrangement arrangement, double[] shares, Plan plan, List<Schedule> schedules) {}

    private final Workload workload;
    private final List<Frame> iteration;
    private final Geometry geometry;
    private final List<Machine> machines;
    private final Costs costs;
    private final Optional<Lineup> previous;
    private final List<Integer> fastestFirst;
    private long effort;
    private long neededBytes;

    /** @param previous nodes that are to keep their places in line, and change only their shares */
    LayoutSearch(
            Workload workload,
            List<Frame> iteration,
            Geometry geometry,
            List<Machine> machines,
            Costs costs,
            Optional<Lineup> previous) {
        this.workload = workload;
        this.iteration = iteration;
        this.geometry = geometry;
        this.machines = machines;
        this.costs = costs;
        this.previous = previous;
        this.fastestFirst = IntStream.range(0, machines.size())
                .boxed()
                .sorted(Comparator.comparingDouble(index -> -machines.get(index).totalFlops()))
                .toList();
        this.neededBytes = 2 * workload.stateBytes();
    }

    Plan best() {
        for (boolean frugal : List.of(false, true)) {
            List<Trial> trials = new ArrayList<>();
            for (Arrangement arrangement : arrangements()) {
                if (mayFit(arrangement, frugal) && (trials.isEmpty() || effort < EFFORT_MAX / 2)) {
                    Trial trial = attempt(arrangement, speeds(arrangement), frugal);
                    if (fits(trial.plan())) {
                        trials.add(trial);
                    }
                }
            }
            if (!trials.isEmpty()) {
                return refine(trials);
            }
        }
        long offered = machines.stream().mapToLong(Machine::memoryBytes).sum();
        throw new ModelTooLargeException(
                workload.stateBytes(), Math.max(neededBytes, offered + offered / 10), machines.size(), offered);
    }

    private Plan refine(List<Trial> trials) {
        List<Trial> allBusy = trials.stream().filter(LayoutSearch::keepsAllBusy).toList();
        boolean mustUseAll = geometry.nodes() > 0 && !allBusy.isEmpty();
        List<Trial> promising = new ArrayList<>(mustUseAll ? allBusy : trials);
        promising.sort(Comparator.comparingDouble(trial -> trial.plan().seconds()));
        Plan best = null;
        for (Trial trial : promising) {
            // Evening out can at best bring the busiest node down to the mean.
            if (best == null || (effort < EFFORT_MAX && trial.plan().estimate().meanSeconds() < best.seconds())) {
                Plan plan = withBestMicroBatch(balanced(trial, mustUseAll));
                best = best == null || isBetter(plan, best) ? plan : best;
            }
        }
        return best;
    }

    private static boolean isBetter(Plan plan, Plan best) {
        int more = Integer.compare(plan.layout().nodeCount(), best.layout().nodeCount());
        return plan.seconds() * Math.pow(GAIN_MIN, more) < best.seconds();
    }

    private Set<Arrangement> arrangements() {
        Set<Arrangement> arrangements = new LinkedHashSet<>();
        Strategy asked = previous.map(Lineup::strategy).orElse(geometry.layout());
        for (int nodes : nodeCounts()) {
            if (asked == Strategy.AUTO || asked == Strategy.PIPELINE) {
                boolean wholeNodes = nodes >= 20 * workload.heavy().size();
                for (double snap : wholeNodes ? List.of(0.5) : List.of(0.12, 0.3, 0.5)) {
                    arrangements.add(new Arrangement(
                            Strategy.PIPELINE,
                            nodes,
                            previous.map(Lineup::replicas).orElse(1),
                            snap));
                }
            }
            boolean few = nodes <= 32 || workload.heavy().size() < 3;
            if (asked == Strategy.GRID || (asked == Strategy.AUTO && few)) {
                arrangements.add(new Arrangement(Strategy.GRID, nodes, 1, 0));
            }
            if (asked == Strategy.DATA || (asked == Strategy.AUTO && few)) {
                int replicas = Math.clamp(workload.batchRows(), 1, nodes);
                arrangements.add(new Arrangement(Strategy.DATA, replicas, replicas, 0));
            }
            for (int replicas : List.of(2, 4)) {
                if (asked == Strategy.AUTO
                        && few
                        && nodes % replicas == 0
                        && nodes > replicas
                        && workload.batchRows() >= replicas) {
                    arrangements.add(new Arrangement(Strategy.PIPELINE, nodes, replicas, 0.12));
                }
            }
        }
        return arrangements;
    }

    private List<Integer> nodeCounts() {
        int all = machines.size();
        if (previous.isPresent()) {
            return List.of(previous.get().machines().size());
        }
        if (geometry.nodes() > 0) {
            return List.of(Math.min(geometry.nodes(), all));
        }
        double seconds =
                workload.flops() / machines.get(fastestFirst.getFirst()).totalFlops();
        if (seconds / all > NODE_SECONDS_MIN) {
            return List.of(all);
        }
        List<Integer> counts = new ArrayList<>();
        for (int nodes = 1; nodes < all; nodes *= 2) {
            counts.add(nodes);
        }
        counts.add(all);
        return counts;
    }

    private boolean mayFit(Arrangement arrangement, boolean frugal) {
        long memory = fastestFirst.stream()
                .limit(arrangement.nodes())
                .mapToLong(index -> machines.get(index).memoryBytes())
                .sum();
        return (frugal ? 1.0 : 2.0) * workload.stateBytes() * arrangement.replicas() <= memory;
    }

    private boolean fits(Plan plan) {
        long most = plan.estimate().maxMemoryBytes();
        if (plan.layout().frugal() && plan.layout().replicas() == 1) {
            neededBytes = most * plan.layout().nodeCount();
        }
        return IntStream.range(0, plan.layout().nodeCount())
                .allMatch(node -> plan.estimate().nodes().get(node).memoryBytes()
                        <= machines.get(plan.layout().machines().get(node)).memoryBytes());
    }

    private static boolean keepsAllBusy(Trial trial) {
        return trial.plan().layout().nodeCount() >= trial.arrangement().nodes()
                && trial.plan().estimate().nodes().stream().allMatch(node -> node.arithmeticSeconds() > 0);
    }

    /** The machines in the order of the layout's nodes. Twins are neighbours in speed. */
    private List<Integer> line(Arrangement arrangement) {
        if (previous.isPresent()) {
            return previous.get().machines();
        }
        int replicas = arrangement.replicas();
        double[] slowestTwins = IntStream.range(0, arrangement.nodes() / replicas)
                .mapToDouble(part -> machines.get(fastestFirst.get(part * replicas + replicas - 1))
                        .totalFlops())
                .toArray();
        List<Integer> parts = Stages.lineUp(workload.heavy(), slowestTwins);
        return IntStream.range(0, replicas)
                .boxed()
                .flatMap(replica -> parts.stream().map(part -> fastestFirst.get(part * replicas + replica)))
                .toList();
    }

    /** Those of the last replica, which has the slowest twins. */
    private double[] speeds(Arrangement arrangement) {
        return line(arrangement).stream()
                .skip(arrangement.nodes() - arrangement.nodes() / arrangement.replicas())
                .mapToDouble(index -> machines.get(index).totalFlops())
                .toArray();
    }

    /** Nodes at the edges of a grid send less, and some have a light matrix too, so shares are corrected by cost. */
    private Trial balanced(Trial first, boolean mustUseAll) {
        Trial best = first;
        Trial latest = first;
        for (int round = 0; round < BALANCING_ROUNDS_MAX && effort < EFFORT_MAX; round++) {
            Estimate estimate = latest.plan().estimate();
            double[] shares = latest.shares().clone();
            if (shares.length == 1 || estimate.busiestSeconds() < 1.01 * estimate.meanSeconds()) {
                break;
            }
            int lastReplica = estimate.nodes().size() - shares.length;
            for (int part = 0; part < shares.length; part++) {
                double ratio = estimate.meanSeconds()
                        / Math.max(
                                1e-9, estimate.nodes().get(lastReplica + part).busySeconds());
                shares[part] *= Math.pow(Math.clamp(ratio, 0.5, 1.5), round < 2 ? 1 : 0.5);
            }
            latest = attempt(first.arrangement(), shares, first.plan().layout().frugal());
            if (latest.plan().seconds() < best.plan().seconds()
                    && fits(latest.plan())
                    && (!mustUseAll || keepsAllBusy(latest))) {
                best = latest;
            }
        }
        return best;
    }

    /** Small micro-batches shorten the round trip, and large ones make better use of the cache. */
    private Plan withBestMicroBatch(Trial trial) {
        Plan best = trial.plan();
        for (int rows : geometry.microBatch() > 0 ? List.<Integer>of() : MICRO_BATCHES) {
            if (rows != MICRO_BATCH_DEFAULT) {
                Layout layout = trial.plan().layout().withMicroBatch(rows);
                Plan plan = new Plan(layout, Estimator.estimate(trial.schedules(), layout, machines, costs));
                best = plan.seconds() < best.seconds() ? plan : best;
            }
        }
        return best;
    }

    private Trial attempt(Arrangement arrangement, double[] shares, boolean frugal) {
        Layout layout = layout(arrangement, shares, frugal);
        Scheduler scheduler = new Scheduler(layout, iteration, _ -> true);
        List<Schedule> schedules = iteration.stream().map(scheduler::next).toList();
        schedules.forEach(schedule -> effort += schedule.tasks().size());
        Plan plan = new Plan(layout, Estimator.estimate(schedules, layout, machines, costs));
        return new Trial(arrangement, shares, plan, schedules);
    }

    private Layout layout(Arrangement arrangement, double[] shares, boolean frugal) {
        int replicas = arrangement.replicas();
        List<Integer> order = line(arrangement);
        int lastReplica = order.size() - shares.length;
        List<Workload.Load> loads = workload.heavy();
        List<Share> line = IntStream.range(0, shares.length)
                .mapToObj(part -> new Share(lastReplica + part, shares[part]))
                .toList();
        List<List<Share>> stages = arrangement.strategy() == Strategy.PIPELINE
                ? Stages.pipeline(loads, line, arrangement.snap())
                : Collections.nCopies(loads.size(), line);
        List<Layout.Home> homes = IntStream.range(0, loads.size())
                .mapToObj(index -> new Layout.Home(
                        loads.get(index).slot(),
                        Tiler.tile(loads.get(index).shape(), stages.get(index), geometry.block())))
                .toList();
        int microBatch = geometry.microBatch() > 0 ? geometry.microBatch() : MICRO_BATCH_DEFAULT;
        return new Layout(
                arrangement.strategy(),
                order,
                replicas,
                homes,
                geometry.block(),
                microBatch,
                PIECE_WIDTH,
                frugal,
                costs.wireEffort());
    }
}
