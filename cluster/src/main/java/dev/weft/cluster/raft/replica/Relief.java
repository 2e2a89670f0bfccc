package dev.weft.cluster.raft.replica;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.raft.call.QuorumCaller;
import dev.weft.cluster.raft.call.QuorumCaller.Stamp;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import io.airlift.log.Logger;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Passes the lead from a gateway that cannot {@link Reach} a quorum to one that can. Raft would keep a leader for as long as most
 * gateways hear it. If none can, the leader stays. The successor is elected by the usual rules.
 */
final class Relief implements AutoCloseable {
    static final Endpoint<Stamp, Stamp> COULD_LEAD = QuorumCaller.endpoint("raft.could-lead");

    private static final Logger log = Logger.get(Relief.class);
    private static final Duration PERIOD = Duration.ofMillis(500);

    /** The jobs' drivers move with the lead, which a hiccup is not worth. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final Duration TIMEOUT = Reach.TIMEOUT.multipliedBy(2);

    private final BackgroundLoop loop;
    private Deadline due = Deadline.after(PATIENCE);

    Relief(Supplier<Optional<Replica>> running) {
        loop = BackgroundLoop.start(
                "catalog-relief", () -> PERIOD, () -> running.get().ifPresent(this::step));
    }

    static boolean couldLead(Replica replica) throws InterruptedException {
        return replica.isCaughtUp() && Reach.isEnough(replica, replica.quorum(replica.term()));
    }

    private void step(Replica replica) {
        try {
            if (!leadsInVain(replica)) {
                due = Deadline.after(PATIENCE);
            } else if (due.passed()) {
                handOver(replica);
            }
        } catch (ClusterException | IOException _) {
            // The replica has stopped, or the successor. The next step sees which.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static boolean leadsInVain(Replica replica) throws InterruptedException {
        long term = replica.term();
        // A leader that still gets a read or a commit through keeps the lead, however slow its witnesses are.
        boolean serves = replica.isLeader() && replica.holdUp().reason().isEmpty();
        if (serves || !replica.leadsIn(term) || replica.isOnlyVoter()) {
            return false;
        }
        Quorum quorum = replica.quorum(term);
        return !quorum.seats().isEmpty() && !Reach.isEnough(replica, quorum) && replica.leadsIn(term);
    }

    /** Ratis's own handover waits until the successor's acknowledgements are in, which the {@link CommitGate} keeps back. */
    private void handOver(Replica replica) throws IOException, InterruptedException {
        LogPosition last = replica.log().last();
        List<Address> able = FanOut.gather(
                replica.voters().current().stream()
                        .filter(other -> !other.equals(replica.address()))
                        .toList(),
                other -> saysItCouldLead(other, replica) ? other : null,
                some -> !some.isEmpty(),
                TIMEOUT,
                replica.witnesses().threads());
        // The witnesses may just have come back for everyone.
        if (!able.isEmpty() && leadsInVain(replica) && replica.voter().askToStand(able.getFirst(), last, TIMEOUT)) {
            log.warn("This gateway hands the lead to %s, because it cannot reach enough witnesses", able.getFirst());
            due = Deadline.after(PATIENCE);
        }
    }

    private static boolean saysItCouldLead(Address other, Replica replica) {
        return Json.read(
                replica.quorumCaller()
                        .call(other, COULD_LEAD, new byte[0], TIMEOUT)
                        .array(),
                Boolean.class);
    }

    @Override
    public void close() {
        loop.close();
    }
}
