package dev.weft.sql.lake.iceberg;

import com.google.common.base.Joiner;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.airlift.log.Logger;
import io.trino.plugin.iceberg.IcebergErrorCode;
import io.trino.spi.TrinoException;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;

/** Has {@code expire_snapshots} delete only what an {@link Expiry} has freed. The engine's agent finds this class by its name. */
public final class ExpiryMends {
    /** Fails if another table may need the files of the one that is expiring. It is bound only for a catalog service. */
    static final ScopedValue<Consumer<Expiry>> SOLE_OWNER = ScopedValue.newInstance();

    private ExpiryMends() {}

    /** The snapshots are gone by now, so a failure only leaves their files, and must not be taken for a refusal. */
    @Fault(
            is =
                    "`expire_snapshots` deletes files that are in use: those that it could not read about, one that was added again, and one of several deletion vectors",
            cure = "It reads all that is left, and otherwise deletes nothing",
            test = "`ServedTablesTest`")
    @Mend("/org/apache/iceberg/RemoveSnapshots.cleanExpiredSnapshots")
    public static void deleteFiles(MethodHandle original, Object removal) throws ReflectiveOperationException {
        var table = (TableOperations) PrivateFields.read(removal, removal.getClass(), "ops");
        var before = (TableMetadata) PrivateFields.read(removal, removal.getClass(), "base");
        Map<String, String> lost = Map.of();
        try {
            var expiry = new Expiry(before, table.refresh(), table.io());
            Set<String> freed = expiry.freedFiles();
            if (freed.isEmpty()) {
                return;
            }
            lost = expiry.lostReferences();
            if (lost.isEmpty()) {
                Deletions.checkAreAllowedBy(expiry.after());
                SOLE_OWNER.orElse(_ -> {}).accept(expiry);
                CatalogUtil.deleteFiles(table.io(), freed, "expired", false);
            }
        } catch (RuntimeException e) {
            Logger.get(ExpiryMends.class)
                    .warn("Snapshots in %s have expired, but their files stay: %s", before.location(), e.getMessage());
        }
        if (!lost.isEmpty()) {
            throw new TrinoException(
                    IcebergErrorCode.ICEBERG_COMMIT_ERROR,
                    "The snapshots have expired, and the service has also removed a tag or branch that was made for one just then. No file was deleted, so register its version as a table before you remove orphans: "
                            + Joiner.on(", ").withKeyValueSeparator(" is in ").join(lost));
        }
    }

    @Fault(
            is =
                    "An expiry that is overtaken keeps the snapshots that it had chosen, although a rollback has made them current",
            cure = "Each attempt chooses anew",
            test = "`ServedTablesTest`")
    @Mend("/org/apache/iceberg/RemoveSnapshots.internalApply")
    public static Object choose(MethodHandle original, Object removal) throws Throwable {
        if (!(boolean) PrivateFields.read(removal, removal.getClass(), "specifiedSnapshotId")) {
            ((Set<?>) PrivateFields.read(removal, removal.getClass(), "idsToRemove")).clear();
        }
        return original.invoke(removal);
    }

    @Fault(
            is = "An expiry that `gc.enabled = false` forbids is reported as in doubt",
            cure = "It is refused",
            test = "`ServedTablesTest`")
    @Mend("/org/apache/iceberg/BaseTable.expireSnapshots")
    public static Object begin(MethodHandle original, BaseTable table) throws Throwable {
        Deletions.checkAreAllowedBy(table.operations().current());
        return original.invoke(table);
    }
}
