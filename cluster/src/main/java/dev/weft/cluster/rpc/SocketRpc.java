package dev.weft.cluster.rpc;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Listeners;
import dev.weft.cluster.base.Loop;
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
    private final LinkPool pool = new LinkPool();
    private final Listeners<String> disconnects = new Listeners<>();
    private final Loop expiry;
    private volatile Acceptor acceptor;
    private volatile boolean closed;

    /** @param portOf which of a peer's ports to call */
    public SocketRpc(Handshake handshake, ToIntFunction<Address> portOf) {
        this.handshake = handshake;
        this.portOf = portOf;
        this.expiry =
                Loop.start(Thread.ofVirtual().name("rpc-expiry"), () -> Duration.ofSeconds(30), pool::closeExpired);
    }

    /** Starts to serve, with a thread from the factory for each connection. */
    public void listen(InetSocketAddress address, ThreadFactory threads) {
        acceptor = new Acceptor(address, handshake, threads, dispatcher::answer, disconnects::tell);
    }

    /** Tells the id of a caller whose last connection has closed, as happens at once when its process dies. */
    public Registration onDisconnect(Consumer<String> listener) {
        return disconnects.add(listener);
    }

    @Override
    public <Q, R> void handleParcels(Endpoint<Q, R> endpoint, Handler<Parcel<Q>, Parcel<R>> handler) {
        dispatcher.register(endpoint, handler);
    }

    @Override
    public <Q, R> Parcel<R> exchange(Peer peer, Endpoint<Q, R> endpoint, Parcel<Q> request, Duration timeout) {
        if (closed) {
            throw new Unreachable(peer, "this node is stopping", null);
        }
        Frame frame = Dispatcher.request(endpoint, request);
        Deadline deadline = Deadline.after(timeout);
        try {
            return Dispatcher.result(peer, endpoint, roundTrip(peer, frame, timeout));
        } catch (IOException e) {
            if (Thread.currentThread().isInterrupted()) {
                throw new Unreachable(peer, "the call was interrupted", e);
            }
            pool.discard(peer);
            if (deadline.passed()) {
                throw new Unreachable(peer, "no answer in " + timeout.toMillis() + " ms", new SocketTimeoutException());
            }
            throw new Unreachable(peer, e.getMessage() == null ? e.toString() : e.getMessage(), e);
        }
    }

    private Frame roundTrip(Peer peer, Frame request, Duration timeout) throws IOException {
        Optional<Session> pooled = pool.take(peer);
        SocketChannel channel = pooled.isPresent() ? pooled.get().socket() : SocketChannel.open();
        Session reusable = null;
        Alarm alarm = Alarm.closing(channel, timeout);
        try {
            Session session = pooled.isPresent() ? pooled.get() : connect(channel, peer);
            request.writeTo(session);
            Frame response = Frame.readFrom(session);
            reusable = session;
            return response;
        } finally {
            if (alarm.disarm() && reusable != null) {
                pool.giveBack(peer, reusable);
            } else {
                Alarm.closeQuietly(channel);
            }
        }
    }

    private Session connect(SocketChannel channel, Peer peer) throws IOException {
        InetSocketAddress address = peer.address().socket(portOf.applyAsInt(peer.address()));
        if (address.isUnresolved()) {
            throw new UnknownHostException("its name is unknown");
        }
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true).connect(address);
        return handshake.initiate(channel, peer.id());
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
