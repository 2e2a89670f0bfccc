package dev.weft.training.job.layout;

import dev.weft.language.Program;
import dev.weft.planner.ModelTooLargeException;
import dev.weft.planner.Plan;
import dev.weft.planner.Planner;
import dev.weft.planner.cost.NodeLoad;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LayoutSkeleton;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.MemoryPolicy;
import dev.weft.planner.layout.Tile;
import dev.weft.planner.layout.TileRebalancer;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.PlanningWatchdog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Decides whether the nodes of a running attempt should trade work because their speeds have changed, and proposes a new layout if the time
 * that it saves exceeds the cost of moving the tiles.
 */
public final class Balancer {
    private static final long GAP_MILLIS = 6_000;
    private static final double GAIN_MIN = 1.04;

    /**
     * If the busiest node still takes this many times the mean after borders have been shifted, the planner searches afresh, and may then give
     * nodes other matrices.
     */
    private static final double UNEVEN = 1.2;

    /** Speeds drift, so shares are not expected to suit for longer than this. */
    private static final double HORIZON_SECONDS = 25;

    /** About how long the nodes take to derive their schedules from a new layout. */
    private static final double PLANNING_SECONDS = 0.2;

    /** During a move a node holds both its old and its new tiles, so it needs this many times its usual memory. */
    private static final double ROOM_TO_MOVE = 1.1;

    /** Without that room tiles are spilled on their way, which makes a move so many times as costly. */
    private static final double COST_WITHOUT_ROOM = 4;

    /** Each promise that was not kept raises the gain that the next must show by this much, and each review without a shift lowers it. */
    private static final double DISTRUST_STEP = 0.04;

    private static final double DISTRUST_KEPT = 0.9;

    /** A better layout, and what it costs to change to it between two iterations. */
    public record Proposal(NodeAssignment assignment, double costSeconds, String reason) {}

    private final Program program;
    private final Geometry geometry;

    private long dueAt = Long.MIN_VALUE;
    private double distrust;
    /** The slowest node's time if the last proposal gives half of what it promised. */
    private double owedSeconds = Double.POSITIVE_INFINITY;
    /** How uneven the last search left the nodes. Where tiles are only a few blocks wide, another would do no better. */
    private double unevenAtBest = 1;

    public Balancer(Program program, Geometry geometry) {
        this.program = program;
        this.geometry = geometry;
    }

    public boolean isDue(long now) {
        return now >= dueAt;
    }

    /**
     * Returns the layout that saves most over the next few iterations, if any saves more than it costs.
     *
     * @param machines the machines of the present assignment, at the speeds that are expected of them
     * @param bytesFree how much memory each node could use, in the order of the layout's nodes
     */
    public Optional<Proposal> propose(
            NodeAssignment present, List<Machine> machines, List<Long> bytesFree, double secondsLeft, long now) {
        dueAt = now + GAP_MILLIS;
        List<TileRebalancer.Cost> costs = costs(present, machines);
        double slowest =
                costs.stream().mapToDouble(TileRebalancer.Cost::seconds).max().orElseThrow();
        double mean = costs.stream()
                .mapToDouble(TileRebalancer.Cost::seconds)
                .average()
                .orElseThrow();
        distrust = slowest > owedSeconds ? distrust + DISTRUST_STEP : distrust * DISTRUST_KEPT;
        owedSeconds = Double.POSITIVE_INFINITY;
        double gainMin = GAIN_MIN + distrust;
        if (slowest < gainMin * mean) {
            return Optional.empty();
        }
        double iterations = Math.min(secondsLeft, Math.max(HORIZON_SECONDS, 3 * slowest)) / slowest;
        Optional<Proposal> best = watched(() -> candidates(present, machines, costs, slowest / mean)).stream()
                .filter(plan -> plan.estimate().busiestSeconds() * gainMin < slowest)
                .filter(plan -> present.canMoveTo(plan) && fits(present, plan, bytesFree, 1))
                .map(plan -> proposal(present, present.with(plan, machines), bytesFree, slowest))
                .filter(proposal -> total(proposal, iterations) < slowest * iterations)
                // What slows a node often passes within a minute, and a job that has room must not give that up for it.
                .filter(proposal -> hasRoomToMove(present, proposal.assignment().plan(), bytesFree)
                        || !hasRoomToMove(present, present.plan(), bytesFree))
                .min(Comparator.comparingDouble(proposal -> total(proposal, iterations)));
        best.ifPresent(proposal ->
                owedSeconds = (slowest + proposal.assignment().plan().estimate().busiestSeconds()) / 2);
        return best;
    }

    /** Runs the planner under its time limit. If that fails, the job simply keeps its present layout. */
    private static List<Plan> watched(Supplier<List<Plan>> planning) {
        try {
            return PlanningWatchdog.once(PlanningWatchdog.STATEMENT_TIME_MAX, _ -> {}, planning);
        } catch (ModelException _) {
            return List.of();
        }
    }

    private List<Plan> candidates(
            NodeAssignment present, List<Machine> machines, List<TileRebalancer.Cost> costs, double uneven) {
        Layout layout = present.plan().layout();
        List<Plan> plans = new ArrayList<>();
        if (isAmple(layout)) {
            plans.add(Planner.price(program, TileRebalancer.evenOut(layout, costs), machines, present.costs()));
            if (unevenness(plans.getLast()) > GAIN_MIN) {
                NodeAssignment first = present.with(plans.getLast(), machines);
                Layout again = TileRebalancer.evenOut(first.plan().layout(), costs(first, machines));
                plans.add(Planner.price(program, again, machines, present.costs()));
            }
        }
        double left = plans.stream()
                .filter(plan -> plan.fits(machines))
                .mapToDouble(Balancer::unevenness)
                .min()
                .orElse(uneven);
        if (left > Math.max(UNEVEN, GAIN_MIN * unevenAtBest)) {
            try {
                var layoutSkeleton = new LayoutSkeleton(layout.strategy(), layout.replicas(), layout.machines());
                plans.add(Planner.rebalance(program, geometry, machines, present.costs(), layoutSkeleton));
                unevenAtBest = Math.min(left, unevenness(plans.getLast()));
            } catch (ModelTooLargeException _) {
                // The shares that would suit these speeds do not fit.
            }
        }
        return plans;
    }

    private static boolean isAmple(Layout layout) {
        return layout.thrift().equals(MemoryPolicy.NONE);
    }

    private static double unevenness(Plan plan) {
        return plan.estimate().busiestSeconds() / plan.estimate().meanSeconds();
    }

    /** Returns what each node's tiles cost it. Nodes that hold the same tiles in different replicas all count as the slowest of them. */
    private static List<TileRebalancer.Cost> costs(NodeAssignment assignment, List<Machine> machines) {
        Layout layout = assignment.plan().layout();
        return IntStream.range(0, layout.nodeCount())
                .mapToObj(place -> IntStream.range(0, layout.replicas())
                        .mapToObj(replica -> cost(assignment, machines, layout.peerInReplica(place, replica)))
                        .max(Comparator.comparingDouble(TileRebalancer.Cost::seconds))
                        .orElseThrow())
                .toList();
    }

    private static TileRebalancer.Cost cost(NodeAssignment assignment, List<Machine> machines, int place) {
        NodeLoad load = assignment.plan().estimate().nodes().get(place);
        double slowdown = assignment.machine(place).flops()
                / machines.get(assignment.plan().layout().machines().get(place)).flops();
        return new TileRebalancer.Cost(slowdown * load.computeSeconds(), slowdown * load.networkSeconds());
    }

    private static boolean fits(NodeAssignment present, Plan plan, List<Long> bytesFree, double room) {
        return IntStream.range(0, bytesFree.size())
                .allMatch(place -> room * plan.estimate().nodes().get(place).memoryBytes()
                        <= Math.min(bytesFree.get(place), present.machine(place).memoryBytes()));
    }

    private static boolean hasRoomToMove(NodeAssignment present, Plan plan, List<Long> bytesFree) {
        return isAmple(plan.layout()) && fits(present, plan, bytesFree, ROOM_TO_MOVE);
    }

    private static Proposal proposal(
            NodeAssignment present, NodeAssignment next, List<Long> bytesFree, double slowest) {
        Layout before = present.plan().layout();
        boolean hasRoom =
                hasRoomToMove(present, present.plan(), bytesFree) && hasRoomToMove(present, next.plan(), bytesFree);
        double cost = PLANNING_SECONDS + (hasRoom ? 1 : COST_WITHOUT_ROOM) * moveSeconds(before, next);
        String reason = "the slowest node needs %.2f s an iteration, and new shares promise %.2f s at a cost of %.2f s"
                .formatted(slowest, next.plan().estimate().busiestSeconds(), cost);
        return new Proposal(next, cost, reason);
    }

    private static double total(Proposal proposal, double iterations) {
        return proposal.costSeconds
                + iterations * proposal.assignment.plan().estimate().busiestSeconds();
    }

    /** Returns the time of the node that takes longest to send and receive the weights and optimizer state that change hands. */
    private static double moveSeconds(Layout before, NodeAssignment next) {
        Layout after = next.plan().layout();
        double[] bytes = new double[after.nodeCount()];
        double weightBytes = 0;
        for (int home = 0; home < after.homes().size(); home++) {
            for (Tile old : before.homes().get(home).tiles()) {
                weightBytes += old.rect().bytes();
                for (Tile tile : after.homes().get(home).tiles()) {
                    if (tile.node() != old.node() && tile.rect().overlaps(old.rect())) {
                        bytes[tile.node()] += tile.rect().intersect(old.rect()).bytes();
                        bytes[old.node()] += tile.rect().intersect(old.rect()).bytes();
                    }
                }
            }
        }
        double flopsPerByte = next.costs().flopsPerByte() / 2 * next.stateBytes() / Math.max(1, weightBytes);
        return IntStream.range(0, bytes.length)
                .mapToDouble(place ->
                        bytes[place] * flopsPerByte / next.machine(place).totalFlops())
                .max()
                .orElseThrow();
    }
}
