package dev.weft.training.scoring;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Heap;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.cluster.rpc.Unreachable;
import dev.weft.language.KeyBuckets;
import dev.weft.language.KeyedTable;
import dev.weft.language.RowRule;
import dev.weft.language.Slot;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import dev.weft.training.model.SharedLoading;
import dev.weft.training.version.StoredRun;
import dev.weft.training.version.StoredShard;
import io.airlift.log.Logger;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Finds single rows of keyed tables in their stored runs, wherever those are, so that no node needs a whole table to score.
 * It keeps the rows that were asked for last, and the pages of keys that led to them, in a bounded part of the heap.
 */
final class StoredVectors {
    private static final long ROW_BYTES_MAX = Heap.BYTES / 16;

    /** For the tables that are copied whole, each of which may take half. */
    private static final long COPY_BYTES_MAX = Math.min(Heap.BYTES / 32, 128 << 20);

    private static final long KEY_BYTES_MAX = Heap.BYTES / 24;
    static final int ENTRY_BYTES = 120;
    private static final int PREFETCHES_IN_CACHE = 4;
    private static final Logger LOG = Logger.get(StoredVectors.class);
    private static final Endpoint<Search, Void> FIND = new Endpoint<>("score.vectors", Search.class, Void.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int FIRST_KEYS = -1;
    static final float[] NOT_STORED = {};

    /** One slot of a keyed table, in one version. */
    record Source(FileRef manifest, Slot slot) {}

    record Search(StoredShard shard, Slot slot, long[] keys) {
        int width() {
            return shard.columnsOf(slot).length();
        }
    }

    private record Row(Source source, long key) {}

    private record KeyPage(FileRef file, int page) {}

    private final ClusterNode node;
    private final Store store;
    private final Cache<Row, float[]> rows;
    private final Cache<KeyPage, long[]> keyPages;
    private final Cache<Source, WholeVectors> copies;
    private final SharedLoading<Source, WholeVectors> copying;

    /** @param visits runs what other nodes ask for, which must not keep the carrier of a call's virtual thread */
    StoredVectors(ClusterNode node, Store store, Executor visits, Duration keptWhenIdle) {
        this.node = node;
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
        copies = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .expireAfterAccess(keptWhenIdle)
                .maximumWeight(COPY_BYTES_MAX)
                .<Source, WholeVectors>weigher((_, copy) -> copy.bytes())
                .build();
        copying = new SharedLoading<>(copies);
        node.rpc()
                .handleWithBytes(
                        FIND,
                        request -> new RpcMessage<>(
                                null,
                                CompletableFuture.supplyAsync(() -> serve(request.value()), visits)
                                        .get()));
    }

    /**
     * Fills a row of {@code into} for each key. A key that the version has never met has its initial row.
     *
     * @param keys ascending
     */
    void read(Source source, KeyedTable table, List<StoredShard> shards, long[] keys, Matrix into) {
        float[][] found = fetch(source, shards, keys);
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

    /** The places of those among some ascending keys that the version has met. */
    IntStream storedAmong(Source source, List<StoredShard> shards, long[] keys) {
        float[][] found = fetch(source, shards, keys);
        return IntStream.range(0, keys.length).filter(index -> found[index] != NOT_STORED);
    }

    /** Frees what has been idle for long. */
    void evict() {
        copies.cleanUp();
        rows.cleanUp();
        keyPages.cleanUp();
    }

    /** Brings the rows of some ascending keys into the cache, unless they are so many that they would not stay there. */
    void prefetch(Source source, KeyedTable table, List<StoredShard> shards, long[] keys) {
        if (keys.length * (ENTRY_BYTES + (long) table.widthOf(source.slot()) * Float.BYTES)
                <= ROW_BYTES_MAX / PREFETCHES_IN_CACHE) {
            fetch(source, shards, keys);
        }
    }

    /** Copies a small table for work that is long enough to repay that. No copy drives out another, which would soon be made again. */
    Optional<WholeVectors> copyOf(Source source, List<StoredShard> shards) {
        WholeVectors known = copies.getIfPresent(source);
        if (known != null || shards.isEmpty() || !ScoringThrottle.isPacing()) {
            return Optional.ofNullable(known);
        }
        long bytes = WholeVectors.bytesOf(shards, source.slot());
        long used =
                copies.asMap().values().stream().mapToLong(WholeVectors::bytes).sum();
        return bytes <= Math.min(COPY_BYTES_MAX / 2, COPY_BYTES_MAX - used)
                ? Optional.of(copying.get(source, _ -> new WholeVectors(store, shards, source.slot())))
                : Optional.empty();
    }

    private float[][] fetch(Source source, List<StoredShard> shards, long[] keys) {
        float[][] found = new float[keys.length][];
        Optional<WholeVectors> copy = copyOf(source, shards);
        if (copy.isPresent()) {
            Arrays.setAll(found, index -> copy.get().rowOf(keys[index]));
            return found;
        }
        Arrays.setAll(found, index -> rows.getIfPresent(new Row(source, keys[index])));
        Map<Search, int[]> remote = new IdentityHashMap<>();
        BiConsumer<int[], float[][]> keep = (indices, answers) -> {
            for (int answer = 0; answer < indices.length; answer++) {
                found[indices[answer]] = answers[answer];
                rows.put(new Row(source, keys[indices[answer]]), answers[answer]);
            }
        };
        for (StoredShard shard : shards) {
            Span owned = KeyBuckets.among(keys, shard.buckets());
            int[] missing = IntStream.range(owned.from(), owned.to())
                    .filter(index -> found[index] == null)
                    .toArray();
            Search search = new Search(
                    shard,
                    source.slot(),
                    Arrays.stream(missing).mapToLong(index -> keys[index]).toArray());
            if (missing.length > 0 && holderOf(shard).isPresent()) {
                remote.put(search, missing);
            } else {
                keep.accept(missing, find(search));
            }
        }
        FanOut.run(List.copyOf(remote.keySet()), search -> keep.accept(remote.get(search), askHolder(search)));
        return found;
    }

    /**
     * A node that holds the shard's oldest run, which is the largest. It is empty if this node has a copy itself, or if
     * no node that is up has.
     */
    private Optional<Member> holderOf(StoredShard shard) {
        List<Member> holders = shard.runs().isEmpty()
                ? List.of()
                : store.holders(shard.runs().getLast().file());
        String self = node.self().id();
        return holders.isEmpty() || holders.stream().map(Member::id).anyMatch(self::equals)
                ? Optional.empty()
                : Optional.of(holders.get(ThreadLocalRandom.current().nextInt(holders.size())));
    }

    /**
     * Asks a holder for some keys' rows, which takes one call in place of several reads for each key. If that fails,
     * the store may still find a copy, or will say why not.
     */
    private float[][] askHolder(Search search) {
        AtomicReference<float[][]> answer = new AtomicReference<>();
        try {
            holderOf(search.shard())
                    .ifPresent(holder -> FanOut.run(
                            List.of(search),
                            _ -> answer.set(decode(
                                    search,
                                    node.rpc()
                                            .exchange(holder, FIND, RpcMessage.of(search), TIMEOUT)
                                            .data())),
                            () -> {
                                if (!node.membership().isAlive(holder.id())) {
                                    throw new Unreachable(holder, "it is down", null);
                                }
                            }));
        } catch (RpcException e) {
            LOG.debug(e, "A holder did not look up its vectors");
        }
        return answer.get() == null ? find(search) : answer.get();
    }

    /** Answers another node's request. For each key there is a byte that says whether it is stored, and if so its floats. */
    private ByteBuffer serve(Search search) {
        ByteBuffer bytes = ByteBuffer.allocate(search.keys().length * (1 + search.width() * Float.BYTES));
        for (float[] row : find(search)) {
            bytes.put((byte) (row == NOT_STORED ? 0 : 1));
            for (float value : row) {
                bytes.putFloat(value);
            }
        }
        return bytes.flip();
    }

    private static float[][] decode(Search search, ByteBuffer bytes) {
        bytes.order(ByteOrder.BIG_ENDIAN);
        float[][] found = new float[search.keys().length][];
        for (int index = 0; index < found.length; index++) {
            found[index] = bytes.get() == 0 ? NOT_STORED : new float[search.width()];
            for (int col = 0; col < found[index].length; col++) {
                found[index][col] = bytes.getFloat();
            }
        }
        return found;
    }

    private float[][] find(Search search) {
        return Arrays.stream(search.keys())
                .mapToObj(key -> find(search.shard(), search.slot(), key))
                .toArray(float[][]::new);
    }

    private float[] find(StoredShard shard, Slot slot, long key) {
        ScoringThrottle.awaitTurn();
        Span bucket = Span.of(1).shift(KeyBuckets.of(key));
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
