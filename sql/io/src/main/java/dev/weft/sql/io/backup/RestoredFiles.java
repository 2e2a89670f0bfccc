package dev.weft.sql.io.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Ages;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Manifest;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.store.StoredFile;
import dev.weft.store.UnreadableFileException;
import dev.weft.store.backup.Archive;
import dev.weft.store.backup.Chore;
import dev.weft.store.backup.Movers;
import io.airlift.log.Logger;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/**
 * The files that a restore has written so far. Every few seconds a checkpoint in the catalog names the latest of them, with their names
 * in the backup. That keeps them when the restore breaks off, for the next one of the same thing from the same cluster's backups.
 */
final class RestoredFiles implements AutoCloseable {
    private static final Logger LOG = Logger.get(RestoredFiles.class);
    private static final String PREFIX = "restore/checkpoint/";
    private static final String BEGUN = "begun";
    private static final Duration CHECKPOINT_EVERY = Duration.ofSeconds(3);
    private static final Duration ABANDONED_AFTER = Duration.ofDays(1);
    private static final int DELETIONS_MAX = 1000;

    /** Its root is a manifest whose children are the new files, and whose payload lists the old ones. */
    private record Checkpoint(int fewestCopies) {}

    /** It lies among the checkpoints, and ends with them, but has no root. */
    private record Begun(Archive.Dated date) {}

    private final Catalog catalog;
    private final Store store;
    private final Lease lease;
    private final String prefixOfThing;
    private final String prefix;
    private final PinnedSnapshot pin;
    private final FileRefRewriter names = new FileRefRewriter();
    private final AtomicInteger fewestCopies = new AtomicInteger(Integer.MAX_VALUE);
    private final Map<FileRef, FileRef> unrecorded = new LinkedHashMap<>();
    private Deadline nextCheckpoint = Deadline.after(CHECKPOINT_EVERY);

    /** @param origin the cluster that was backed up */
    RestoredFiles(Catalog catalog, Store store, Lease lease, String origin, String thing) {
        this.catalog = catalog;
        this.store = store;
        this.lease = lease;
        this.prefixOfThing = PREFIX + URLEncoder.encode(thing, UTF_8) + "/";
        this.prefix = prefixOfThing + origin + "/";
        this.pin = store.pin();
    }

    /** Records that this backup is needed. Takes over those files of earlier tries that the store still has, and returns how many they are. */
    int resume(Archive.Dated date) {
        List<Entry> checkpoints = pin.snapshot().scan(prefix);
        pin.keepOnly(checkpoints.stream().map(Entry::key).collect(Collectors.toSet()));
        if (checkpoints.isEmpty() && pin.snapshot().last(prefixOfThing).isPresent()) {
            // What came from another cluster's backup is of no use, and may take the room that this one needs.
            catalog.update(snapshot ->
                    Transaction.on(snapshot).deleteUnder(prefixOfThing).build());
        }
        catalog.update(snapshot -> lease.guard(Transaction.on(snapshot))
                .put(prefix + BEGUN, new Begun(date))
                .build());
        for (Entry checkpoint : checkpoints) {
            if (checkpoint.key().endsWith(BEGUN)) {
                continue;
            }
            try {
                Manifest manifest =
                        store.readManifest(FileRef.parse(checkpoint.roots().getFirst()));
                FileRef[] originals = Json.unpack(manifest.payload(), FileRef[].class);
                Map<FileRef, List<Member>> holders = store.locate(manifest.children());
                int fewest = checkpoint.as(Checkpoint.class).fewestCopies();
                for (int i = 0; i < originals.length; i++) {
                    // A file that has lost copies since would be less safe than its records are going to say.
                    if (holders.getOrDefault(manifest.children().get(i), List.of())
                                    .size()
                            >= Math.min(2, fewest)) {
                        names.add(originals[i], manifest.children().get(i));
                    }
                }
                fewestCopies.accumulateAndGet(fewest, Math::min);
            } catch (UnreadableFileException _) {
                // Its files are read again.
            }
        }
        return names.size();
    }

    FileRefRewriter names() {
        return names;
    }

    /** Of any file that got fewer copies than it should have, for want of machines. */
    int fewestCopies() {
        return fewestCopies.get();
    }

    void note(FileRef original, StoredFile copy, Chore.Load load) {
        if (copy.machines().size() < load.copies()) {
            fewestCopies.accumulateAndGet(copy.machines().size(), Math::min);
        }
        names.add(original, copy.ref());
    }

    synchronized void add(List<Movers.Moved> batch, Chore.Load load) {
        for (Movers.Moved moved : batch) {
            StoredFile copy = moved.copy().orElseThrow();
            note(moved.file(), copy, load);
            unrecorded.put(moved.file(), copy.ref());
        }
        if (nextCheckpoint.passed()) {
            checkpoint();
        }
    }

    /** This only saves a later try some time, so the restore goes on if it fails. */
    synchronized void checkpoint() {
        try {
            if (!unrecorded.isEmpty()) {
                var manifest = new Manifest(List.copyOf(unrecorded.values()), Json.pack(unrecorded.keySet()));
                FileRef root = store.writeManifest(lease, CopyPlacement.table(), manifest)
                        .ref();
                catalog.update(snapshot -> lease.guard(Transaction.on(snapshot))
                        .put(prefix + root, new Checkpoint(fewestCopies()), List.of(root.toString()))
                        .build());
                unrecorded.clear();
            }
        } catch (ClusterException e) {
            LOG.warn("A restore could not record how far it has come: %s", e.getMessage());
        }
        nextCheckpoint = Deadline.after(CHECKPOINT_EVERY);
    }

    /** Frees the room of this try's files, and of earlier tries'. */
    void giveUp() {
        try {
            catalog.update(
                    snapshot -> Transaction.on(snapshot).deleteUnder(prefix).build());
        } catch (ClusterException e) {
            LOG.warn("A restore that has failed keeps its files for a day: %s", e.getMessage());
        }
    }

    /** The same place, for records that name the files of earlier tries. Taking it ends the checkpoints. */
    RestoreRules.Place guarding(RestoreRules.Place place) {
        return new RestoreRules.Place() {
            @Override
            public Transaction.Builder requireFree(Transaction.Builder change) {
                return place.requireFree(pin.guard(change));
            }

            @Override
            public void clear(Transaction.Builder change) {
                place.clear(change.deleteUnder(prefix));
            }
        };
    }

    /** The backups that restores have begun with, and may go on with. */
    static Set<Archive.Dated> datesBegun(Snapshot snapshot) {
        return snapshot.scan(PREFIX).stream()
                .filter(entry -> entry.key().endsWith(BEGUN))
                .map(entry -> entry.as(Begun.class).date())
                .collect(Collectors.toSet());
    }

    static void discardAbandoned(Catalog catalog) {
        Snapshot latest = catalog.latest();
        long abandoned = Ages.in(latest).lastRevisionAged(ABANDONED_AFTER);
        List<String> old = latest.scan(PREFIX).stream()
                .filter(entry -> entry.revision() <= abandoned)
                .map(Entry::key)
                .limit(DELETIONS_MAX)
                .toList();
        if (!old.isEmpty()) {
            catalog.update(snapshot -> {
                Transaction.Builder change = Transaction.on(snapshot);
                old.forEach(change::delete);
                return change.build();
            });
        }
    }

    @Override
    public void close() {
        pin.close();
    }
}
