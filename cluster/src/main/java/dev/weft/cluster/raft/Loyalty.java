package dev.weft.cluster.raft;

import dev.weft.cluster.raft.QuorumCaller.Stamp;
import dev.weft.cluster.rpc.Endpoint;

/**
 * What a follower tells a leader that is about to answer a read.
 *
 * @param synced how far its log is on its disk
 * @param caughtUp see {@link ReplicaStatus}
 */
record Loyalty(long term, EntryId last, long synced, boolean caughtUp, Hearing.Need hearing) {
    static final Endpoint<Stamp, Stamp> ASK = QuorumCaller.endpoint("raft.loyalty");

    /** Whether the follower knows of no later leader, and of no change that this one lacks. */
    boolean upholds(long leaderTerm, History leader) {
        return caughtUp && term <= leaderTerm && leader.covers(last);
    }

    /**
     * The last entry that the leader may have confirmed with this follower's help before it was resumed, or -1. It can have
     * such an entry, and yet not know that it was committed.
     */
    long mayHaveConfirmed(long leaderTerm) {
        return last.term() == leaderTerm ? Math.min(last.index(), synced) : -1;
    }
}
