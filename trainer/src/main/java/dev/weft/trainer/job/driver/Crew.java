package dev.weft.trainer.job.driver;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.cluster.rpc.Unreachable;
import dev.weft.trainer.job.protocol.Assignment;
import dev.weft.trainer.job.protocol.Calls;
import dev.weft.trainer.job.protocol.Grant;
import dev.weft.trainer.job.protocol.Permit;
import dev.weft.trainer.job.steering.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Brings an epoch's assignment and grants to its nodes. Each has its own courier, so that none holds up another. */
final class Crew implements AutoCloseable {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private interface Errand {
        void run() throws InterruptedException;
    }

    private final ClusterNode cluster;
    private final Assignment assignment;
    private final Assignment.Packed packed;
    private final Leases leases;
    private final Consumer<Event> events;
    private final Mailbox<Grant> grants = new Mailbox<>();
    private final List<Thread> threads = new ArrayList<>();

    Crew(ClusterNode cluster, Assignment assignment, Leases leases, Consumer<Event> events) {
        this.cluster = cluster;
        this.assignment = assignment;
        this.packed = assignment.pack();
        this.leases = leases;
        this.events = events;
    }

    /** The first grant starts the nodes. Never blocks. */
    void steer(Grant grant) {
        grants.put(grant);
        if (threads.isEmpty()) {
            List<Mailbox<Permit>> mailboxes = new ArrayList<>();
            for (Peer node : assignment.nodes()) {
                Mailbox<Permit> mailbox = new Mailbox<>();
                mailboxes.add(mailbox);
                send(() -> deliver(node, mailbox));
            }
            send(() -> issuePermits(mailboxes));
        }
    }

    private void issuePermits(List<Mailbox<Permit>> mailboxes) throws InterruptedException {
        try {
            while (true) {
                Grant grant = grants.take();
                Permit permit = new Permit(assignment.run(), grant, leases.cover(grant.keep()));
                mailboxes.forEach(mailbox -> mailbox.put(permit));
            }
        } catch (RuntimeException e) {
            events.accept(new Event.NotCommitted(assignment.run().epoch(), e.getMessage()));
        }
    }

    private void deliver(Peer node, Mailbox<Permit> mailbox) throws InterruptedException {
        String reason = "has lost its share of the job";
        try {
            boolean willing = insist(node, Calls.START, packed);
            while (willing) {
                willing = insist(node, Calls.PERMIT, mailbox.take());
            }
        } catch (RemoteFailure e) {
            reason = "refuses its share of the job: " + e.getMessage();
        }
        events.accept(new Event.Deserted(assignment.run().epoch(), node.id(), reason));
    }

    /** Giving up on a silent node is the steering's decision, and ends in an interrupt. */
    private <Q> boolean insist(Peer node, Endpoint<Q, Boolean> endpoint, Q request) throws InterruptedException {
        while (true) {
            try {
                return cluster.rpc().call(node, endpoint, request, CALL_TIMEOUT);
            } catch (Unreachable _) {
                cluster.clock().sleep(RETRY_DELAY);
            }
        }
    }

    private void send(Errand errand) {
        threads.add(Thread.ofVirtual().name("courier-" + assignment.run()).start(() -> {
            try {
                errand.run();
            } catch (InterruptedException _) {
                // The epoch is closed.
            }
        }));
    }

    /** Never blocks. */
    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        for (Peer node : assignment.nodes()) {
            Thread.startVirtualThread(() -> {
                try {
                    cluster.rpc().call(node, Calls.CLOSE, assignment.run(), CALL_TIMEOUT);
                } catch (RpcException _) {
                    // The node learns of it from the answer to its next report, or from the lack of one.
                }
            });
        }
    }
}
