package dev.weft.cluster.raft;

import dev.weft.cluster.raft.QuorumCaller.Stamp;
import dev.weft.cluster.rpc.Endpoint;

/**
 * What a follower tells a leader that is about to answer a read.
 *
 * @param settled how far its log was on its disk a moment ago, so that a read does not wait for every commit under way
 * @param caughtUp see {@link ReplicaStatus}
 * @param unvouched see {@link VoterGate#isUnvouched}
 */
record Loyalty(long term, EntryId last, long settled, boolean caughtUp, boolean unvouched) {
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
        return last.term() == leaderTerm ? Math.min(last.index(), settled) : -1;
    }
}
