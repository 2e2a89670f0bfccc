package dev.weft.training.input.scan;

import dev.weft.executor.ScratchException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;

/** Some bytes in a scan's temporary file. The file is never synced, so a checksum in memory catches a write that the disk has lost. */
record ScratchExtent(long position, int length, int checksum) {
    /** Describes bytes that are about to be written at a position. */
    static ScratchExtent of(long position, ByteBuffer bytes) {
        return new ScratchExtent(position, bytes.remaining(), checksumOf(bytes));
    }

    /** @throws ScratchException if the file does not hold what was written */
    ByteBuffer readFrom(FileChannel file) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            if (file.read(bytes, position + bytes.position()) < 0) {
                throw new ScratchException("a temporary file was cut short", null);
            }
        }
        if (checksumOf(bytes.flip()) != checksum) {
            throw new ScratchException("rows of the source came back damaged", null);
        }
        return bytes;
    }

    private static int checksumOf(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.duplicate());
        return (int) checksum.getValue();
    }
}
