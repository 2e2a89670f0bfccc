package dev.weft.acceptance.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.rpc.Encryption;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Secret;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.List;

/** Knocks on the ports between nodes. */
final class Strangers {
    private static final int HELLO_BYTES = 65;
    private static final int PROOF_BYTES = 32;

    private Strangers() {}

    /** The secret opens the port, and nothing else does. */
    static void assertNeedsTheSecret(String host, int port, Secret secret, Encryption encrypt) throws IOException {
        InetSocketAddress address = new InetSocketAddress(host, port);
        assertThat(shakeHands(address, secret, encrypt)).as("encrypted").isEqualTo(encrypt != Encryption.UNASKED);
        for (Secret wrong : List.of(Secret.NONE, Secret.of("another cluster's secret, of a good length"))) {
            assertThatThrownBy(() -> shakeHands(address, wrong, encrypt)).hasMessage("it has a different secret");
        }
        if (encrypt == Encryption.USUAL) {
            assertThat(shakeHands(address, secret, Encryption.UNASKED))
                    .as("encrypted, though not asked to")
                    .isTrue();
        } else {
            Encryption opposite = Encryption.requiredIf(encrypt == Encryption.UNASKED);
            assertThatThrownBy(() -> shakeHands(address, secret, opposite)).hasMessageContaining("encrypt");
        }

        // A stranger need not give up as our own client does. This one returns the node's own greeting, and stays.
        try (Socket socket = new Socket(host, port)) {
            socket.setSoTimeout(15_000);
            socket.getOutputStream().write(socket.getInputStream().readNBytes(HELLO_BYTES));
            socket.getOutputStream().write(new byte[PROOF_BYTES]);
            assertThat(socket.getInputStream().readAllBytes()).isEqualTo(new byte[PROOF_BYTES]);
        }
    }

    /** Returns whether the link was encrypted. */
    private static boolean shakeHands(InetSocketAddress address, Secret secret, Encryption encrypt) throws IOException {
        try (SocketChannel channel = SocketChannel.open(address)) {
            return new Handshake(secret, "visitor", encrypt)
                    .initiate(channel, Peer.ANYONE)
                    .isEncrypted();
        }
    }
}
