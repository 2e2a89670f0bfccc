package dev.weft.sql.io.backup;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.sql.io.lost.LostFiles;
import dev.weft.store.FileRef;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.store.backup.Archive;
import dev.weft.store.backup.Chore;
import dev.weft.store.backup.FileDealer;
import dev.weft.store.backup.FileSet;
import dev.weft.store.backup.Inventory;
import dev.weft.store.backup.Movers;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Puts the cluster's lost files back, from whichever of an archive's backups have them. No record changes, so no later write is undone. */
record LostFilesRestore(Store store, Movers movers, Archive archive, BackupJob job) {
    /** How long the store may take to find a copy on a node that was no holder. */
    private static final Duration ADOPTION_MAX = Duration.ofMinutes(3);

    String run() throws IOException {
        List<Archive.Dated> dates = SavedBackup.datesIn(archive);
        try (var _ = movers.datesInUse().use(dates)) {
            return restoreFrom(dates);
        }
    }

    private String restoreFrom(List<Archive.Dated> dates) throws IOException {
        FileSet ofDates = archive.filesOf(dates, damage -> job.warn(damage.getMessage() + "."));
        Inventory saved = Inventory.of(archive);
        var tried = new FileSet();
        int restored = 0;
        // A manifest that is back may show more files that are lost.
        while (true) {
            try (PinnedSnapshot pin = movers.patiently(job.headway, store::pin)) {
                LostFiles found = LostFiles.in(pin.snapshot(), store, movers.fan());
                FileSet wanted = found.lost().where(file -> saved.hasWhole(file, ofDates) && tried.add(file));
                if (wanted.size() == 0) {
                    return report(restored, found);
                }
                var damaged = Set.copyOf(new FileDealer(movers, archive.address(), job.headway)
                        .deal(new Chore.Reinstate(), wanted, _ -> {}));
                damaged.stream().map(archive::describeDamage).forEach(job::warn);
                awaitHolders(
                        wanted.stream().filter(file -> !damaged.contains(file)).toList());
                restored += wanted.size() - damaged.size();
            }
        }
    }

    private void awaitHolders(List<FileRef> files) {
        Deadline deadline = Deadline.after(ADOPTION_MAX);
        for (List<FileRef> left = LostFiles.unlocated(files, store);
                !left.isEmpty() && !deadline.passed();
                left = LostFiles.unlocated(left, store)) {
            movers.pause(job.headway);
        }
    }

    private String report(int restored, LostFiles left) {
        String done =
                "Lost files restored: %d, of %s.".formatted(restored, SavedBackup.readable(job.headway.bytesDone()));
        if (left.unreachable() > 0) {
            throw new ClusterException(
                    "%s Files whose holders do not answer: %d. If those are gone for good, start empty nodes at their addresses, and restore again"
                            .formatted(done, left.unreachable()));
        }
        if (left.lost().size() > 0) {
            throw new ClusterException(
                    "%s Still lost: %d; system.lost_files lists them, and WRITE OFF LOST FILES gives them up"
                            .formatted(done, left.lost().size()));
        }
        return done;
    }
}
