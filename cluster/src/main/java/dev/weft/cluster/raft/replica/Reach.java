package dev.weft.cluster.raft.replica;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.raft.panel.PanelCaller;
import dev.weft.cluster.raft.panel.Poll;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.rpc.Address;
import java.time.Duration;

/** Finds out whether a gateway can reach a {@link Quorum} just now. Nobody promises anything, so the answer may only guide a choice. */
public final class Reach {
    static final Duration TIMEOUT = Duration.ofSeconds(1);

    private Reach() {}

    public static boolean isEnough(Replica replica, Quorum quorum) throws InterruptedException {
        PanelCaller witnesses = replica.witnesses();
        Poll poll = new Poll(quorum, replica.address(), witnesses::probe, witnesses.threads());
        for (Address other : quorum.voters().all()) {
            if (!other.equals(replica.address())) {
                witnesses.threads().execute(() -> ask(replica, other, poll));
            }
        }
        poll.askWitnesses(quorum.seats());
        return poll.await(Deadline.after(TIMEOUT));
    }

    private static void ask(Replica replica, Address other, Poll poll) {
        try {
            if (Loyalty.ask(other, replica.quorumCaller(), TIMEOUT).caughtUp()) {
                poll.supportedBy(other, true);
            }
        } catch (ClusterException _) {
            // The poll goes on without this gateway.
        } finally {
            poll.endedWith(other);
        }
    }
}
