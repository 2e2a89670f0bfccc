package dev.weft.store.node;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.base.UnknownFormat;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import dev.weft.store.transfer.FileRefs;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;

/** The stored form of manifests (a version, the children, the payload) and a cache of the parsed ones. */
final class ManifestCache {
    private static final int VERSION = 1;
    private static final long CACHE_BYTES =
            Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16);
    private static final int HEAP_BYTES_PER_CHILD = 76;

    private final Function<FileRef, byte[]> reader;
    private final Cache<FileRef, Manifest> cache = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterAccess(Store.CACHED_WHEN_IDLE)
            .maximumWeight(CACHE_BYTES)
            .weigher((FileRef _, Manifest manifest) -> manifest.payload().length
                    + HEAP_BYTES_PER_CHILD * (manifest.children().size() + 2))
            .build();

    ManifestCache(Function<FileRef, byte[]> reader) {
        this.reader = reader;
    }

    static ByteBuffer encode(Manifest manifest) {
        var bytes =
                ByteBuffer.allocate(Integer.BYTES + FileRefs.sizeOf(manifest.children()) + manifest.payload().length);
        FileRefs.write(manifest.children(), bytes.putInt(VERSION));
        return bytes.put(manifest.payload()).flip();
    }

    Manifest read(FileRef file) {
        return read(file, reader);
    }

    Manifest read(FileRef file, Function<FileRef, byte[]> source) {
        if (!file.manifest()) {
            throw new IllegalArgumentException("File " + file + " is not a manifest");
        }
        Manifest manifest = cache.getIfPresent(file);
        if (manifest == null) {
            manifest = decode(file, ByteBuffer.wrap(source.apply(file)));
            cache.put(file, manifest);
        }
        return manifest;
    }

    private static Manifest decode(FileRef file, ByteBuffer bytes) {
        UnknownFormat.check("Manifest " + file, bytes.getInt(), VERSION);
        List<FileRef> children = FileRefs.read(bytes);
        byte[] payload = new byte[bytes.remaining()];
        bytes.get(payload);
        return new Manifest(children, payload);
    }
}
