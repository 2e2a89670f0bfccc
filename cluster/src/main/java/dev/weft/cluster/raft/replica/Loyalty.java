package dev.weft.cluster.raft.replica;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.raft.call.QuorumCaller;
import dev.weft.cluster.raft.call.QuorumCaller.Stamp;
import dev.weft.cluster.raft.jury.Hearing;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.History;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import java.time.Duration;

/**
 * What a follower tells a leader that is about to answer a read.
 *
 * @param synced how far its log is on its disk
 * @param caughtUp see {@code ReplicaStatus}
 */
public record Loyalty(long term, EntryId last, long synced, boolean caughtUp, Hearing.Need hearing) {
    public static final Endpoint<Stamp, Stamp> ASK = QuorumCaller.endpoint("raft.loyalty");

    public static Loyalty ask(Address other, QuorumCaller quorumCaller, Duration timeout) {
        return Json.read(quorumCaller.call(other, ASK, new byte[0], timeout).array(), Loyalty.class);
    }

    /** Whether the follower knows of no later leader, and of no change that this one lacks. */
    public boolean upholds(long leaderTerm, History leader) {
        return caughtUp && term <= leaderTerm && leader.covers(last);
    }

    /**
     * The last entry that the leader may have confirmed with this follower's help before it was resumed, or -1. It can have
     * such an entry, and yet not know that it was committed.
     */
    public long mayHaveConfirmed(long leaderTerm) {
        return last.term() == leaderTerm ? Math.min(last.index(), synced) : -1;
    }
}
