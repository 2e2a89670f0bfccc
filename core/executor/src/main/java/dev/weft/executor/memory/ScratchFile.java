package dev.weft.executor.memory;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weft.executor.ScratchException;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * Where a run spills blocks. The file is made at the first write and loses its name at once, so that it vanishes with the
 * process, however that ends. It is never synced: all in it can be computed again, and a checksum that stays in memory
 * catches a write that the disk has lost. One thread at a time may write or read.
 */
final class ScratchFile implements AutoCloseable {
    private static final int BYTES_PER_CALL = 1 << 20;

    record Copy(long position, long length, int checksum) {}

    private final Path directory;
    private final FreeRanges free = new FreeRanges();
    private FileChannel channel;

    ScratchFile(Path directory) {
        this.directory = directory;
        free.add(0, Long.MAX_VALUE);
    }

    Copy write(MemorySegment block) {
        long position = reserve(block.byteSize());
        CRC32C checksum = new CRC32C();
        try {
            for (long done = 0; done < block.byteSize(); done += BYTES_PER_CALL) {
                ByteBuffer piece = piece(block, done);
                checksum.update(piece);
                piece.rewind();
                while (piece.hasRemaining()) {
                    channel().write(piece, position + done + piece.position());
                }
            }
        } catch (IOException e) {
            throw new ScratchException(describe(e), e);
        }
        return new Copy(position, block.byteSize(), (int) checksum.getValue());
    }

    void read(Copy copy, MemorySegment into) {
        CRC32C checksum = new CRC32C();
        try {
            for (long done = 0; done < copy.length(); done += BYTES_PER_CALL) {
                ByteBuffer piece = piece(into, done);
                while (piece.hasRemaining()) {
                    if (channel.read(piece, copy.position() + done + piece.position()) < 0) {
                        throw new EOFException("the file has been cut short");
                    }
                }
                checksum.update(piece.rewind());
            }
        } catch (IOException e) {
            throw new ScratchException(describe(e), e);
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
        try {
            if (channel != null) {
                channel.close();
            }
        } catch (IOException _) {
            // Nothing in it is wanted any more.
        }
    }

    private synchronized long reserve(long length) {
        return free.takeLowest(length);
    }

    private FileChannel channel() throws IOException {
        if (channel == null) {
            Path file = Files.createDirectories(directory).resolve("spill-" + UUID.randomUUID());
            channel = FileChannel.open(file, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
        }
        return channel;
    }

    private static ByteBuffer piece(MemorySegment block, long from) {
        return block.asSlice(from, Math.min(BYTES_PER_CALL, block.byteSize() - from))
                .asByteBuffer();
    }

    private static String describe(IOException failure) {
        return failure.getClass() == IOException.class ? failure.getMessage() : failure.toString();
    }
}
