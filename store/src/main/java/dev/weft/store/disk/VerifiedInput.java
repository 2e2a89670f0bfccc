package dev.weft.store.disk;

import com.google.common.primitives.Ints;
import dev.weft.store.FileRef;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.CRC32C;

/** A file's bytes from outside the store. The read that reaches their end fails unless they are those that the reference describes. */
public final class VerifiedInput extends InputStream {
    /** The bytes are not the file's. */
    public static final class Mismatch extends IOException {
        public Mismatch(FileRef file) {
            super("these are not the bytes of file " + file);
        }
    }

    private final FileRef file;
    private final InputStream bytes;
    private final CRC32C ofChunks = new CRC32C();
    private CRC32C chunk;
    private long position;

    public VerifiedInput(FileRef file, InputStream bytes) {
        this.file = file;
        this.bytes = bytes;
        this.chunk = CopyFormat.startChunk(file.id(), 0);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        int leftOfChunk = (int) (CopyFormat.CHUNK_BYTES - position % CopyFormat.CHUNK_BYTES);
        int count = bytes.read(into, offset, Math.min(length, leftOfChunk));
        if (count > 0) {
            chunk.update(into, offset, count);
            position += count;
            if (count == leftOfChunk || position == file.size()) {
                ofChunks.update(Ints.toByteArray((int) chunk.getValue()));
                chunk = CopyFormat.startChunk(file.id(), position / CopyFormat.CHUNK_BYTES);
            }
        }
        if (position > file.size()
                || (count < 0 && (position < file.size() || (int) ofChunks.getValue() != file.checksum()))) {
            throw new Mismatch(file);
        }
        return count;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public void close() throws IOException {
        bytes.close();
    }
}
