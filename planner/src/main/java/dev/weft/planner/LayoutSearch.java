package dev.weft.planner;

import dev.weft.planner.Pricing.Means;
import dev.weft.planner.cost.Estimate;
import dev.weft.planner.cost.NodeLoad;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.Costs;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Geometry.Strategy;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Lineup;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.Stages;
import dev.weft.planner.layout.Thrift;
import dev.weft.planner.layout.Tiler;
import dev.weft.planner.layout.Tiler.Share;
import dev.weft.planner.layout.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Tries a few arrangements of the nodes, prices each by its real schedule, and evens out the best. */
final class LayoutSearch {
    private static final int PIECE_WIDTH = 1024;
    private static final List<Integer> MICRO_BATCHES = List.of(64, 96, 128, 256, 512);
    private static final int MICRO_BATCH_DEFAULT = 128;
    private static final int GROUP_ROWS = 512;
    private static final int SHRINKING_ROUNDS_MAX = 6;
    private static final int BALANCING_ROUNDS_MAX = 8;

    /** Planning stops improving once it has priced about this many tasks and operators. */
    private static final long EFFORT_MAX = 450_000;

    /** Below this much arithmetic for each node, fewer nodes may be faster. */
    private static final double NODE_SECONDS_MIN = 0.2;

    /** More nodes must be this much faster to be worth taking from the analysts. */
    private static final double GAIN_MIN = 1.03;

    private record Arrangement(Strategy strategy, int nodes, int replicas, double snap) {}

    private record Trial(Arrangement arrangement, double[] shares, Means means, Pricing pricing, Plan plan) {}

    private final Workload workload;
    private final List<Frame> iteration;
    private final Geometry geometry;
    private final List<Machine> machines;
    private final Costs costs;
    private final Optional<Lineup> previous;
    private final List<Integer> fastestFirst;
    private final boolean hasEqualBudgets;
    private long effort;
    private boolean wasShort;
    private long neededBytes = Long.MAX_VALUE;

    /**
     * @param usable the machines that it may choose from
     * @param previous nodes that are to keep their places in line, and change only their shares
     */
    LayoutSearch(
            Workload workload,
            List<Frame> iteration,
            Geometry geometry,
            List<Machine> machines,
            List<Integer> usable,
            Costs costs,
            Optional<Lineup> previous) {
        this.workload = workload;
        this.iteration = iteration;
        this.geometry = geometry;
        this.machines = machines;
        this.costs = costs;
        this.previous = previous;
        this.fastestFirst = usable.stream()
                .sorted(Comparator.<Integer>comparingDouble(
                        index -> -machines.get(index).totalFlops()))
                .toList();
        this.hasEqualBudgets = usable.stream()
                        .map(index -> machines.get(index).memoryBytes())
                        .distinct()
                        .count()
                == 1;
    }

    /** Empty if nothing fits. */
    Optional<Plan> best() {
        List<Trial> roomy = new ArrayList<>();
        for (Arrangement arrangement : arrangements()) {
            if (mayFit(arrangement, 2 * workload.stateBytes())
                    && (fitting(roomy).isEmpty() || effort < EFFORT_MAX / 2)) {
                roomy.add(attempt(arrangement, speeds(arrangement), Means.NONE));
            }
        }
        List<Trial> trials = fitting(roomy);
        wasShort = roomy.stream()
                .min(Comparator.comparingDouble(trial -> trial.plan().seconds()))
                .filter(fastest -> fits(fastest.plan()))
                .isEmpty();
        if (wasShort) {
            effort = 0;
            roomy.stream()
                    .filter(trial -> !fits(trial.plan()))
                    .forEach(trial -> withinBudgets(trial).ifPresent(trials::add));
            addThrifty(trials);
        }
        return trials.isEmpty() ? Optional.empty() : Optional.of(refine(trials));
    }

    boolean fitsAtOnce() {
        return arrangements().stream()
                .filter(arrangement -> mayFit(arrangement, 2 * workload.stateBytes()))
                .anyMatch(arrangement -> effort < EFFORT_MAX / 2 && fits(attempt(arrangement, speeds(arrangement), Means.NONE).plan()));
    }

    /** Whether the fastest arrangement did not fit as it was. */
    boolean wasShort() {
        return wasShort;
    }

    /** What the most sparing plan that was tried would need, on all nodes together. */
    long neededBytes() {
        return neededBytes == Long.MAX_VALUE ? 2 * workload.heavyBytes() : neededBytes;
    }

    /** The disk is not considered if a plan fits without giving anything up. */
    private void addThrifty(List<Trial> trials) {
        boolean spills = trials.isEmpty();
        for (Arrangement arrangement : arrangements()) {
            if (mayFit(arrangement, workload.heavyBytes()) && (trials.isEmpty() || effort < EFFORT_MAX / 2)) {
                for (boolean repacks : List.of(false, true)) {
                    Trial trial = attempt(arrangement, speeds(arrangement), new Means(true, repacks, spills));
                    withinBudgets(trial).ifPresent(trials::add);
                    if (arrangement.replicas() == 1) {
                        long needed = trial.plan().estimate().maxMemoryBytes() * arrangement.nodes();
                        neededBytes = Math.min(neededBytes, needed);
                    }
                }
            }
        }
    }

    /** Takes work from the nodes that are too full, for as long as the others have room for it. */
    private Optional<Trial> withinBudgets(Trial first) {
        Trial trial = first;
        for (int round = 0; round < SHRINKING_ROUNDS_MAX && !fits(trial.plan()) && hasRoom(trial.plan()); round++) {
            double[] shares = trial.shares().clone();
            for (int part = 0; part < shares.length; part++) {
                double fullness = fullness(trial, part);
                // Activations shrink only with a tile's edges, so a share must fall by more than the excess.
                shares[part] *= fullness > 1 ? 0.95 * Math.pow(fullness, -1.5) : 1;
            }
            trial = attempt(trial.arrangement(), shares, trial.means());
        }
        return Optional.of(trial).filter(last -> fits(last.plan()));
    }

    private boolean hasRoom(Plan plan) {
        return IntStream.range(0, plan.layout().nodeCount()).anyMatch(node -> plan.fullness(node, machines) < 1)
                && plan.estimate().nodes().stream()
                                .mapToLong(NodeLoad::memoryBytes)
                                .sum()
                        < (hasEqualBudgets ? 1 : 2) * budgetOf(plan.layout().machines());
    }

    /** Of the fullest node that plays a part. */
    private double fullness(Trial trial, int part) {
        Layout layout = trial.plan().layout();
        return IntStream.range(0, layout.replicas())
                .mapToDouble(replica -> trial.plan().fullness(layout.twin(part, replica), machines))
                .max()
                .orElseThrow();
    }

    private List<Trial> fitting(List<Trial> trials) {
        return trials.stream().filter(trial -> fits(trial.plan())).collect(Collectors.toCollection(ArrayList::new));
    }

    private Plan refine(List<Trial> trials) {
        List<Trial> allBusy = trials.stream().filter(LayoutSearch::keepsAllBusy).toList();
        boolean mustUseAll = geometry.nodes() > 0 && !allBusy.isEmpty();
        List<Trial> promising = new ArrayList<>(mustUseAll ? allBusy : trials);
        promising.sort(Comparator.comparingDouble(trial -> Pricing.cost(trial.plan())));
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

    static boolean isBetter(Plan plan, Plan best) {
        int more = Integer.compare(plan.layout().nodeCount(), best.layout().nodeCount());
        return Pricing.cost(plan) * Math.pow(GAIN_MIN, more) < Pricing.cost(best);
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
        int all = fastestFirst.size();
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

    private boolean mayFit(Arrangement arrangement, long bytesPerReplica) {
        return bytesPerReplica * arrangement.replicas() <= budgetOf(line(arrangement));
    }

    private long budgetOf(List<Integer> chosen) {
        return chosen.stream()
                .mapToLong(index -> machines.get(index).memoryBytes())
                .sum();
    }

    private boolean fits(Plan plan) {
        return plan.fits(machines);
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
            double meanSeconds = estimate.meanSeconds();
            int lastReplica = estimate.nodes().size() - shares.length;
            for (int part = 0; part < shares.length; part++) {
                double ratio = meanSeconds
                        / Math.max(
                                1e-9, estimate.nodes().get(lastReplica + part).busySeconds());
                if (wasShort && !hasEqualBudgets) {
                    ratio = Math.min(ratio, 0.97 / fullness(latest, part));
                }
                shares[part] *= Math.pow(Math.clamp(ratio, 0.5, 1.5), round < 2 ? 1 : 0.5);
            }
            latest = attempt(first.arrangement(), shares, first.means());
            if (Pricing.cost(latest.plan()) < Pricing.cost(best.plan())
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
                Plan plan = trial.pricing().at(rows);
                best = Pricing.cost(plan) < Pricing.cost(best) && fits(plan) ? plan : best;
            }
        }
        return withBestGroups(trial, best);
    }

    /** The gradient of a batch's last group cannot fill the wait for that group, so a small batch may need smaller ones. */
    private Plan withBestGroups(Trial trial, Plan plan) {
        if (workload.batchRows() > 4 * GROUP_ROWS) {
            return plan;
        }
        int rows = Math.min(GROUP_ROWS, workload.batchRows()) / 2;
        Plan halved = trial.pricing().at(plan.layout().microBatch(), rows);
        return Pricing.cost(halved) < Pricing.cost(plan) && fits(halved) ? halved : plan;
    }

    private Trial attempt(Arrangement arrangement, double[] shares, Means means) {
        Layout layout = layout(arrangement, shares);
        Pricing pricing = new Pricing(layout, means, iteration, workload.batchRows(), machines, costs);
        effort += pricing.taskCount() * (means.thrifty() ? 2L : 1L);
        return new Trial(arrangement, shares, means, pricing, pricing.at(layout.microBatch()));
    }

    private Layout layout(Arrangement arrangement, double[] shares) {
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
                GROUP_ROWS,
                PIECE_WIDTH,
                Thrift.NONE,
                costs.wireEffort());
    }
}
