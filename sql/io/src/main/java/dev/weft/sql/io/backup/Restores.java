package dev.weft.sql.io.backup;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Migration;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.sql.io.lost.NeededFiles;
import dev.weft.sql.tables.access.ContentAge;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.CatalogQuota;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.StoreException;
import dev.weft.store.backup.Archive;
import dev.weft.store.backup.Chore;
import dev.weft.store.backup.FileDealer;
import dev.weft.store.backup.FileSet;
import dev.weft.store.backup.Movers;
import dev.weft.training.version.LossHistory;
import dev.weft.training.version.VersionManifest;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Puts a backup, or one part of it, into this cluster. The nodes write its files anew. The gateway then writes the manifests, which must
 * hold the new references, and last the records.
 *
 * @param views binds a record to a backup's tables, if it is a view of an earlier release
 */
record Restores(
        ClusterNode cluster,
        Store store,
        Movers movers,
        Migration migration,
        BiFunction<Put, Snapshot, Put> views,
        Archive archive,
        BackupJob job,
        long heapBytes) {
    String restore(BackupOrder.Restore order) throws IOException, InterruptedException {
        Archive.Dated date = SavedBackup.find(archive, order.date());
        try (var _ = movers.datesInUse().use(List.of(date))) {
            String report = restore(order, date, SavedBackup.read(archive, date));
            warnIfCatalogIsFull();
            return report;
        }
    }

    /** A refusal would keep the data from its readers too, and even from a gateway as large as the one that was backed up. */
    private void warnIfCatalogIsFull() {
        long needed = CatalogQuota.heapNeededBy(cluster.catalog().latest());
        if (needed > heapBytes) {
            job.warn(
                    "The catalog is now full, so writes will be refused. Restart the gateways with over %.1f times their memory, or drop something."
                            .formatted((double) needed / heapBytes));
        }
    }

    private String restore(BackupOrder.Restore order, Archive.Dated date, SavedBackup backup)
            throws InterruptedException {
        if (order.part().isEmpty()) {
            bringIn(
                    date,
                    backup.listing(),
                    backup.files(),
                    backup.listing().setBacks(),
                    RestoreRules.WHOLE,
                    "all",
                    renamed -> withViewsBound(
                            migration.upToDate(backup.format(), RestoreRules.adapted(renamed)), _ -> true));
            return "Restored the backup of %s (%s; read: %s)."
                    .formatted(backup.time(), backup.summary(), SavedBackup.readable(job.headway.bytesDone()));
        }
        RestoredPart part = order.part().get();
        BackupListing all = backup.listing();
        List<Put> records = withViewsBound(
                migration.upToDate(backup.format(), ContentAge.withModelsDated(all.records())), part.key()::equals);
        BackupListing listing = all.withRecords(part.among(records, backup.time()));
        FileSet files = NeededFiles.under(
                        listing.roots(),
                        file -> Optional.of(file)
                                .filter(backup.files()::contains)
                                .map(archive::manifest),
                        movers.fan())
                .where(backup.files()::contains);
        Snapshot then = Snapshot.of(records);
        Supplier<RestoredRights> rights = () -> new RestoredRights(
                cluster.catalog().snapshot(), then, all.cluster().equals(cluster.clusterId()));
        String note = rights.get().noteOn(part);
        bringIn(
                date,
                listing,
                files,
                all.setBacks(),
                part,
                part.key(),
                renamed -> rights.get().appliedTo(renamed.records()));
        return "Restored %s from the backup of %s (files: %d, of %s). Its grants were not restored.%s"
                .formatted(part.describe(), backup.time(), files.size(), SavedBackup.readable(files.bytes()), note);
    }

    private List<Put> withViewsBound(List<Put> records, Predicate<String> isRestored) {
        Snapshot backup = Snapshot.of(records);
        return records.stream()
                .map(record -> isRestored.test(record.key()) ? views.apply(record, backup) : record)
                .toList();
    }

    private void bringIn(
            Archive.Dated date,
            BackupListing listing,
            FileSet files,
            List<Put> setBacks,
            RestoreRules.Place place,
            String what,
            Function<BackupListing, List<Put>> adapt)
            throws InterruptedException {
        place.requireFree(Transaction.on(cluster.catalog().snapshot()));
        try (OpenLease open = store.openLease("weft restore");
                var restored = new RestoredFiles(cluster.catalog(), store, open.lease(), listing.cluster(), what)) {
            try {
                movers.patiently(job.headway, () -> restored.resume(date));
                Function<FileRef, Chore.Load> loadOf = file -> new Chore.Load(
                        open.lease(),
                        listing.copies()
                                .getOrDefault(
                                        file.group(), CopyPlacement.table().copies()));
                loadFiles(files, loadOf, restored);
                writeManifests(files, loadOf, restored);
                job.holdListeners();
                job.headway.checkNotCancelled();
                if (listing.hasVersions()) {
                    // A version is committed only with a majority of all members, however it was made.
                    cluster.membership().probeMajority(cluster.catalog().snapshot());
                }
                long revision = cluster.catalog().snapshot().revision();
                List<Put> records =
                        adapt.apply(listing.renamed(restored.names()).onAtMost(restored.fewestCopies())).stream()
                                .map(record -> Rights.arrivingAt(revision, record))
                                .toList();
                RestoreRules.installInTurn(
                        cluster.catalog(),
                        open.lease(),
                        restored.guarding(place),
                        Stream.concat(setBacks.stream(), records.stream()).toList(),
                        () -> movers.pause(job.headway));
            } catch (ClusterException e) {
                if (job.isCancelledByItsUser() || StoreException.isForWantOfRoom(e)) {
                    restored.giveUp();
                }
                throw e;
            }
        }
    }

    private void loadFiles(FileSet files, Function<FileRef, Chore.Load> loadOf, RestoredFiles restored) {
        var dealer = new FileDealer(movers, archive.address(), job.headway);
        try {
            for (Chore.Load load : files.stream().map(loadOf).distinct().toList()) {
                FileSet lacking = files.where(file -> !file.manifest()
                        && loadOf.apply(file).equals(load)
                        && !restored.names().has(file));
                List<FileRef> damaged = dealer.deal(load, lacking, batch -> restored.add(batch, load));
                if (!damaged.isEmpty()) {
                    throw new ClusterException(archive.describeDamage(damaged.getFirst()) + "; nothing was restored");
                }
            }
        } finally {
            restored.checkpoint();
        }
    }

    /** Writes them from the bottom up, since each must hold its children's new references. */
    private void writeManifests(FileSet files, Function<FileRef, Chore.Load> loadOf, RestoredFiles restored) {
        FileRefRewriter names = restored.names();
        Map<FileRef, List<FileRef>> awaited = new ConcurrentHashMap<>();
        List<FileRef> left = files.stream().filter(FileRef::manifest).toList().reversed();
        while (!left.isEmpty()) {
            List<FileRef> due = left.stream()
                    .filter(file ->
                            awaited.getOrDefault(file, List.of()).stream().allMatch(names::has))
                    .toList();
            movers.fan().forEach(due, file -> {
                Manifest manifest = withoutLostLosses(archive.manifest(file), files);
                List<FileRef> lacking = manifest.children().stream()
                        .filter(child -> !names.has(child))
                        .toList();
                awaited.put(file, lacking);
                if (lacking.isEmpty()) {
                    Chore.Load load = loadOf.apply(file);
                    restored.note(
                            file,
                            movers.patiently(
                                    job.headway,
                                    () -> store.writeManifest(
                                            load.lease(),
                                            load.placement().byKey(file.id().serial()),
                                            names.of(manifest))),
                            load);
                }
            });
            left = left.stream().filter(file -> !names.has(file)).toList();
        }
    }

    /**
     * A backup leaves out a lost file of a model's history, and the restored history has a gap there. It also leaves out
     * the weights of a version whose manifest only fills a gap.
     */
    private static Manifest withoutLostLosses(Manifest manifest, FileSet saved) {
        Set<FileRef> absent = manifest.children().stream()
                .filter(child -> !saved.contains(child))
                .collect(Collectors.toSet());
        if (absent.isEmpty()) {
            return manifest;
        }
        VersionManifest version = VersionManifest.parse(manifest);
        LossHistory history = version.history().without(absent);
        return Collections.disjoint(version.stateFiles(), absent)
                ? version.withHistory(history).toManifest()
                : VersionManifest.of(List.of(), history).toManifest();
    }
}
