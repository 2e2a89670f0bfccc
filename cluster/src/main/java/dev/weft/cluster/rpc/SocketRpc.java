package dev.weft.cluster.rpc;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Listeners;
import dev.weft.cluster.base.Registration;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * Calls over TCP. A connection carries one call at a time and is then reused, so a large transfer never delays a small
 * one, and there is no queue, event loop or flow control but TCP's own.
 */
public final class SocketRpc implements Rpc, AutoCloseable {
    private final Handshake handshake;
    private final ToIntFunction<Address> portOf;
    private final Dispatcher dispatcher = new Dispatcher();
    private final ConnectionPool pool = new ConnectionPool(Clock.SYSTEM);
    private final Listeners<String> disconnects = new Listeners<>();
    private final BackgroundLoop expiry;
    private volatile Acceptor acceptor;
    private volatile boolean closed;

    /** @param portOf which of a peer's ports to call */
    public SocketRpc(Handshake handshake, ToIntFunction<Address> portOf) {
        this.handshake = handshake;
        this.portOf = portOf;
        this.expiry = BackgroundLoop.start(
                Thread.ofVirtual().name("rpc-expiry"), () -> ConnectionPool.SURPLUS_IDLE_MAX, pool::closeExpired);
    }

    /** Starts to serve, with a thread from the factory for each connection. */
    public void listen(InetSocketAddress address, ThreadFactory threads) {
        acceptor = new Acceptor(address, handshake, threads, dispatcher::answer, disconnects::tell);
    }

    /**
     * Calls the listener with the id of a caller whose last connection has closed, as happens at once when its process
     * dies.
     */
    public Registration onDisconnect(Consumer<String> listener) {
        return disconnects.add(listener);
    }

    @Override
    public <Q, R> void handleWithBytes(Endpoint<Q, R> endpoint, Handler<RpcMessage<Q>, RpcMessage<R>> handler) {
        dispatcher.register(endpoint, handler);
    }

    @Override
    public <Q, R> RpcMessage<R> exchange(Peer peer, Endpoint<Q, R> endpoint, RpcMessage<Q> request, Duration timeout) {
        if (closed) {
            throw new Unreachable(peer, "this node is stopping", null);
        }
        RpcFrame frame = Dispatcher.request(endpoint, request);
        Deadline deadline = Deadline.after(timeout);
        AtomicBoolean connected = new AtomicBoolean();
        try {
            return Dispatcher.result(peer, endpoint, roundTrip(peer, frame, timeout, connected));
        } catch (IOException e) {
            if (Thread.currentThread().isInterrupted()) {
                throw new Unreachable(peer, "the call was interrupted", e);
            }
            pool.discard(peer);
            if (deadline.passed()) {
                throw new Unreachable(
                        peer,
                        "no answer in " + timeout.toMillis() + " ms",
                        new SocketTimeoutException(),
                        connected.get());
            }
            throw new Unreachable(
                    peer, e.getMessage() == null ? e.toString() : e.getMessage(), e, e instanceof Handshake.Refused);
        }
    }

    private RpcFrame roundTrip(Peer peer, RpcFrame request, Duration timeout, AtomicBoolean connected)
            throws IOException {
        Optional<PeerConnection> pooled = pool.take(peer);
        SocketChannel channel = pooled.isPresent() ? pooled.get().socket() : SocketChannel.open();
        PeerConnection reusable = null;
        ChannelDeadline channelDeadline = ChannelDeadline.closing(channel, timeout);
        try {
            if (pooled.isEmpty()) {
                connect(channel, peer);
            }
            connected.set(true);
            PeerConnection peerConnection = pooled.isPresent() ? pooled.get() : handshake.initiate(channel, peer.id());
            request.writeTo(peerConnection);
            RpcFrame response = RpcFrame.readFrom(peerConnection);
            reusable = peerConnection;
            return response;
        } finally {
            if (channelDeadline.disarm() && reusable != null) {
                pool.giveBack(peer, reusable);
            } else {
                ChannelDeadline.closeQuietly(channel);
            }
        }
    }

    private void connect(SocketChannel channel, Peer peer) throws IOException {
        InetSocketAddress address = peer.address().socket(portOf.applyAsInt(peer.address()));
        if (address.isUnresolved()) {
            throw new UnknownHostException("its name is unknown");
        }
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true).connect(address);
    }

    @Override
    public void close() {
        closed = true;
        if (acceptor != null) {
            acceptor.close();
        }
        expiry.close();
        pool.close();
    }
}
