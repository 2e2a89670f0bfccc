package dev.weft.training.job.layout;

import static java.util.stream.Collectors.toSet;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Machine;
import dev.weft.training.job.control.NodeProcessId;
import dev.weft.training.job.protocol.OperandKind;
import dev.weft.training.job.protocol.Seating;
import dev.weft.training.job.records.Job;
import dev.weft.training.model.Model;
import io.airlift.log.Logger;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;

/**
 * Decides which nodes a job uses, and with what shares, from attempt to attempt. It only advises; the driver acts. Before it
 * asks for a new attempt it has laid that out, so that the nodes need not stand idle while it plans. Times are in
 * milliseconds.
 */
public final class LayoutController {
    private static final Logger LOG = Logger.get(LayoutController.class);

    public sealed interface Advice {}

    /** The nodes take other shares between two iterations, and more may join them. The {@link AttemptLayout} assumes that they do. */
    public record Shift(NodeAssignment assignment, String reason) implements Advice {}

    /** More nodes can join the attempt. Once they are ready, the assignment is to be {@linkplain AttemptLayout#admit admitted}. */
    public record Enlarge(NodeAssignment assignment) implements Advice {}

    /** The job should be laid out afresh, which takes a commit and a new attempt. */
    public record Reassign(String reason, boolean forUntrustedNodes) implements Advice {
        Reassign(String reason) {
            this(reason, false);
        }
    }

    private final ClusterNode cluster;
    private final ClusterPlanner clusterPlanner;
    private final Job job;
    private final NodeSpeeds speeds;
    private final EvictionBudget evictionBudget = new EvictionBudget();

    public LayoutController(ClusterNode cluster, ClusterPlanner clusterPlanner, Job job) {
        this.cluster = cluster;
        this.clusterPlanner = clusterPlanner;
        this.job = job;
        this.speeds = new NodeSpeeds(cluster);
    }

    /** @throws ClusterException if the nodes that are up, and the memory that other jobs leave, will not do */
    public AttemptLayout assign(
            Model model,
            long fromVersion,
            List<NodeProcessId> trusted,
            List<NodeProcessId> suspects,
            Optional<AttemptLayout> previous) {
        NodeAssignment nodeAssignment = previous.filter(attemptLayout -> attemptLayout.model.equals(model))
                .flatMap(attemptLayout -> attemptLayout.successorAmong(trusted))
                .orElseGet(() -> clusterPlanner.assign(
                        job, model, trusted, suspects, speedsFor(model), seatingToKeep(model, trusted, previous)));
        var balancer = new Balancer(
                model.program(), ClusterPlanner.geometryOf(model, job.terms().nodes()));
        return new AttemptLayout(model, balancer, nodeAssignment, trusted, fromVersion);
    }

    /** A lost version may be computed again by an older definition, whose layouts are of no use to the job's own. */
    private Optional<Seating> seatingToKeep(
            Model model, List<NodeProcessId> trusted, Optional<AttemptLayout> previous) {
        return previous.isEmpty() && job.attempt() > 0
                ? SeatingInquiry.ask(cluster, job.id(), model, trusted)
                : previous.filter(attemptLayout -> attemptLayout.model.equals(model))
                        .map(attemptLayout -> attemptLayout.assignment().seating());
    }

    /**
     * How long an iteration would take if every node did nothing but multiply. It is empty if the job is too small to
     * have the nodes measured.
     */
    public OptionalDouble shortestIterationMillis(Model model) {
        double flops = speeds.total(speedsFor(model));
        return flops == 0 ? OptionalDouble.empty() : OptionalDouble.of(1e3 * iterationFlops(model) / flops);
    }

    /** Reviews the speeds of the nodes that take part, and advises a change if one is worth it. */
    public Optional<Advice> review(AttemptLayout attemptLayout, double secondsLeft, long now) {
        Optional<NodeAssignment> enlarged = attemptLayout
                .takeAdmitted()
                .filter(next -> Set.copyOf(clusterPlanner.workers()).containsAll(next.workers()));
        if (enlarged.isPresent()) {
            attemptLayout.observations.retiled(enlarged.get());
            return Optional.of(new Shift(enlarged.get(), "more nodes are up"));
        }
        if (attemptLayout.isEnding() || !attemptLayout.balancer.isDue(now)) {
            return Optional.empty();
        }
        return attemptLayout
                .observations
                .forecast()
                .flatMap(forecast -> relieve(attemptLayout, secondsLeft, now)
                        .or(() -> evictLaggards(attemptLayout, secondsLeft, now))
                        .or(() -> rebalance(attemptLayout, forecast, secondsLeft, now)));
    }

    /** Leaves the nodes that are no longer trusted, if the job can do without them. Otherwise it looks at newcomers, spares and laggards. */
    public Optional<Advice> reconsider(
            AttemptLayout attemptLayout, List<NodeProcessId> trusted, double secondsLeft, long now) {
        if (attemptLayout.isEnding()) {
            return Optional.empty();
        }
        if (!Set.copyOf(trusted).containsAll(attemptLayout.assignment().workers())) {
            return successor(attemptLayout, trusted).map(next -> {
                attemptLayout.giveWayTo(next, trusted);
                return new Reassign("a node is sick, or is to be away", true);
            });
        }
        measureLaggardsAndSpares(attemptLayout, trusted, now);
        Optional<NodeAssignment> larger = clusterPlanner.larger(
                job,
                attemptLayout.model,
                attemptLayout.assignment(),
                trusted,
                speedsFor(attemptLayout.model),
                secondsLeft);
        Optional<NodeAssignment> enlarged = larger.flatMap(fresh -> clusterPlanner.enlarged(
                job, attemptLayout.model, attemptLayout.assignment(), fresh, speedsFor(attemptLayout.model)));
        if (enlarged.isPresent()) {
            attemptLayout.keepDespite(trusted);
            return enlarged.map(Enlarge::new);
        }
        larger.ifPresentOrElse(
                next -> attemptLayout.giveWayTo(next, trusted), () -> attemptLayout.keepDespite(trusted));
        return larger.map(next -> new Reassign(
                next.workers().size() > attemptLayout.assignment().workers().size()
                        ? "more nodes are up"
                        : "its grids can line up again"));
    }

    /** A spare shows no speed, so a moment's slowness would otherwise keep it out of every later plan. */
    private void measureLaggardsAndSpares(AttemptLayout attemptLayout, List<NodeProcessId> trusted, long now) {
        Set<String> atWork = attemptLayout.assignment().workers().stream()
                .map(NodeProcessId::id)
                .collect(toSet());
        List<String> laggards = laggardsDue(attemptLayout, trusted, speedsFor(attemptLayout.model), now);
        Set<String> due = new HashSet<>(laggards);
        trusted.stream()
                .map(NodeProcessId::id)
                .filter(node -> !atWork.contains(node) && evictionBudget.isDue(node, now))
                .forEach(due::add);
        speeds.measureAgain(due, laggards, atWork);
    }

    private Optional<NodeAssignment> successor(AttemptLayout attemptLayout, List<NodeProcessId> offered) {
        return clusterPlanner.assignWithoutLaggards(
                job,
                attemptLayout.model,
                offered,
                speedsFor(attemptLayout.model),
                Optional.of(attemptLayout.assignment().seating()));
    }

    /** Keeps what the links have cost, for the next job. */
    public void calibrate(AttemptLayout attemptLayout) {
        try {
            LinkCalibration.learn(
                            cluster.catalog().latest(),
                            attemptLayout.assignment().costs(),
                            attemptLayout.profiles())
                    .ifPresent(cluster.catalog()::commit);
        } catch (ClusterException e) {
            LOG.debug("The links' cost was not recorded: %s", e.getMessage());
        }
    }

    /** The spares need no time to get ready, since the driver has them do that for the case of a loss. */
    private Optional<Advice> relieve(AttemptLayout attemptLayout, double secondsLeft, long now) {
        NodeAssignment present = attemptLayout.assignment();
        Model model = attemptLayout.model;
        Map<String, Double> shown = speedsFor(model);
        Map<NodeProcessId, Double> spares =
                clusterPlanner.spares(job, model, present, attemptLayout.considered(), shown);
        return attemptLayout
                .balancer
                .relieve(
                        present,
                        attemptLayout::hindsight,
                        spares.values().stream()
                                .sorted(Comparator.reverseOrder())
                                .toList(),
                        slow -> clusterPlanner.relieved(job, model, present, slow, spares.keySet(), shown),
                        secondsLeft,
                        now)
                .map(next -> {
                    attemptLayout.observations.retiled(next);
                    return new Shift(next, "spares take the tiles of nodes that stay slow");
                });
    }

    private Optional<Advice> evictLaggards(AttemptLayout attemptLayout, double secondsLeft, long now) {
        Map<String, Double> lasting = attemptLayout.observations.lastingSpeeds();
        NodeAssignment present = attemptLayout.assignment();
        if (2 * lasting.size() <= present.workers().size()) {
            return Optional.empty();
        }
        speeds.learnAtWork(lasting);
        List<String> laggards = laggardsDue(attemptLayout, present.workers(), lasting, now);
        if (laggards.isEmpty()
                || !present.repaysAnAttempt(secondsLeft)
                || !wouldHavePaid(attemptLayout, laggards)
                || !evictionBudget.record(laggards, now)) {
            return Optional.empty();
        }
        List<NodeProcessId> offered = attemptLayout.considered();
        return successor(attemptLayout, offered)
                .filter(next -> !next.workers().containsAll(present.workers()))
                .map(next -> {
                    attemptLayout.giveWayTo(next, offered);
                    return new Reassign("a node is far slower than the rest");
                });
    }

    private static boolean wouldHavePaid(AttemptLayout attemptLayout, List<String> laggards) {
        NodeAssignment present = attemptLayout.assignment();
        return !attemptLayout.balancer.needsHindsight(present)
                || attemptLayout.balancer.wouldHavePaid(
                        attemptLayout.hindsight(),
                        place -> laggards.contains(present.workers().get(place).id()));
    }

    private Optional<Advice> rebalance(
            AttemptLayout attemptLayout, List<Machine> forecast, double secondsLeft, long now) {
        NodeAssignment present = attemptLayout.assignment();
        return attemptLayout
                .balancer
                .propose(
                        present,
                        forecast,
                        clusterPlanner.bytesFree(job, present.workers(), attemptLayout.bytesForChecks),
                        attemptLayout::hindsight,
                        secondsLeft,
                        now)
                .map(proposal -> {
                    attemptLayout.observations.retiled(proposal.assignment());
                    return new Shift(proposal.assignment(), proposal.reason());
                });
    }

    private List<String> laggardsDue(
            AttemptLayout attemptLayout, List<NodeProcessId> workers, Map<String, Double> shown, long now) {
        List<NodeProcessId> able = ClusterPlanner.withoutLaggards(job, attemptLayout.model, workers, shown);
        return workers.stream()
                .filter(worker -> !able.contains(worker))
                .map(NodeProcessId::id)
                .filter(node -> evictionBudget.isDue(node, now))
                .toList();
    }

    private Map<String, Double> speedsFor(Model model) {
        return speeds.of(iterationFlops(model), OperandKind.of(model.program()));
    }

    private static double iterationFlops(Model model) {
        return ArithmeticProfile.of(model.program()).flops();
    }
}
