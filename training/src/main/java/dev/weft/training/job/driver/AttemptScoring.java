package dev.weft.training.job.driver;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.Unreachable;
import dev.weft.training.job.control.DriverEvent;
import dev.weft.training.job.layout.NodeAssignment;
import dev.weft.training.job.protocol.AttemptAssignment.AssignedNode;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.scoring.ScoringNodes;
import io.airlift.log.Logger;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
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
    private final SortedSet<Integer> awaited = new TreeSet<>();
    private final AtomicInteger failures = new AtomicInteger();
    private volatile Optional<Lent> lent = Optional.empty();
    private volatile boolean trainingIsOver;
    private int orders;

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
        JobCalls.Scoring request = begin(to.run, Json.pack(to.nodes.plan().layout()), Json.pack(order));
        try {
            return askAll(to, request);
        } finally {
            end(request);
        }
    }

    private synchronized JobCalls.Scoring begin(RunId run, byte[] layout, byte[] order) {
        orders++;
        awaited.add(orders);
        return new JobCalls.Scoring(run, orders, awaited.first(), layout, order);
    }

    private synchronized void end(JobCalls.Scoring request) {
        awaited.remove(request.number());
    }

    private List<JobCalls.Scored> askAll(Lent to, JobCalls.Scoring request) {
        Deadline deadline = Deadline.after(TIMEOUT, cluster.clock());
        List<Peer.Named> nodes =
                to.nodes.seats().stream().map(AssignedNode::node).toList();
        List<JobCalls.Scored> answers = new CopyOnWriteArrayList<>();
        FanOut.run(nodes, node -> answers.add(ask(cluster.rpc(), node, request, deadline)), () -> {
            // While the job trains, its state machine decides how long a node is waited for.
            if (!lent.map(Lent::run).equals(Optional.of(to.run))
                    || (trainingIsOver && !nodes.stream().map(Peer::id).allMatch(cluster.membership()::isAlive))) {
                throw new ClusterException("A node was lost while it scored the held-out rows");
            }
        });
        return answers;
    }

    /** A call or its answer can be lost in a cut that the attempt survives, so silence is a reason to ask again. */
    static JobCalls.Scored ask(Rpc rpc, Peer node, JobCalls.Scoring request, Deadline deadline) {
        Duration patience = JobCalls.SCORE_ANSWERED_WITHIN.multipliedBy(2);
        while (!deadline.passed()) {
            try {
                Optional<JobCalls.Scored> scored =
                        rpc.call(node, JobCalls.SCORE, request, patience).scored();
                if (scored.isPresent()) {
                    return scored.get();
                }
            } catch (Unreachable e) {
                if (!(e.getCause() instanceof SocketTimeoutException)) {
                    throw e;
                }
                // The link may only be slow, and the answer large.
                patience = patience.plus(JobCalls.SCORE_ANSWERED_WITHIN);
            }
        }
        throw new ClusterException("The node at %s has not scored the held-out rows in time".formatted(node.address()));
    }
}
