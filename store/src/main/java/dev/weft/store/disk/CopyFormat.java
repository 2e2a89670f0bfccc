package dev.weft.store.disk;

import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The layout of a copy: the file's bytes, then one CRC32C for each chunk of them, then the format's version.
 *
 * <p>Checksums come last so that the bytes can go between the caller's memory and the disk in one piece. Each covers the
 * file's id and the chunk's index too, so a chunk that is intact but in the wrong place does not pass.
 */
final class CopyFormat {
    static final int CHUNK_BYTES = Store.READ_UNIT_BYTES;
    static final int VERSION = 0x57_46_54_01;

    /**
     * The most that is read or written at once. This bounds the native buffer through which the JDK passes heap memory,
     * and keeps it in the processor's cache.
     */
    static final int TRANSFER_BYTES = 4 * CHUNK_BYTES;

    private CopyFormat() {}

    static long lengthOnDisk(long size) {
        return size + Integer.BYTES * (Math.ceilDiv(size, CHUNK_BYTES) + 1);
    }

    static CRC32C startChunk(FileId id, long index) {
        var checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(id.lease())
                .putLong(id.serial())
                .putLong(index)
                .flip());
        return checksum;
    }

    /** Fills the buffer with verified bytes. If it fails, the buffer's contents mean nothing. */
    static void read(FileRef file, Disk.Input copy, long position, ByteBuffer into) throws IOException {
        if (copy.size() != lengthOnDisk(file.size())) {
            throw new CorruptCopyException("it has the wrong length");
        }
        long end = position + into.remaining();
        long wholeChunksEnd = end == file.size() ? end : end - end % CHUNK_BYTES;
        long start = position - position % CHUNK_BYTES;
        if (end - start > CHUNK_BYTES) {
            copy.expect(start, Math.ceilDiv(end - start, CHUNK_BYTES) * CHUNK_BYTES);
        }
        while (position < end) {
            int skip = (int) (position % CHUNK_BYTES);
            int length;
            if (skip == 0 && position < wholeChunksEnd) {
                length = (int) Math.min(TRANSFER_BYTES, wholeChunksEnd - position);
                readChunks(file, copy, position, into.slice(into.position(), length));
            } else {
                var chunk = ByteBuffer.allocate((int) Math.min(CHUNK_BYTES, file.size() - (position - skip)));
                readChunks(file, copy, position - skip, chunk);
                length = Math.min(chunk.capacity() - skip, into.remaining());
                into.put(into.position(), chunk, skip, length);
            }
            into.position(into.position() + length);
            position += length;
        }
    }

    private static void readChunks(FileRef file, Disk.Input copy, long position, ByteBuffer chunks) throws IOException {
        long first = position / CHUNK_BYTES;
        int count = Math.ceilDiv(chunks.capacity(), CHUNK_BYTES);
        var expected = ByteBuffer.allocate(count * Integer.BYTES);
        copy.read(position, chunks);
        copy.read(file.size() + first * Integer.BYTES, expected);
        for (int chunk = 0; chunk < count; chunk++) {
            int offset = chunk * CHUNK_BYTES;
            CRC32C actual = startChunk(file.id(), first + chunk);
            actual.update(chunks.slice(offset, Math.min(CHUNK_BYTES, chunks.capacity() - offset)));
            if ((int) actual.getValue() != expected.getInt(chunk * Integer.BYTES)) {
                throw new CorruptCopyException("the chunk at byte " + (position + offset) + " fails its checksum");
            }
        }
    }
}
