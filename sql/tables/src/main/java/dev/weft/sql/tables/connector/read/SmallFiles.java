package dev.weft.sql.tables.connector.read;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.UncheckedExecutionException;
import dev.weft.sql.tables.parquet.read.DataFileReader;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import java.nio.ByteBuffer;

/**
 * The small files that a gateway has fetched to scan by itself. A hundred lookups of one key cost its holder one read. Files
 * never change, and each statement finds its files under its own snapshot and rights, so nothing here can go stale.
 */
final class SmallFiles implements DataFileReader.Bytes {
    private static final long FILE_BYTES_MAX = 2 << 20;

    private final Store store;
    private final LoadingCache<FileRef, byte[]> cache;

    SmallFiles(Store store, long capacityBytes) {
        this.store = store;
        this.cache = CacheBuilder.newBuilder()
                .expireAfterAccess(Store.CACHED_WHEN_IDLE)
                .maximumWeight(capacityBytes)
                .weigher((FileRef _, byte[] bytes) -> bytes.length)
                .build(CacheLoader.from(this::fetch));
    }

    @Override
    public void read(FileRef file, long position, ByteBuffer into) {
        if (file.size() > FILE_BYTES_MAX) {
            store.read(file, position, into);
            return;
        }
        try {
            into.put(cache.getUnchecked(file), (int) position, into.remaining());
        } catch (UncheckedExecutionException e) {
            Throwables.throwIfUnchecked(e.getCause());
            throw e;
        }
    }

    private byte[] fetch(FileRef file) {
        byte[] bytes = new byte[(int) file.size()];
        store.read(file, 0, ByteBuffer.wrap(bytes));
        return bytes;
    }
}
