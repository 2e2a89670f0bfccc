package dev.weft.sql.io.backup;

import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Transaction;

/** A step of the migration. A restore of format 1 took several visible steps, and left a mark if it broke off. */
public final class BrokenRestore {
    private static final String MARK = "restore/origin";

    private BrokenRestore() {}

    /** Deletes the mark, and in a cluster that is still empty the records that nothing names and that no restore would replace. */
    public static void discard(Transaction.Builder change) {
        if (change.snapshot().get(MARK).isEmpty()) {
            return;
        }
        change.delete(MARK);
        if (RestoreRules.isEmpty(change.snapshot())) {
            change.snapshot().scan("").stream()
                    .map(Entry::key)
                    .filter(key -> !BackupListing.isOfTheCluster(key) && key.contains("/"))
                    .map(key -> key.substring(0, key.indexOf('/') + 1))
                    .distinct()
                    .filter(prefix -> !RestoreRules.REPLACED.contains(prefix))
                    .forEach(change::deleteUnder);
        }
    }
}
