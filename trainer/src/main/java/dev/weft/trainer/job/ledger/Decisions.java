package dev.weft.trainer.job.ledger;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import java.util.function.Function;

/** Applies a client's rule at most once, and rides out the election of a leader. */
public final class Decisions {
    private static final int CONFLICTS_MAX = 50;
    private static final int RESENDS_MAX = 3;

    private Decisions() {}

    /**
     * Returns the snapshot to which the rule was applied.
     *
     * @throws CatalogUnavailable nothing was changed, unless it is a {@link CatalogUnavailable.DuringCommit}
     */
    public static Snapshot decide(Catalog catalog, Function<Snapshot, Transaction> rule) {
        for (int conflicts = 0; conflicts < CONFLICTS_MAX; conflicts++) {
            Snapshot snapshot = catalog.snapshot();
            Transaction transaction = rule.apply(snapshot);
            if (transaction.writesNothing() || commit(catalog, transaction)) {
                return snapshot;
            }
        }
        throw new ClusterException("Too many others are changing the same object; nothing was changed, try again");
    }

    /** The catalog decides a transaction once, however often it is sent, so sending it again is how to learn its fate. */
    private static boolean commit(Catalog catalog, Transaction transaction) {
        for (int resends = 0; ; resends++) {
            try {
                return catalog.commit(transaction).committed();
            } catch (CatalogUnavailable e) {
                if (resends == RESENDS_MAX || Thread.currentThread().isInterrupted()) {
                    throw new CatalogUnavailable.DuringCommit(
                            "The statement may or may not have taken effect: " + e.getMessage(), e);
                }
            }
        }
    }
}
