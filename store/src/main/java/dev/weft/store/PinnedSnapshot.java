package dev.weft.store;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import java.util.Set;

/**
 * A linearizable snapshot whose files stay readable, from every node, until it is closed. If this node is silent for a
 * minute the pin lapses, and its readers may get an {@link UnreadableFileException}.
 */
public interface PinnedSnapshot extends AutoCloseable {
    Snapshot snapshot();

    /**
     * Makes a transaction commit only if this pin has not lapsed. This is needed to name files of this snapshot in a
     * new entry, unless the transaction requires that the entry they came from is unchanged. Close the pin after the
     * commit.
     */
    Transaction.Builder guard(Transaction.Builder transaction);

    /** From now on, keeps only the files of these entries. The snapshot itself stays whole. */
    void keepOnly(Set<String> keys);

    /** Releases the pin, and never blocks or fails. */
    @Override
    void close();
}
