package dev.weft.sql.tables.catalog.manifest;

import static io.trino.spi.StandardErrorCode.CLUSTER_OUT_OF_MEMORY;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Striped;
import dev.weft.cluster.base.Heap;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import io.trino.spi.TrinoException;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A node's decoded layers of deleted rows. It holds each once, however many statements use it and however large it is, and decodes
 * large ones one at a time, when the heap has room. See journal/memory-of-upkeep.md.
 */
final class LayerCache {
    /** What a line takes while its layer is decoded. */
    private static final int DECODING_BYTES_PER_LINE = 600;

    private static final int LARGE_LINES = 1000;

    private final Store store;
    private final Cache<FileRef, DeletionLayer> inUse =
            CacheBuilder.newBuilder().weakValues().build();
    private final Cache<FileRef, DeletionLayer> recent;
    private final Striped<Lock> loading = Striped.lazyWeakLock(1024);
    private final Lock decodingLarge = new ReentrantLock(true);

    LayerCache(Store store, long bytes) {
        this.store = store;
        // A cache keeps nothing that is larger than one of its segments.
        this.recent = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .expireAfterAccess(Store.CACHED_WHEN_IDLE)
                .maximumWeight(bytes)
                .<FileRef, DeletionLayer>weigher((_, layer) -> layer.heapBytes())
                .build();
    }

    DeletionLayer get(FileRef file) {
        if (recent.getIfPresent(file) instanceof DeletionLayer layer) {
            return layer;
        }
        Lock turn = loading.get(file);
        turn.lock();
        try {
            DeletionLayer layer =
                    Optional.ofNullable(inUse.getIfPresent(file)).orElseGet(() -> decode(store.readManifest(file)));
            put(file, layer);
            return layer;
        } finally {
            turn.unlock();
        }
    }

    void put(FileRef file, DeletionLayer layer) {
        inUse.put(file, layer);
        recent.put(file, layer);
    }

    private DeletionLayer decode(Manifest stored) {
        if (stored.children().size() < LARGE_LINES) {
            return DeletionLayer.decode(stored);
        }
        decodingLarge.lock();
        try {
            requireRoom((long) DECODING_BYTES_PER_LINE * stored.children().size());
            return DeletionLayer.decode(stored);
        } finally {
            decodingLarge.unlock();
        }
    }

    /** Gives up the layers that nobody uses before it refuses. */
    private void requireRoom(long bytes) {
        if (Heap.hasRoomFor(bytes)) {
            return;
        }
        recent.invalidateAll();
        if (!Heap.hasRoomFor(bytes)) {
            throw new TrinoException(
                    CLUSTER_OUT_OF_MEMORY,
                    "The table's deleted rows exceed the gateway's memory limit just now; nothing was changed, and the statement can be retried");
        }
    }
}
