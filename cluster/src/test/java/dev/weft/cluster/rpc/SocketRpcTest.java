package dev.weft.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.TestPorts;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class SocketRpcTest {
    private static final Secret SECRET = Secret.of("a".repeat(32));
    private static final Duration LONG = Duration.ofSeconds(60);
    private static final Endpoint<String, String> ECHO = new Endpoint<>("echo", String.class, String.class);
    private static final Endpoint<Void, Void> OTHER = new Endpoint<>("other", Void.class, Void.class);

    private final TestPorts ports = TestPorts.claim();
    private final Address address = ports.address(0);
    private final Peer peer = Peer.of("server", address);
    private final AtomicInteger echoes = new AtomicInteger();
    private final SocketRpc client = new SocketRpc(new Handshake(SECRET, "client"), Address::rpcPort);
    private SocketRpc server = serve("server");

    private SocketRpc serve(String id) {
        SocketRpc rpc = new SocketRpc(new Handshake(SECRET, id), Address::rpcPort);
        rpc.handleWithBytes(ECHO, request -> {
            echoes.incrementAndGet();
            return request;
        });
        rpc.listen(address.socket(address.rpcPort()), Thread.ofVirtual().factory());
        return rpc;
    }

    @AfterEach
    void close() {
        client.close();
        server.close();
        ports.close();
    }

    @Test
    void silentStrangersAreFewAndKeepNoPeerOut() throws IOException {
        List<Socket> strangers = new ArrayList<>();
        try {
            while (strangers.size() <= UnprovenConnections.CONNECTIONS_MAX) {
                strangers.add(new Socket(address.host(), address.rpcPort()));
            }

            assertThat(client.call(peer, ECHO, "still here", LONG)).isEqualTo("still here");

            // The oldest was closed before the peer was let in.
            strangers.getFirst().setSoTimeout(4000);
            assertThatNoException().isThrownBy(strangers.getFirst().getInputStream()::readAllBytes);
        } finally {
            for (Socket stranger : strangers) {
                stranger.close();
            }
        }
    }

    @Test
    void carriesMegabytesAndLeavesTheBufferAlone() {
        byte[] bytes = new byte[5_000_001];
        new Random(1).nextBytes(bytes);
        ByteBuffer data = ByteBuffer.allocateDirect(bytes.length).put(bytes).position(7);
        assertThat(client.exchange(peer, ECHO, new RpcMessage<>("name", data), LONG))
                .isEqualTo(new RpcMessage<>("name", data));
        assertThat(data.position()).isEqualTo(7);
    }

    @Test
    void aRemoteFailureKeepsItsTypesAndMessage() {
        assertThatThrownBy(() -> client.call(peer, OTHER, null, LONG)).isInstanceOf(Unreachable.class);
        server.handle(OTHER, _ -> {
            throw new NoSuchFileException("block-7");
        });
        assertThatThrownBy(() -> client.call(peer, OTHER, null, LONG))
                .hasMessage("block-7")
                .isInstanceOfSatisfying(RemoteFailure.class, failure -> {
                    assertThat(failure.is(IOException.class)).isTrue();
                    assertThat(failure.is(IllegalStateException.class)).isFalse();
                });
    }

    @Test
    void aStuckCallEndsAtItsDeadlineAndHoldsUpNoOther() {
        CountDownLatch release = new CountDownLatch(1);
        server.handle(OTHER, _ -> {
            release.await();
            return null;
        });
        assertThatThrownBy(() -> client.call(peer, OTHER, null, Duration.ofMillis(200)))
                .hasMessageEndingWith("no answer in 200 ms");
        assertThat(client.call(peer, ECHO, "next", LONG)).isEqualTo("next");
        release.countDown();
    }

    @Test
    void aReplacedNodeIsNotMistakenForTheOldOne() {
        server.close();
        server = serve("newcomer");
        assertThatThrownBy(() -> client.call(peer, ECHO, "", LONG))
                .hasMessageEndingWith("node newcomer has taken the place of node server");
        assertThat(echoes).hasValue(0);
        assertThat(client.call(Peer.at(address), ECHO, "anyone", LONG)).isEqualTo("anyone");
    }

    @Test
    void aStrangerThatIgnoresItsRefusalIsStillNotServed() throws IOException {
        try (SocketChannel channel = SocketChannel.open(address.socket(address.rpcPort()))) {
            Handshake stranger = new Handshake(Secret.of("b".repeat(32)), "stranger");
            assertThatThrownBy(() -> stranger.initiate(channel, "server")).isInstanceOf(Handshake.Refused.class);
            assertThatThrownBy(() -> {
                        Dispatcher.request(ECHO, RpcMessage.of("let me in")).writeTo(channel);
                        RpcFrame.readFrom(channel);
                    })
                    .isInstanceOf(IOException.class);
        }
        assertThat(echoes).hasValue(0);
    }

    @Test
    void mangledFramesAreRefusedOrAnswered() throws IOException {
        Dispatcher dispatcher = new Dispatcher();
        dispatcher.register(ECHO, request -> request);
        ByteArrayOutputStream sound = new ByteArrayOutputStream();
        Dispatcher.request(ECHO, new RpcMessage<>("some text", ByteBuffer.allocate(9)))
                .writeTo(Channels.newChannel(sound));
        Random random = new Random(1);
        int refused = 0;
        for (int round = 0; round < 100_000; round++) {
            byte[] bytes = sound.toByteArray();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            try {
                RpcFrame request = RpcFrame.readFrom(Channels.newChannel(new ByteArrayInputStream(bytes)));
                assertThat(dispatcher.answer(request).name()).isIn("ok", "failed", "unserved");
            } catch (IOException _) {
                refused++;
            }
        }
        assertThat(refused).isPositive();
    }
}
