package dev.weft.executor.memory;

import dev.weft.cluster.base.TemporaryFile;
import dev.weft.executor.ScratchException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * Memory that the operating system pages to a scratch file, for what is read in small pieces and in no order. Whatever is
 * read from it is checked.
 */
public final class OverflowFile implements AutoCloseable {

    private static final long EXTENT_BYTES_MIN = 4 << 20;
    private static final long EXTENT_BYTES_MAX = 256 << 20;

    private final TemporaryFile file;
    private final int unitBytes;
    private final Map<Long, Deque<RandomAccessBytes>> freeBySize = new HashMap<>();
    private MemorySegment unused = MemorySegment.NULL;
    private Arena arena;

    /**
     * @param name what the file's name begins with
     * @param unitBytes how many bytes share a checksum. Each costs four bytes of heap, and each read checks whole units
     */
    public OverflowFile(Path directory, String name, int unitBytes) {
        this.file = new TemporaryFile(directory.resolve(name + "-" + UUID.randomUUID()));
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
                throw new ScratchException(e);
            }
        }
        MemorySegment memory = unused.asSlice(0, aligned);
        unused = unused.asSlice(aligned);
        return new PagedBytes(memory, unitBytes);
    }

    /** A process may have only some thousands of mappings, so they grow with the file. */
    private MemorySegment extend(long bytesMin) throws IOException {
        if (arena == null) {
            arena = Arena.ofShared();
        }
        long bytes = Math.max(bytesMin, Math.clamp(file.size() / 8, EXTENT_BYTES_MIN, EXTENT_BYTES_MAX));
        return file.extendAndMap(bytes, arena);
    }

    synchronized void free(RandomAccessBytes memory) {
        freeBySize.get(memory.size()).push(memory);
    }

    @Override
    public synchronized void close() {
        if (arena != null) {
            arena.close();
        }
        file.close();
    }
}
