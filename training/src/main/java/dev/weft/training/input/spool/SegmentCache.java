package dev.weft.training.input.spool;

import com.google.common.base.Throwables;
import dev.weft.store.FileRef;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Loads segments in the background, and frees each once it has been evicted and nobody is reading it. */
final class SegmentCache {
    /** Names a segment of a spool. It serves its stratum's positions from {@code start} up to {@code end}. */
    record Key(FileRef spool, int stratum, int slot, long start, long end) {}

    private static final class Entry {
        final CompletableFuture<Segment> segment = new CompletableFuture<>();

        /** How many users the segment has. The cache itself is one of them. */
        int users = 1;
    }

    private final Map<Key, Entry> entries = new HashMap<>();
    private boolean closed;

    synchronized void prefetch(Key key, Supplier<Segment> loader) {
        if (!closed) {
            entry(key, loader);
        }
    }

    void use(Key key, Supplier<Segment> loader, Consumer<Segment> use) {
        Entry entry = acquire(key, loader);
        try {
            use.accept(entry.segment.get());
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(e.getCause());
            throw new IllegalStateException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("Interrupted while waiting for a batch");
        } finally {
            release(entry);
        }
    }

    synchronized void evict(Predicate<Key> unwanted) {
        for (Key key : entries.keySet().stream().filter(unwanted).toList()) {
            release(entries.remove(key));
        }
    }

    synchronized void close() {
        closed = true;
        evict(_ -> true);
    }

    private synchronized Entry acquire(Key key, Supplier<Segment> loader) {
        if (closed) {
            throw new CancellationException("The batch reader is closed");
        }
        // What failed when it was fetched ahead may work now.
        if (entries.containsKey(key) && entries.get(key).segment.isCompletedExceptionally()) {
            entries.remove(key);
        }
        Entry entry = entry(key, loader);
        entry.users++;
        return entry;
    }

    private Entry entry(Key key, Supplier<Segment> loader) {
        return entries.computeIfAbsent(key, _ -> {
            Entry entry = new Entry();
            // Sorting a large segment on a virtual thread would keep a small node's only carrier thread from its calls.
            entry.segment.completeAsync(loader, Thread.ofPlatform().daemon().name("segment-load")::start);
            return entry;
        });
    }

    private synchronized void release(Entry entry) {
        if (--entry.users == 0) {
            entry.segment.thenAcceptAsync(Segment::close, Thread::startVirtualThread);
        }
    }
}
