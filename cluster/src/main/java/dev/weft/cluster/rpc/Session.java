package dev.weft.cluster.rpc;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.GatheringByteChannel;
import java.nio.channels.SocketChannel;

/**
 * A blocking link after its {@link Handshake}. Use it in place of the socket: it encrypts if the cluster does. One thread
 * may read while another writes, and closing either it or the socket ends both.
 */
public final class Session implements ByteChannel, GatheringByteChannel {
    private final String peerId;
    private final SocketChannel socket;
    /** Null for a link in the clear. */
    private final Sealer sealer;

    Session(String peerId, SocketChannel socket, Sealer sealer) {
        this.peerId = peerId;
        this.socket = socket;
        this.sealer = sealer;
    }

    public String peerId() {
        return peerId;
    }

    SocketChannel socket() {
        return socket;
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
        return sealer == null ? socket.read(into) : sealer.read(socket, into);
    }

    @Override
    public int write(ByteBuffer from) throws IOException {
        return sealer == null ? socket.write(from) : sealer.write(socket, new ByteBuffer[] {from}, 0, 1);
    }

    @Override
    public long write(ByteBuffer[] parts, int offset, int length) throws IOException {
        return sealer == null ? socket.write(parts, offset, length) : sealer.write(socket, parts, offset, length);
    }

    @Override
    public long write(ByteBuffer[] parts) throws IOException {
        return write(parts, 0, parts.length);
    }

    @Override
    public boolean isOpen() {
        return socket.isOpen();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
