package dev.weft.cluster.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Opens a link on a blocking channel: each side says who it is, and proves that it knows the cluster's secret by signing
 * the other's challenge. That turns strangers away cheaply, and tells a node that is set up wrongly what is wrong. An
 * encrypted link then goes on to TLS, which proves both ends' names anew and takes nothing from these proofs. After a
 * failure the caller closes the channel.
 */
public final class Handshake {
    private static final int MAGIC = 0x57454654;
    private static final int VERSION = 9;

    private static final int NONCE_BYTES = 16;
    private static final int ID_BYTES = 40;
    private static final int HELLO_BYTES = 2 * Integer.BYTES + 1 + NONCE_BYTES + ID_BYTES;
    private static final int PROOF_BYTES = 32;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** A peer sends its greeting as soon as it has connected. */
    private static final Duration GREETING_TIMEOUT = Duration.ofSeconds(5);

    private static final SecureRandom RANDOM = new SecureRandom();

    private final Secret secret;
    private final String selfId;
    private final Encryption encryption;
    private final Supplier<LinkTls> tls;
    private final UnprovenConnections unproven = new UnprovenConnections();

    /** The other side is not who it should be. Trying again will not help. */
    public static final class Refused extends IOException {
        Refused(String reason) {
            super(reason);
        }
    }

    /** Makes a handshake that asks for no encryption. */
    public Handshake(Secret secret, String selfId) {
        this(secret, selfId, false);
    }

    public Handshake(Secret secret, String selfId, boolean requiresEncryption) {
        this(secret, selfId, Encryption.requiredIf(requiresEncryption));
    }

    public Handshake(Secret secret, String selfId, Encryption encryption) {

        if (selfId.getBytes(UTF_8).length > ID_BYTES) {
            throw new IllegalArgumentException("The node id is too long: " + selfId);
        }
        this.secret = secret;
        this.selfId = selfId;
        this.encryption = encryption;
        this.tls = Suppliers.memoize(() -> new LinkTls(secret, selfId));
        if (encryption != Encryption.UNASKED) {
            // No link should have to wait for the key.
            var _ = tls.get();
        }
    }

    /**
     * Shakes hands as the connecting side. Fails unless the other side is the node {@code expectedId}, which may be
     * {@link Peer#ANYONE}.
     */
    public PeerConnection initiate(SocketChannel channel, String expectedId) throws IOException {
        try (ChannelDeadline _ = ChannelDeadline.closing(channel, TIMEOUT)) {
            byte[] mine = hello();
            write(channel, mine);
            byte[] theirs = read(channel, HELLO_BYTES);
            String id = idIn(theirs);
            if (!expectedId.equals(Peer.ANYONE) && !expectedId.equals(id)) {
                throw new Refused("node %s has taken the place of node %s".formatted(id, expectedId));
            }
            write(channel, sign('C', mine, theirs));
            verify(read(channel, PROOF_BYTES), sign('S', mine, theirs));
            return connection(channel, true, id, theirs);
        }
    }

    /** Counts a connection that has just come in against the limit on strangers, until {@link #accept} knows who it is. */
    public void expect(SocketChannel channel) {
        unproven.add(channel);
    }

    /** Shakes hands as the accepting side. */
    public PeerConnection accept(SocketChannel channel) throws IOException {
        try (ChannelDeadline _ = ChannelDeadline.closing(channel, TIMEOUT)) {
            byte[] mine = hello();
            write(channel, mine);
            byte[] theirs = readGreeting(channel);
            String id = idIn(theirs);
            byte[] offered = read(channel, PROOF_BYTES);
            byte[] expected = sign('C', theirs, mine);
            // A stranger learns that it was refused, but gets no signature to guess the secret from.
            write(channel, MessageDigest.isEqual(offered, expected) ? sign('S', theirs, mine) : new byte[PROOF_BYTES]);
            verify(offered, expected);
            unproven.remove(channel);
            return connection(channel, false, id, theirs);
        } finally {
            unproven.remove(channel);
        }
    }

    private static byte[] readGreeting(SocketChannel channel) throws IOException {
        try (ChannelDeadline _ = ChannelDeadline.closing(channel, GREETING_TIMEOUT)) {
            return read(channel, HELLO_BYTES);
        }
    }

    /** Both greetings have been signed by now, so nobody on the way can have changed what they ask for. */
    private PeerConnection connection(SocketChannel channel, boolean initiating, String peerId, byte[] theirs)
            throws IOException {
        boolean encrypted = encryption != Encryption.UNASKED || encryptionIn(theirs) != Encryption.UNASKED;
        return new PeerConnection(peerId, channel, encrypted ? tls.get().open(channel, initiating, peerId) : null);
    }

    private byte[] hello() {
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        return ByteBuffer.allocate(HELLO_BYTES)
                .putInt(MAGIC)
                .putInt(VERSION)
                .put(encryption.code)
                .put(nonce)
                .put(selfId.getBytes(UTF_8))
                .array();
    }

    private String idIn(byte[] hello) throws Refused {
        ByteBuffer buffer = ByteBuffer.wrap(hello);
        if (buffer.getInt() != MAGIC) {
            throw new Refused("it is not a Weft node");
        }
        int version = buffer.getInt();
        if (version != VERSION) {
            throw new Refused("it speaks protocol version %d, and this node %d".formatted(version, VERSION));
        }
        Encryption theirs = encryptionIn(hello);
        if (encryption == Encryption.UNASKED && theirs == Encryption.REQUIRED) {
            throw new Refused("it encrypts, and this node does not");
        }
        if (encryption == Encryption.REQUIRED && theirs == Encryption.UNASKED) {
            throw new Refused("it does not encrypt, and this node does");
        }
        return new String(hello, HELLO_BYTES - ID_BYTES, ID_BYTES, UTF_8).trim();
    }

    private static Encryption encryptionIn(byte[] hello) throws Refused {
        return Stream.of(Encryption.values())
                .filter(kind -> kind.code == hello[2 * Integer.BYTES])
                .findFirst()
                .orElseThrow(() ->
                        new Refused("it encrypts as another release does; stop all nodes before starting this one"));
    }

    /** Derives a proof from the two greetings. The letter for its use is signed too, so that it cannot be reflected. */
    private byte[] sign(char use, byte[] clientHello, byte[] serverHello) {
        return secret.sign(ByteBuffer.allocate(1 + 2 * HELLO_BYTES)
                .put((byte) use)
                .put(clientHello)
                .put(serverHello)
                .array());
    }

    private static void verify(byte[] offered, byte[] expected) throws Refused {
        if (!MessageDigest.isEqual(offered, expected)) {
            throw new Refused("it has a different secret");
        }
    }

    private static void write(SocketChannel channel, byte[] bytes) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        while (buffer.hasRemaining()) {
            channel.write(buffer);
        }
    }

    private static byte[] read(SocketChannel channel, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer) < 0) {
                throw new EOFException("it closed the connection");
            }
        }
        return buffer.array();
    }
}
