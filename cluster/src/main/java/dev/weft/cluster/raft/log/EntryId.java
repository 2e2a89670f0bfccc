package dev.weft.cluster.raft.log;

/**
 * The name of one entry of the log. In Raft a term and an index suffice, since a leader writes each index once. A leader
 * that is resumed from a snapshot of its memory writes some of them again, so every entry also has a random number.
 */
public record EntryId(LogPosition position, long nonce) {
    /** The nonce of an entry that is known only by its position. */
    public static final long UNKNOWN = 0;

    public static final EntryId NONE = new EntryId(LogPosition.NONE, UNKNOWN);

    public long term() {
        return position.term();
    }

    public long index() {
        return position.index();
    }

    /** Whether the two are different entries that Raft would take for one. */
    boolean isTwinOf(EntryId other) {
        return position.equals(other.position) && nonce != other.nonce && nonce != UNKNOWN && other.nonce != UNKNOWN;
    }
}
