package dev.weft.training.job.layout;

import static java.util.stream.Collectors.toMap;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.health.Verdict;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.rpc.Peer;
import dev.weft.executor.Retiling;
import dev.weft.language.Step;
import dev.weft.planner.ModelTooLargeException;
import dev.weft.planner.Plan;
import dev.weft.planner.Planner;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.KeyedMemory;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.training.job.control.NodeProcessId;
import dev.weft.training.job.protocol.AttemptAssignment.AssignedNode;
import dev.weft.training.job.protocol.Capacity;
import dev.weft.training.job.protocol.Seating;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.PlanningWatchdog;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Shows the planner the cluster as a gateway knows it from heartbeats. */
public final class ClusterPlanner {
    /** The speed to assume while no node has been measured. They then count as equals, whatever the number. */
    private static final double FLOPS_GUESS = 50e9;

    private static final double GAIN_WORTH_A_CHANGE = 1.05;

    private static final double LAGGARD = 0.3;

    /**
     * The factor from the keyed tables' stored size to the memory to plan for. Rows take more in memory, and a job adds
     * to them.
     */
    private static final double ROOM_FOR_KEYS = 1.5;

    private record Candidate(NodeProcessId worker, Member member, Capacity capacity) {}

    private final Membership membership;
    private final Catalog catalog;

    public ClusterPlanner(Membership membership, Catalog catalog) {
        this.catalog = catalog;
        this.membership = membership;
    }

    public List<NodeProcessId> workers() {
        return candidates().stream().map(Candidate::worker).toList();
    }

    /** The verdicts on the workers that are not well. One is still starting until its kernels are compiled, and it is measured. */
    public Map<String, Verdict> verdicts() {
        Map<String, Verdict> verdicts = new HashMap<>();
        for (Candidate candidate : candidates()) {
            Verdict verdict = membership.verdict(candidate.member.id());
            verdicts.put(
                    candidate.member.id(), candidate.capacity.flops() == 0 ? verdict.with(Ailment.STARTING) : verdict);
        }
        verdicts.values().removeIf(Verdict.WELL::equals);
        return verdicts;
    }

    /**
     * The machines to plan for when it does not matter who is up: those that are, and as many more like them as make up
     * the count.
     *
     * @param count 0 for every member that computes
     */
    public List<Machine> machines(int count) {
        List<Machine> live = machinesOf(candidates(), Map.of(), Capacity::memoryBytes);
        if (live.isEmpty()) {
            throw new ClusterException("No node that computes is up");
        }
        int wanted = Math.max(count, (int) computingMembers().count());
        List<Machine> machines = new ArrayList<>(live);
        Machine typical = new Machine(
                medianFlops(live.stream().map(Machine::flops)),
                live.getLast().cores(),
                live.stream().mapToLong(Machine::memoryBytes).max().orElseThrow());
        machines.addAll(Collections.nCopies(Math.max(0, wanted - live.size()), typical));
        return machines;
    }

    public LinkCosts costs() {
        long hosts = computingMembers()
                .map(member -> member.address().host())
                .distinct()
                .count();
        return LinkCalibration.stored(catalog.latest()).orElse(hosts == 1 ? LinkCosts.LOOPBACK : LinkCosts.NETWORK);
    }

    /** @param nodes from the statement, which overrides the model; or 0 */
    public static Geometry geometryOf(Model model, int nodes) {
        Geometry geometry = Geometry.parse(model.options().geometry());
        return nodes > 0 ? geometry.withNodes(nodes) : geometry;
    }

    /**
     * Refuses what could not be trained even with every member up.
     *
     * @throws ClusterException if that depends on a member that is down, or is being drained
     */
    public void checkTrainable(Model model, int nodes) {
        if (machineCount(membership.members().stream().filter(Member::computes)) < Jobs.MACHINES_PER_BLOCK_MIN) {
            throw ModelException.invalid(
                    "Training needs two machines, since every version is stored on two; this cluster has only one");
        }
        if (machineCount(computingMembers()) < Jobs.MACHINES_PER_BLOCK_MIN) {
            throw new ClusterException(
                    "Training needs two machines that are not being drained, since every version is stored on two");
        }
        boolean allWereUp = areAllUp();
        try {
            PlanningWatchdog.patiently(PlanningWatchdog.STATEMENT_TIME_MAX, () -> {
                Planner.requireFitFrom(
                        nextIteration(model),
                        model.program(),
                        geometryOf(model, nodes),
                        besideChecks(model, machines(0)),
                        costs());
                return model;
            });
        } catch (ModelTooLargeException e) {
            if (!allWereUp || !areAllUp()) {
                throw new ClusterException(
                        "The model does not fit on the nodes that are up, and the memory of the others is not known; this can be retried once they are back");
            }
            long forChecks = Scorer.bytesBorrowedByChecksOf(model);
            String beside = forChecks == 0
                    ? ""
                    : "; that is what is left beside the %d MB in which each node scores the held-out rows"
                            .formatted(forChecks >> 20);
            throw new ModelException(ModelException.Reason.TOO_LARGE, e.getMessage() + beside);
        }
    }

    /**
     * Lays the job out over the nodes that are up.
     *
     * @param before the layout to keep as far as it can be
     * @throws ClusterException if those, and the memory that other jobs leave, will not do
     */
    NodeAssignment assign(
            Job job,
            Model model,
            List<NodeProcessId> trusted,
            List<NodeProcessId> suspects,
            Map<String, Double> speeds,
            Optional<Seating> before) {
        List<Candidate> up = candidates();
        if (machineCount(up.stream().map(Candidate::member)) < Jobs.MACHINES_PER_BLOCK_MIN) {
            throw new ClusterException("Waiting for a second machine: every version is stored on two");
        }
        List<NodeProcessId> all =
                Stream.concat(trusted.stream(), suspects.stream()).toList();
        List<NodeProcessId> able = preferred(job, model, trusted, speeds);
        return layOut(job, model, able, speeds, before)
                .or(() ->
                        able.size() == trusted.size() ? Optional.empty() : layOut(job, model, trusted, speeds, before))
                .or(() -> suspects.isEmpty() ? Optional.empty() : layOut(job, model, all, speeds, before))
                .orElseThrow(() -> new ClusterException(
                        "Waiting for memory: the model does not fit in what is free on the %d nodes that are up"
                                .formatted(up.size())));
    }

    /** An assignment with more nodes than the present one, or whose grids line up again, if it is worth a new attempt. */
    Optional<NodeAssignment> larger(
            Job job,
            Model model,
            NodeAssignment present,
            List<NodeProcessId> trusted,
            Map<String, Double> speeds,
            double secondsLeft) {
        int asked = geometryOf(model, job.terms().nodes()).nodes();
        if (asked > 0 && present.workers().size() >= asked) {
            return Optional.empty();
        }
        return assignWithoutLaggards(job, model, trusted, speeds, Optional.empty())
                .filter(other -> linesUpAgain(present, other, secondsLeft)
                        || (other.workers().size() > present.workers().size()
                                && (asked > 0
                                        || other.plan().seconds() * GAIN_WORTH_A_CHANGE
                                                < present.plan().seconds()
                                        || paysBack(present, other.workers().size(), secondsLeft))));
    }

    /** Such grids leave nodes over, so they may have fewer than the ragged ones with which a job got through a fault. */
    private static boolean linesUpAgain(NodeAssignment present, NodeAssignment other, double secondsLeft) {
        return other.plan().layout().linedUp()
                && !present.plan().layout().linedUp()
                && present.repaysAnAttempt((GAIN_WORTH_A_CHANGE - 1) * secondsLeft);
    }

    /**
     * Lays a running job out without its laggards, or returns nothing if that fails. The job must not suffer if this
     * gateway has no room to plan just now.
     */
    Optional<NodeAssignment> assignWithoutLaggards(
            Job job, Model model, List<NodeProcessId> trusted, Map<String, Double> speeds, Optional<Seating> before) {
        try {
            return layOut(job, model, preferred(job, model, trusted, speeds), speeds, before);
        } catch (ClusterException | ModelException _) {
            return Optional.empty();
        }
    }

    /**
     * Whether taking in more nodes repays a new attempt. One node in hundreds is lost in the error of a plan's price,
     * but over a night it is worth one.
     */
    private static boolean paysBack(NodeAssignment present, int nodes, double secondsLeft) {
        return present.repaysAnAttempt((1 - (double) present.workers().size() / nodes) * secondsLeft);
    }

    /** What each of a job's nodes can spare for it now, beside the memory of its checks, in the order of their places. */
    List<Long> bytesFree(Job job, List<NodeProcessId> workers, long forChecks) {
        Map<NodeProcessId, Long> free = new HashMap<>();
        candidates().forEach(candidate -> free.put(candidate.worker, candidate.capacity.bytesFreeFor(job.id())));
        return workers.stream()
                .map(worker -> Math.max(0, free.getOrDefault(worker, 0L) - forChecks))
                .toList();
    }

    /** The machines without the memory that the checks of a model's held-out rows need on each. */
    private static List<Machine> besideChecks(Model model, List<Machine> machines) {
        long forChecks = Scorer.bytesBorrowedByChecksOf(model);
        return machines.stream()
                .map(machine -> machine.withMemoryBytes(Math.max(0, machine.memoryBytes() - forChecks)))
                .toList();
    }

    /** The nodes to try first. A job that asks for a number of nodes may take them from anywhere. */
    private static List<NodeProcessId> preferred(
            Job job, Model model, List<NodeProcessId> trusted, Map<String, Double> speeds) {
        List<NodeProcessId> able = withoutLaggards(job, model, trusted, speeds);
        return geometryOf(model, job.terms().nodes()).nodes()
                        > job.shareOf(able).size()
                ? able
                : job.shareOf(able);
    }

    /**
     * Leaves out the nodes that are far slower than the rest. Such a node adds little, and whatever ails it may get
     * worse. It is left as a spare, unless the user has asked for a number of nodes that the others do not make up.
     */
    static List<NodeProcessId> withoutLaggards(
            Job job, Model model, List<NodeProcessId> workers, Map<String, Double> speeds) {
        double usual = medianFlops(speeds.values().stream());
        List<NodeProcessId> able = workers.stream()
                .filter(worker -> speeds.getOrDefault(worker.id(), usual) >= LAGGARD * usual)
                .toList();
        return able.size() < geometryOf(model, job.terms().nodes()).nodes() ? workers : able;
    }

    /** The rows of keyed tables cannot change hands within an attempt. */
    private boolean canBeJoined(Model model) {
        return model.program().keyedTables().isEmpty()
                && Retiling.earliestJoining(nextIteration(model))
                        >= model.program().steadyFrom();
    }

    /** The nodes that are well and could take over a slow one's tiles, with their last known speeds as shares of the usual one. */
    Map<NodeProcessId, Double> spares(
            Job job, Model model, NodeAssignment present, List<NodeProcessId> trusted, Map<String, Double> speeds) {
        if (geometryOf(model, job.terms().nodes()).nodes() > 0
                || !present.plan().layout().linedUp()
                || !canBeJoined(model)) {
            return Map.of();
        }
        Set<String> unwell = verdicts().keySet();
        double usual = medianFlops(speeds.values().stream());
        return preferred(job, model, trusted, speeds).stream()
                .filter(node -> !present.workers().contains(node) && !unwell.contains(node.id()))
                .collect(toMap(node -> node, node -> speeds.getOrDefault(node.id(), usual) / usual));
    }

    /** Has spares join with the tiles of some places. It is empty if any of those nodes has gone meanwhile. */
    Optional<NodeAssignment> relieved(
            Job job,
            Model model,
            NodeAssignment present,
            List<Integer> slow,
            Set<NodeProcessId> spares,
            Map<String, Double> speeds) {
        List<Candidate> candidates = candidatesAmong(
                Stream.concat(present.workers().stream(), spares.stream()).toList());
        if (candidates.size() < present.workers().size() + spares.size()) {
            return Optional.empty();
        }
        Reseating reseating = reseatingOf(job, model, candidates, speeds);
        return reseating
                .relieved(layoutOn(candidates, present.seating()), slow)
                .map(plan -> seat(plan, candidates, reseating));
    }

    /** Lays out as many nodes as a {@link #larger} assignment has, with the present ones in their places. */
    Optional<NodeAssignment> enlarged(
            Job job, Model model, NodeAssignment present, NodeAssignment larger, Map<String, Double> speeds) {
        List<Candidate> candidates =
                candidatesAmong(Stream.concat(present.workers().stream(), larger.workers().stream())
                        .toList());
        Plan from =
                new Plan(layoutOn(candidates, present.seating()), present.plan().estimate());
        Plan fresh =
                new Plan(layoutOn(candidates, larger.seating()), larger.plan().estimate());
        if (larger.workers().size() <= present.workers().size()
                || !canBeJoined(model)
                || Stream.of(from, fresh)
                        .anyMatch(plan -> plan.layout().machines().contains(Reseating.VACANT))) {
            return Optional.empty();
        }
        Reseating reseating = reseatingOf(job, model, candidates, speeds);
        return PlanningWatchdog.patiently(PlanningWatchdog.JOB_TIME_MAX, () -> reseating.enlarged(from, fresh))
                .filter(present::canMoveTo)
                .map(plan -> seat(plan, candidates, reseating));
    }

    private Optional<NodeAssignment> layOut(
            Job job, Model model, List<NodeProcessId> offered, Map<String, Double> speeds, Optional<Seating> before) {
        List<Candidate> candidates = candidatesAmong(offered);
        if (candidates.isEmpty()) {
            return Optional.empty();
        }
        Reseating reseating = reseatingOf(job, model, candidates, speeds);
        Supplier<Optional<Plan>> fresh = () -> {
            try {
                return Optional.of(
                        planWithRoomForKeys(model, reseating.geometry(), reseating.machines(), reseating.costs()));
            } catch (ModelTooLargeException _) {
                return Optional.empty();
            }
        };
        return PlanningWatchdog.patiently(
                        PlanningWatchdog.JOB_TIME_MAX,
                        () -> before.filter(_ -> isSteady(model))
                                .map(seating -> reseating.afterLoss(layoutOn(candidates, seating), fresh))
                                .orElseGet(fresh))
                .map(plan -> seat(plan, candidates, reseating));
    }

    /** Whether the early iterations are committed. They may need far more memory, which only a fresh plan looks at. */
    private boolean isSteady(Model model) {
        return nextIteration(model) >= model.program().steadyFrom();
    }

    private List<Candidate> candidatesAmong(List<NodeProcessId> workers) {
        Set<NodeProcessId> offered = Set.copyOf(workers);
        return candidates().stream()
                .filter(candidate -> offered.contains(candidate.worker))
                .toList();
    }

    private Reseating reseatingOf(Job job, Model model, List<Candidate> candidates, Map<String, Double> speeds) {
        return new Reseating(
                model.program(),
                geometryOf(model, job.terms().nodes()),
                besideChecks(model, machinesOf(candidates, speeds, capacity -> capacity.bytesFreeFor(job.id()))),
                costs());
    }

    /** A node that has restarted still has its disk, and so gets its place back. */
    private static Layout layoutOn(List<Candidate> candidates, Seating seating) {
        Map<String, Integer> machines = new HashMap<>();
        candidates.forEach(candidate -> machines.put(candidate.member.id(), machines.size()));
        return seating.layout()
                .withMachines(seating.nodes().stream()
                        .map(node -> machines.getOrDefault(node.id(), Reseating.VACANT))
                        .toList());
    }

    private static NodeAssignment seat(Plan plan, List<Candidate> candidates, Reseating assumed) {
        List<NodeProcessId> workers = new ArrayList<>();
        List<AssignedNode> seats = new ArrayList<>();
        for (int machine : plan.layout().machines()) {
            Member member = candidates.get(machine).member;
            long memoryBytes = plan.estimate().nodes().get(seats.size()).memoryBytes();
            workers.add(candidates.get(machine).worker);
            seats.add(new AssignedNode(new Peer.Named(member.id(), member.address()), memoryBytes));
        }
        Step step = assumed.program().step(assumed.program().steadyFrom());
        long stateBytes = step.state().values().stream()
                .mapToLong(operator -> step.operators().get(operator).shape().bytes())
                .sum();
        return new NodeAssignment(plan, assumed.machines(), assumed.costs(), workers, seats, stateBytes);
    }

    /**
     * Plans with room for the keys that the model stores now. The planner by itself expects only those that the source
     * had when the model was created.
     */
    private Plan planWithRoomForKeys(Model model, Geometry geometry, List<Machine> machines, LinkCosts costs) {
        Plan plan = Planner.planFrom(nextIteration(model), model.program(), geometry, machines, costs);
        if (geometry.nodes() > 0 || model.program().keyedTables().isEmpty()) {
            return plan;
        }
        long stateBytes = ArithmeticProfile.of(model.program()).stateBytes();
        long storedBytes =
                Versions.latest(catalog.latest(), model).map(Version::bytes).orElse(0L) - stateBytes;
        long budget = machines.stream().mapToLong(Machine::memoryBytes).sum() / machines.size();
        int nodes = plan.layout().nodeCount();
        while (nodes < machines.size()
                && KeyedMemory.bytesMax(nodes * budget, stateBytes) < ROOM_FOR_KEYS * storedBytes) {
            nodes++;
        }
        return nodes == plan.layout().nodeCount()
                ? plan
                : Planner.plan(model.program(), geometry.withNodes(nodes), machines, costs);
    }

    private long nextIteration(Model model) {
        return Versions.latest(catalog.latest(), model)
                .map(version -> version.number() + 1)
                .orElse(0L);
    }

    private List<Candidate> candidates() {
        return computingMembers()
                .flatMap(member -> membership
                        .lastReport(member.id())
                        .flatMap(last -> last.report(Capacity.NAME, Capacity.class)
                                .map(capacity -> new Candidate(
                                        new NodeProcessId(
                                                member.id(), last.bootId(), "the node at " + member.address()),
                                        member,
                                        capacity)))
                        .stream())
                .toList();
    }

    private boolean areAllUp() {
        return candidates().size() == computingMembers().count();
    }

    private Stream<Member> computingMembers() {
        return membership.members().stream().filter(Member::takesWork);
    }

    /**
     * Describes nodes for the planner. One whose speed under load is not known counts as typical, which is a better
     * guess than its idle reading.
     */
    private static List<Machine> machinesOf(
            List<Candidate> candidates, Map<String, Double> speeds, ToLongFunction<Capacity> memory) {
        double usual = medianFlops(
                speeds.isEmpty()
                        ? candidates.stream().map(candidate -> candidate.capacity.flops())
                        : speeds.values().stream());
        return candidates.stream()
                .map(candidate -> new Machine(
                        speeds.getOrDefault(candidate.member.id(), usual),
                        candidate.capacity.threads(),
                        memory.applyAsLong(candidate.capacity),
                        candidate.member.rack()))
                .toList();
    }

    private static double medianFlops(Stream<Double> flops) {
        List<Double> measured = flops.filter(value -> value > 0).sorted().toList();
        return measured.isEmpty() ? FLOPS_GUESS : measured.get(measured.size() / 2);
    }

    private static long machineCount(Stream<Member> members) {
        return members.map(Member::machine).distinct().count();
    }
}
