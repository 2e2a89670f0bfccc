package dev.weft.cluster.rpc;

import java.nio.channels.SocketChannel;

/** Skips the handshake, to reach what lies behind it. */
public final class Sessions {
    private Sessions() {}

    public static PeerConnection over(SocketChannel socket) {
        return new PeerConnection("peer", socket, null);
    }
}
