package dev.weft.cluster.rpc;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.cluster.base.ClusterException;
import io.airlift.log.Logger;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A listening port. Each connection has a thread, which authenticates it and then answers one frame at a time. */
final class Acceptor implements AutoCloseable {
    private static final Logger log = Logger.get(Acceptor.class);
    private static final int CONNECTIONS_MAX = 20_000;
    /**
     * How long a connection may be silent. Callers give up their idle connections sooner, so this only frees those
     * whose caller has vanished.
     */
    private static final Duration SILENCE_MAX = ConnectionPool.IDLE_MAX.multipliedBy(2);

    private final ServerSocketChannel port;
    private final Handshake handshake;
    private final UnaryOperator<RpcFrame> answer;
    private final Consumer<String> onLastDisconnect;
    private final Set<SocketChannel> open = ConcurrentHashMap.newKeySet();
    private final Multiset<String> callers = ConcurrentHashMultiset.create();
    private final Thread accepting;

    Acceptor(
            InetSocketAddress address,
            Handshake handshake,
            ThreadFactory threads,
            UnaryOperator<RpcFrame> answer,
            Consumer<String> onLastDisconnect) {
        this.port = bind(address);
        this.handshake = handshake;
        this.answer = answer;
        this.onLastDisconnect = onLastDisconnect;
        this.accepting = Thread.ofPlatform()
                .daemon()
                .name("rpc-accept-" + address.getPort())
                .start(() -> accept(threads));
    }

    private static ServerSocketChannel bind(InetSocketAddress address) {
        ServerSocketChannel channel = null;
        try {
            channel = ServerSocketChannel.open();
            return channel.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(address, 4096);
        } catch (IOException e) {
            if (channel != null) {
                ChannelDeadline.closeQuietly(channel);
            }
            throw new ClusterException("Cannot listen on port %d: %s".formatted(address.getPort(), e.getMessage()), e);
        }
    }

    private void accept(ThreadFactory threads) {
        while (port.isOpen()) {
            try {
                SocketChannel channel = port.accept();
                if (open.size() < CONNECTIONS_MAX) {
                    open.add(channel);
                    handshake.expect(channel);
                    threads.newThread(() -> serve(channel)).start();
                } else {
                    channel.close();
                }
            } catch (IOException | OutOfMemoryError e) {
                if (port.isOpen()) {
                    log.warn("Cannot accept a connection: %s", e.getMessage());
                    LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
                }
            }
        }
    }

    private void serve(SocketChannel channel) {
        String caller = null;
        try (channel) {
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
            PeerConnection peerConnection = handshake.accept(channel);
            caller = peerConnection.peerId();
            callers.add(caller);
            while (true) {
                RpcFrame request;
                try (ChannelDeadline _ = ChannelDeadline.closing(channel, SILENCE_MAX)) {
                    request = RpcFrame.readFrom(peerConnection);
                }
                RpcFrame response = answer.apply(request);
                try (ChannelDeadline _ = ChannelDeadline.closing(channel, SILENCE_MAX)) {
                    response.writeTo(peerConnection);
                }
            }
        } catch (IOException e) {
            log.debug("A connection ended: %s", e);
        } finally {
            open.remove(channel);
            if (caller != null && callers.remove(caller, 1) == 1 && port.isOpen()) {
                onLastDisconnect.accept(caller);
            }
        }
    }

    @Override
    public void close() {
        ChannelDeadline.closeQuietly(port);
        // The port is free only once the thread blocked on it has let go.
        Uninterruptibles.joinUninterruptibly(accepting);
        open.forEach(ChannelDeadline::closeQuietly);
    }
}
