package dev.weft.cluster.rpc;

import java.nio.channels.SocketChannel;

/** Skips the handshake, to reach what lies behind it. */
public final class Sessions {
    private Sessions() {}

    public static Session over(SocketChannel socket) {
        return new Session("peer", socket, null);
    }
}
