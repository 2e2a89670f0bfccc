package dev.weft.sql.tables.catalog;

import static io.trino.spi.StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES;

import dev.weft.cluster.base.Heap;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Rights;
import io.trino.spi.TrinoException;
import java.util.Set;

/**
 * Keeps dropped tables from outgrowing the gateways' memory. None is given up for that, and no drop is refused. Instead, a user
 * whose dropped tables take more than is left for everyone else can create no further table.
 */
public record DroppedQuota(long bytesMax) {
    public static final DroppedQuota OF_THIS_HEAP = new DroppedQuota(Heap.BYTES / 16);

    /** Each user may take one part in so many, whatever the others have dropped. */
    private static final int SURE_SHARES = 256;

    public void checkMayCreate(Snapshot snapshot, String user) {
        Set<String> names = Accounts.namesOf(snapshot, Accounts.userOf(user));
        long total = 0;
        long own = 0;
        int count = 0;
        for (DroppedTable dropped : DroppedTable.allIn(snapshot)) {
            long bytes = Math.max(dropped.bytesIn(snapshot), DroppedTable.SMALL_BYTES);
            total += bytes;
            Rights rights = Rights.of(snapshot, dropped.key());
            if (rights.isOwnedBy(user) || rights.isOwnedByAnyOf(names)) {
                own += bytes;
                count++;
            }
        }
        if (own > Math.max(bytesMax - total, bytesMax / SURE_SHARES)) {
            throw new TrinoException(
                    GENERIC_INSUFFICIENT_RESOURCES,
                    "%s has %d dropped tables, which is as many as the gateways can keep; nothing was changed. Wait until the retention of some ends, or reuse a table with CREATE OR REPLACE"
                            .formatted(user, count));
        }
    }
}
