package dev.weft.server.load;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;

/** Unpacks Zstandard. The library's own stream takes a frame that is cut short for the end, if a whole one lies just before it. */
final class ZstdFrames extends InputStream {
    private static final int BUFFER_BYTES = 128 << 10;

    private final ReadableByteChannel file;
    private final ZstdDecompressCtx decoder = new ZstdDecompressCtx();
    private final ByteBuffer packed = ByteBuffer.allocateDirect(BUFFER_BYTES).limit(0);
    private final ByteBuffer unpacked = ByteBuffer.allocateDirect(BUFFER_BYTES).limit(0);
    private boolean isBetweenFrames = true;
    private boolean hasEnded;

    ZstdFrames(InputStream file) {
        this.file = Channels.newChannel(file);
    }

    @Override
    public int read() throws IOException {
        return fill() ? Byte.toUnsignedInt(unpacked.get()) : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        if (!fill()) {
            return -1;
        }
        int count = Math.min(length, unpacked.remaining());
        unpacked.get(into, offset, count);
        return count;
    }

    private boolean fill() throws IOException {
        while (!unpacked.hasRemaining()) {
            if (!packed.hasRemaining() && !hasEnded) {
                hasEnded = file.read(packed.clear()) < 0;
                packed.flip();
            }
            if (hasEnded && isBetweenFrames) {
                close();
                return false;
            }
            try {
                isBetweenFrames = decoder.decompressDirectByteBufferStream(unpacked.clear(), packed);
            } catch (ZstdException e) {
                throw new IOException(e.getMessage(), e);
            } finally {
                unpacked.flip();
            }
            if (hasEnded && !isBetweenFrames && !unpacked.hasRemaining()) {
                throw new EOFException();
            }
        }
        return true;
    }

    @Override
    public void close() throws IOException {
        decoder.close();
        file.close();
    }
}
