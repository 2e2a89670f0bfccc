package dev.weft.sql.io.backup;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.DataFormat;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.store.FileRef;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.store.backup.Archive;
import dev.weft.store.backup.ArchiveWriter;
import dev.weft.store.backup.Chore;
import dev.weft.store.backup.FileDealer;
import dev.weft.store.backup.Movers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;

/** Takes, lists, checks and expires the backups of one archive. Each method returns what the user is to read. */
record Backups(String cluster, Catalog catalog, Store store, Movers movers, Archive archive, BackupJob job) {
    private static final int DAMAGED_FILES_NAMED_MAX = 1000;

    String take(BackupOrder.Take order) throws IOException, InterruptedException {
        try (var writer = ArchiveWriter.open(movers, archive, job.headway);
                PinnedSnapshot pin = movers.patiently(job.headway, store::pin)) {
            BackupListing listing = movers.patiently(
                    job.headway, () -> BackupListing.of(cluster, store, pin.snapshot(), movers.catalogTime()));
            if (order.clientSharesFolder()) {
                job.awaitSighting(writer.mark());
            }
            Optional<BackupListing> earlier = SavedBackup.latestListing(archive, writer.dates(), job::warn);
            // After a disaster, the nightly backup may meet the new, empty cluster before anyone has restored.
            if (earlier.isPresent() && !earlier.get().cluster().equals(cluster) && !order.replace()) {
                throw new ClusterException(
                        "%s holds a backup of another cluster (%s); choose a new folder, or add --replace"
                                .formatted(archive.address(), earlier.get().summary()));
            }
            if (!order.replace() && writer.mayFollowAnotherCluster(/* ifUnnamed= */ earlier.isEmpty())) {
                throw new ClusterException(
                        "The latest backup in %s has no sound index, and may be of another cluster; choose a new folder, or add --replace"
                                .formatted(archive.address()));
            }
            if (!order.replace() && awaitsRestore(pin.snapshot(), writer)) {
                throw new ClusterException(
                        "The cluster is empty while a restore is unfinished, and that would go on from the empty backup. Finish the restore, or add --replace");
            }
            SavedBackup backup =
                    new BackupContents(pin.snapshot(), store, writer, movers.fan(), job::warn).choose(listing, earlier);
            writer.add(backup.files(), listing.takenAt(), new SavedBackup.Index(DataFormat.CURRENT, backup.listing()));
            try {
                writer.keepLatest(order.keep(), datesBegun());
            } catch (IOException | UncheckedIOException | ClusterException _) {
                job.warn("The backup is whole, but older ones could not be expired; weft backups expire says why.");
            }
            return "Backed up to %s (%s; written: %s)."
                    .formatted(archive.address(), backup.summary(), SavedBackup.readable(job.headway.bytesDone()));
        }
    }

    private Set<Archive.Dated> datesBegun() {
        return RestoredFiles.datesBegun(movers.patiently(job.headway, catalog::snapshot));
    }

    private boolean awaitsRestore(Snapshot snapshot, ArchiveWriter writer) {
        return RestoreRules.isEmpty(snapshot)
                && (RestoreRules.hasBegun(snapshot)
                        || !Collections.disjoint(
                                writer.dates(), movers.datesInUse().anywhere()));
    }

    String list() throws IOException {
        var lines = new StringJoiner("\n");
        for (Archive.Dated date : SavedBackup.datesIn(archive)) {
            try {
                SavedBackup backup = SavedBackup.read(archive, date);
                lines.add(backup.time() + "  " + backup.summary()
                        + (backup.listing().cluster().equals(cluster) ? "" : "; of another cluster"));
            } catch (Archive.Damaged e) {
                lines.add(date.takenAt().map(time -> time + "  ").orElse("") + e.getMessage());
            }
        }
        return lines.toString();
    }

    String check(String time) throws IOException {
        Archive.Dated date = SavedBackup.find(archive, time);
        try (var _ = movers.datesInUse().use(List.of(date))) {
            return check(SavedBackup.read(archive, date));
        }
    }

    private String check(SavedBackup backup) {
        List<FileRef> damaged = new FileDealer(movers, archive.address(), job.headway)
                .deal(new Chore.Verify(), backup.files(), _ -> {});
        if (!damaged.isEmpty()) {
            damaged.stream()
                    .limit(DAMAGED_FILES_NAMED_MAX)
                    .map(archive::describeDamage)
                    .forEach(job::warn);
            throw new ClusterException(
                    "The backup of %s has %d missing or damaged files. Move the damaged ones away, and the next backup writes again those that the cluster still has"
                            .formatted(backup.time(), damaged.size()));
        }
        return "The backup of %s is whole (%s).".formatted(backup.time(), backup.summary());
    }

    String expire(int keep) throws IOException {
        SavedBackup.datesIn(archive);
        try (var writer = ArchiveWriter.open(movers, archive, job.headway)) {
            return "Backups expired: %d; kept: %d."
                    .formatted(
                            writer.keepLatest(keep, datesBegun()),
                            writer.dates().size());
        }
    }
}
