package dev.weft.sql.tables.connector.read;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.weft.sql.tables.parquet.read.DataFileReader;
import dev.weft.store.FileRef;
import io.airlift.slice.Slice;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Supplier;

/** Lets the splits of one file on this node read its footer once. Each needs all of it, even to find that it has nothing to read. */
final class SharedFooters implements DataFileReader.Bytes {
    private static final Duration KEPT_WHEN_IDLE = Duration.ofSeconds(30);

    private final DataFileReader.Bytes bytes;
    private final Cache<FileRef, Slice> cache;
    private final Interner<FileRef> locks = Interners.newWeakInterner();

    SharedFooters(DataFileReader.Bytes bytes, long capacityBytes) {
        this.bytes = bytes;
        this.cache = CacheBuilder.newBuilder()
                .expireAfterAccess(KEPT_WHEN_IDLE)
                .maximumWeight(capacityBytes)
                .weigher((FileRef _, Slice footer) -> (int) footer.getRetainedSize())
                .build();
    }

    @Override
    public void read(FileRef file, long position, ByteBuffer into) {
        bytes.read(file, position, into);
    }

    /** The cache's own loading would pass the interruption of one query's read on to the other queries that wait for it. */
    @Override
    public Slice footer(FileRef file, Supplier<Slice> read) {
        synchronized (locks.intern(file)) {
            Slice footer = cache.getIfPresent(file);
            if (footer == null) {
                footer = read.get();
                cache.put(file, footer);
            }
            return footer;
        }
    }
}
