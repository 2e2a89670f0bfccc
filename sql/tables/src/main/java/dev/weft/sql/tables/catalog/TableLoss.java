package dev.weft.sql.tables.catalog;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.manifest.LiveRows;
import dev.weft.sql.tables.catalog.manifest.LostRows;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.sql.tables.catalog.manifest.TreeWriter;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.LostFileException;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import dev.weft.store.backup.FileSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a table gives up with some lost files, and what it keeps. See journal/lost-deletions.md. */
public final class TableLoss {
    private final ManifestTree manifests;
    private final TableHistory history;
    private final Predicate<FileRef> lost;
    private final List<Subtree> roots;

    /** For each manifest that has been looked into, whether nothing below it is lost. */
    private final Map<FileRef, Boolean> whole = new HashMap<>();

    public TableLoss(ManifestTree manifests, Store store, Snapshot snapshot, Table table, Predicate<FileRef> lost) {
        this.manifests = manifests;
        this.history = new TableHistory(store, snapshot, table, HistoryHorizon.ALL);
        this.lost = lost;
        this.roots = table.current().roots();
    }

    /** How many rows go with each lost file. The sum is what {@link #remainingRoots} lack. */
    public Map<FileRef, Long> rowCounts() {
        return LostRows.of(manifests, roots, lost, filesInDoubt());
    }

    /** A file goes too if it is no longer known which of its rows live, so that no deleted row comes back. */
    List<Subtree> remainingRoots(TreeWriter writer) {
        List<Subtree> layers = roots.stream()
                .filter(root -> root.isDeletions() && !lost.test(root.ref()))
                .toList();
        Set<FileRef> withLostBitmaps = manifests.liveRows(layers).files().stream()
                .filter(worn -> worn.deleted().packs().anyMatch(lost))
                .map(LiveRows.Worn::file)
                .collect(Collectors.toSet());
        Predicate<FileRef> gone = lost.or(withLostBitmaps::contains).or(filesInDoubt());
        List<Subtree> trees = roots.stream()
                .filter(root -> !root.isDeletions())
                .flatMap(root -> writer.without(root, gone, _ -> true).stream())
                .toList();
        Set<FileRef> worn = manifests
                .files(Stream.concat(trees.stream(), layers.stream()).toList())
                .stream(entry -> !entry.exact())
                .map(ManifestEntry::ref)
                .collect(Collectors.toSet());
        return Stream.concat(
                        trees.stream(),
                        layers.stream()
                                .flatMap(layer ->
                                        writer.without(layer, file -> !worn.contains(file), _ -> true).stream()))
                .toList();
    }

    /** The data files that a lost layer may name. */
    private Predicate<FileRef> filesInDoubt() {
        List<Predicate<FileRef>> ofLayers = roots.stream()
                .filter(root -> root.isDeletions() && lost.test(root.ref()))
                .map(layer -> layer.mayName().and(filesOfFirstVersionWith(layer)))
                .toList();
        return file -> !file.manifest() && ofLayers.stream().anyMatch(named -> named.test(file));
    }

    /** A layer names only files that each of its versions has. */
    private Predicate<FileRef> filesOfFirstVersionWith(Subtree layer) {
        Optional<List<Subtree>> first = Stream.concat(
                        history.pages().stream().flatMap(page -> page.readIfPossible(history.store()).stream()),
                        history.recorded().stream())
                .map(past -> past.version().roots())
                .filter(earlier -> earlier.contains(layer))
                .findFirst();
        if (first.isEmpty()) {
            return _ -> true;
        }
        var files = new FileSet();
        try {
            manifests
                    .files(first.get().stream()
                            .filter(root -> !root.isDeletions())
                            .toList())
                    .stream(_ -> true)
                    .forEach(file -> files.add(file.ref()));
        } catch (LostFileException _) {
            return _ -> true;
        }
        return files::contains;
    }

    /** Leaves the table just those earlier versions that need no lost file. They all go into pages, since only pages may have gaps between them. */
    void keepWholeVersions(Transaction.Builder change, Lease lease) {
        List<HistoryPage> pages = new ArrayList<>();
        for (HistoryPage page : history.pages()) {
            if (page.roots().allMatch(this::isWhole)) {
                pages.add(page);
            } else if (page.file().filter(lost).isEmpty()) {
                pages.addAll(pagesOfWhole(page.read(history.store()), lease));
            }
        }
        pages.addAll(pagesOfWhole(history.recorded(), lease));
        history.replace(change.deleteUnder(Tables.historyPrefix(history.table())), pages, List.of());
    }

    /** A page for each unbroken run of whole versions. */
    private List<HistoryPage> pagesOfWhole(List<PastVersion> versions, Lease lease) {
        List<HistoryPage> pages = new ArrayList<>();
        int start = 0;
        for (int end = 0; end <= versions.size(); end++) {
            if (end == versions.size()
                    || !versions.get(end).version().roots().stream()
                            .map(Subtree::ref)
                            .allMatch(this::isWhole)) {
                if (end > start) {
                    pages.add(HistoryPage.write(history.store(), lease, history.table(), versions.subList(start, end)));
                }
                start = end + 1;
            }
        }
        return pages;
    }

    private boolean isWhole(FileRef file) {
        if (lost.test(file) || !file.manifest()) {
            return !lost.test(file);
        }
        Boolean known = whole.get(file);
        if (known == null) {
            known = childrenOf(file).stream().allMatch(this::isWhole);
            whole.put(file, known);
        }
        return known;
    }

    /** What lies below a manifest that is out of reach is not known to be lost. */
    private List<FileRef> childrenOf(FileRef manifest) {
        try {
            return history.store().readManifest(manifest).children();
        } catch (UnreadableFileException _) {
            return List.of();
        }
    }
}
