package dev.weft.cluster.raft.log;

import java.util.Optional;

/** A gateway's log, and how it compares with the last entry of another gateway or of a witness. */
public interface History {
    EntryId lastEntry();

    /** The result is empty beyond the end, and beneath an image, where all is committed. */
    Optional<EntryId> entryAt(long index);

    /** Whether this log has that very entry, and so all that came before it. */
    default boolean holds(EntryId theirs) {
        return theirs.index() <= lastEntry().index()
                && entryAt(theirs.index())
                        .map(ours -> ours.term() == theirs.term() && !ours.isTwinOf(theirs))
                        .orElse(true);
    }

    /**
     * Whether this log has every confirmed change of a log that ends in that entry. This is Raft's "at least as up to date",
     * except that within one term a longer log must also be shown to continue the shorter.
     */
    default boolean covers(EntryId theirs) {
        return lastEntry().term() > theirs.term() || holds(theirs);
    }

    /** Whether Raft would prefer this log to one that ends in that entry, although the two have parted. */
    default boolean forksFrom(EntryId theirs) {
        return lastEntry().position().reaches(theirs.position()) && !covers(theirs);
    }

    /** Whether Raft would prefer this log although it lacks the entry. A leader of a still later term may have confirmed that. */
    default boolean wouldReplace(EntryId theirs) {
        return lastEntry().position().reaches(theirs.position()) && !holds(theirs);
    }

    default boolean hasTwinOf(EntryId theirs) {
        return entryAt(theirs.index()).filter(theirs::isTwinOf).isPresent();
    }

    /** For the leader of a term: whether the entry is one that it wrote, and has forgotten. */
    default boolean hasForgotten(long term, EntryId theirs) {
        return theirs.term() == term && !holds(theirs);
    }
}
