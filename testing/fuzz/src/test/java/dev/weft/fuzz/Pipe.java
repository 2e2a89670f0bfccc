package dev.weft.fuzz;

import java.io.ByteArrayOutputStream;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketOption;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.channels.spi.SelectorProvider;
import java.util.Arrays;
import java.util.Set;

/** A socket that gives the bytes that it was made with, a few at a time, and keeps those written to it. */
public final class Pipe extends SocketChannel {
    private static final int READ_BYTES_MAX = 97;

    private final ByteBuffer incoming;
    private final ByteArrayOutputStream outgoing = new ByteArrayOutputStream();

    public Pipe(byte... incoming) {
        super(SelectorProvider.provider());
        this.incoming = ByteBuffer.wrap(incoming);
    }

    public byte[] written() {
        return outgoing.toByteArray();
    }

    public boolean isDrained() {
        return !incoming.hasRemaining();
    }

    @Override
    public int read(ByteBuffer into) {
        if (isDrained()) {
            return -1;
        }
        byte[] bytes = new byte[Math.min(READ_BYTES_MAX, Math.min(into.remaining(), incoming.remaining()))];
        incoming.get(bytes);
        into.put(bytes);
        return bytes.length;
    }

    @Override
    public int write(ByteBuffer from) {
        byte[] bytes = new byte[from.remaining()];
        from.get(bytes);
        outgoing.writeBytes(bytes);
        return bytes.length;
    }

    @Override
    public long write(ByteBuffer[] parts, int offset, int length) {
        return Arrays.stream(parts, offset, offset + length)
                .mapToLong(this::write)
                .sum();
    }

    @Override
    protected void implCloseSelectableChannel() {}

    // Nothing that reads from a link needs the rest.

    @Override
    public long read(ByteBuffer[] parts, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    protected void implConfigureBlocking(boolean block) {
        throw new UnsupportedOperationException();
    }

    @Override
    public SocketChannel bind(SocketAddress local) {
        throw new UnsupportedOperationException();
    }

    @Override
    public <T> SocketChannel setOption(SocketOption<T> name, T value) {
        throw new UnsupportedOperationException();
    }

    @Override
    public <T> T getOption(SocketOption<T> name) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Set<SocketOption<?>> supportedOptions() {
        throw new UnsupportedOperationException();
    }

    @Override
    public SocketChannel shutdownInput() {
        throw new UnsupportedOperationException();
    }

    @Override
    public SocketChannel shutdownOutput() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket socket() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isConnected() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isConnectionPending() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean connect(SocketAddress remote) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean finishConnect() {
        throw new UnsupportedOperationException();
    }

    @Override
    public SocketAddress getRemoteAddress() {
        throw new UnsupportedOperationException();
    }

    @Override
    public SocketAddress getLocalAddress() {
        throw new UnsupportedOperationException();
    }
}
