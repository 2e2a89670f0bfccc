package dev.weft.training.job.layout;

import static java.util.stream.Collectors.toCollection;

import dev.weft.language.Program;
import dev.weft.planner.ModelTooLargeException;
import dev.weft.planner.Plan;
import dev.weft.planner.Planner;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LayoutSkeleton;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.MemoryPolicy;
import dev.weft.planner.layout.TileRebalancer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Fits a layout to other machines, so that as many tiles as possible stay on the node that has them. It is pure. */
public record Reseating(Program program, Geometry geometry, List<Machine> machines, LinkCosts costs) {
    /** Stands in {@link Layout#machines} for one that is gone. */
    static final int VACANT = -1;

    /** How much slower than the best a layout may be, for the sake of keeping tiles. */
    private static final double TOLERANCE = 1.03;

    private static final double SPARE_SHARE = 0.1;

    /**
     * Lays out a new attempt. Spares take the vacant places, and the neighbours share those that are left.
     *
     * @param fresh the best plan if nothing is kept, which takes longest to find
     */
    Optional<Plan> afterLoss(Layout last, Supplier<Optional<Plan>> fresh) {
        // Nodes that were relieved of their tiles are spares again.
        Layout before = last.linedUp() ? TileRebalancer.withoutIdle(last) : last;
        List<Integer> spares = sparesOf(before);
        List<Integer> line = new ArrayList<>(before.machines());
        line.replaceAll(machine -> machine == VACANT && !spares.isEmpty() ? spares.removeFirst() : machine);

        Optional<Plan> kept = keeping(before.withMachines(line));
        // Grids that line up leave a few nodes over as it is.
        boolean wantsNoMore = spares.isEmpty()
                || (before.linedUp() && spares.size() < SPARE_SHARE * line.size())
                || line.size() == geometry.nodes();
        if (kept.isPresent()
                && wantsNoMore
                && (!line.contains(VACANT) || losesOnlyTheirShare(kept.get(), before, line))) {
            return kept;
        }
        line.removeIf(machine -> machine == VACANT);
        return fresh.get()
                .map(best -> kept.filter(plan -> rivals(plan, best))
                        .or(() -> inLine(best, line).filter(plan -> rivals(plan, best)))
                        .orElse(best))
                .or(() -> kept);
    }

    /** Hands the tiles of some places to the fastest spares, which join a running layout. There must be enough of those. */
    public Optional<Plan> relieved(Layout present, List<Integer> slow) {
        List<Integer> spares = sparesOf(present);
        Layout layout = present;
        for (int place : slow) {
            layout = TileRebalancer.handedOver(layout, place, spares.removeFirst());
        }
        return Optional.of(price(layout)).filter(plan -> isPlain(present) && plan.fits(machines));
    }

    /** The machines that a layout leaves over, the fastest first. */
    public List<Integer> sparesOf(Layout layout) {
        return IntStream.range(0, machines.size())
                .boxed()
                .filter(machine -> !layout.machines().contains(machine))
                .sorted(Comparator.comparingDouble(
                        machine -> -machines.get(machine).totalFlops()))
                .collect(toCollection(ArrayList::new));
    }

    /** Adds machines to a running layout, until it has as many as a fresh plan. The others keep their places. */
    Optional<Plan> enlarged(Plan present, Plan fresh) {
        List<Integer> line = present.layout().machines();
        List<Integer> newcomers = newcomers(fresh, line);
        if (fresh.layout().linedUp()) {
            // Such grids follow the same line as ragged ones, so most tiles stay within their layer. The newcomers come
            // last, as the thin layers do.
            List<Integer> order =
                    Stream.concat(line.stream(), newcomers.stream()).toList();
            return Optional.of(price(fresh.layout().withMachines(order))).filter(plan -> plan.fits(machines));
        }
        Optional<Plan> kept = newcomers.size() == 1 && isPlain(present.layout())
                ? evened(TileRebalancer.withTwin(present.layout(), busiest(present), newcomers.getFirst()))
                : Optional.empty();
        return kept.filter(plan -> rivals(plan, fresh)).isPresent()
                ? kept
                : Stream.concat(kept.stream(), inLine(fresh, line).stream())
                        .min(Comparator.comparingDouble(Plan::seconds));
    }

    private Optional<Plan> keeping(Layout layout) {
        List<Integer> left =
                layout.machines().stream().filter(machine -> machine != VACANT).toList();
        if (left.size() < layout.nodeCount() && layout.replicas() > 1) {
            return Optional.empty();
        }
        if (!layout.thrift().equals(MemoryPolicy.NONE)) {
            // Only a search finds what to give up for the sake of memory.
            return searchLike(layout, left);
        }
        if (left.size() == layout.nodeCount()) {
            return Optional.of(price(layout)).filter(plan -> plan.fits(machines));
        }
        Layout shared = layout;
        while (shared.machines().contains(VACANT)) {
            shared = TileRebalancer.without(shared, shared.machines().indexOf(VACANT));
        }
        return evened(shared).or(() -> searchLike(layout, left));
    }

    /** Whether a plan is slower than the layout that it came from by no more than the work of the vacant places. */
    private boolean losesOnlyTheirShare(Plan plan, Layout before, List<Integer> line) {
        Plan whole = price(before.withMachines(
                line.stream().map(machine -> machine == VACANT ? 0 : machine).toList()));
        return plan.seconds() * plan.layout().nodeCount() <= TOLERANCE * whole.seconds() * line.size();
    }

    /** Prices leave out what turns gain, so grids that line up look dearer than they are, and the planner has allowed for that. */
    private boolean rivals(Plan plan, Plan best) {
        return !best.layout().linedUp()
                && plan.seconds() <= TOLERANCE * best.seconds()
                && plan.layout().nodeCount() >= best.layout().nodeCount();
    }

    /** A plan of the same kind and size as another, in which the machines of a line keep their order. */
    private Optional<Plan> inLine(Plan model, List<Integer> line) {
        List<Integer> order = Stream.concat(line.stream(), newcomers(model, line).stream())
                .limit(model.layout().nodeCount())
                .toList();
        return searchLike(model.layout(), order);
    }

    private Optional<Plan> searchLike(Layout model, List<Integer> order) {
        try {
            var skeleton = new LayoutSkeleton(model.strategy(), model.replicas(), order);
            return Optional.of(Planner.rebalance(program, geometry, machines, costs, skeleton));
        } catch (ModelTooLargeException _) {
            return Optional.empty();
        }
    }

    private static List<Integer> newcomers(Plan fresh, List<Integer> line) {
        return fresh.layout().machines().stream()
                .filter(machine -> !line.contains(machine))
                .limit(Math.max(0, fresh.layout().nodeCount() - line.size()))
                .toList();
    }

    private Optional<Plan> evened(Layout layout) {
        return Stream.iterate(price(layout), plan -> price(TileRebalancer.evenOut(plan.layout(), costsOf(plan))))
                .limit(3)
                .filter(plan -> plan.fits(machines))
                .min(Comparator.comparingDouble(Plan::seconds));
    }

    private static List<TileRebalancer.Cost> costsOf(Plan plan) {
        return plan.estimate().nodes().stream()
                .map(load -> new TileRebalancer.Cost(load.computeSeconds(), load.networkSeconds()))
                .toList();
    }

    private static int busiest(Plan plan) {
        return IntStream.range(0, plan.layout().nodeCount())
                .boxed()
                .max(Comparator.comparingDouble(
                        place -> plan.estimate().nodes().get(place).busySeconds()))
                .orElseThrow();
    }

    private static boolean isPlain(Layout layout) {
        return layout.replicas() == 1 && layout.thrift().equals(MemoryPolicy.NONE);
    }

    private Plan price(Layout layout) {
        return Planner.price(program, layout, machines, costs);
    }
}
