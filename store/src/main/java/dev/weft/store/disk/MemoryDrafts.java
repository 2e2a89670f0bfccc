package dev.weft.store.disk;

import dev.weft.cluster.base.DiskReserve;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A little of the heap, in which a node whose disk is full or failing drafts files for other nodes to keep. A gateway
 * writes the manifest of every commit that it makes. Nothing here can be synced, so no draft can become a copy.
 */
public final class MemoryDrafts implements Disk {
    private final Map<String, Draft> drafts = new HashMap<>();
    private long freeBytes;

    public MemoryDrafts(long capacityBytes) {
        freeBytes = capacityBytes;
    }

    @Override
    public synchronized Output create(String name) {
        Draft draft = new Draft();
        drafts.put(name, draft);
        return draft;
    }

    @Override
    public synchronized Input open(String name) throws IOException {
        Draft draft = drafts.get(name);
        if (draft == null) {
            throw new NoSuchFileException(name);
        }
        return draft;
    }

    @Override
    public void rename(String from, String to) throws IOException {
        throw full();
    }

    @Override
    public synchronized void delete(String name) {
        Draft draft = drafts.remove(name);
        freeBytes += draft == null ? 0 : draft.size;
    }

    @Override
    public List<String> list() {
        return List.of();
    }

    @Override
    public Stream<String> list(String folder) {
        return Stream.empty();
    }

    @Override
    public void syncNames() {}

    @Override
    public synchronized long freeBytes() {
        return DiskReserve.BYTES + freeBytes;
    }

    private static IOException full() {
        return new IOException("No space left on device");
    }

    private final class Draft implements Input, Output {
        private final NavigableMap<Long, byte[]> piecesByPosition = new TreeMap<>();
        private long size;

        @Override
        public void write(ByteBuffer bytes) throws IOException {
            synchronized (MemoryDrafts.this) {
                if (bytes.remaining() > freeBytes) {
                    throw full();
                }
                byte[] piece = new byte[bytes.remaining()];
                bytes.get(piece);
                piecesByPosition.put(size, piece);
                size += piece.length;
                freeBytes -= piece.length;
            }
        }

        @Override
        public void sync() throws IOException {
            throw full();
        }

        @Override
        public long size() {
            synchronized (MemoryDrafts.this) {
                return size;
            }
        }

        @Override
        public void read(long position, ByteBuffer into) throws IOException {
            synchronized (MemoryDrafts.this) {
                if (position + into.remaining() > size) {
                    throw new EOFException("the file ends early");
                }
                while (into.hasRemaining()) {
                    Map.Entry<Long, byte[]> piece = piecesByPosition.floorEntry(position);
                    int offset = (int) (position - piece.getKey());
                    int length = Math.min(into.remaining(), piece.getValue().length - offset);
                    into.put(piece.getValue(), offset, length);
                    position += length;
                }
            }
        }

        @Override
        public void close() {}
    }
}
