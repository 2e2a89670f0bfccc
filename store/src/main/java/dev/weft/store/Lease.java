package dev.weft.store;

import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.StoreException.Reason;

/**
 * The right to write files that no catalog entry names yet. While the lease's key is in the catalog, nothing written
 * under it is collected. A lease can be sent, as JSON, to whichever nodes do the writing.
 *
 * @param number the catalog's revision when the lease began
 */
public record Lease(String key, long number) {
    /**
     * Makes a transaction commit only while this lease lasts. Every transaction that names new files needs this.
     *
     * @throws StoreException if the transaction's snapshot shows that the lease has ended
     */
    public Transaction.Builder guard(Transaction.Builder transaction) {
        if (predatesRecoveryIn(transaction.snapshot())) {
            throw new StoreException(
                    Reason.LEASE_ENDED, "Nothing was committed: the catalog was recovered meanwhile; try again");
        }
        if (transaction.snapshot().revision() >= number
                && transaction.snapshot().get(key).isEmpty()) {
            throw new StoreException(
                    Reason.LEASE_ENDED,
                    "Nothing was committed: this node was out of touch for so long that its files were given up");
        }
        return transaction.requirePresent(key);
    }

    /**
     * Whether the lease began before the catalog was last recovered. If so it is void though its key may remain,
     * because its files may be in copy groups that the catalog has lost.
     */
    public boolean predatesRecoveryIn(Snapshot snapshot) {
        return number < Lineage.startOf(snapshot.revision());
    }

    /** Guards the transaction as {@link #guard} does, and makes the same transaction end the lease. */
    public Transaction.Builder guardAndEnd(Transaction.Builder transaction) {
        return guard(transaction).delete(key);
    }
}
