package dev.weft.store.node;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.base.UnknownFormat;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.ManifestExcerpt;
import dev.weft.store.Store;
import dev.weft.store.transfer.FileRefs;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** The stored form of manifests (a version, the children, the payload) and a cache of the parsed ones. */
public final class ManifestCache {
    private static final int VERSION = 1;

    /** The version of a manifest that has excerpts, which follow its children. */
    private static final int EXCERPTS_VERSION = 2;

    private static final int EXCERPT_BYTES = 2 * Integer.BYTES + Long.BYTES;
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

    public static ByteBuffer encode(Manifest manifest) {
        Map<Integer, ManifestExcerpt> excerpts = new TreeMap<>(manifest.excerpts());
        int excerptBytes = excerpts.isEmpty() ? 0 : Integer.BYTES + EXCERPT_BYTES * excerpts.size();
        var bytes = ByteBuffer.allocate(
                Integer.BYTES + FileRefs.sizeOf(manifest.children()) + excerptBytes + manifest.payload().length);
        FileRefs.write(manifest.children(), bytes.putInt(excerpts.isEmpty() ? VERSION : EXCERPTS_VERSION));
        if (!excerpts.isEmpty()) {
            bytes.putInt(excerpts.size());
            excerpts.forEach((child, excerpt) ->
                    bytes.putInt(child).putInt(excerpt.recordBytes()).putLong(excerpt.recordsMax()));
        }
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

    public static Manifest decode(FileRef file, ByteBuffer bytes) {
        int version = bytes.getInt();
        UnknownFormat.check("Manifest " + file, version, version == EXCERPTS_VERSION ? EXCERPTS_VERSION : VERSION);
        List<FileRef> children = FileRefs.read(bytes);
        Map<Integer, ManifestExcerpt> excerpts = new HashMap<>();
        for (int left = version == EXCERPTS_VERSION ? bytes.getInt() : 0; left > 0; left--) {
            excerpts.put(bytes.getInt(), new ManifestExcerpt(bytes.getInt(), bytes.getLong()));
        }
        byte[] payload = new byte[bytes.remaining()];
        bytes.get(payload);
        return new Manifest(children, payload, excerpts);
    }
}
