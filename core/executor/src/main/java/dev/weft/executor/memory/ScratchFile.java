package dev.weft.executor.memory;

import dev.weft.cluster.base.TemporaryFile;
import dev.weft.executor.ScratchException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * Where a run spills blocks. All in it can be computed again, and a checksum that stays in memory catches a write that the
 * disk has lost. One thread at a time may write or read.
 */
final class ScratchFile implements AutoCloseable {
    private static final int BYTES_PER_CALL = 1 << 20;

    record Copy(long position, long length, int checksum) {}

    private final TemporaryFile file;
    private final FreeRanges free = new FreeRanges();

    ScratchFile(Path directory) {
        file = new TemporaryFile(directory.resolve("spill-" + UUID.randomUUID()));
        free.add(0, Long.MAX_VALUE);
    }

    Copy write(MemorySegment block) {
        long position = reserve(block.byteSize());
        CRC32C checksum = new CRC32C();
        try {
            for (long done = 0; done < block.byteSize(); done += BYTES_PER_CALL) {
                ByteBuffer piece = piece(block, done);
                checksum.update(piece);
                file.write(position + done, piece.rewind());
            }
        } catch (IOException e) {
            throw new ScratchException(e);
        }
        return new Copy(position, block.byteSize(), (int) checksum.getValue());
    }

    void read(Copy copy, MemorySegment into) {
        CRC32C checksum = new CRC32C();
        try {
            for (long done = 0; done < copy.length(); done += BYTES_PER_CALL) {
                ByteBuffer piece = piece(into, done);
                file.read(copy.position() + done, piece);
                checksum.update(piece.rewind());
            }
        } catch (IOException e) {
            throw new ScratchException(e);
        }
        if ((int) checksum.getValue() != copy.checksum()) {
            throw new ScratchException("a block came back damaged", null);
        }
    }

    /** Frees a copy's place in the file. Any thread may call this. */
    synchronized void discard(Copy copy) {
        free.add(copy.position(), copy.length());
    }

    @Override
    public void close() {
        file.close();
    }

    private synchronized long reserve(long length) {
        return free.takeLowest(length);
    }

    private static ByteBuffer piece(MemorySegment block, long from) {
        return block.asSlice(from, Math.min(BYTES_PER_CALL, block.byteSize() - from))
                .asByteBuffer();
    }
}
