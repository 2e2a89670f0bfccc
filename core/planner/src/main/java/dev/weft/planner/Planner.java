package dev.weft.planner;

import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.language.Shape;
import dev.weft.language.Step;
import dev.weft.planner.cost.NodeLoad;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.frame.Frames;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LayoutSkeleton;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.MemoryPolicy;
import java.util.List;
import java.util.Optional;

/** Lays a program out over machines. It is a pure function, and nothing it decides changes a bit of the result. */
public final class Planner {
    /** A state or a batch of this size is still planned for, to find out how much memory it lacks. */
    private static final long ALWAYS_PLANNED_BYTES = 256L << 30;

    /** A matrix that is neither state nor a part of the batch may always have this size, and be planned for. */
    private static final long QUICKLY_PLANNED_BYTES = 4L << 30;

    /** How much of the mean node's time in its links is won back if turns can follow the nodes' speeds. */
    private static final double LINKS_SAVED_BY_TURNS = 0.4;

    private Planner() {}

    /**
     * Chooses the best layout.
     *
     * @param machines all that may be used; {@link Geometry#nodes} or the model's size says how many are
     * @throws ModelTooLargeException if no layout fits in their memory
     */
    public static Plan plan(Program program, Geometry geometry, List<Machine> machines, LinkCosts costs) {
        return plan(program, steadyIteration(program), geometry, machines, costs);
    }

    /** Chooses the best layout, for a caller that has the program's {@link #steadyIteration} already. */
    public static Plan plan(
            Program program, Frame iteration, Geometry geometry, List<Machine> machines, LinkCosts costs) {
        LayoutCandidates candidates = arrangements(program, geometry, machines, Optional.empty());
        // Where links are cheap, the nodes that such grids leave over cost more than their fewer messages save.
        Optional<Plan> linedUp = candidates
                .linedUp(costs.wireEffort())
                .filter(_ -> costs.areDear())
                .flatMap(layout -> new LayoutSearch(
                                arrangements(program, geometry, Machine.levelled(machines), Optional.empty()),
                                iteration,
                                costs)
                        .withTiles(layout));
        Plan evened = search(candidates, iteration, costs);
        return linedUp.filter(plan -> LayoutPricer.cost(plan) < linedUpAllowance(evened) * LayoutPricer.cost(evened))
                .map(plan -> price(program, plan.layout(), machines, costs))
                .orElse(evened);
    }

    /**
     * How much dearer than another plan one whose grids line up may look. Prices leave out that speeds keep changing, most of all those of the
     * links, and only such grids can follow that with their turns.
     */
    private static double linedUpAllowance(Plan other) {
        double links = other.estimate().nodes().stream()
                .mapToDouble(NodeLoad::networkSeconds)
                .average()
                .orElseThrow();
        return 1 + LINKS_SAVED_BY_TURNS * links / other.seconds();
    }

    /**
     * Checks that the model fits. That is much quicker than planning, since the first layout that fits will do.
     *
     * @throws ModelTooLargeException if {@link #plan} would
     */
    public static void requireFit(Program program, Geometry geometry, List<Machine> machines, LinkCosts costs) {
        LayoutCandidates layoutCandidates = arrangements(program, geometry, machines, Optional.empty());
        Frame iteration = steadyIteration(program);
        if (!new LayoutSearch(layoutCandidates, iteration, costs).fitsAtOnce()) {
            search(layoutCandidates, iteration, costs);
        }
    }

    /**
     * Chooses the best layout that also holds the iterations before the typical one, which may need far more memory.
     *
     * @param firstIteration the first that is yet to be computed
     */
    public static Plan planFrom(
            long firstIteration, Program program, Geometry geometry, List<Machine> machines, LinkCosts costs) {
        Plan plan = plan(program, geometry, machines, costs);
        EarlyIterations early = new EarlyIterations(program, firstIteration);
        if (geometry.nodes() == 0 && early.shortageOn(plan.layout(), machines).isPresent()) {
            plan = plan(program, geometry.withNodes(machines.size()), machines, costs);
        }
        Optional<ModelTooLargeException> shortage = early.shortageOn(plan.layout(), machines);
        if (shortage.isPresent()) {
            throw shortage.get();
        }
        return plan;
    }

    /** Checks that the model fits from an iteration on, as {@link #planFrom} does. As a rule that is much quicker. */
    public static void requireFitFrom(
            long firstIteration, Program program, Geometry geometry, List<Machine> machines, LinkCosts costs) {
        if (new EarlyIterations(program, firstIteration).mayNeedMore(machines)) {
            planFrom(firstIteration, program, geometry, machines, costs);
        } else {
            requireFit(program, geometry, machines, costs);
        }
    }

    /**
     * Evens out a layout that is running. Its nodes keep their places, because a node's measured speed includes
     * whatever the cost model misjudges about its place.
     *
     * @param machines the same as before, with the speeds that they have shown
     */
    public static Plan rebalance(
            Program program,
            Geometry geometry,
            List<Machine> machines,
            LinkCosts costs,
            LayoutSkeleton layoutSkeleton) {
        return search(
                arrangements(program, geometry, machines, Optional.of(layoutSkeleton)),
                steadyIteration(program),
                costs);
    }

    /** What a layout would cost that gives up nothing for the sake of memory. */
    public static Plan price(Program program, Layout layout, List<Machine> machines, LinkCosts costs) {
        int batchRows = ArithmeticProfile.of(program).batchRows();
        return new LayoutPricer(
                        layout, LayoutPricer.MemoryOptions.NONE, steadyIteration(program), batchRows, machines, costs)
                .at(layout.microBatch());
    }

    private static Plan search(LayoutCandidates layoutCandidates, Frame iteration, LinkCosts costs) {
        LayoutSearch search = new LayoutSearch(layoutCandidates, iteration, costs);
        Optional<Plan> withAll = search.best();
        // Nodes with little memory may be more of a burden than a help.
        Optional<Plan> withFewer = layoutCandidates
                .withoutSmallBudgets()
                .filter(_ -> search.wasShort())
                .filter(fewer -> withAll.isEmpty()
                        || fewer.geometry().nodes() <= fewer.fastestFirst().size())
                .flatMap(fewer -> new LayoutSearch(fewer, iteration, costs).best())
                .filter(plan -> withAll.isEmpty() || isBetter(plan, withAll.get()));
        long offered = layoutCandidates.budgetOf(layoutCandidates.fastestFirst());
        return withFewer
                .or(() -> withAll)
                .orElseThrow(() -> new ModelTooLargeException(
                        layoutCandidates.workload().stateBytes(),
                        Math.max(search.neededBytes(), offered + offered / 10),
                        layoutCandidates.machines().size(),
                        offered));
    }

    private static boolean isBetter(Plan withFewer, Plan withAll) {
        boolean savesTheDisk =
                withAll.estimate().spills() && withFewer.layout().thrift().equals(MemoryPolicy.NONE);
        return savesTheDisk || LayoutSearch.isBetter(withFewer, withAll);
    }

    private static LayoutCandidates arrangements(
            Program program, Geometry geometry, List<Machine> machines, Optional<LayoutSkeleton> previous) {
        refuseAbsurdSizes(program, machines);
        return LayoutCandidates.of(ArithmeticProfile.of(program), geometry, machines, previous);
    }

    /**
     * The frames of a run. If the layout limits the rows under way, those rows must pass through a whole iteration, so
     * then no iteration is cut.
     */
    public static Frames frames(Program program, long firstIteration, Layout layout) {
        return layout.thrift().window() > 0
                ? Frames.oneIterationEach(program, firstIteration)
                : Frames.from(program, firstIteration);
    }

    /**
     * Refuses a matrix that could never fit. Its bytes can overflow a long, and its tasks would fill the heap before it
     * was found not to fit.
     */
    private static void refuseAbsurdSizes(Program program, List<Machine> machines) {
        long offered = machines.stream().mapToLong(Machine::memoryBytes).sum();
        long anyMax = Math.max(offered, ALWAYS_PLANNED_BYTES) / Float.BYTES;
        for (long iteration : List.of(0L, program.steadyFrom())) {
            Step step = program.step(iteration);
            long largestState = step.state().values().stream()
                    .mapToLong(id -> step.operators().get(id).shape().whole().elements())
                    .max()
                    .orElse(0);
            // A state that is too large is found out without a schedule, and a batch can pass through a window.
            long unbatchedMax = Math.min(
                    anyMax, Math.max(largestState, Math.max(2 * offered, QUICKLY_PLANNED_BYTES) / Float.BYTES));
            for (Operator operator : step.operators()) {
                Shape shape = operator.shape();
                if (shape.whole().elements() > (shape.batched() ? anyMax : unbatchedMax)) {
                    throw new ModelTooLargeException(shape, machines.size(), offered);
                }
            }
        }
    }

    /** One typical iteration, cut off from its neighbours. */
    public static Frame steadyIteration(Program program) {
        return Frames.oneIterationEach(program, program.steadyFrom()).next();
    }
}
