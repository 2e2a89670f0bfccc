package dev.weft.sql.lake.folder;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Writes to a file, and syncs it when it is closed. */
final class SyncedOutput extends OutputStream {
    private final FileChannel channel;
    private boolean closed;

    SyncedOutput(FileChannel channel) {
        this.channel = channel;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            done += channel.write(
                    ByteBuffer.wrap(bytes, offset + done, Math.min(length - done, ChannelInput.BYTES_PER_CALL)));
        }
    }

    @Override
    public void close() throws IOException {
        if (!closed) {
            closed = true;
            try (channel) {
                channel.force(true);
            }
        }
    }
}
