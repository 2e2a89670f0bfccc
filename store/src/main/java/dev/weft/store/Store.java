package dev.weft.store;

import dev.weft.cluster.membership.Member;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Immutable replicated files, usable on every node and from any thread. Start one with {@code node.StoreNode.start}.
 *
 * <p>A file lives while its lease lasts, or while it can be reached through manifests from the roots of a catalog entry
 * or of a pinned snapshot. To write and commit:
 *
 * <pre>{@code
 * try (OpenLease open = store.openLease("INSERT INTO shipments")) {
 *     FileRef data;
 *     try (FileWriter writer = store.create(open.lease(), CopyPlacement.table())) {   // on any node
 *         writer.write(bytes);
 *         data = writer.finish().ref();
 *     }
 *     FileRef root = store.writeManifest(open.lease(), CopyPlacement.table(), new Manifest(List.of(data), statistics)).ref();
 *     catalog.update(snapshot -> open.lease().guardAndEnd(Transaction.on(snapshot))
 *             .requireUnchanged(key)
 *             .put(key, new Table(root), FileRef.names(List.of(root)))
 *             .build());
 * }
 * }</pre>
 *
 * To read:
 *
 * <pre>{@code
 * try (PinnedSnapshot pin = store.pin()) {
 *     Table table = pin.snapshot().get(key, Table.class).orElseThrow();
 *     for (FileRef file : store.readManifest(table.root()).children()) {
 *         store.read(file, position, buffer);   // on any node, best on one of store.holders(file)
 *     }
 * }
 * }</pre>
 */
public interface Store extends AutoCloseable {
    /**
     * How long a cache should keep what it has read from a file, once nobody asks for it. Most files are soon replaced, so a
     * cache that went by size alone would spend hours filling with those that are gone.
     */
    Duration CACHED_WHEN_IDLE = Duration.ofMinutes(10);

    /**
     * The unit in which files are read. Each unit has one checksum, so a read costs as much as reading all the units
     * that it touches.
     */
    int READ_UNIT_BYTES = 64 * 1024;

    /**
     * Opens a lease under which files can be written, at the cost of one commit. The purpose is for operators to read.
     */
    OpenLease openLease(String purpose);

    /**
     * Opens a lease for files that can be made again, so that their loss is no harm. The drain of a dead node does not wait for
     * its end.
     */
    OpenLease openScratchLease(String purpose);

    /**
     * Takes a snapshot and keeps its files readable. That costs one linearizable read of the whole catalog, which is
     * cheap on a gateway, and no commit.
     */
    PinnedSnapshot pin();

    FileWriter create(Lease lease, CopyPlacement placement);

    /** Writes the remaining bytes as a whole file. */
    default StoredFile write(Lease lease, CopyPlacement placement, ByteBuffer bytes) {
        try (FileWriter writer = create(lease, placement)) {
            writer.write(bytes);
            return writer.finish();
        }
    }

    StoredFile writeManifest(Lease lease, CopyPlacement placement, Manifest manifest);

    /**
     * Fills what remains of the buffer with verified bytes, from this node's copy or else from any other.
     *
     * @throws UnreadableFileException if no copy can be read. It is a {@link LostFileException} if trying again is of no use
     * @throws IndexOutOfBoundsException if the file ends before the buffer is full
     */
    void read(FileRef file, long position, ByteBuffer into);

    default byte[] readAll(FileRef file) {
        byte[] bytes = new byte[Math.toIntExact(file.size())];
        read(file, 0, ByteBuffer.wrap(bytes));
        return bytes;
    }

    /** Reads a manifest, from this node's cache if possible. */
    Manifest readManifest(FileRef file);

    /**
     * The live nodes that should have a copy, in no useful order. This is cheap, and only a hint, because it asks none
     * of them.
     */
    List<Member> liveHolders(FileRef file);

    /** Where work on a file is best done: those of its {@link #liveHolders} that are well, or all if none is. */
    List<Member> holders(FileRef file);

    /** The live nodes that say, when asked now, that they have a copy of each file. */
    Map<FileRef, List<Member>> locate(Collection<FileRef> files);

    /**
     * Frees a file's space before its lease ends, if its holders can be reached. It must never be called for a file
     * that was committed.
     */
    void discard(FileRef file);

    /**
     * Gives this node a copy of a lost file, under its old reference. Repair then brings it to the file's holders, as it does when a disk
     * comes back.
     *
     * @throws IOException if the bytes cannot be read, or are not the file's
     */
    void reinstate(FileRef file, InputStream bytes) throws IOException;

    /** Waits for up to a minute while a new leader counts the files. */
    StoreStatus status();

    /** The same, but it fails after a few seconds. */
    StoreStatus promptStatus();

    @Override
    void close();
}
