package dev.weft.sql.tables.catalog.manifest;

import com.google.common.base.Preconditions;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import dev.weft.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Rows that a file still holds and its table no longer has. A file's deleted rows only ever grow, so two counts of them that are equal mean
 * the same rows.
 *
 * @param bitmaps of their positions in the file. No row is in two
 */
public record DeletedRows(long count, List<Blob> bitmaps) {
    public static final DeletedRows NONE = new DeletedRows(0, List.of());

    public static DeletedRows of(RoaringBitmap positions) {
        positions.runOptimize();
        ByteBuffer bytes = ByteBuffer.allocate(positions.serializedSizeInBytes());
        positions.serialize(bytes);
        return new DeletedRows(positions.getLongCardinality(), List.of(Blob.of(bytes.array())));
    }

    /** The same rows, with their bitmaps {@linkplain Blob#packed packed}. */
    static Map<FileRef, DeletedRows> packed(
            Map<FileRef, DeletedRows> rows, long inlineBytesMax, Supplier<FileWriter> create) {
        List<Blob> all =
                rows.values().stream().flatMap(some -> some.bitmaps.stream()).toList();
        Iterator<Blob> blobs = Blob.packed(all, inlineBytesMax, create).iterator();
        Map<FileRef, DeletedRows> packed = new LinkedHashMap<>();
        rows.forEach((file, some) -> packed.put(
                file,
                new DeletedRows(
                        some.count,
                        Stream.generate(blobs::next).limit(some.bitmaps.size()).toList())));
        return packed;
    }

    public boolean isEmpty() {
        return count == 0;
    }

    /** Their positions, in a bitmap that the caller may change. */
    public RoaringBitmap read(Store store) {
        RoaringBitmap positions = union(bitmaps, blob -> blob.read(store));
        Preconditions.checkState(positions.getLongCardinality() == count, "A row has been deleted twice");
        return positions;
    }

    public DeletedRows and(DeletedRows others) {
        return isEmpty()
                ? others
                : new DeletedRows(
                        count + others.count,
                        Stream.concat(bitmaps.stream(), others.bitmaps.stream()).toList());
    }

    /** The same rows, with one bitmap in the place of all that are inline. */
    DeletedRows joined() {
        List<Blob> inline =
                bitmaps.stream().filter(blob -> blob.pack().isEmpty()).toList();
        if (inline.size() < 2) {
            return this;
        }
        List<Blob> fewer = new ArrayList<>(bitmaps);
        fewer.removeAll(inline);
        fewer.addAll(of(union(inline, Blob::decoded)).bitmaps);
        return new DeletedRows(count, fewer);
    }

    /** The files in which its bitmaps lie, once for each. */
    public Stream<FileRef> packs() {
        return bitmaps.stream().flatMap(blob -> blob.pack().stream());
    }

    private static RoaringBitmap union(List<Blob> blobs, Function<Blob, byte[]> bytes) {
        var all = new RoaringBitmap();
        try {
            for (Blob blob : blobs) {
                var some = new RoaringBitmap();
                some.deserialize(ByteBuffer.wrap(bytes.apply(blob)));
                all.or(some);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("A record of deleted rows is malformed", e);
        }
        return all;
    }
}
