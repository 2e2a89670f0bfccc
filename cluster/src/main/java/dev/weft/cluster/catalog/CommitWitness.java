package dev.weft.cluster.catalog;

/**
 * Sees each transaction that {@link Catalog#update} sends on one thread. It lets whoever answers a client know whether
 * anything was changed, however deep in the work the commit is made.
 */
public interface CommitWitness {
    /** The witness of the work that this thread is doing, if it has one. */
    ScopedValue<CommitWitness> CURRENT = ScopedValue.newInstance();

    /**
     * Is called last before a transaction is sent. It may wait, or refuse by throwing.
     *
     * @param base the snapshot from which the transaction was made
     * @return the transaction to send, which may have further conditions
     */
    Transaction sending(Snapshot base, Transaction transaction);

    /** Is called when the transaction's fate is known, and never if it stays unknown. */
    void decided(boolean committed);
}
