package dev.weft.sql.tables.catalog.manifest;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.math.LongMath;
import dev.weft.sql.tables.catalog.manifest.DeletionLayer.Line;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes the manifests of one commit. Whatever it does not change is shared with the previous version's tree. */
public final class TreeWriter {
    static final int FANOUT = 512;
    /** Roots of about the same size are merged when there are this many, so each entry is rewritten only a few times. */
    private static final int ROOTS_PER_TIER = 8;

    /** Beyond this, a table's layers have no more than twice the lines of their largest, so their memory goes by its files. */
    private static final int UNJOINED_LINES_MAX = 50_000;

    /** How many bytes of bitmaps a root of deleted rows holds itself, and how many a writer sends to the gateway. */
    private static final long LAYER_BYTES_MAX = 4 << 20;

    private static final long SENT_BYTES_MAX = 64 << 10;

    private final ManifestTree manifestTree;
    private final Lease lease;
    private final CopyPlacement placement;

    /** @param table its id, by which all its manifests go to the same nodes */
    public TreeWriter(ManifestTree manifestTree, Lease lease, String table) {
        this.manifestTree = manifestTree;
        this.lease = lease;
        this.placement = CopyPlacement.table().byKey(table.hashCode());
    }

    /** Several roots, and one that lists the same files. */
    public record Merger(List<Subtree> parts, Subtree whole) {
        /** Replaces the parts by the whole, or does nothing if another commit has changed one of the parts. */
        public List<Subtree> applyTo(List<Subtree> roots) {
            return roots.containsAll(parts)
                    ? Stream.concat(roots.stream().filter(root -> !parts.contains(root)), Stream.of(whole))
                            .toList()
                    : roots;
        }
    }

    /** Builds a tree over entries, of which there is at least one. Neighbours share manifests, so sort them first. */
    public Subtree build(List<ManifestEntry> entries, DistinctCounts distinct) {
        List<ManifestEntry> level = entries;
        while (level.size() > FANOUT) {
            level = list(level);
        }
        return write(level, distinct).tree();
    }

    /** Writes entries into manifests, in their order, and returns the entries of those. */
    public List<ManifestEntry> list(List<ManifestEntry> entries) {
        return Lists.partition(entries, FANOUT).stream()
                .map(group -> write(group, DistinctCounts.NONE))
                .toList();
    }

    /** A writer's deleted rows, in a form that is small enough to send. */
    public Map<FileRef, DeletedRows> packed(Map<FileRef, DeletedRows> rows) {
        return packed(rows, SENT_BYTES_MAX);
    }

    /** Packs go where the table's manifests do, so that few more nodes can lose which rows of a file live. */
    private Map<FileRef, DeletedRows> packed(Map<FileRef, DeletedRows> rows, long inlineBytesMax) {
        return DeletedRows.packed(rows, inlineBytesMax, () -> manifestTree.create(lease, placement));
    }

    /** Writes a root that lists deleted rows, of which there is at least one. */
    Subtree layer(Map<FileRef, Line> lines) {
        Map<FileRef, Line> joined = new DeletionLayer(Maps.transformValues(
                        lines, line -> line.with(line.rows().joined())))
                .lines();
        Map<FileRef, DeletedRows> rows = packed(Maps.transformValues(joined, Line::rows), LAYER_BYTES_MAX);
        return manifestTree.write(
                lease,
                placement,
                new DeletionLayer(Maps.transformEntries(
                        joined, (file, line) -> line.with(Objects.requireNonNull(rows.get(file))))));
    }

    private DistinctCounts distinctIn(List<Subtree> roots) {
        return DistinctCounts.union(roots.stream()
                .map(root -> manifestTree.read(root.ref()).distinct())
                .toList());
    }

    /** Joins the roots of the most crowded tier, or all layers of deleted rows if they name the same files too often. */
    public Optional<Merger> mergeCrowdedTier(List<Subtree> roots) {
        List<Subtree> layers = roots.stream().filter(Subtree::isDeletions).toList();
        long files = roots.stream().mapToLong(Subtree::files).sum();
        LongSummaryStatistics lines = layers.stream()
                .mapToLong(layer ->
                        layer.named().map(named -> (long) named.count()).orElse(Math.min(files, -layer.rows())))
                .summaryStatistics();
        if (lines.getSum() > Math.max(UNJOINED_LINES_MAX, 2 * Math.max(0, lines.getMax()))) {
            return Optional.of(new Merger(layers, joined(layers)));
        }
        Map<Integer, List<Subtree>> tiers = roots.stream().collect(Collectors.groupingBy(TreeWriter::tier));
        return tiers.values().stream()
                .filter(tier -> tier.size() >= ROOTS_PER_TIER)
                .max(Comparator.comparingInt(List::size))
                .map(parts -> new Merger(parts, joined(parts)));
    }

    private Subtree joined(List<Subtree> parts) {
        if (parts.getFirst().isDeletions()) {
            return layer(manifestTree.liveRows(parts).lines());
        }
        return build(
                parts.stream()
                        .flatMap(part -> manifestTree.read(part.ref()).entries().stream())
                        .toList(),
                distinctIn(parts));
    }

    /**
     * Removes some files, or whole manifests, from a tree, by rewriting the manifests above them. The result is empty if no file remains.
     * A root of deleted rows loses those of the files.
     *
     * @param filter passes at least those files, and saves reading the rest of the tree
     */
    public Optional<Subtree> without(Subtree root, Predicate<FileRef> files, Predicate<ManifestEntry> filter) {
        if (root.isDeletions()) {
            Map<FileRef, Line> lines = manifestTree.readLayer(root).lines();
            long going = lines.keySet().stream().filter(files).count();
            if (going == 0 || going == lines.size()) {
                return Optional.of(root).filter(_ -> going == 0);
            }
            return Optional.of(layer(Maps.filterKeys(lines, file -> !files.test(file))));
        }
        return without(new ManifestEntry(root, 0, 0, Map.of()), files, filter).map(ManifestEntry::tree);
    }

    private Optional<ManifestEntry> without(
            ManifestEntry entry, Predicate<FileRef> files, Predicate<ManifestEntry> filter) {
        if (files.test(entry.ref())) {
            return Optional.empty();
        }
        if (!entry.ref().manifest()) {
            return Optional.of(entry);
        }
        ManifestNode node = manifestTree.read(entry.ref());
        List<ManifestEntry> kept = node.entries().stream()
                .flatMap(child -> filter.test(child) ? without(child, files, filter).stream() : Stream.of(child))
                .toList();
        if (kept.equals(node.entries())) {
            return Optional.of(entry);
        }
        return kept.isEmpty() ? Optional.empty() : Optional.of(write(kept, node.distinct()));
    }

    private ManifestEntry write(List<ManifestEntry> entries, DistinctCounts distinct) {
        return manifestTree.write(lease, placement, new ManifestNode(List.copyOf(entries), distinct));
    }

    /** Roots of deleted rows have tiers of their own, below zero. */
    private static int tier(Subtree root) {
        return root.isDeletions() ? -1 - tier(-root.rows()) : tier(root.files());
    }

    private static int tier(long size) {
        return LongMath.log2(size, RoundingMode.DOWN) / Integer.numberOfTrailingZeros(ROOTS_PER_TIER);
    }
}
