package dev.weft.cluster.raft.panel;

import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.History;

/**
 * All that a witness remembers, and the rules by which that changes. It is what a Raft voter remembers, without the log.
 *
 * @param term the witness helps no leader of an earlier term, and no candidate of this one
 * @param last the latest entry that a leader has shown it, which a majority of the gateways had synced by then
 */
public record Witnessed(long term, EntryId last) {
    public static final Witnessed NOTHING = new Witnessed(0, EntryId.NONE);

    /** More than the elections that can fail during the slowest sync. */
    private static final long TERMS_RESERVED = 1000;

    public Witnessed promise(long newTerm) {
        return new Witnessed(Math.max(term, newTerm), last);
    }

    /**
     * What a witness with a slow disk saves for a promise. The election is over before that sync is, so the next ones must need
     * none. If the witness restarts, it has promised more than anyone has asked, which is safe.
     */
    public Witnessed withReserve() {
        return promise(term + TERMS_RESERVED);
    }

    /** The term that a gateway takes up. One of a later lineage would dismiss the witnesses without an operator. */
    public long termAfter(long own) {
        return Lineage.startOf(term) <= own ? Math.max(term, own) : own;
    }

    /**
     * Takes an entry of its leader's own term. Within a term the leader must name the entry that it replaces, so that one
     * which has been resumed cannot write over what it showed before.
     */
    public Witnessed record(EntryId replaced, EntryId entry) {
        boolean follows = last.term() < entry.term() || (last.equals(replaced) && last.index() < entry.index());
        return entry.term() >= term && follows ? new Witnessed(entry.term(), entry) : this;
    }

    /** Whether a witness that remembered this, before it was asked for its promise, gives the candidate its vote. */
    public boolean elects(long candidateTerm, History candidate) {
        return term < candidateTerm && candidate.covers(last);
    }

    /** Whether the witness knows of no later leader, and of no change that this one lacks. */
    public boolean upholds(long leaderTerm, History leader) {
        return term <= leaderTerm && leader.covers(last);
    }

    /** The index up to which the witness keeps any later leader from dropping this one's log, or -1. */
    public long vouchesUpTo(long leaderTerm, History leader) {
        return last.term() == leaderTerm && leader.holds(last) ? last.index() : -1;
    }
}
