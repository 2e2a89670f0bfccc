package dev.weft.trainer.job.ledger;

import com.google.common.collect.Comparators;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.StoreStatus;
import dev.weft.trainer.model.Model;
import dev.weft.trainer.model.Models;
import dev.weft.trainer.version.Version;
import dev.weft.trainer.version.Versions;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Optional;

/** When a version is due for a third copy, and how that is recorded. */
public final class Safekeeping {
    /** While a job runs, the copying competes with it, and what it has done since can be computed again. */
    private static final int DELAYS_WHILE_TRAINING = 6;

    /** The three new copies, and as much again for a running job's next versions. */
    private static final int ROOM_IN_VERSIONS = 2 * Version.SAFE_COPIES;

    private Safekeeping() {}

    /** @param delay for how long a model must have been left alone */
    public static Optional<Version> due(Snapshot snapshot, Model model, Instant now, Duration delay) {
        boolean idle = Jobs.activeOn(snapshot, model).isEmpty();
        // With one version kept, a job's next commit would drop it.
        boolean overdue = model.options().keepVersions() > 1
                && unsafeSince(snapshot, model)
                        .filter(since -> since.plus(delay.multipliedBy(DELAYS_WHILE_TRAINING))
                                .isBefore(now))
                        .isPresent();
        return Versions.latest(snapshot, model)
                .filter(latest -> !latest.isSafe())
                .filter(latest ->
                        overdue || idle && latest.committedAt().plus(delay).isBefore(now));
    }

    /** When the work began that no safe version holds, be it one job's or that of many short ones. */
    private static Optional<Instant> unsafeSince(Snapshot snapshot, Model model) {
        Optional<Version> safe = Versions.all(snapshot, model).reversed().stream()
                .filter(Version::isSafe)
                .findFirst();
        Instant safeUntil = safe.map(Version::committedAt).orElse(model.createdAt());
        return Jobs.all(snapshot).stream()
                .filter(job -> job.terms().model().equals(model.name()))
                .filter(job -> job.isActive() || !job.terms().startedAt().isBefore(safeUntil))
                .map(job -> Comparators.max(job.terms().startedAt(), safeUntil))
                .min(Comparator.naturalOrder());
    }

    /** A spare copy must never be what fills a disk. */
    public static void requireRoom(StoreStatus status, Version version) {
        var disks = status.nodes().stream().filter(node -> node.files() > 0).toList();
        if (disks.stream().anyMatch(disk -> disk.freeBytes() < ROOM_IN_VERSIONS * version.bytes() / disks.size())) {
            throw new ClusterException("A disk is too full for it");
        }
    }

    /**
     * A job that commits often has dropped the version by now. It comes back, as long as that job, and so its recipe, is there.
     *
     * @param manifest names the same bits as the version's own, in files that have three copies
     */
    public static Transaction record(Snapshot snapshot, Model model, Version version, FileRef manifest, Lease lease) {
        boolean stillWanted = Versions.find(snapshot, model, version.number())
                .map(version::equals)
                .orElseGet(() ->
                        Jobs.find(snapshot, version.job()).filter(Job::isActive).isPresent());
        if (!stillWanted) {
            throw new ClusterException("Version %d was dropped or changed meanwhile".formatted(version.number()));
        }
        Transaction.Builder transaction = lease.guardAndEnd(Transaction.on(snapshot));
        Versions.put(transaction, model, version.withFiles(manifest, Version.SAFE_COPIES));
        return transaction.build();
    }

    /** Lets go of the version that was kept only because it was the last safe one. */
    public static Transaction dropOlder(Snapshot snapshot, Model model) {
        Transaction.Builder transaction = Transaction.on(snapshot).requireUnchanged(Models.key(model.name()));
        Models.find(snapshot, model.name()).ifPresent(current -> Versions.trim(transaction, current));
        return transaction.build();
    }
}
