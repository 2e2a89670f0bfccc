package dev.weft.training.scoring;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Heap;
import dev.weft.language.KeyBuckets;
import dev.weft.language.KeyedTable;
import dev.weft.language.RowRule;
import dev.weft.language.Slot;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import dev.weft.training.version.StoredRun;
import dev.weft.training.version.StoredShard;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds single rows of keyed tables in their stored runs, wherever those are, so that no node needs a whole table to score.
 * It keeps the rows that were asked for last, and the pages of keys that led to them, in a bounded part of the heap.
 */
final class StoredVectors {
    private static final long ROW_BYTES_MAX = Heap.BYTES / 16;
    private static final long KEY_BYTES_MAX = Heap.BYTES / 24;
    private static final int ENTRY_BYTES = 120;
    private static final int READS_AT_ONCE = 8;
    private static final int KEYS_PER_READER_MIN = 16;
    private static final int FIRST_KEYS = -1;
    private static final float[] NOT_STORED = {};

    /** One slot of a keyed table, in one version. */
    record Source(FileRef manifest, Slot slot) {}

    private record Row(Source source, long key) {}

    private record KeyPage(FileRef file, int page) {}

    private final Store store;
    private final Cache<Row, float[]> rows;
    private final Cache<KeyPage, long[]> keyPages;

    StoredVectors(Store store, Duration keptWhenIdle) {
        this.store = store;
        rows = CacheBuilder.newBuilder()
                .expireAfterAccess(keptWhenIdle)
                .maximumWeight(ROW_BYTES_MAX)
                .<Row, float[]>weigher((_, values) -> ENTRY_BYTES + values.length * Float.BYTES)
                .build();
        keyPages = CacheBuilder.newBuilder()
                .expireAfterAccess(keptWhenIdle)
                .maximumWeight(KEY_BYTES_MAX)
                .<KeyPage, long[]>weigher((_, keys) -> ENTRY_BYTES + keys.length * Long.BYTES)
                .build();
    }

    /**
     * Fills a row of {@code into} for each key. A key that the version has never met has its initial row.
     */
    void read(Source source, KeyedTable table, List<StoredShard> shards, long[] keys, Matrix into) {
        float[][] found = new float[keys.length][];
        Arrays.setAll(found, index -> rows.getIfPresent(new Row(source, keys[index])));
        List<Integer> missing = IntStream.range(0, keys.length)
                .filter(index -> found[index] == null)
                .boxed()
                .toList();
        // Most of a read's time is a wait for another node.
        FanOut.run(
                Lists.partition(missing, Math.max(KEYS_PER_READER_MIN, Math.ceilDiv(missing.size(), READS_AT_ONCE))),
                some -> some.forEach(index -> {
                    found[index] = find(source.slot(), shards, keys[index]);
                    rows.put(new Row(source, keys[index]), found[index]);
                }));
        RowRule initial = null;
        for (int index = 0; index < keys.length; index++) {
            MemorySegment values = MemorySegment.ofArray(found[index]);
            if (found[index] == NOT_STORED) {
                initial = initial == null ? new RowRule(table.initial()) : initial;
                initial.run(0, keys, new Span(index, index + 1));
                values = initial.output(source.slot()).data();
            }
            MemorySegment.copy(values, 0, into.data(), into.byteOffset(index, 0), (long) into.cols() * Float.BYTES);
        }
    }

    /** Frees what has been idle for long. */
    void evict() {
        rows.cleanUp();
        keyPages.cleanUp();
    }

    private float[] find(Slot slot, List<StoredShard> shards, long key) {
        Span bucket = Span.of(1).shift(KeyBuckets.of(key));
        StoredShard shard = shards.stream()
                .filter(each -> each.buckets().contains(bucket))
                .findFirst()
                .orElseThrow();
        for (StoredRun run : shard.runs()) {
            int page = run.buckets().contains(bucket) ? StoredRun.pageOf(key, keysOf(run, FIRST_KEYS)) : -1;
            int row = page < 0 ? -1 : Arrays.binarySearch(keysOf(run, page), key);
            if (row >= 0) {
                return run.readRow(store, page, row, shard.columnsOf(slot));
            }
        }
        return NOT_STORED;
    }

    private long[] keysOf(StoredRun run, int page) {
        KeyPage name = new KeyPage(run.file(), page);
        long[] keys = keyPages.getIfPresent(name);
        if (keys == null) {
            keys = page == FIRST_KEYS ? run.readFirstKeys(store) : run.readKeys(store, page);
            keyPages.put(name, keys);
        }
        return keys;
    }
}
