package dev.weft.executor.memory;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weft.executor.ScratchException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * Memory that the operating system pages to a scratch file, for what is read in small pieces and in no order. Like a
 * {@link ScratchFile}, the file is made when it is first needed and vanishes with the process, and whatever is
 * read from it is checked.
 */
public final class OverflowFile implements AutoCloseable {
    private static final int ZEROS_PER_WRITE = 1 << 16;

    private static final long EXTENT_BYTES_MIN = 4 << 20;
    private static final long EXTENT_BYTES_MAX = 256 << 20;

    private final Path directory;
    private final String name;
    private final int unitBytes;
    private final Map<Long, Deque<RandomAccessBytes>> freeBySize = new HashMap<>();
    private MemorySegment unused = MemorySegment.NULL;
    private Arena arena;
    private FileChannel channel;

    /**
     * @param name what the file's name begins with
     * @param unitBytes how many bytes share a checksum. Each costs four bytes of heap, and each read checks whole units
     */
    public OverflowFile(Path directory, String name, int unitBytes) {
        this.directory = directory;
        this.name = name;
        this.unitBytes = unitBytes;
    }

    /** Returns at least so many bytes, all zero. */
    public synchronized RandomAccessBytes allocate(long bytes) {
        long aligned = Math.ceilDiv(bytes, unitBytes) * unitBytes;
        RandomAccessBytes reused =
                freeBySize.computeIfAbsent(aligned, _ -> new ArrayDeque<>()).poll();
        if (reused != null) {
            reused.clear();
            return reused;
        }
        if (unused.byteSize() < aligned) {
            try {
                unused = extend(aligned);
            } catch (IOException e) {
                throw new ScratchException(e.toString(), e);
            }
        }
        MemorySegment memory = unused.asSlice(0, aligned);
        unused = unused.asSlice(aligned);
        return new PagedBytes(memory, unitBytes);
    }

    /** A process may have only some thousands of mappings, so they grow with the file. */
    private MemorySegment extend(long bytesMin) throws IOException {
        if (channel == null) {
            Path file = Files.createDirectories(directory).resolve(name + "-" + UUID.randomUUID());
            channel = FileChannel.open(file, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
            arena = Arena.ofShared();
        }
        long start = channel.size();
        long bytes = Math.max(bytesMin, Math.clamp(start / 8, EXTENT_BYTES_MIN, EXTENT_BYTES_MAX));
        // A full disk must show here, as an exception. A write to a mapped hole would show it as a bus error.
        ByteBuffer zeros = ByteBuffer.allocate(ZEROS_PER_WRITE);
        for (long done = 0; done < bytes; ) {
            done += channel.write(zeros.clear(), start + done);
        }
        return channel.map(FileChannel.MapMode.READ_WRITE, start, bytes, arena);
    }

    synchronized void free(RandomAccessBytes memory) {
        freeBySize.get(memory.size()).push(memory);
    }

    @Override
    public synchronized void close() {
        if (channel != null) {
            arena.close();
            try {
                channel.close();
            } catch (IOException _) {
                // Nothing in it is wanted any more.
            }
        }
    }
}
