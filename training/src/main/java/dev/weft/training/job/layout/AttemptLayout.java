package dev.weft.training.job.layout;

import dev.weft.planner.layout.TurnWeights;
import dev.weft.training.job.control.NodeProcessId;
import dev.weft.training.job.protocol.ProgressReport;
import dev.weft.training.model.Model;
import dev.weft.training.scoring.Scorer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * One attempt as the {@link LayoutController} sees it: which node has which place, what speeds they have shown, and the
 * layout that is ready for the next attempt.
 */
public final class AttemptLayout {
    final Model model;
    final long bytesForChecks;
    final Balancer balancer;
    final SpeedObservations observations;
    private final IterationLog iterationLog;
    private final Map<Integer, Long> firstIterationByNodes = new ConcurrentHashMap<>();
    private NodeAssignment joined;
    private final TurnDealer turnDealer = new TurnDealer();
    private List<NodeProcessId> considered;
    private Optional<NodeAssignment> successor = Optional.empty();
    private Optional<NodeAssignment> admitted = Optional.empty();

    AttemptLayout(
            Model model,
            Balancer balancer,
            NodeAssignment nodeAssignment,
            List<NodeProcessId> considered,
            long fromVersion) {
        this.iterationLog = new IterationLog(nodeAssignment.workers().size(), fromVersion);
        this.model = model;
        this.bytesForChecks = Scorer.bytesBorrowedByChecksOf(model);
        this.balancer = balancer;
        this.observations = new SpeedObservations(nodeAssignment);
        this.considered = considered;
        this.joined = nodeAssignment;
        firstIterationByNodes.put(nodeAssignment.workers().size(), fromVersion);
    }

    public NodeAssignment assignment() {
        return observations.assignment();
    }

    /** Has the next review take in more nodes. */
    public synchronized void admit(NodeAssignment enlarged) {
        admitted = Optional.of(enlarged);
    }

    /** Notes the first iteration of the nodes that the last review took in. */
    public void joinedAt(long iteration) {
        iterationLog.growTo(assignment().workers().size(), iteration - 1);
        firstIterationByNodes.put(assignment().workers().size(), iteration);
    }

    /** The latest assignment that has no node which is yet to join at a version. */
    public synchronized NodeAssignment assignmentAt(long version) {
        NodeAssignment latest = assignment();
        if (firstIterationByNodes.getOrDefault(latest.workers().size(), Long.MAX_VALUE) <= version) {
            joined = latest;
        }
        return joined;
    }

    /** What was admitted, unless other nodes have joined since it was planned. */
    synchronized Optional<NodeAssignment> takeAdmitted() {
        List<NodeProcessId> present = assignment().workers();
        Optional<NodeAssignment> taken = admitted.filter(next -> !isEnding()
                && next.workers().size() > present.size()
                && next.workers().subList(0, present.size()).equals(present));
        admitted = Optional.empty();
        return taken;
    }

    public void hear(ProgressReport report) {
        observations.add(report.node(), report.profile(), report.exertion());
        int place = observations.placeOf(report.node());
        report.profile()
                .flatMap(profile -> iterationLog.add(place, profile))
                .ifPresent(lately -> turnDealer.add(place, lately));
    }

    /** The turns for the iterations that are being granted, if they are to be new. */
    public Optional<TurnWeights> dealTurns() {
        return turnDealer.deal(assignment().plan());
    }

    Hindsight hindsight() {
        return Hindsight.of(iterationLog.times(), assignment().workers().size());
    }

    public AttemptTimes iterationTimes(long attempt) {
        // The times are taken first, since a node may join meanwhile.
        List<IterationTime> times = iterationLog.times();
        return new AttemptTimes(
                attempt,
                assignment().seats().stream()
                        .map(seat -> seat.node().address().toString())
                        .toList(),
                times);
    }

    public List<NodeProfile> profiles() {
        return observations.steady();
    }

    /** The workers that the planner has considered, whether or not it used them. */
    synchronized List<NodeProcessId> considered() {
        return considered;
    }

    synchronized void keepDespite(List<NodeProcessId> offered) {
        considered = isEnding() ? considered : offered;
    }

    synchronized void giveWayTo(NodeAssignment next, List<NodeProcessId> offered) {
        successor = Optional.of(next);
        considered = offered;
    }

    /** Lets an attempt that goes on after all be reviewed and reconsidered again. */
    public synchronized void dropSuccessor() {
        successor = Optional.empty();
        considered = Stream.concat(considered.stream(), assignment().workers().stream())
                .distinct()
                .toList();
    }

    synchronized boolean isEnding() {
        return successor.isPresent();
    }

    /**
     * The layout that is ready for the next attempt, if it was planned for these very nodes. One made before a node
     * came or went is of no use, since nobody would ask about the newcomer again.
     */
    synchronized Optional<NodeAssignment> successorAmong(List<NodeProcessId> trusted) {
        return successor.filter(
                next -> Set.copyOf(considered).equals(Set.copyOf(trusted)) && trusted.containsAll(next.workers()));
    }
}
