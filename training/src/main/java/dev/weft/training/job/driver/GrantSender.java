package dev.weft.training.job.driver;

import static java.util.stream.Collectors.toCollection;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.cluster.rpc.Unreachable;
import dev.weft.executor.Deal;
import dev.weft.executor.Retiling;
import dev.weft.executor.RunSpec;
import dev.weft.planner.layout.Layout;
import dev.weft.training.job.control.Diagnosis;
import dev.weft.training.job.control.DriverEvent;
import dev.weft.training.job.control.NodeProcessId;
import dev.weft.training.job.layout.AttemptLayout;
import dev.weft.training.job.layout.NodeAssignment;
import dev.weft.training.job.protocol.AttemptAssignment;
import dev.weft.training.job.protocol.AttemptAssignment.AssignedNode;
import dev.weft.training.job.protocol.Grant;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.protocol.JobCalls.StartAnswer;
import dev.weft.training.job.protocol.LeasedGrant;
import dev.weft.training.job.protocol.LeasedGrant.Change;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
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

    /**
     * What is on its way to one node. Only the latest grant matters, but every change of shares or turns must arrive.
     *
     * @param acknowledged the latest grant that the node has taken
     */
    private record Route(
            Peer node,
            LatestValue<LeasedGrant> grants,
            Queue<Change> changes,
            Queue<Deal> deals,
            LatestValue<LeasedGrant> acknowledged) {}

    private final ClusterNode cluster;
    private final AttemptAssignment assignment;
    private final AttemptAssignment.Packed packed;
    private final AttemptLayout attemptLayout;
    private final VersionLeases leases;
    private final Consumer<DriverEvent> events;
    private final LongFunction<Optional<NodeAssignment>> newShares;
    private final LatestValue<Grant> grants = new LatestValue<>();
    private final List<Thread> threads = new ArrayList<>();
    private final List<Route> routes = new CopyOnWriteArrayList<>();

    /** However many nodes refuse an attempt, that is one failure. */
    private final AtomicBoolean refused = new AtomicBoolean();

    private boolean closed;

    /** @param newShares asked about the first iteration of each grant, before any node hears of it */
    GrantSender(
            ClusterNode cluster,
            AttemptAssignment assignment,
            AttemptLayout attemptLayout,
            VersionLeases leases,
            Consumer<DriverEvent> events,
            LongFunction<Optional<NodeAssignment>> newShares) {
        this.newShares = newShares;
        this.cluster = cluster;
        this.assignment = assignment;
        this.packed = assignment.pack();
        this.attemptLayout = attemptLayout;
        this.leases = leases;
        this.events = events;
    }

    /** Sends a grant to every node, without blocking. The first grant starts the nodes. */
    synchronized void sendGrant(Grant grant) {
        grants.put(grant);
        if (threads.isEmpty()) {
            assignment.nodes().forEach(node -> openRoute(node, packed));
            // On a virtual thread, planning would keep a small gateway's only carrier thread from the heartbeats.
            threads.add(Thread.ofPlatform()
                    .daemon()
                    .name("grants-" + assignment.run())
                    .start(untilClosed(this::issueGrants)));
        }
    }

    /** Returns once the nodes that an assignment adds are ready to start at once. */
    void prepareNewcomers(NodeAssignment enlarged) {
        AttemptAssignment.Packed request =
                assignmentOf(enlarged, enlarged.plan().layout(), OptionalLong.empty());
        for (AssignedNode seat : newcomersOf(enlarged)) {
            StartAnswer answer;
            do {
                answer = cluster.rpc().call(seat.node(), JobCalls.PREPARE, request, CALL_TIMEOUT);
            } while (answer == StartAnswer.STARTING);
        }
    }

    /** Has the nodes that are left over get ready to take a lost one's place, without blocking. Where most are left over, none is disturbed. */
    void prepareSpares(List<NodeProcessId> trusted) {
        Set<String> spares = trusted.stream().map(NodeProcessId::id).collect(toCollection(HashSet::new));
        routes.forEach(route -> spares.remove(route.node.id()));
        if (spares.size() <= routes.size()) {
            cluster.membership().alive().stream()
                    .filter(member -> spares.contains(member.id()))
                    .forEach(spare -> tell(spare, JobCalls.PREPARE, packed));
        }
    }

    private synchronized void openRoute(Peer node, AttemptAssignment.Packed start) {
        if (!closed) {
            Route route = new Route(
                    node,
                    new LatestValue<>(),
                    new ConcurrentLinkedQueue<>(),
                    new ConcurrentLinkedQueue<>(),
                    new LatestValue<>());
            routes.add(route);
            threads.add(Thread.ofVirtual()
                    .name("assign-" + assignment.run())
                    .start(untilClosed(() -> deliver(route, start))));
        }
    }

    private void issueGrants() throws InterruptedException {
        try {
            long fixed = RunSpec.lastFixedIteration(assignment.fromVersion());
            while (true) {
                Grant grant = grants.take();
                int nodesBefore = routes.size();
                if (grant.upTo() > fixed) {
                    fixed = reviewShares(fixed, grant.upTo());
                }
                LeasedGrant leasedGrant =
                        new LeasedGrant(assignment.run(), grant, leases.cover(grant.keep()), List.of(), List.of());
                routes.forEach(route -> route.grants.put(leasedGrant));
                if (routes.size() > nodesBefore) {
                    // A node would refuse the links of a newcomer that it has not heard of.
                    awaitAcknowledgements(leasedGrant);
                }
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

    private void awaitAcknowledgements(LeasedGrant latest) throws InterruptedException {
        for (Route route : routes) {
            LeasedGrant taken;
            do {
                taken = route.acknowledged.take();
            } while (!taken.equals(latest));
        }
    }

    /** Announces any new shares and turns for the iterations that are being granted, and returns the last whose shares are then fixed. */
    private long reviewShares(long fixed, long upTo) {
        Layout before = attemptLayout.assignment().plan().layout();
        Optional<NodeAssignment> next = newShares.apply(fixed + 1);
        if (next.isEmpty()) {
            dealTurns(fixed + 1);
            return upTo;
        }
        Layout after = next.get().plan().layout();
        List<AssignedNode> newcomers = newcomersOf(next.get());
        if (newcomers.isEmpty()) {
            announce(new Retiling(fixed + 1, after), next.get(), newcomers);
            dealTurns(fixed + 1);
            return upTo;
        }
        long from = Math.max(Retiling.earliestJoining(fixed), upTo + 1);
        attemptLayout.joinedAt(from);
        events.accept(new DriverEvent.NodesJoined(
                assignment.run().attempt(), next.get().workers().subList(before.nodeCount(), after.nodeCount()), from));
        AttemptAssignment.Packed start = assignmentOf(next.get(), before, OptionalLong.of(from));
        newcomers.forEach(seat -> openRoute(seat.node(), start));
        var joining = new Retiling.Joining(
                before, newcomers.stream().map(AssignedNode::asPeer).toList());
        announce(new Retiling(from, after, Optional.of(joining)), next.get(), newcomers);
        return from;
    }

    private void dealTurns(long from) {
        attemptLayout
                .dealTurns()
                .map(weights -> new Deal(from, weights))
                .ifPresent(deal -> routes.forEach(route -> route.deals.add(deal)));
    }

    private List<AssignedNode> newcomersOf(NodeAssignment next) {
        return next.seats().stream().skip(routes.size()).toList();
    }

    private AttemptAssignment.Packed assignmentOf(NodeAssignment nodes, Layout layout, OptionalLong joinsAt) {
        return new AttemptAssignment(
                        assignment.run(),
                        assignment.driver(),
                        assignment.model(),
                        layout,
                        nodes.seats(),
                        Optional.empty(),
                        joinsAt)
                .pack();
    }

    private void announce(Retiling retiling, NodeAssignment next, List<AssignedNode> newcomers) {
        byte[] bytes = Json.pack(retiling);
        List<Peer.Named> named = newcomers.stream().map(AssignedNode::node).toList();
        for (int place = 0; place < routes.size(); place++) {
            routes.get(place)
                    .changes
                    .add(new Change(bytes, next.seats().get(place).memoryBytes(), named));
        }
    }

    private void deliver(Route route, AttemptAssignment.Packed start) throws InterruptedException {
        Peer node = route.node;
        long attempt = assignment.run().attempt();
        Function<String, DriverEvent> droppedOut = reason -> new DriverEvent.NodeDroppedOut(attempt, node.id(), reason);
        try {
            StartAnswer answer;
            while ((answer = callUntilAnswered(node, JobCalls.START, start)) == StartAnswer.STARTING) {
                events.accept(new DriverEvent.NodeStarting(attempt, node.id()));
            }
            boolean accepted = answer == StartAnswer.STARTED;
            while (accepted) {
                LeasedGrant leasedGrant = route.grants.take();

                accepted = callUntilAnswered(
                        node,
                        JobCalls.GRANT,
                        new LeasedGrant(
                                leasedGrant.run(),
                                leasedGrant.grant(),
                                leasedGrant.leases(),
                                drain(route.changes),
                                drain(route.deals)));
                route.acknowledged.put(leasedGrant);
            }
            events.accept(droppedOut.apply("has lost its share of the job"));
        } catch (RemoteFailure e) {
            Diagnosis diagnosis = Diagnosis.of(e);
            DriverEvent refusal = droppedOut.apply("refuses its share of the job: " + diagnosis.reason());
            boolean suspect = diagnosis.outlook() != Diagnosis.Outlook.PASSING && refused.compareAndSet(false, true);
            events.accept(suspect ? new DriverEvent.Suspect(refusal, diagnosis.reason()) : refusal);
        }
    }

    private static <T> List<T> drain(Queue<T> queue) {
        return Stream.generate(queue::poll).takeWhile(Objects::nonNull).toList();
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
    public synchronized void close() {
        closed = true;
        threads.forEach(Thread::interrupt);
        // A node that misses this learns of it from the answer to its next report, or from the lack of one.
        routes.forEach(route -> tell(route.node, JobCalls.CLOSE, assignment.run()));
    }

    private <Q> void tell(Peer node, Endpoint<Q, ?> endpoint, Q request) {
        Thread.startVirtualThread(() -> {
            try {
                cluster.rpc().call(node, endpoint, request, CALL_TIMEOUT);
            } catch (RpcException _) {
                // Nothing depends on it.
            }
        });
    }
}
