package dev.weft.training.job.records;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.DiskReserve;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.StoreStatus;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelRef;
import dev.weft.training.model.Models;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionEdit;
import dev.weft.training.version.Versions;
import java.util.OptionalLong;

/** How a version's third copy is recorded. */
public final class ThirdCopyRecord {
    /**
     * The free space that copying needs, in versions: the three new copies, and as much again for a running job's next
     * versions.
     */
    private static final int ROOM_IN_VERSIONS = 2 * Version.SAFE_COPIES;

    private ThirdCopyRecord() {}

    /** Keeps a version for as long as the lease lasts, however many follow it while it is copied. */
    public static Transaction begin(Snapshot snapshot, Model model, OptionalLong numberUnlessLatest, Lease lease) {
        Transaction.Builder transaction = lease.guard(Transaction.on(snapshot));
        Versions.find(snapshot, model, numberUnlessLatest.orElseGet(() -> Versions.latestNumber(snapshot, model)))
                .filter(version -> !version.isSafe())
                .ifPresent(version -> Versions.hold(transaction, model, version, lease));
        return transaction.build();
    }

    /** Refuses if a disk is short of room. Each file asks for its own too, but those before the first refusal are written in vain. */
    public static void requireRoom(StoreStatus status, Version version) {
        var disks = status.nodes().stream().filter(node -> node.files() > 0).toList();
        if (disks.stream()
                .anyMatch(disk ->
                        disk.freeBytes() - DiskReserve.BYTES < ROOM_IN_VERSIONS * version.bytes() / disks.size())) {
            throw new ClusterException("A disk is too full for it");
        }
    }

    /** @param manifest names the same bits as the version's own, in files that have three copies */
    public static Transaction record(Snapshot snapshot, Model model, Version version, FileRef manifest, Lease lease) {
        Version current = Versions.find(snapshot, model, version.number())
                .filter(found -> found.manifest().equals(version.manifest()))
                .orElseThrow(() -> new ClusterException(
                        "Version %d was dropped or changed meanwhile".formatted(version.number())));
        Transaction.Builder transaction = lease.guardAndEnd(Transaction.on(snapshot));
        Versions.put(transaction, model, current.withFiles(manifest, Version.SAFE_COPIES));
        return transaction.build();
    }

    /** Lets go of the version that was kept only because it was the last safe one. */
    public static Transaction dropOlder(Snapshot snapshot, Model model) {
        Transaction.Builder transaction = Transaction.on(snapshot).requireUnchanged(Models.key(model.name()));
        ModelRef.to(model).find(snapshot).ifPresent(current -> new VersionEdit(transaction, current).apply());
        return transaction.build();
    }
}
