package dev.weft.planner;

import dev.weft.planner.LayoutCandidates.Arrangement;
import dev.weft.planner.LayoutPricer.MemoryOptions;
import dev.weft.planner.cost.Estimate;
import dev.weft.planner.cost.NodeLoad;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.MemoryPolicy;
import dev.weft.planner.layout.TileRebalancer;
import dev.weft.tensor.wire.MatrixCodec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Tries a few arrangements of the nodes, prices each by its real schedule, and evens out the best. */
final class LayoutSearch {
    private static final List<Integer> MICRO_BATCHES = List.of(64, 96, 128, 256, 512);
    private static final int SHRINKING_ROUNDS_MAX = 8;
    private static final int BALANCING_ROUNDS_MAX = 8;

    private static final int SHIFTING_ROUNDS_MAX = 3;
    private static final double SHIFTING_GAIN_MIN = 1.01;
    /** The busiest node's time over the mean's, above which borders are shifted. */
    private static final double UNEVEN = 1.1;

    /** Planning stops improving once it has priced about this many tasks and operators. */
    private static final long EFFORT_MAX = 450_000;

    /** Planning for scarce memory tries many windows for each tiling, so it may spend this many times the usual effort. */
    private static final long THRIFTY_EFFORT = 2;
    /** With this many tasks, tiles are a few blocks wide, and rounding them undoes what further rounds would correct. */
    private static final int COSTLY_ROUND = 40_000;
    /** More nodes must be this much faster to be worth taking from the analysts. */
    private static final double GAIN_MIN = 1.03;

    private record Trial(
            Arrangement arrangement, double[] shares, MemoryOptions memoryOptions, LayoutPricer pricer, Plan plan) {}

    private final LayoutCandidates layoutCandidates;
    private final ArithmeticProfile arithmeticProfile;
    private final Frame iteration;
    private final List<Machine> machines;
    private final LinkCosts costs;
    private long effort;
    private boolean wasShort;
    private long neededBytes = Long.MAX_VALUE;

    LayoutSearch(LayoutCandidates layoutCandidates, Frame iteration, LinkCosts costs) {
        this.layoutCandidates = layoutCandidates;
        this.arithmeticProfile = layoutCandidates.workload();
        this.iteration = iteration;
        this.machines = layoutCandidates.machines();
        this.costs = costs;
    }

    /** Returns the fastest plan that fits in memory, if there is one. */
    Optional<Plan> best() {
        List<Trial> roomy = new ArrayList<>();
        for (Arrangement arrangement : layoutCandidates.all()) {
            if (layoutCandidates.mayFit(arrangement, 2 * arithmeticProfile.stateBytes())
                    && (fitting(roomy).isEmpty() || effort < EFFORT_MAX / 2)) {
                roomy.add(attempt(arrangement, layoutCandidates.speeds(arrangement), MemoryOptions.NONE));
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

    /** Chooses the pieces and micro-batches for tiles that are to stay as they are. It is empty if they do not fit. */
    Optional<Plan> withTiles(Layout layout) {
        var pricer =
                new LayoutPricer(layout, MemoryOptions.NONE, iteration, arithmeticProfile.batchRows(), machines, costs);
        var arrangement = new Arrangement(layout.strategy(), layout.nodeCount(), layout.replicas(), 0);
        return Optional.of(pricer.at(layout.microBatch()))
                .filter(this::fits)
                .map(plan -> withBestPieces(new Trial(arrangement, new double[0], MemoryOptions.NONE, pricer, plan)));
    }

    boolean fitsAtOnce() {
        return layoutCandidates.all().stream()
                .filter(arrangement -> layoutCandidates.mayFit(arrangement, 2 * arithmeticProfile.stateBytes()))
                .anyMatch(arrangement -> effort < EFFORT_MAX / 2
                        && fits(attempt(arrangement, layoutCandidates.speeds(arrangement), MemoryOptions.NONE)
                                .plan()));
    }

    /** Whether the fastest arrangement did not fit as it was. */
    boolean wasShort() {
        return wasShort;
    }

    /** What the most sparing plan that was tried would need, on all nodes together. */
    long neededBytes() {
        return neededBytes == Long.MAX_VALUE ? 2 * arithmeticProfile.heavyBytes() : neededBytes;
    }

    /** Adds trials that save memory. Spilling to disk is not considered if a plan fits without giving anything up. */
    private void addThrifty(List<Trial> trials) {
        List<MemoryOptions> choices = new ArrayList<>();
        for (boolean repacks : List.of(false, true)) {
            // A small node that may spill keeps its share, where it might do better to hand work to a large one.
            if (!trials.isEmpty() || !layoutCandidates.haveEqualBudgets()) {
                choices.add(new MemoryOptions(true, repacks, false));
            }
            if (trials.isEmpty()) {
                choices.add(new MemoryOptions(true, repacks, true));
            }
        }
        for (Arrangement arrangement : layoutCandidates.all()) {
            if (layoutCandidates.mayFit(arrangement, arithmeticProfile.heavyBytes())
                    && (trials.isEmpty() || effort < EFFORT_MAX / 2)) {
                for (MemoryOptions memoryOptions : choices) {
                    Trial trial = attempt(arrangement, layoutCandidates.speeds(arrangement), memoryOptions);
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
                shares[part] *= fullness > 1 ? Math.pow(0.95, round + 1) * Math.pow(fullness, -1.5) : 1;
            }
            trial = attempt(trial.arrangement(), shares, trial.memoryOptions());
        }
        return Optional.of(trial).filter(last -> fits(last.plan()));
    }

    private boolean hasRoom(Plan plan) {
        return IntStream.range(0, plan.layout().nodeCount()).anyMatch(node -> plan.fullness(node, machines) < 1)
                && plan.estimate().nodes().stream()
                                .mapToLong(NodeLoad::memoryBytes)
                                .sum()
                        < (layoutCandidates.haveEqualBudgets() ? 1 : 2)
                                * layoutCandidates.budgetOf(plan.layout().machines());
    }

    /** Returns the share of its memory budget that a node needs, taking the fullest among the nodes that hold the same tiles in each replica. */
    private double fullness(Trial trial, int part) {
        Layout layout = trial.plan().layout();
        return IntStream.range(0, layout.replicas())
                .mapToDouble(replica -> trial.plan().fullness(layout.peerInReplica(part, replica), machines))
                .max()
                .orElseThrow();
    }

    private List<Trial> fitting(List<Trial> trials) {
        return trials.stream().filter(trial -> fits(trial.plan())).collect(Collectors.toCollection(ArrayList::new));
    }

    private Plan refine(List<Trial> trials) {
        List<Trial> allBusy = trials.stream().filter(LayoutSearch::keepsAllBusy).toList();
        boolean mustUseAll = layoutCandidates.geometry().nodes() > 0 && !allBusy.isEmpty();
        List<Trial> promising = new ArrayList<>(mustUseAll ? allBusy : trials);
        promising.sort(Comparator.comparingDouble(trial -> LayoutPricer.cost(trial.plan())));
        Plan best = null;
        for (Trial trial : promising) {
            // Evening out can at best bring the busiest node down to the mean.
            if (best == null || (effort < EFFORT_MAX && trial.plan().estimate().meanSeconds() < best.seconds())) {
                Plan plan = withBestPieces(withShiftedBorders(balanced(trial, mustUseAll)));
                best = best == null || isBetter(plan, best) ? plan : best;
            }
        }
        return best;
    }

    static boolean isBetter(Plan plan, Plan best) {
        int more = Integer.compare(plan.layout().nodeCount(), best.layout().nodeCount());
        return LayoutPricer.cost(plan) * Math.pow(GAIN_MIN, more) < LayoutPricer.cost(best);
    }

    private boolean fits(Plan plan) {
        return plan.fits(machines);
    }

    private static boolean keepsAllBusy(Trial trial) {
        return trial.plan().layout().nodeCount() >= trial.arrangement().nodes()
                && trial.plan().estimate().nodes().stream().allMatch(node -> node.arithmeticSeconds() > 0);
    }

    /**
     * Evens out the nodes' shares by what they cost. Nodes at the edges of a grid send less, and some have a light
     * matrix too.
     */
    private Trial balanced(Trial first, boolean mustUseAll) {
        if (!wasShort) {
            // Surveying memory is a third of the work, and as a rule only the winner needs it.
            long effortBefore = effort;
            Trial fastest = balanced(first, mustUseAll, LayoutPricer::withoutMemory);
            Plan plan = fastest.pricer().at(fastest.plan().layout().microBatch());
            if (fits(plan)) {
                return new Trial(
                        fastest.arrangement(), fastest.shares(), fastest.memoryOptions(), fastest.pricer(), plan);
            }
            effort = effortBefore;
        }
        return balanced(first, mustUseAll, LayoutPricer::at);
    }

    private Trial balanced(Trial first, boolean mustUseAll, BiFunction<LayoutPricer, Integer, Plan> price) {
        boolean mindsBudgets = wasShort && !layoutCandidates.haveEqualBudgets();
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
                if (mindsBudgets) {
                    ratio = Math.min(ratio, 0.97 / fullness(latest, part));
                }
                shares[part] *= Math.pow(Math.clamp(ratio, 0.5, 1.5), round < 2 ? 1 : 0.5);
            }
            latest = attempt(first.arrangement(), shares, first.memoryOptions(), price);
            if (LayoutPricer.cost(latest.plan()) < LayoutPricer.cost(best.plan())
                    && fits(latest.plan())
                    && (!mustUseAll || keepsAllBusy(latest))) {
                best = latest;
            } else if (latest.pricer().taskCount() > COSTLY_ROUND) {
                break;
            }
        }
        return best;
    }

    /**
     * Tries wider pieces of work. Wide pieces take fewer messages, and narrow ones let the next node of a chain begin
     * sooner.
     */
    private Plan withBestPieces(Trial trial) {
        Plan narrow = withBestMicroBatch(trial);
        Layout layout = narrow.layout();
        // Wider pieces lengthen the round trip, so they can pay only where other work already hides it.
        boolean hidden = narrow.seconds() < GAIN_MIN * narrow.estimate().busiestSeconds();
        if (!hidden || layout.nodeCount() == 1 || !trial.memoryOptions().equals(MemoryOptions.NONE)) {
            return narrow;
        }
        var pricer = new LayoutPricer(
                layout.withPieceWidth(2 * layout.pieceWidth()),
                trial.memoryOptions(),
                iteration,
                arithmeticProfile.batchRows(),
                machines,
                costs);
        Plan wide = withBestMicroBatch(new Trial(
                trial.arrangement(), trial.shares(), trial.memoryOptions(), pricer, pricer.at(layout.microBatch())));
        return wide.seconds() < narrow.seconds() && fits(wide) ? wide : narrow;
    }

    /**
     * Tries several sizes of micro-batch. Small ones shorten the round trip, and large ones make better use of the
     * cache.
     */
    private Plan withBestMicroBatch(Trial trial) {
        Plan best = trial.plan();
        for (int rows : layoutCandidates.geometry().microBatch() > 0 ? List.<Integer>of() : MICRO_BATCHES) {
            if (rows != trial.plan().layout().microBatch()
                    && rows <= microBatchMax(trial.plan().layout())) {
                Plan plan = trial.pricer().at(rows);
                best = LayoutPricer.cost(plan) < LayoutPricer.cost(best) && fits(plan) ? plan : best;
            }
        }
        return withBestGroups(trial, best);
    }

    /** More than 128 rows of integers have paid only where messages are dear. See journal/round-once.md. */
    private static int microBatchMax(Layout layout) {
        return layout.grain().batch() > 1 && layout.wire() != MatrixCodec.Effort.TIGHT ? 128 : Integer.MAX_VALUE;
    }

    /**
     * Tries other groups of rows. A node fills its idle time with the gradients of complete groups, and a batch of only a few groups leaves
     * it too little of such work. Integer products, on the other hand, are so quick that passing over the tile for each group counts.
     */
    private Plan withBestGroups(Trial trial, Plan plan) {
        int usual = plan.layout().groupRowsMax();
        boolean few = arithmeticProfile.batchRows() <= 4 * usual;
        if (!few && plan.layout().grain().batch() == 1) {
            return plan;
        }
        int rows = few ? Math.min(usual, arithmeticProfile.batchRows()) / 2 : 2 * usual;
        Plan other = trial.pricer().at(plan.layout().microBatch(), rows);
        return LayoutPricer.cost(other) < LayoutPricer.cost(plan) && fits(other) ? other : plan;
    }

    /**
     * New shares rearrange the tiles, so they cannot even out a load that belongs to a place in a grid, such as element-wise work
     * where the sums end. Shifting the borders leaves each node in its place.
     */
    private Trial withShiftedBorders(Trial first) {
        Trial best = first;
        for (int round = 0; round < SHIFTING_ROUNDS_MAX && isWorthShifting(best.plan()); round++) {
            Plan before = best.plan();
            List<TileRebalancer.Cost> loads = before.estimate().nodes().stream()
                    .map(node ->
                            new TileRebalancer.Cost(node.busySeconds() - node.networkSeconds(), node.networkSeconds()))
                    .toList();
            Layout layout = TileRebalancer.evenOut(before.layout(), loads);
            LayoutPricer pricer = new LayoutPricer(
                    layout, best.memoryOptions(), iteration, arithmeticProfile.batchRows(), machines, costs);
            Plan plan = pricer.at(layout.microBatch());
            if (!fits(plan) || LayoutPricer.cost(plan) * SHIFTING_GAIN_MIN > LayoutPricer.cost(before)) {
                break;
            }
            best = new Trial(best.arrangement(), best.shares(), best.memoryOptions(), pricer, plan);
            // Stop after one round if rounds are costly, since the first gains the most.
            if (pricer.taskCount() > COSTLY_ROUND) {
                break;
            }
        }
        return best;
    }

    private static boolean isWorthShifting(Plan plan) {
        return plan.layout().replicas() == 1
                && plan.layout().thrift().equals(MemoryPolicy.NONE)
                && plan.estimate().busiestSeconds() > UNEVEN * plan.estimate().meanSeconds();
    }

    private Trial attempt(Arrangement arrangement, double[] shares, MemoryOptions memoryOptions) {
        return attempt(arrangement, shares, memoryOptions, LayoutPricer::at);
    }

    private Trial attempt(
            Arrangement arrangement,
            double[] shares,
            MemoryOptions memoryOptions,
            BiFunction<LayoutPricer, Integer, Plan> price) {
        Layout layout = layoutCandidates.layout(arrangement, shares, costs.wireEffort());
        LayoutPricer pricer =
                new LayoutPricer(layout, memoryOptions, iteration, arithmeticProfile.batchRows(), machines, costs);
        effort += pricer.taskCount() * (memoryOptions.thrifty() ? THRIFTY_EFFORT : 1L);
        return new Trial(arrangement, shares, memoryOptions, pricer, price.apply(pricer, layout.microBatch()));
    }
}
