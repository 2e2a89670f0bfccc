package dev.weft.cluster.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;

/** A request or a response on the wire: three lengths, then a name, a JSON value and raw bytes. */
public record RpcFrame(String name, byte[] json, ByteBuffer data) {
    private static final int HEADER_BYTES = 3 * Integer.BYTES;
    private static final int NAME_BYTES_MAX = 256;
    private static final int FIRST_PIECE_BYTES = 16 << 10;
    /**
     * The most that is written or read at once. The JDK stages a heap buffer in a direct one of the same size, and
     * keeps that, so the pieces are small.
     */
    private static final int PIECE_BYTES = 256 << 10;

    public RpcFrame {
        if (json.length > RpcMessage.DATA_BYTES_MAX || data.remaining() > RpcMessage.DATA_BYTES_MAX) {
            throw new IllegalArgumentException(
                    "A message may hold at most " + (RpcMessage.DATA_BYTES_MAX >> 20) + " MB");
        }
    }

    void writeTo(WritableByteChannel channel) throws IOException {
        byte[] nameBytes = name.getBytes(UTF_8);
        ByteBuffer head = ByteBuffer.allocate(HEADER_BYTES + nameBytes.length + json.length);
        head.putInt(nameBytes.length)
                .putInt(json.length)
                .putInt(data.remaining())
                .put(nameBytes)
                .put(json);
        write(channel, head.flip());
        write(channel, data.duplicate());
    }

    static RpcFrame readFrom(ReadableByteChannel channel) throws IOException {
        ByteBuffer header = read(channel, HEADER_BYTES);
        int nameBytes = bounded(header.getInt(), NAME_BYTES_MAX);
        int jsonBytes = bounded(header.getInt(), RpcMessage.DATA_BYTES_MAX);
        int dataBytes = bounded(header.getInt(), RpcMessage.DATA_BYTES_MAX);
        ByteBuffer text = read(channel, nameBytes + jsonBytes);
        byte[] json = new byte[jsonBytes];
        text.get(nameBytes, json);
        return new RpcFrame(new String(text.array(), 0, nameBytes, UTF_8), json, read(channel, dataBytes));
    }

    private static int bounded(int length, int lengthMax) throws ProtocolException {
        if (length < 0 || length > lengthMax) {
            throw new ProtocolException("a frame claims a length of " + length);
        }
        return length;
    }

    private static void write(WritableByteChannel channel, ByteBuffer buffer) throws IOException {
        int end = buffer.limit();
        while (buffer.position() < end) {
            channel.write(buffer.limit(Math.min(end, buffer.position() + PIECE_BYTES)));
        }
    }

    private static ByteBuffer read(ReadableByteChannel channel, int length) throws IOException {
        // A damaged length costs little unless the bytes really start to come.
        ByteBuffer buffer = ByteBuffer.allocate(Math.min(length, FIRST_PIECE_BYTES));
        while (buffer.position() < length) {
            if (buffer.position() == buffer.capacity()) {
                buffer = ByteBuffer.allocate(length).put(buffer.flip());
            }
            if (channel.read(buffer.limit(Math.min(buffer.capacity(), buffer.position() + PIECE_BYTES))) < 0) {
                throw new EOFException("it closed the connection");
            }
        }
        return buffer.flip();
    }
}
