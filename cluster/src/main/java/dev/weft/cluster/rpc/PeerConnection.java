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
public final class PeerConnection implements ByteChannel, GatheringByteChannel {
    private final String peerId;
    private final SocketChannel socket;
    /** Null if the link is not encrypted. */
    private final TlsChannel tls;

    PeerConnection(String peerId, SocketChannel socket, TlsChannel tls) {
        this.peerId = peerId;
        this.socket = socket;
        this.tls = tls;
    }

    public String peerId() {
        return peerId;
    }

    public boolean isEncrypted() {
        return tls != null;
    }

    SocketChannel socket() {
        return socket;
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
        return tls == null ? socket.read(into) : tls.read(into);
    }

    @Override
    public int write(ByteBuffer from) throws IOException {
        return tls == null ? socket.write(from) : tls.write(new ByteBuffer[] {from}, 0, 1);
    }

    @Override
    public long write(ByteBuffer[] parts, int offset, int length) throws IOException {
        return tls == null ? socket.write(parts, offset, length) : tls.write(parts, offset, length);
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
