package dev.weft.cluster.catalog;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/** The catalog's state machine. With no clock and no I/O, every replica decides alike. One thread applies at a time. */
public final class CatalogState {
    static final int OUTCOMES_REMEMBERED = 50_000;

    private final SequencedMap<String, TransactionOutcome> outcomes = new LinkedHashMap<>();
    private volatile Snapshot snapshot = Snapshot.EMPTY;

    /**
     * All of the state, as it is saved. The outcomes are in the order of their revisions.
     *
     * @param nonce that of the last entry of the log that it stands for, or 0
     */
    public record Image(long revision, List<Entry> entries, Map<String, TransactionOutcome> outcomes, long nonce) {
        public Image endingIn(long lastNonce) {
            return new Image(revision, entries, outcomes, lastNonce);
        }
    }

    public Snapshot snapshot() {
        return snapshot;
    }

    /**
     * Decides a transaction, or repeats the earlier decision on it. The result is empty if the transaction is so old
     * that its decision may have been forgotten.
     */
    public Optional<TransactionOutcome> apply(Transaction transaction) {
        TransactionOutcome earlier = outcomes.get(transaction.requestId());
        if (earlier != null) {
            return Optional.of(earlier);
        }
        // An earlier copy would have been decided after its base revision, and we remember one outcome per revision.
        if (transaction.baseRevision() < snapshot.revision() - OUTCOMES_REMEMBERED) {
            return Optional.empty();
        }
        TransactionOutcome outcome = decide(transaction);
        outcomes.put(transaction.requestId(), outcome);
        if (outcomes.size() > OUTCOMES_REMEMBERED) {
            outcomes.pollFirstEntry();
        }
        return Optional.of(outcome);
    }

    /**
     * Moves on to the lineage of a Raft term, unless it is there already. Transactions made in an earlier one are then
     * too old to judge.
     */
    public void enter(long term) {
        if (snapshot.revision() < Lineage.startOf(term)) {
            // The gap keeps the last revisions of the previous lineage from seeming recent.
            snapshot = snapshot.advance(Lineage.startOf(term) + OUTCOMES_REMEMBERED, List.of(), List.of());
        }
    }

    /** The error for the sender of a transaction for which {@link #apply} gave no outcome. */
    public static CatalogUnavailable forgotten() {
        return new CatalogUnavailable("The catalog has moved on too far to tell whether this change was made");
    }

    private TransactionOutcome decide(Transaction transaction) {
        long revision = snapshot.revision() + 1;
        for (Condition condition : transaction.conditions()) {
            if (!condition.holdsIn(snapshot)) {
                snapshot = snapshot.advance(revision, List.of(), List.of());
                return new TransactionOutcome.Conflict(revision, condition);
            }
        }
        snapshot = transaction.applyTo(snapshot, revision);
        return new TransactionOutcome.Committed(revision);
    }

    public Image image() {
        return new Image(snapshot.revision(), snapshot.scan(""), new LinkedHashMap<>(outcomes), 0);
    }

    public void restore(Image image) {
        outcomes.clear();
        outcomes.putAll(image.outcomes());
        snapshot = Snapshot.EMPTY.advance(image.revision(), image.entries(), List.of());
    }
}
