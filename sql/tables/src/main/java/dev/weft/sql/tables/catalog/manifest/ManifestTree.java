package dev.weft.sql.tables.catalog.manifest;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads the trees of manifests that list tables' files. Manifests never change, so they are cached by name. */
public final class ManifestTree {
    private final Store store;
    private final Cache<FileRef, ManifestNode> cache;
    private final LayerCache layers;

    public ManifestTree(Store store, long cacheBytes) {
        this.store = store;
        this.cache = CacheBuilder.newBuilder()
                .expireAfterAccess(Store.CACHED_WHEN_IDLE)
                .maximumWeight(cacheBytes)
                .<FileRef, ManifestNode>weigher((_, node) -> node.heapBytes())
                .build();
        this.layers = new LayerCache(store, cacheBytes);
    }

    /** Lists the files below some roots, reading only the manifests that it must, and only as they are needed. */
    public Cursor files(List<Subtree> roots) {
        return new Cursor(roots, Collections.asLifoQueue(new ArrayDeque<>()));
    }

    /** The same, but it always goes on with the least of the files and manifests that it has met. */
    public Cursor files(List<Subtree> roots, Comparator<ManifestEntry> order) {
        return new Cursor(roots, new PriorityQueue<>(order));
    }

    public LiveRows liveRows(List<Subtree> roots) {
        return new LiveRows(
                roots.stream().filter(Subtree::isDeletions).map(this::readLayer).toList());
    }

    /** At most how many of the files below some roots are {@linkplain ManifestEntry#unfinished unfinished}. */
    public long unfinished(List<Subtree> roots) {
        return roots.stream()
                .filter(root -> !root.isDeletions())
                .flatMap(root -> read(root.ref()).entries().stream())
                .mapToLong(ManifestEntry::unfinished)
                .sum();
    }

    ManifestNode read(FileRef manifest) {
        ManifestNode node = cache.getIfPresent(manifest);
        if (node == null) {
            node = ManifestNode.decode(store.readManifest(manifest));
            cache.put(manifest, node);
        }
        return node;
    }

    ManifestEntry write(Lease lease, CopyPlacement placement, ManifestNode node) {
        FileRef written = store.writeManifest(lease, placement, node.encode()).ref();
        cache.put(written, node);
        return ManifestEntry.over(written, node.entries());
    }

    DeletionLayer readLayer(Subtree root) {
        return layers.get(root.ref());
    }

    Subtree write(Lease lease, CopyPlacement placement, DeletionLayer layer) {
        FileRef written = store.writeManifest(lease, placement, layer.encode()).ref();
        layers.put(written, layer);
        return new Subtree(
                written,
                0,
                -layer.rows(),
                0,
                Optional.of(NamedFiles.of(written, layer.lines().keySet())));
    }

    FileWriter create(Lease lease, CopyPlacement placement) {
        return store.create(lease, placement);
    }

    /** A walk over the files. If it is depth first, its memory does not grow with the table's files. Its entries are those of the rows that live. */
    public final class Cursor {
        private final Queue<ManifestEntry> pending;

        private final Supplier<LiveRows> deletions;

        private Cursor(List<Subtree> roots, Queue<ManifestEntry> pending) {
            this.pending = pending;
            deletions = Suppliers.memoize(() -> liveRows(roots));
            roots.reversed().stream()
                    .filter(root -> !root.isDeletions())
                    .forEach(root -> pending.add(new ManifestEntry(root, 0, Integer.MAX_VALUE, Map.of())));
        }

        /** All the remaining files that pass the filter. */
        public Stream<ManifestEntry> stream(Predicate<ManifestEntry> filter) {
            return stream(filter, _ -> false);
        }

        /** The same, but a manifest whose own entry suffices is not read, and stands for its files. */
        public Stream<ManifestEntry> stream(Predicate<ManifestEntry> filter, Predicate<ManifestEntry> suffices) {
            return Stream.generate(() -> next(filter, suffices))
                    .takeWhile(Optional::isPresent)
                    .map(Optional::get);
        }

        /** The next file that passes the filter, which may grow stricter from call to call. */
        public Optional<ManifestEntry> next(Predicate<ManifestEntry> filter) {
            return next(filter, _ -> false);
        }

        private Optional<ManifestEntry> next(Predicate<ManifestEntry> filter, Predicate<ManifestEntry> suffices) {
            while (!pending.isEmpty()) {
                ManifestEntry entry = deletions.get().applyTo(pending.remove());
                if (!filter.test(entry)) {
                    continue;
                }
                if (!entry.ref().manifest() || suffices.test(entry)) {
                    return Optional.of(entry);
                }
                read(entry.ref()).entries().reversed().forEach(pending::add);
            }
            return Optional.empty();
        }
    }
}
