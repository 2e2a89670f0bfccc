package dev.weft.sql.tables.catalog.manifest;

import com.google.common.collect.Maps;
import dev.weft.sql.tables.catalog.manifest.DeletionLayer.Line;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * Takes rows and whole files out of a table's roots. A commit that is tried again reads and rewrites only what has changed meanwhile.
 */
public final class RowRemoval {
    private final Store store;
    private final ManifestTree manifests;
    private final TreeWriter writer;
    private final Predicate<ManifestEntry> among;
    private final long now = Instant.now().getEpochSecond();

    /** For each set of files, how many rows those hold that lie below each root. */
    private final Map<Set<FileRef>, Map<Subtree, Map<FileRef, Long>>> found = new HashMap<>();

    /** For each set of files, what remains of each root without them. */
    private final Map<Set<FileRef>, Map<Subtree, Optional<Subtree>>> rewritten = new HashMap<>();

    private final Map<Map<FileRef, Line>, Subtree> layers = new HashMap<>();

    /** @param among passes at least the files that lose rows, and saves reading the rest of the trees */
    public RowRemoval(Store store, ManifestTree manifests, TreeWriter writer, Predicate<ManifestEntry> among) {
        this.store = store;
        this.manifests = manifests;
        this.writer = writer;
        this.among = among;
    }

    /**
     * The roots that remain, or empty if one of the rows is not there.
     *
     * @param files those that lose all the rows that they had
     * @param seen what had been deleted when the rows were chosen
     */
    public Optional<List<Subtree>> without(
            List<Subtree> roots, Set<FileRef> files, Map<FileRef, DeletedRows> rows, LiveRows seen) {
        LiveRows current = manifests.liveRows(roots);
        Predicate<FileRef> hasLostMore =
                file -> current.of(file).count() != seen.of(file).count();
        Map<FileRef, Long> stored = storedRows(roots, rows.keySet());
        if (stored.size() < rows.size()
                || files.stream().anyMatch(hasLostMore)
                || Maps.filterKeys(rows, hasLostMore::test).entrySet().stream()
                        .anyMatch(file -> RoaringBitmap.intersects(
                                file.getValue().read(store),
                                current.of(file.getKey()).read(store)))) {
            return Optional.empty();
        }
        Set<FileRef> emptied = new HashSet<>(files);
        Map<FileRef, Line> lines = new HashMap<>();
        stored.forEach((file, count) -> {
            DeletedRows more = Objects.requireNonNull(rows.get(file));
            if (current.of(file).count() + more.count() == count) {
                emptied.add(file);
            } else {
                lines.put(file, new Line(more, count, now));
            }
        });
        return without(roots, emptied).map(kept -> {
            List<Subtree> all = new ArrayList<>(kept);
            if (!lines.isEmpty()) {
                all.add(layers.computeIfAbsent(lines, writer::layer));
            }
            return all;
        });
    }

    /** The roots without some files and their deleted rows, or empty if one of the files is not there. */
    public Optional<List<Subtree>> without(List<Subtree> roots, Set<FileRef> files) {
        if (files.isEmpty()) {
            return Optional.of(roots);
        }
        Map<Subtree, Optional<Subtree>> known = rewritten.computeIfAbsent(files, _ -> new HashMap<>());
        List<Subtree> kept = roots.stream()
                .flatMap(root ->
                        known.computeIfAbsent(root, _ -> writer.without(root, files::contains, among)).stream())
                .toList();
        return count(kept) == count(roots) - files.size() ? Optional.of(kept) : Optional.empty();
    }

    /** How many rows each of some files holds, deleted or not. One that is not there is left out. */
    public Map<FileRef, Long> storedRows(List<Subtree> roots, Set<FileRef> files) {
        Map<Subtree, Map<FileRef, Long>> known = found.computeIfAbsent(Set.copyOf(files), _ -> new HashMap<>());
        Predicate<ManifestEntry> wanted =
                entry -> entry.ref().manifest() ? among.test(entry) : files.contains(entry.ref());
        Map<FileRef, Long> rows = new HashMap<>();
        for (Subtree root : roots) {
            if (rows.size() < files.size() && !root.isDeletions()) {
                rows.putAll(known.computeIfAbsent(
                        root,
                        _ -> manifests.files(List.of(root)).stream(wanted)
                                .limit(files.size())
                                .collect(Collectors.toMap(ManifestEntry::ref, ManifestEntry::storedRows))));
            }
        }
        return rows;
    }

    private static long count(List<Subtree> roots) {
        return roots.stream().mapToLong(Subtree::files).sum();
    }
}
