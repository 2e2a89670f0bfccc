package dev.weft.training.input.holdout;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.Optional;

/**
 * What a gateway remembers of each held-out row, for all its jobs together. A search runs twelve of them at once, so the bound is in bytes.
 * What is forgotten is computed again, with the same bits.
 */
final class HeldOutMemory {
    private static final long BYTES_MAX = 128L << 20;
    private static final int PARTS_OF_THE_HEAP = 16;

    /** A key holds a whole model, whose size is not known. */
    private static final int ENTRY_BYTES = 64 << 10;

    /** @param <V> what is remembered under such a key */
    interface Key<V> {
        int doublesIn(V value);
    }

    private record Entry(Object value, int bytes) {}

    private final Cache<Key<?>, Entry> entries;

    HeldOutMemory(long heapBytes) {
        entries = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(Math.min(BYTES_MAX, heapBytes / PARTS_OF_THE_HEAP))
                .weigher((Key<?> _, Entry entry) -> entry.bytes)
                .softValues()
                .build();
    }

    @SuppressWarnings("unchecked") // Only keep() adds entries.
    <V> Optional<V> find(Key<V> key) {
        return Optional.ofNullable(entries.getIfPresent(key)).map(entry -> (V) entry.value);
    }

    <V> V keep(Key<V> key, V value) {
        entries.put(key, new Entry(value, ENTRY_BYTES + key.doublesIn(value) * Double.BYTES));
        return value;
    }
}
