package dev.weft.store.backup;

import dev.weft.cluster.base.ClusterException;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.UnreadableFileException;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Adds a backup to an archive, and expires old ones. It keeps no state: the files that are there say what is left to do.
 *
 * <p>Open it before taking the snapshot. Whatever it then finds in the archive, and neither a backup nor the snapshot needs, was given up
 * before the snapshot. So a later backup seldom needs it, and {@link ArchiveDeletions} guards one that does.
 */
public final class ArchiveWriter implements AutoCloseable {
    private static final Pattern CLUSTER_TAG = Pattern.compile("-c\\p{XDigit}{8}-");

    private final Movers movers;
    private final Archive archive;
    private final Headway headway;
    private final TargetClaim claim;
    private final ArchiveDeletions deletions;
    private final List<Archive.Dated> dates;
    private final FileSet ofDates;
    private final Inventory found;

    /** While there are any, nobody knows which files are unneeded. */
    private final List<Archive.Damaged> damagedLists = new ArrayList<>();

    /** Whether the latest backup is this writer's, whose files it has seen to be there. */
    private boolean added;

    private ArchiveWriter(Movers movers, Archive archive, Headway headway, TargetClaim claim) throws IOException {
        this.movers = movers;
        this.archive = archive;
        this.headway = headway;
        this.claim = claim;
        archive.dropUnfinished(claim);
        deletions = new ArchiveDeletions(archive, claim, movers.fan());
        dates = new ArrayList<>(archive.dates());
        ofDates = archive.filesOf(dates, damagedLists::add);
        found = Inventory.of(archive);
    }

    /** Waits until this cluster's other writers have ended. */
    public static ArchiveWriter open(Movers movers, Archive archive, Headway headway) throws IOException {
        TargetClaim claim = TargetClaim.take(movers, archive, headway);
        try {
            return new ArchiveWriter(movers, archive, headway, claim);
        } catch (IOException | RuntimeException e) {
            claim.close();
            throw e;
        }
    }

    public String mark() {
        return claim.mark();
    }

    public List<Archive.Dated> dates() {
        return List.copyOf(dates);
    }

    /**
     * Whether the latest backup that is known to have been finished may be another cluster's, by its name. No index is read.
     *
     * @param ifUnnamed the answer for one of an earlier release, whose name does not say
     */
    public boolean mayFollowAnotherCluster(boolean ifUnnamed) throws IOException {
        for (Archive.Dated date : dates.reversed()) {
            if (!archive.mayHaveBrokenOff(date)) {
                return CLUSTER_TAG.matcher(date.name()).find() ? !date.name().contains(clusterTag() + "-") : ifUnnamed;
            }
        }
        return false;
    }

    private String clusterTag() {
        return "-c%08x".formatted(movers.cluster.clusterId().hashCode());
    }

    public boolean has(FileRef file) {
        return found.hasWhole(file, ofDates, deletions::mayStillGo);
    }

    /** Reads a manifest from the store, or from the archive if the store cannot give it. */
    public Manifest manifest(FileRef file) {
        claim.renew();
        return movers.patiently(headway, () -> {
            try {
                return movers.store.readManifest(file);
            } catch (UnreadableFileException e) {
                if (has(file)) {
                    return archive.manifest(file);
                }
                throw e;
            }
        });
    }

    /**
     * Has the nodes write those of the files that the archive lacks, and then records the backup. What an unfinished backup has left, and
     * this one does not need, goes first: it may have filled the disk.
     *
     * @param index is written as JSON, and has a {@code format}
     */
    public Archive.Dated add(FileSet files, Instant takenAt, Object index) throws IOException {
        deletions.requireSpared(files);
        found.delete(file -> damagedLists.isEmpty() && !files.contains(file) && !ofDates.contains(file), deletions);
        deletions.reserveRoom();
        try {
            if (!archive.address().isS3()) {
                movers.requireShared(archive.address(), mark());
            }
            new FileDealer(movers, archive.address(), headway, claim::renew)
                    .deal(
                            new Chore.Save(mark(), deletions.itemsThatMayStillGo()),
                            files.where(file -> !has(file)),
                            _ -> {});
        } catch (ClusterException e) {
            // To a node, a claim that was lost looks like a folder that is not shared.
            claim.check();
            throw e;
        }
        requireAll(files);
        headway.checkNotCancelled();
        Archive.Dated date = archive.announce(
                dates,
                "%s-%08x%s".formatted(Archive.TIME.format(takenAt), movers.random.nextInt(), clusterTag()),
                files);
        // Whoever takes over after this finds the list. It spares the files if the index is there too, and otherwise
        // deletes the list first.
        claim.check();
        archive.confirm(date, index);
        claim.check();
        archive.markAsClosed(date);
        dates.add(date);
        added = true;
        return date;
    }

    /** The nodes' word is not enough: one may see the gateway's folder, and yet write to a layer or a cache of its own. */
    private void requireAll(FileSet files) throws IOException {
        Inventory now = Inventory.of(archive);
        Optional<FileRef> absent = files.stream()
                .filter(file -> !now.hasWhole(file, ofDates, deletions::mayStillGo))
                .findFirst();
        claim.check();
        if (absent.isPresent()) {
            throw new ClusterException(
                    "The gateway does not see %s/%s, which a node wrote; all nodes must share that folder, under that path"
                            .formatted(archive.address(), Archive.nameOf(absent.get())));
        }
    }

    /**
     * Deletes all backups but the latest few, with the files that only they need, and returns how many went. It deletes nothing if one of
     * those few has a damaged list or index, or if each lacks a file. One among them that may have broken off is kept too, and not counted. So is one that is being read.
     *
     * @param spared those with which a restore may go on
     */
    public int keepLatest(int count, Set<Archive.Dated> spared) throws IOException {
        int firstKept = dates.size();
        for (int counted = 0; counted < count && firstKept > 0; firstKept--) {
            if (!archive.mayHaveBrokenOff(dates.get(firstKept - 1))) {
                counted++;
            }
        }
        List<Archive.Dated> expired = new ArrayList<>(dates.subList(0, firstKept));
        expired.removeAll(spared);
        expired.removeAll(movers.datesInUse().anywhere());
        if (!expired.isEmpty()) {
            dates.removeAll(expired);
            FileSet needed = archive.filesOf(dates);
            for (Archive.Dated kept : dates) {
                if (!archive.mayHaveBrokenOff(kept)) {
                    archive.checkIndex(kept);
                }
            }
            if (!added && !anyIsWhole()) {
                throw new ClusterException(
                        "Nothing was expired, because each backup that would be kept lacks files; keep more, or take a new one first");
            }
            // What only a damaged list named is left for the next backup to delete.
            FileSet released = archive.filesOf(expired, _ -> {});
            for (Archive.Dated date : expired) {
                claim.check();
                archive.drop(date);
            }
            found.delete(file -> released.contains(file) && !needed.contains(file), deletions);
        }
        return expired.size();
    }

    private boolean anyIsWhole() throws IOException {
        for (Archive.Dated date : dates.reversed()) {
            if (!archive.mayHaveBrokenOff(date)
                    && archive.filesOf(List.of(date)).stream().allMatch(file -> found.hasWhole(file, ofDates))) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void close() {
        claim.close();
    }
}
