package dev.weft.sql.tables.catalog.manifest;

import dev.weft.store.FileRef;
import dev.weft.store.UnreadableFileException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Counts the live rows that a table has lost with each of some files. No row counts twice, so the sum is what a write-off takes. */
public final class LostRows {
    private final Predicate<FileRef> lost;
    private final Predicate<FileRef> inDoubt;
    private final Optional<FileRef> lostLayer;
    private final Map<FileRef, Long> counts = new HashMap<>();

    /** The lost manifests that may list deleted rows, each with the rows that were written below it. */
    private final Map<FileRef, Long> inexact = new LinkedHashMap<>();

    /** The table's live rows, less those that the walk has met. */
    private long unmet;

    private LostRows(Predicate<FileRef> lost, Predicate<FileRef> inDoubt, Optional<FileRef> lostLayer, long rows) {
        this.lost = lost;
        this.inDoubt = inDoubt;
        this.lostLayer = lostLayer;
        this.unmet = rows;
    }

    /**
     * A file is left out if its count is unknown, or is a part of another's.
     *
     * @param inDoubt the files that the lost layers of deleted rows may name
     */
    public static Map<FileRef, Long> of(
            ManifestTree manifests, List<Subtree> all, Predicate<FileRef> lost, Predicate<FileRef> inDoubt) {
        Predicate<Subtree> isLostLayer = root -> root.isDeletions() && lost.test(root.ref());
        List<Subtree> roots = all.stream().filter(isLostLayer.negate()).toList();
        var tally = new LostRows(
                lost,
                inDoubt,
                all.stream().filter(isLostLayer).map(Subtree::ref).findFirst(),
                all.stream().mapToLong(Subtree::rows).sum());
        try {
            // The filter passes no file, so one step walks the whole tree.
            manifests.files(roots).next(tally::meet);
            tally.countInexact();
        } catch (UnreadableFileException _) {
            // The counts that lie beyond a manifest which is out of reach stay unknown.
        }
        return tally.counts;
    }

    /** Returns whether to look into it. */
    private boolean meet(ManifestEntry entry) {
        if (entry.ref().manifest() && !lost.test(entry.ref())) {
            return true;
        }
        if (lostLayer.isPresent() && (entry.ref().manifest() || inDoubt.test(entry.ref()))) {
            return false;
        }
        long rows = entry.tree().rows();
        if (entry.knowsRows()) {
            unmet -= rows;
            Stream.concat(Stream.of(entry.ref()), entry.deleted().packs())
                    .filter(lost)
                    .findFirst()
                    .ifPresent(file -> counts.merge(file, rows, Long::sum));
        } else {
            inexact.put(entry.ref(), rows);
        }
        return false;
    }

    /** Only the lost manifests knew which of them listed a file with deleted rows. So if any did, the first counts for all, unless a lost layer does. */
    private void countInexact() {
        if (lostLayer.isPresent()) {
            counts.put(lostLayer.get(), unmet);
        } else if (inexact.values().stream().mapToLong(Long::longValue).sum() == unmet) {
            counts.putAll(inexact);
        } else {
            counts.put(inexact.keySet().iterator().next(), unmet);
        }
    }
}
