package dev.weft.training.job.driver;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.cluster.rpc.Unreachable;
import dev.weft.executor.Retiling;
import dev.weft.executor.RunSpec;
import dev.weft.planner.Plan;
import dev.weft.training.job.control.Diagnosis;
import dev.weft.training.job.control.DriverEvent;
import dev.weft.training.job.protocol.AttemptAssignment;
import dev.weft.training.job.protocol.Grant;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.protocol.JobCalls.StartAnswer;
import dev.weft.training.job.protocol.LeasedGrant;
import dev.weft.training.job.protocol.LeasedGrant.Change;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Brings an attempt's assignment and grants to its nodes. Each node has a thread of its own, so that none holds up
 * another.
 */
final class GrantSender implements AutoCloseable {
    private static final Logger LOG = Logger.get(GrantSender.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    private interface Interruptible {
        void run() throws InterruptedException;
    }

    /** What is on its way to one node. Only the latest grant matters, but every change of shares must arrive. */
    private record Route(LatestValue<LeasedGrant> grants, Queue<Change> changes) {}

    private final ClusterNode cluster;
    private final AttemptAssignment assignment;
    private final AttemptAssignment.Packed packed;
    private final VersionLeases leases;
    private final Consumer<DriverEvent> events;
    private final LongFunction<Optional<Plan>> newShares;
    private final LatestValue<Grant> grants = new LatestValue<>();
    private final List<Thread> threads = new ArrayList<>();

    /** However many nodes refuse an attempt, that is one failure. */
    private final AtomicBoolean refused = new AtomicBoolean();

    /** @param newShares asked about the first iteration of each grant, before any node hears of it */
    GrantSender(
            ClusterNode cluster,
            AttemptAssignment assignment,
            VersionLeases leases,
            Consumer<DriverEvent> events,
            LongFunction<Optional<Plan>> newShares) {
        this.newShares = newShares;
        this.cluster = cluster;
        this.assignment = assignment;
        this.packed = assignment.pack();
        this.leases = leases;
        this.events = events;
    }

    /** Sends a grant to every node, without blocking. The first grant starts the nodes. */
    void sendGrant(Grant grant) {
        grants.put(grant);
        if (threads.isEmpty()) {
            List<Route> routes = new ArrayList<>();
            for (Peer node : assignment.nodes()) {
                Route route = new Route(new LatestValue<>(), new ConcurrentLinkedQueue<>());
                routes.add(route);
                threads.add(Thread.ofVirtual()
                        .name("assign-" + assignment.run())
                        .start(untilClosed(() -> deliver(node, route))));
            }
            // On a virtual thread, planning would keep a small gateway's only carrier thread from the heartbeats.
            threads.add(Thread.ofPlatform()
                    .daemon()
                    .name("grants-" + assignment.run())
                    .start(untilClosed(() -> issueGrants(routes))));
        }
    }

    private void issueGrants(List<Route> routes) throws InterruptedException {
        try {
            long fixed = RunSpec.lastFixedIteration(assignment.fromVersion());
            while (true) {
                Grant grant = grants.take();
                if (grant.upTo() > fixed) {
                    long from = fixed + 1;
                    newShares.apply(from).ifPresent(plan -> announce(from, plan, routes));
                    fixed = grant.upTo();
                }
                LeasedGrant leasedGrant =
                        new LeasedGrant(assignment.run(), grant, leases.cover(grant.keep()), List.of());
                routes.forEach(route -> route.grants.put(leasedGrant));
            }
        } catch (RuntimeException | StackOverflowError e) {
            Diagnosis diagnosis = Diagnosis.of(e);
            var setback = new DriverEvent.NotCommitted(assignment.run().attempt(), diagnosis.reason());
            if (diagnosis.outlook() == Diagnosis.Outlook.PASSING
                    || Thread.currentThread().isInterrupted()) {
                events.accept(setback);
            } else {
                LOG.warn(e, "Run %s could not be granted more iterations", assignment.run());
                events.accept(new DriverEvent.Suspect(setback, diagnosis.reason()));
            }
        }
    }

    private static void announce(long from, Plan plan, List<Route> routes) {
        byte[] retiling = Json.pack(new Retiling(from, plan.layout()));
        for (int place = 0; place < routes.size(); place++) {
            routes.get(place)
                    .changes
                    .add(new Change(retiling, plan.estimate().nodes().get(place).memoryBytes()));
        }
    }

    private void deliver(Peer node, Route route) throws InterruptedException {
        long attempt = assignment.run().attempt();
        Function<String, DriverEvent> droppedOut = reason -> new DriverEvent.NodeDroppedOut(attempt, node.id(), reason);
        try {
            StartAnswer answer;
            while ((answer = callUntilAnswered(node, JobCalls.START, packed)) == StartAnswer.STARTING) {
                events.accept(new DriverEvent.NodeStarting(attempt, node.id()));
            }
            boolean accepted = answer == StartAnswer.STARTED;
            while (accepted) {
                LeasedGrant leasedGrant = route.grants.take();
                List<Change> changes = Stream.generate(route.changes::poll)
                        .takeWhile(Objects::nonNull)
                        .toList();
                accepted = callUntilAnswered(
                        node,
                        JobCalls.GRANT,
                        new LeasedGrant(leasedGrant.run(), leasedGrant.grant(), leasedGrant.leases(), changes));
            }
            events.accept(droppedOut.apply("has lost its share of the job"));
        } catch (RemoteFailure e) {
            Diagnosis diagnosis = Diagnosis.of(e);
            DriverEvent refusal = droppedOut.apply("refuses its share of the job: " + diagnosis.reason());
            boolean suspect = diagnosis.outlook() != Diagnosis.Outlook.PASSING && refused.compareAndSet(false, true);
            events.accept(suspect ? new DriverEvent.Suspect(refusal, diagnosis.reason()) : refusal);
        }
    }

    /** Repeats a call until it is answered. Only the state machine gives up on a node, which ends in an interrupt. */
    private <Q, R> R callUntilAnswered(Peer node, Endpoint<Q, R> endpoint, Q request) throws InterruptedException {

        while (true) {
            try {
                return cluster.rpc().call(node, endpoint, request, CALL_TIMEOUT);
            } catch (Unreachable _) {
                cluster.clock().sleep(JobCalls.RETRY_DELAY);
                events.accept(new DriverEvent.CallUnanswered(assignment.run().attempt(), node.id()));
            }
        }
    }

    private static Runnable untilClosed(Interruptible work) {
        return () -> {
            try {
                work.run();
            } catch (InterruptedException _) {
                // The attempt is closed.
            }
        };
    }

    /** Tells the nodes that the attempt is over, without blocking. */
    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        for (Peer node : assignment.nodes()) {
            Thread.startVirtualThread(() -> {
                try {
                    cluster.rpc().call(node, JobCalls.CLOSE, assignment.run(), CALL_TIMEOUT);
                } catch (RpcException _) {
                    // The node learns of it from the answer to its next report, or from the lack of one.
                }
            });
        }
    }
}
