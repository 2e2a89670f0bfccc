package dev.weft.training.job.driver;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.rpc.Peer;
import dev.weft.training.job.control.DriverEvent;
import dev.weft.training.job.layout.NodeAssignment;
import dev.weft.training.job.protocol.AttemptAssignment.AssignedNode;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.scoring.ScoringNodes;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Has the nodes of a job's attempt score rows, from its first commit until it is closed. See journal/checks-in-the-executor.md. */
final class AttemptScoring implements ScoringNodes {
    private static final Logger LOG = Logger.get(AttemptScoring.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(30);

    /** One failure is most likely a node's. After so many in a row it may be the scoring's, which is then done elsewhere. */
    private static final int FAILURES_MAX = 2;

    private record Lent(RunId run, NodeAssignment nodes) {}

    private final ClusterNode cluster;
    private final Consumer<DriverEvent> events;
    private final AtomicInteger orders = new AtomicInteger();
    private final AtomicInteger failures = new AtomicInteger();
    private volatile Optional<Lent> lent = Optional.empty();
    private volatile boolean trainingIsOver;

    AttemptScoring(ClusterNode cluster, Consumer<DriverEvent> events) {
        this.cluster = cluster;
        this.events = events;
    }

    /** @param version one that all nodes have saved */
    void lend(RunningAttempt attempt, long version) {
        lent = Optional.of(new Lent(attempt.run(), attempt.attemptLayout().assignmentAt(version)));
    }

    /** Notes that no failure of the nodes can cost an iteration any more. */
    void endTraining() {
        trainingIsOver = true;
    }

    void withdraw() {
        lent = Optional.empty();
    }

    @Override
    public Optional<List<Piece>> score(Order order) {
        Optional<Lent> present = lent;
        if (present.isEmpty() || failures.compareAndSet(FAILURES_MAX, 0)) {
            return Optional.empty();
        }
        List<JobCalls.Scored> answers;
        try {
            answers = askAll(present.get(), order);
        } catch (ClusterException e) {
            withdraw();
            if (trainingIsOver) {
                LOG.info("The nodes of run %s could not score: %s", present.get().run, e.getMessage());
                return Optional.empty();
            }
            failures.updateAndGet(count -> Math.min(FAILURES_MAX, count + 1));
            // The other nodes wait for one that never began, or has stopped.
            events.accept(new DriverEvent.NotCommitted(present.get().run.attempt(), Setbacks.reasonOf(e)));
            throw e;
        }
        failures.set(0);
        Optional<String> trouble =
                answers.stream().flatMap(answer -> answer.trouble().stream()).findFirst();
        trouble.ifPresent(reason ->
                LOG.info("A node of run %s could not read what it was to score: %s", present.get().run, reason));
        return trouble.isPresent()
                ? Optional.empty()
                : Optional.of(answers.stream()
                        .flatMap(answer -> answer.pieces().stream())
                        .toList());
    }

    private List<JobCalls.Scored> askAll(Lent to, Order order) {
        var request = new JobCalls.Scoring(
                to.run, orders.incrementAndGet(), Json.pack(to.nodes.plan().layout()), Json.pack(order));
        List<Peer.Named> nodes =
                to.nodes.seats().stream().map(AssignedNode::node).toList();
        List<JobCalls.Scored> answers = new CopyOnWriteArrayList<>();
        FanOut.run(nodes, node -> answers.add(cluster.rpc().call(node, JobCalls.SCORE, request, TIMEOUT)), () -> {
            // While the job trains, its state machine decides how long a node is waited for.
            if (!lent.map(Lent::run).equals(Optional.of(to.run))
                    || (trainingIsOver && !nodes.stream().map(Peer::id).allMatch(cluster.membership()::isAlive))) {
                throw new ClusterException("A node was lost while it scored the held-out rows");
            }
        });
        return answers;
    }
}
