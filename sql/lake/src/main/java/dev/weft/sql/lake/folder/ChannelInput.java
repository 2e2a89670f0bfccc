package dev.weft.sql.lake.folder;

import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoInput;
import io.trino.filesystem.TrinoInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Objects;

/** Reads an open file, as a stream or at any position. */
final class ChannelInput extends TrinoInputStream implements TrinoInput {
    /** Java copies each call's bytes through a native buffer of that size, which the thread then keeps. */
    static final int BYTES_PER_CALL = 64 << 10;

    private static final int READ_AHEAD_BYTES = 4 << 10;

    private final Location location;
    private final FileChannel channel;

    /** The bytes that follow {@link #position}, for those who read one at a time. */
    private final ByteBuffer ahead = ByteBuffer.allocate(READ_AHEAD_BYTES).limit(0);

    private long position;

    ChannelInput(Location location, FileChannel channel) {
        this.location = location;
        this.channel = channel;
    }

    @Override
    public void readFully(long from, byte[] buffer, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            int count = readAt(from + done, buffer, offset + done, length - done);
            if (count < 0) {
                throw new EOFException(location + " ends before byte " + (from + length));
            }
            done += count;
        }
    }

    @Override
    public int readTail(byte[] buffer, int offset, int maxLength) throws IOException {
        long size = channel.size();
        int length = (int) Math.min(size, maxLength);
        readFully(size - length, buffer, offset, length);
        return length;
    }

    @Override
    public int read() throws IOException {
        if (!ahead.hasRemaining()) {
            channel.read(ahead.clear(), position);
            if (!ahead.flip().hasRemaining()) {
                return -1;
            }
        }
        position++;
        return Byte.toUnsignedInt(ahead.get());
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        Objects.checkFromIndexSize(offset, length, buffer.length);
        int count = length == 0 ? 0 : readAt(position, buffer, offset, length);
        seek(position + Math.max(0, count));
        return count;
    }

    @Override
    public long skip(long count) throws IOException {
        long skipped = Math.max(0, Math.min(count, channel.size() - position));
        seek(position + skipped);
        return skipped;
    }

    @Override
    public long getPosition() {
        return position;
    }

    @Override
    public void seek(long target) throws IOException {
        if (target < 0) {
            throw new IOException(location + " has no byte " + target);
        }
        position = target;
        ahead.limit(0);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private int readAt(long from, byte[] buffer, int offset, int length) throws IOException {
        if (from < 0) {
            throw new IOException(location + " has no byte " + from);
        }
        return channel.read(ByteBuffer.wrap(buffer, offset, Math.min(length, BYTES_PER_CALL)), from);
    }
}
