package dev.weft.training.input.spool;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.training.input.scan.KeyCounts;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** The segments that a node holds. Jobs that read the same spool, as a search's trials do, fetch and sort each only once. */
final class LoadedSegments {
    /** A spool that serves every pass stays loaded for this long after its last reader, which bridges the gap between a search's rounds. */
    private static final Executor AFTER_A_MOMENT =
            CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS, Thread::startVirtualThread);

    private record Key(FileRef firstPiece, int slot) {}

    private static final class Loaded {
        final CompletableFuture<Segment> segment = new CompletableFuture<>();
        int users;
    }

    private final Store store;
    private final Path scratch;
    private final Map<Key, Loaded> loaded = new HashMap<>();

    /** Each lasts as long as some segment of its spool. */
    private final Cache<SpoolIndex.Keys, KeyCounts> keyCounts =
            CacheBuilder.newBuilder().weakValues().build();

    LoadedSegments(Store store, Path scratch) {
        this.store = store;
        this.scratch = scratch;
    }

    /** Blocks until the segment is loaded. The caller must close what it gets. */
    Segment open(SpoolIndex index, SpoolIndex.Stretch stretch) {
        var key = new Key(index.pieces().getFirst().file(), stretch.slot());
        var fresh = new Loaded();
        Loaded entry = acquire(key, fresh);
        if (entry.equals(fresh)) {
            var _ = entry.segment.completeAsync(
                    () -> Segment.load(store, scratch, index, stretch, keyCountsOf(index)), Runnable::run);
        }
        try {
            Segment segment = entry.segment.join();
            // A job that finds a paged segment damaged starts again, and must then not be given the same file.
            Executor closing = index.shuffleOf(stretch.stratum()).singleSegment() && segment.isInMemory()
                    ? AFTER_A_MOMENT
                    : Runnable::run;
            return segment.sharedUntil(() -> closing.execute(() -> release(key, entry)));
        } catch (CompletionException e) {
            forget(key, entry);
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw e;
        }
    }

    private KeyCounts keyCountsOf(SpoolIndex index) {
        return index.keys()
                .map(keys -> keyCounts
                        .asMap()
                        .computeIfAbsent(
                                keys, _ -> KeyCounts.from(keys.sizes(), ByteBuffer.wrap(store.readAll(keys.file())))))
                .orElse(KeyCounts.empty(List.of()));
    }

    private synchronized Loaded acquire(Key key, Loaded ifAbsent) {
        Loaded entry = loaded.computeIfAbsent(key, _ -> ifAbsent);
        entry.users++;
        return entry;
    }

    private synchronized void forget(Key key, Loaded entry) {
        loaded.remove(key, entry);
    }

    private void release(Key key, Loaded entry) {
        synchronized (this) {
            if (--entry.users > 0) {
                return;
            }
            forget(key, entry);
        }
        entry.segment.join().close();
    }
}
