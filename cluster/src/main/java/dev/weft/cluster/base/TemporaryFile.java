package dev.weft.cluster.base;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A scratch file that keeps to the {@link DiskReserve}. It is made at the first write and loses its name at once, so that it
 * vanishes with the process, however that ends. It is never synced. One thread at a time may use it.
 */
public final class TemporaryFile implements AutoCloseable {
    private static final int ZEROS_PER_WRITE = 1 << 16;

    private final Path path;
    private final DiskReserve reserve;
    private FileChannel channel;
    private long size;

    public TemporaryFile(Path path) {
        this(path, DiskReserve.under(path.toAbsolutePath().getParent()));
    }

    TemporaryFile(Path path, DiskReserve reserve) {
        this.path = path;
        this.reserve = reserve;
    }

    public long size() {
        return size;
    }

    /**
     * Writes all the remaining bytes.
     *
     * @throws DiskFullException if the file may not grow that far
     */
    public void write(long position, ByteBuffer bytes) throws IOException {
        FileChannel file = channel();
        long end = position + bytes.remaining();
        if (end > size) {
            reserve.admitScratch(end - size, size);
        }
        while (bytes.hasRemaining()) {
            file.write(bytes, end - bytes.remaining());
        }
        size = Math.max(size, end);
    }

    /** Fills the buffer or fails. */
    public void read(long position, ByteBuffer into) throws IOException {
        long end = position + into.remaining();
        while (into.hasRemaining()) {
            if (channel().read(into, end - into.remaining()) < 0) {
                throw new EOFException("the file has been cut short");
            }
        }
    }

    /**
     * Adds zeros to the file's end, and maps them. They are really written, because a write to a mapped hole would show a
     * full disk as a bus error. The memory lasts as long as its arena, even if the file is closed.
     *
     * @throws DiskFullException if the file may not grow that far
     */
    public MemorySegment extendAndMap(long bytes, Arena arena) throws IOException {
        long start = size;
        ByteBuffer zeros = ByteBuffer.allocate(ZEROS_PER_WRITE);
        while (size < start + bytes) {
            write(size, zeros.clear().limit((int) Math.min(ZEROS_PER_WRITE, start + bytes - size)));
        }
        return channel().map(FileChannel.MapMode.READ_WRITE, start, bytes, arena);
    }

    @Override
    public void close() {
        try {
            if (channel != null) {
                channel.close();
            }
        } catch (IOException _) {
            // Nothing in it is wanted any more.
        }
    }

    private FileChannel channel() throws IOException {
        if (channel == null) {
            Files.createDirectories(path.toAbsolutePath().getParent());
            channel = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
        }
        return channel;
    }
}
