package dev.weft.training.input.scan;

import dev.weft.cluster.base.TemporaryFile;
import dev.weft.executor.ScratchException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Some bytes in a scan's temporary file. The file is never synced, so a checksum in memory catches a write that the disk has lost. */
record ScratchExtent(long position, int length, int checksum) {
    /** Describes bytes that are about to be written at a position. */
    static ScratchExtent of(long position, ByteBuffer bytes) {
        return new ScratchExtent(position, bytes.remaining(), checksumOf(bytes));
    }

    /** @throws ScratchException if the file does not hold what was written */
    ByteBuffer readFrom(TemporaryFile file) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        file.read(position, bytes);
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
