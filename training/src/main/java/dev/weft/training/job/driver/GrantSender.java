package dev.weft.training.job.driver;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Deadline;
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
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Brings an attempt's assignment and grants to its nodes. Each node has a thread of its own, so that none holds up
 * another.
 */
final class GrantSender implements AutoCloseable {
    private static final Logger LOG = Logger.get(GrantSender.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration UNANSWERED_MAX = Duration.ofSeconds(14);
    private static final int TRIES_MIN = 3;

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
        String reason = "has lost its share of the job";
        try {
            boolean accepted = callUntilAnswered(node, JobCalls.START, packed);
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
        } catch (RemoteFailure e) {
            reason = "refuses its share of the job: " + e.getMessage();
        } catch (Unreachable _) {
            reason = "does not answer the calls of the leading gateway, at " + node.address();
        }
        events.accept(new DriverEvent.NodeDroppedOut(assignment.run().attempt(), node.id(), reason));
    }

    /**
     * Repeats a call until it is answered. The state machine gives up on a node that is silent, but it cannot know of one
     * whose own calls get through.
     *
     * @throws Unreachable if there is no answer for as long as a node that stands still is waited for
     */
    private <Q> boolean callUntilAnswered(Peer node, Endpoint<Q, Boolean> endpoint, Q request)
            throws InterruptedException {
        Deadline patience = Deadline.after(UNANSWERED_MAX, cluster.clock());
        for (int tries = 1; ; tries++) {
            try {
                return cluster.rpc().call(node, endpoint, request, CALL_TIMEOUT);
            } catch (Unreachable e) {
                // A single try can outlast the patience if this gateway itself stood still.
                if (patience.passed() && tries >= TRIES_MIN) {
                    throw e;
                }
                cluster.clock().sleep(JobCalls.RETRY_DELAY);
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
