package dev.weft.training.job.layout;

import dev.weft.language.Program;
import dev.weft.planner.ModelTooLargeException;
import dev.weft.planner.Plan;
import dev.weft.planner.Planner;
import dev.weft.planner.cost.NodeLoad;
import dev.weft.planner.layout.ArithmeticProfile;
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
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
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

    /** The least share of the busiest node's time that a move of tiles must have saved in hindsight. */
    private static final double SHIFT_GAIN_MIN = 0.03;

    /** The same for giving a node's tiles to another. Those that are free were slowest at the start, and smaller gains proved to be losses. */
    private static final double RELIEF_GAIN_MIN = 0.15;

    /** In hindsight, a move must have saved so many times what it costs. So a great gain is taken soon, and a small one once it has lasted. */
    private static final double REPAID = 3;

    /** A node that was relieved for its slowness relieves no other for this long. */
    private static final long PARKED_MILLIS = 600_000;

    /** The same for shifting borders that line up, and for leaving a node out. Both give up far more. */
    private static final double DRASTIC_GAIN_MIN = 0.3;

    /** A whole tile passes through the slow node's links, which takes so many times as long as its processor time. */
    private static final double EXCHANGE_COST = 2;

    /** A shift of borders in a crowd costs at least this share of an iteration. */
    private static final double SHIFT_ITERATIONS = 0.5;

    /** With fewer nodes it is seldom another one that is slowest each time, and a move is cheap. */
    private static final int CROWD = 32;

    /** A better layout, and what it costs to change to it between two iterations. */
    public record Proposal(NodeAssignment assignment, double costSeconds, String reason) {}

    private final Program program;
    private final Geometry geometry;
    private final boolean takesTurns;

    private long dueAt = Long.MIN_VALUE;
    private long movedAt = Long.MIN_VALUE;
    private double distrust;
    /** When each place's node was relieved for its slowness. */
    private final Map<Integer, Long> parkedAt = new HashMap<>();
    /** The slowest node's time if the last proposal gives half of what it promised. */
    private double owedSeconds = Double.POSITIVE_INFINITY;
    /** How uneven the last search left the nodes. Where tiles are only a few blocks wide, another would do no better. */
    private double unevenAtBest = 1;

    public Balancer(Program program, Geometry geometry) {
        this.program = program;
        this.geometry = geometry;
        this.takesTurns = ArithmeticProfile.of(program).takesTurns();
    }

    public boolean isDue(long now) {
        return now >= dueAt;
    }

    /** Whether changes wait for {@link Hindsight}. In 8 bits, dear links are a large part of a node's time, and their speed does not last. */
    boolean needsHindsight(NodeAssignment present) {
        return takesTurns
                && present.workers().size() >= CROWD
                && present.costs().areDear();
    }

    /** Whether leaving some places' nodes out would have paid lately. */
    boolean wouldHavePaid(Hindsight hindsight, IntPredicate leftOut) {
        return hindsight.spans().stream()
                .limit(1)
                .anyMatch(span -> span.gain(place -> leftOut.test(place) ? 0 : 1) >= DRASTIC_GAIN_MIN);
    }

    /** Works like the other {@code propose}, but in a crowd of nodes that take turns it heeds only slowness that has lasted. */
    public Optional<Proposal> propose(
            NodeAssignment present,
            List<Machine> machines,
            List<Long> bytesFree,
            Supplier<Hindsight> past,
            double secondsLeft,
            long now) {
        if (!needsHindsight(present)) {
            return propose(present, machines, bytesFree, secondsLeft, now);
        }
        dueAt = now + GAP_MILLIS;
        parkedAt.values().removeIf(since -> now - since > PARKED_MILLIS);
        List<Hindsight> spans = sinceLastMove(past.get(), now);
        Optional<Proposal> proposal = exchange(present, Machine.levelled(machines), bytesFree, spans, secondsLeft, now)
                .or(() -> evenedOut(present, bytesFree, spans, secondsLeft, now));
        movedAt = proposal.isPresent() ? now : movedAt;
        return proposal;
    }

    /**
     * Lets spares take the tiles of nodes that stay slow, if that would have paid. All borders stay. A node cannot leave an attempt, so the slow
     * ones keep their places, with nothing to do.
     *
     * @param spares their speeds as shares of the usual one, the fastest first
     * @param seating gives each of some places' tiles to a spare, if it can
     */
    public Optional<NodeAssignment> relieve(
            NodeAssignment present,
            Supplier<Hindsight> past,
            List<Double> spares,
            Function<List<Integer>, Optional<NodeAssignment>> seating,
            double secondsLeft,
            long now) {
        if (spares.isEmpty()
                || !needsHindsight(present)
                || !present.plan().layout().linedUp()) {
            return Optional.empty();
        }
        List<Integer> slow = worthRelieving(present, sinceLastMove(past.get(), now), _ -> true, spares, secondsLeft);
        Optional<NodeAssignment> next = slow.isEmpty() ? Optional.empty() : seating.apply(slow);
        if (next.isPresent()) {
            slow.forEach(place -> parkedAt.put(place, now));
            movedAt = now;
        }
        return next;
    }

    /** The last move may be granted and not yet made, and what came before it says nothing of the present shares. */
    private List<Hindsight> sinceLastMove(Hindsight past, long now) {
        return past.spans().stream()
                .filter(span -> now - 1e3 * span.seconds() >= movedAt)
                .toList();
    }

    private static boolean repays(double gain, Hindsight span, double secondsLeft, double costSeconds) {
        return gain * Math.min(secondsLeft, span.seconds() / REPAID) >= costSeconds;
    }

    /** The busiest places, of those that may be relieved, as far as that would have repaid moving their tiles. The relievers' speeds are shares of the usual one. */
    private static List<Integer> worthRelieving(
            NodeAssignment present,
            List<Hindsight> spans,
            IntPredicate eligible,
            List<Double> relievers,
            double secondsLeft) {
        for (Hindsight span : spans) {
            List<Integer> slow = new ArrayList<>();
            double gain = 0;
            Hindsight rest = span;
            for (int place : span.busiestFirst().stream()
                    .filter(eligible::test)
                    .limit(relievers.size())
                    .toList()) {
                double factor = span.usualOver(place) / relievers.get(slow.size());
                IntToDoubleFunction relief = other -> other == place ? factor : 1;
                double more = rest.gain(relief);
                if (more < SHIFT_GAIN_MIN) {
                    break;
                }
                gain += (1 - gain) * more;
                rest = rest.times(relief);
                slow.add(place);
            }
            if (gain >= RELIEF_GAIN_MIN && repays(gain, span, secondsLeft, handOverSeconds(present, slow.getFirst()))) {
                return slow;
            }
        }
        return List.of();
    }

    private static double handOverSeconds(NodeAssignment present, int place) {
        double flops = present.costs().flopsPerByte() / 2 * present.stateBytesPerNode();
        return PLANNING_SECONDS + EXCHANGE_COST * flops / present.machine(place).totalFlops();
    }

    /**
     * Has the nodes that were busiest exchange places with those that have long had no tiles, or else with the quickest of those that hold only a
     * thin layer. All borders stay.
     */
    private Optional<Proposal> exchange(
            NodeAssignment present,
            List<Machine> machines,
            List<Long> bytesFree,
            List<Hindsight> spans,
            double secondsLeft,
            long now) {
        Layout layout = present.plan().layout();
        if (!layout.linedUp() || spans.isEmpty()) {
            return Optional.empty();
        }
        parkedAt.values().removeIf(since -> now - since > PARKED_MILLIS);
        List<NodeLoad> loads = present.plan().estimate().nodes();
        IntToDoubleFunction speed =
                place -> machines.get(layout.machines().get(place)).flops();
        double usualFlops =
                loads.stream().mapToDouble(NodeLoad::flops).average().orElseThrow();
        double usualSpeed =
                IntStream.range(0, loads.size()).mapToDouble(speed).sorted().toArray()[loads.size() / 2];
        IntPredicate light = place -> loads.get(place).flops() < usualFlops / 2;
        List<Integer> rested = spans.getLast().busiestFirst().reversed().stream()
                .filter(place -> !parkedAt.containsKey(place))
                .toList();
        List<Integer> idle =
                rested.stream().filter(place -> !layout.hasTiles(place)).toList();
        List<Integer> relievers = idle.isEmpty()
                ? rested.stream()
                        .filter(place -> light.test(place) && speed.applyAsDouble(place) >= usualSpeed)
                        .toList()
                : idle;
        List<Double> usual = Collections.nCopies(relievers.size(), 1.0);
        List<Integer> slow = idle.isEmpty()
                ? worthRelieving(present, spans.subList(0, 1), light.negate(), usual, secondsLeft)
                : worthRelieving(present, spans, layout::hasTiles, usual, secondsLeft);
        if (slow.isEmpty()) {
            return Optional.empty();
        }
        Layout exchanged = layout;
        for (int index = 0; index < slow.size(); index++) {
            exchanged = TileRebalancer.exchanged(exchanged, slow.get(index), relievers.get(index));
        }
        Plan plan = Planner.price(program, exchanged, machines, present.costs());
        if (!hasRoomToMove(present, plan, bytesFree)) {
            return Optional.empty();
        }
        slow.forEach(place -> parkedAt.put(place, now));
        return Optional.of(new Proposal(
                present.with(plan, machines),
                handOverSeconds(present, slow.getFirst()),
                "nodes that stay slow change places with those that have least to do"));
    }

    /** New borders for the speeds that have lasted, over the span in which those would have saved most. */
    private Optional<Proposal> evenedOut(
            NodeAssignment present, List<Long> bytesFree, List<Hindsight> spans, double secondsLeft, long now) {
        double gainMin = present.plan().layout().linedUp() ? DRASTIC_GAIN_MIN : SHIFT_GAIN_MIN;
        // Planning is dear, so it waits until evening out would have repaid the cheapest of shifts.
        double costMin = SHIFT_ITERATIONS * present.plan().seconds();
        Optional<Hindsight> best = spans.stream()
                .filter(span ->
                        span.gainOfEvening() >= gainMin && repays(span.gainOfEvening(), span, secondsLeft, costMin))
                .max(Comparator.comparingDouble(span -> span.gainOfEvening() * span.seconds()));
        return best.flatMap(span -> {
            List<Machine> lasting = machinesThatTake(present, span.lasting());
            List<TileRebalancer.Cost> before = costs(present, lasting);
            return propose(present, lasting, bytesFree, span.seconds(), secondsLeft, now)
                    .filter(proposal -> {
                        List<NodeLoad> after =
                                proposal.assignment.plan().estimate().nodes();
                        double gain = span.gain(place -> after.get(place).busySeconds()
                                / before.get(place).seconds());
                        return gain >= gainMin && repays(gain, span, secondsLeft, proposal.costSeconds);
                    });
        });
    }

    /** An assignment's machines, at the speeds at which its places take these times. */
    private static List<Machine> machinesThatTake(NodeAssignment present, double[] seconds) {
        List<Machine> machines = new ArrayList<>(present.machines());
        for (int place = 0; place < seconds.length; place++) {
            Machine machine = present.machine(place);
            double planned = present.plan().estimate().nodes().get(place).busySeconds();
            if (planned > 0 && seconds[place] > 0) {
                machines.set(
                        present.plan().layout().machines().get(place),
                        machine.withFlops(machine.flops() * planned / seconds[place]));
            }
        }
        return machines;
    }

    /**
     * Returns the layout that saves most over the next few iterations, if any saves more than it costs.
     *
     * @param machines the machines of the present assignment, at the speeds that are expected of them
     * @param bytesFree how much memory each node could use, in the order of the layout's nodes
     */
    public Optional<Proposal> propose(
            NodeAssignment present, List<Machine> machines, List<Long> bytesFree, double secondsLeft, long now) {
        return propose(present, machines, bytesFree, HORIZON_SECONDS, secondsLeft, now);
    }

    private Optional<Proposal> propose(
            NodeAssignment present,
            List<Machine> machines,
            List<Long> bytesFree,
            double horizonSeconds,
            double secondsLeft,
            long now) {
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
        double iterations = Math.min(secondsLeft, Math.max(horizonSeconds, 3 * slowest)) / slowest;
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
        // The homes of thin matrices come last, and a layout may have none.
        for (int home = 0; home < Math.min(before.homes().size(), after.homes().size()); home++) {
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
