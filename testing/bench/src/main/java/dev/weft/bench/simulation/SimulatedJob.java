package dev.weft.bench.simulation;

import dev.weft.cluster.rpc.Peer;
import dev.weft.executor.RunProfile;
import dev.weft.executor.WorkCounters;
import dev.weft.executor.flow.Dataflow;
import dev.weft.language.Program;
import dev.weft.planner.Plan;
import dev.weft.planner.Planner;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.schedule.ForwardSchedule;
import dev.weft.planner.schedule.FrameScheduler;
import dev.weft.planner.schedule.Schedule;
import dev.weft.planner.task.Task;
import dev.weft.training.job.control.GrantPolicy;
import dev.weft.training.job.control.JobGoal;
import dev.weft.training.job.control.NodeProcessId;
import dev.weft.training.job.layout.Balancer;
import dev.weft.training.job.layout.Hindsight;
import dev.weft.training.job.layout.IterationLog;
import dev.weft.training.job.layout.IterationTime;
import dev.weft.training.job.layout.NodeAssignment;
import dev.weft.training.job.layout.NodeProfile;
import dev.weft.training.job.layout.Reseating;
import dev.weft.training.job.layout.SpeedObservations;
import dev.weft.training.job.layout.TurnDealer;
import dev.weft.training.job.protocol.AttemptAssignment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.DoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One attempt of a job on {@link SimulatedNode}s, under the real planner, the real grants and the real balancing. */
final class SimulatedJob {
    private static final double REPORT_SECONDS = 2;
    private static final double TICK_SECONDS = 0.1;
    /** The work of deriving a node's new schedule, on a core of 200 GFLOP/s. */
    private static final double PLANNING_FLOPS = 0.1 * 200e9;
    /** The same if only the turns are new. */
    private static final double DEALING_FLOPS = 0.03 * 200e9;

    /** A node's first reading of its speed is this far off, as a share. */
    private static final double FIRST_READING_ERROR = 0.08;

    private final EventQueue time = new EventQueue();
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final Machine machine;
    private final SimulatedNode.World world;
    private final List<DoubleFunction<RecordedSpeeds.Slowdown>> slowdowns;
    private final Reseating reseating;
    private final Frame steady;
    private final Optional<Balancer> balancer;
    private final SpeedObservations observations;
    private final IterationLog log;
    private final TurnDealer dealer = new TurnDealer();
    private final GrantPolicy grants;
    private final Map<Long, Integer> unfinished = new HashMap<>();

    private FrameScheduler scheduler;
    private List<PricedFlow> flows;
    private long begun;
    private int frames;
    private int shifts;

    record Outcome(
            Plan firstPlan,
            List<IterationTime> times,
            List<NodeProfile> profiles,
            long bytes,
            long messages,
            int shifts) {}

    /** @param bytesMax that a node has sent and received, without any weights that it has read from its peers */
    record Pass(double seconds, long bytesMax, double bytesMean) {}

    SimulatedJob(
            Program program,
            Geometry geometry,
            int count,
            Machine machine,
            Network network,
            RecordedSpeeds speeds,
            boolean shifting,
            long seed) {
        this.machine = machine;
        LinkCosts links = network.costs(machine.flops() / 1e9);
        RandomGenerator random = new SplittableRandom(seed);
        this.slowdowns = Stream.generate(() -> speeds.draw(random)).limit(count).toList();
        List<Machine> machines = slowdowns.stream()
                .map(slowdown -> new Machine(
                        machine.flops()
                                / slowdown.apply(0).arithmetic()
                                * (1 + FIRST_READING_ERROR * random.nextDouble(-1, 1)),
                        machine.cores(),
                        machine.memoryBytes()))
                .toList();

        Plan plan = Planner.plan(program, geometry, machines, links);
        this.world = new SimulatedNode.World(time, nodes, machine, network, random);
        this.reseating = new Reseating(program, geometry, machines, links);
        NodeAssignment assignment = seat(plan);

        this.steady = Planner.steadyIteration(program);
        this.balancer = Optional.of(new Balancer(program, geometry)).filter(_ -> shifting);
        this.observations = new SpeedObservations(assignment);
        this.log = new IterationLog(nodes.size(), 0);
        this.grants = new GrantPolicy(
                0,
                new JobGoal(JobGoal.NONE, JobGoal.NONE, JobGoal.NONE),
                0,
                assignment.iterationMillis(),
                plan.layout().slack(),
                _ -> Double.POSITIVE_INFINITY,
                0);
    }

    /** Starts a node for each of a plan's places that has none yet. */
    private NodeAssignment seat(Plan plan) {
        int count = plan.layout().nodeCount();
        for (int index : plan.layout().machines().subList(nodes.size(), count)) {
            int place = nodes.size();
            nodes.add(new SimulatedNode(world, slowdowns.get(index), iteration -> finished(place, iteration)));
        }
        return new NodeAssignment(
                plan,
                reseating.machines(),
                reseating.costs(),
                IntStream.range(0, count)
                        .mapToObj(place -> new NodeProcessId(String.valueOf(place), "", ""))
                        .toList(),
                Collections.nCopies(count, new AttemptAssignment.AssignedNode(new Peer.Named("", null), 0)),
                ArithmeticProfile.of(reseating.program()).stateBytes());
    }

    /** Slows some nodes for good, at even distances along the pipeline. */
    SimulatedJob slowing(List<RecordedSpeeds.Slowdown> lasting) {
        for (int index = 0; index < lasting.size(); index++) {
            nodes.get((index + 1) * nodes.size() / (lasting.size() + 1)).slowBy(lasting.get(index));
        }
        return this;
    }

    Outcome run(int iterations) {
        Plan first = observations.assignment().plan();
        scheduler = new FrameScheduler(first.layout(), steady, _ -> true);
        flows = flowsOf(scheduler.next(steady));
        time.every(TICK_SECONDS, () -> grant(iterations));
        time.every(
                REPORT_SECONDS,
                () -> IntStream.range(0, nodes.size()).forEach(place -> report(place, Optional.empty())));
        grant(iterations);
        time.runUntil(() -> grants.finished() >= iterations);
        return new Outcome(
                first,
                log.times(),
                observations.steady(),
                nodes.stream().mapToLong(node -> node.profile().bytesSent()).sum(),
                nodes.stream().mapToLong(SimulatedNode::messagesSent).sum(),
                shifts);
    }

    /** Scores held-out rows on idle nodes, as at a job's end. Reading the weights takes no time here. */
    Pass score(int rows) {
        Program program = reseating.program();
        ForwardSchedule pass = ForwardSchedule.of(
                observations.assignment().plan().layout(), steady, program, program.steadyFrom(), rows, _ -> true);
        List<PricedFlow> round = flowsOf(pass.schedule(), pass.layout());
        int rounds = Math.ceilDiv(rows, pass.roundRows());
        nodes.forEach(SimulatedNode::passInRounds);
        for (int number = 1; number <= rounds; number++) {
            begin(number, round);
        }
        time.runUntil(() -> nodes.stream().allMatch(node -> node.profile().iterations() == rounds));
        LongSummaryStatistics bytes = nodes.stream()
                .map(SimulatedNode::profile)
                .mapToLong(profile -> profile.bytesSent() + profile.bytesReceived())
                .summaryStatistics();
        return new Pass(time.now(), bytes.getMax(), bytes.getAverage());
    }

    private void report(int place, Optional<RunProfile> wholeIterations) {
        observations.add(
                String.valueOf(place),
                wholeIterations,
                WorkCounters.of(nodes.get(place).profile()));
    }

    private void finished(int place, long iteration) {
        RunProfile profile = nodes.get(place).profile();
        report(place, Optional.of(profile));
        log.add(place, profile).ifPresent(lately -> dealer.add(place, lately));
        if (unfinished.merge(iteration, -1, Integer::sum) == 0) {
            grants.finished(iteration, time.millis());
        }
    }

    private void grant(long last) {
        // The policy holds back the last iteration that has a batch.
        grants.advance(last + 1, time.millis());
        if (grants.granted() > begun && begun > 0) {
            balancer.filter(due -> due.isDue(time.millis()))
                    .flatMap(due -> relief(due).or(() -> newShares(due)))
                    .ifPresent(this::shiftTo);
            dealer.deal(observations.assignment().plan()).ifPresent(weights -> {
                scheduler.deal(weights);
                flows = flowsOf(scheduler.next(steady));
                plan(DEALING_FLOPS);
            });
        }
        while (begun < grants.granted()) {
            begin(++begun, flows);
        }
    }

    private Optional<NodeAssignment> relief(Balancer due) {
        NodeAssignment present = observations.assignment();
        List<Double> spares = reseating.sparesOf(present.plan().layout()).stream()
                .map(spare -> reseating.machines().get(spare).flops() / machine.flops())
                .toList();
        return due.relieve(
                present,
                () -> Hindsight.of(log.times(), nodes.size()),
                spares,
                slow -> reseating.relieved(present.plan().layout(), slow).map(this::seat),
                Double.MAX_VALUE,
                time.millis());
    }

    private Optional<NodeAssignment> newShares(Balancer due) {
        List<Long> free = Collections.nCopies(nodes.size(), machine.memoryBytes());
        return observations
                .forecast()
                .flatMap(forecast -> due.propose(
                        observations.assignment(),
                        forecast,
                        free,
                        () -> Hindsight.of(log.times(), nodes.size()),
                        Double.MAX_VALUE,
                        time.millis()))
                .map(Balancer.Proposal::assignment);
    }

    private void shiftTo(NodeAssignment next) {
        shifts++;
        log.growTo(nodes.size(), begun);
        nodes.forEach(node -> node.shiftsIn(begun + 1));
        observations.retiled(next);
        FrameScheduler before = scheduler;
        scheduler = new FrameScheduler(next.plan().layout(), steady, _ -> true);
        begin(begun + 1, flowsOf(scheduler.takeOver(before)));
        flows = flowsOf(scheduler.next(steady));
        plan(PLANNING_FLOPS);
    }

    /** Planning shares a core with the arithmetic and the links, a little at a time. */
    private void plan(double flops) {
        int slices = 50;
        double slice = flops / machine.flops() / slices;
        IntStream.range(0, slices)
                .forEach(index ->
                        time.at(time.now() + 2 * slice * index, () -> nodes.forEach(node -> node.interrupt(slice))));
    }

    private void begin(long iteration, List<PricedFlow> byNode) {
        for (int place = 0; place < nodes.size(); place++) {
            nodes.get(place)
                    .begin(
                            frames,
                            iteration,
                            byNode.get(place),
                            observations.assignment().plan().layout());
        }
        unfinished.put(iteration, nodes.size());
        frames++;
    }

    private List<PricedFlow> flowsOf(Schedule schedule) {
        return flowsOf(schedule, observations.assignment().plan().layout());
    }

    private List<PricedFlow> flowsOf(Schedule schedule, Layout layout) {
        Map<Integer, List<Task>> byNode = schedule.tasks().stream().collect(Collectors.groupingBy(Task::node));
        return IntStream.range(0, nodes.size())
                .parallel()
                .mapToObj(place -> new PricedFlow(new Dataflow(
                        new Schedule(schedule.frame(), byNode.getOrDefault(place, List.of())),
                        layout,
                        machine.cores())))
                .toList();
    }
}
