package dev.weft.store;

import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * Writes one new file, in bounded memory, from one thread at a time. Failures are {@link StoreException}s.
 *
 * <p>Closing a writer that has not finished throws its bytes away.
 */
public abstract class FileWriter extends OutputStream {
    private static final Duration SYNC_OVERHEAD_MAX = Duration.ofSeconds(10);
    private static final long SLOWEST_DISK_BYTES_PER_SECOND = 10 << 20;

    /** How long the slowest disk that still counts as working may take to sync a file of this size. */
    public static Duration syncTimeMax(long bytes) {
        return SYNC_OVERHEAD_MAX.plusSeconds(bytes / SLOWEST_DISK_BYTES_PER_SECOND);
    }

    /** Writes the remaining bytes. Large direct buffers go to the disk without being copied first. */
    public abstract void write(ByteBuffer bytes);

    /** Writes a native segment, or a heap segment over any kind of array. */
    public abstract void write(MemorySegment bytes);

    /** The number of bytes written so far. */
    public abstract long position();

    /**
     * Returns once every copy and its directory is synced. If a node of the copy group fails meanwhile, the file goes to
     * another group.
     */
    public abstract StoredFile finish();

    @Override
    public abstract void close();

    @Override
    public final void write(byte[] bytes, int offset, int length) {
        write(ByteBuffer.wrap(bytes, offset, length));
    }

    @Override
    public final void write(byte[] bytes) {
        write(bytes, 0, bytes.length);
    }

    @Override
    public final void write(int oneByte) {
        write(new byte[] {(byte) oneByte});
    }
}
