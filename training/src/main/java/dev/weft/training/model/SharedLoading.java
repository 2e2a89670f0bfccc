package dev.weft.training.model;

import com.google.common.cache.Cache;
import com.google.common.util.concurrent.Striped;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;

/**
 * Fills a cache so that no two threads load one value at once. The cache's own loading is not used, since nobody could stop
 * waiting for that, and one cancellation would fail all who wait. Here the next in line loads the value itself.
 */
public final class SharedLoading<K, V> {
    private final Cache<K, V> cache;
    private final Striped<Lock> locks = Striped.lazyWeakLock(1 << 16);

    public SharedLoading(Cache<K, V> cache) {
        this.cache = cache;
    }

    /** @throws CancellationException if this thread is interrupted while another loads the value */
    public V get(K key, Function<K, V> load) {
        V known = cache.getIfPresent(key);
        return known == null ? loadUnlessDone(key, load) : known;
    }

    private V loadUnlessDone(K key, Function<K, V> load) {
        Lock lock = locks.get(key);
        try {
            lock.lockInterruptibly();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The planning was interrupted");
        }
        try {
            V value = cache.getIfPresent(key);
            if (value == null) {
                value = load.apply(key);
                cache.put(key, value);
            }
            return value;
        } finally {
            lock.unlock();
        }
    }
}
