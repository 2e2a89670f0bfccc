package dev.weft.store.disk;

import static dev.weft.store.disk.CopyFormat.CHUNK_BYTES;
import static dev.weft.store.disk.CopyFormat.TRANSFER_BYTES;

import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A copy on its way to the disk: written, sealed, and then installed or thrown away. It has a temporary name until it
 * is synced, so a copy under its real name is always whole.
 */
public final class DraftCopy implements AutoCloseable {
    private static final int SMALL_WRITE_BYTES = 16 * 1024;
    private static final long SPACE_CHECK_BYTES = 4 << 20;

    private final LocalCopies copies;
    private final FileId id;
    private final String name;
    private final Disk.Output output;
    private final ByteBuffer pending = ByteBuffer.allocate(CHUNK_BYTES);
    private final ByteArrayOutputStream checksums = new ByteArrayOutputStream();

    private CRC32C chunk;
    private long written;
    private long spaceCheckedUpTo;
    private boolean sealed;
    private boolean closed;

    DraftCopy(LocalCopies copies, FileId id, String name, Disk.Output output) {
        this.copies = copies;
        this.id = id;
        this.name = name;
        this.output = output;
        this.chunk = CopyFormat.startChunk(id, 0);
    }

    /** Whether it can become this node's copy. */
    public boolean isOnDisk() {
        return !(copies.disk() instanceof MemoryDrafts);
    }

    public long size() {
        return written + pending.position();
    }

    public void write(ByteBuffer bytes) {
        requireWritable();
        if (bytes.remaining() <= Math.min(SMALL_WRITE_BYTES, pending.remaining())) {
            pending.put(bytes);
            return;
        }
        flush();
        emit(bytes);
    }

    public void write(MemorySegment bytes) {
        requireWritable();
        for (long offset = 0; offset < bytes.byteSize(); ) {
            long left = bytes.byteSize() - offset;
            if (bytes.isNative() && left > SMALL_WRITE_BYTES) {
                long length = Math.min(left, 1 << 30);
                write(bytes.asSlice(offset, length).asByteBuffer());
                offset += length;
            } else {
                int length = (int) Math.min(left, pending.remaining());
                MemorySegment.copy(bytes, offset, MemorySegment.ofBuffer(pending), 0, length);
                pending.position(pending.position() + length);
                offset += length;
                if (!pending.hasRemaining()) {
                    flush();
                }
            }
        }
    }

    /** Ends the file and returns its checksum. From now on {@link #read} works. */
    public int seal() {
        requireWritable();
        flush();
        if (written % CHUNK_BYTES != 0) {
            endChunk();
        }
        byte[] table = checksums.toByteArray();
        append(ByteBuffer.allocate(table.length + Integer.BYTES)
                .put(table)
                .putInt(CopyFormat.VERSION)
                .flip());
        sealed = true;
        var checksum = new CRC32C();
        checksum.update(table);
        return (int) checksum.getValue();
    }

    /** Reads back verified bytes. Any thread may call this. */
    public void read(FileRef file, long position, ByteBuffer into) throws IOException {
        try (Disk.Input input = copies.disk().open(name)) {
            CopyFormat.read(file, input, position, into);
        }
    }

    /**
     * Syncs the draft to the disk. A failure closes the draft: the system may have dropped the dirty pages, and a
     * second try would report success.
     */
    public void sync() {
        requireOpen();
        try {
            output.sync();
        } catch (IOException e) {
            throw fail(e);
        }
    }

    /** Makes a synced draft this node's copy of the file. */
    public void install(FileRef file) {
        requireOpen();
        try {
            output.close();
            copies.install(name, file);
            closed = true;
        } catch (IOException e) {
            throw fail(e);
        }
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            copies.abandon(name, output);
        }
    }

    private void flush() {
        emit(pending.flip());
        pending.clear();
    }

    private void emit(ByteBuffer bytes) {
        while (bytes.hasRemaining()) {
            int length = Math.min(bytes.remaining(), TRANSFER_BYTES);
            checksum(bytes.slice(bytes.position(), length));
            append(bytes.slice(bytes.position(), length));
            bytes.position(bytes.position() + length);
        }
    }

    private void checksum(ByteBuffer bytes) {
        for (int offset = 0; offset < bytes.capacity(); ) {
            int length = (int) Math.min(bytes.capacity() - offset, CHUNK_BYTES - written % CHUNK_BYTES);
            chunk.update(bytes.slice(offset, length));
            offset += length;
            written += length;
            if (written % CHUNK_BYTES == 0) {
                endChunk();
            }
        }
    }

    private void endChunk() {
        checksums.writeBytes(ByteBuffer.allocate(Integer.BYTES)
                .putInt((int) chunk.getValue())
                .array());
        chunk = CopyFormat.startChunk(id, written / CHUNK_BYTES);
    }

    private void append(ByteBuffer bytes) {
        try {
            if (written >= spaceCheckedUpTo) {
                spaceCheckedUpTo = written + SPACE_CHECK_BYTES;
                copies.requireSpace();
            }
            output.write(bytes);
        } catch (IOException e) {
            throw fail(e);
        }
    }

    private RuntimeException fail(IOException cause) {
        close();
        return copies.explain(cause);
    }

    private void requireWritable() {
        requireOpen();
        if (sealed) {
            throw new IllegalStateException("The file is finished");
        }
    }

    private void requireOpen() {
        if (closed) {
            throw new IllegalStateException("The file is closed");
        }
    }
}
