package dev.weft.cluster.rpc;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps authenticated connections open between calls. The last one returned is the first one taken, so spare ones
 * expire.
 */
final class ConnectionPool implements AutoCloseable {
    static final Duration IDLE_MAX = Duration.ofMinutes(2);
    private static final int IDLE_PER_PEER_MAX = 16;

    /** So many connections to each peer wait for {@link #IDLE_MAX}. Any more are left from a burst of calls. */
    private static final int STEADY_PER_PEER = 2;

    static final Duration SURPLUS_IDLE_MAX = Duration.ofSeconds(5);

    private final Clock clock;
    private final Map<Peer, Deque<Idle>> idle = new HashMap<>();
    private boolean closed;

    private record Idle(PeerConnection connection, Deadline expiry, Deadline expiryAsSurplus) {}

    ConnectionPool(Clock clock) {
        this.clock = clock;
    }

    /** Takes an idle connection that the peer has not closed. A peer that restarted has closed all of them. */
    Optional<PeerConnection> take(Peer peer) {
        for (Idle link = pop(peer); link != null; link = pop(peer)) {
            if (!link.expiry().passed() && isQuiet(link.connection().socket())) {
                return Optional.of(link.connection());
            }
            ChannelDeadline.closeQuietly(link.connection());
        }
        return Optional.empty();
    }

    synchronized void giveBack(Peer peer, PeerConnection connection) {
        Deque<Idle> links = idle.computeIfAbsent(key(peer), _ -> new ArrayDeque<>());
        if (closed || links.size() == IDLE_PER_PEER_MAX) {
            ChannelDeadline.closeQuietly(connection);
        } else {
            links.push(new Idle(connection, Deadline.after(IDLE_MAX, clock), Deadline.after(SURPLUS_IDLE_MAX, clock)));
        }
    }

    /**
     * Closes all idle connections to a peer. After it has lost power they all look sound, and each would cost a failed
     * call to find out.
     */
    void discard(Peer peer) {
        for (Idle link = pop(peer); link != null; link = pop(peer)) {
            ChannelDeadline.closeQuietly(link.connection());
        }
    }

    synchronized void closeExpired() {
        for (Deque<Idle> links : idle.values()) {
            while (!links.isEmpty() && (closed || hasOldestExpired(links))) {
                ChannelDeadline.closeQuietly(links.removeLast().connection());
            }
        }
        idle.values().removeIf(Deque::isEmpty);
    }

    @Override
    public synchronized void close() {
        closed = true;
        closeExpired();
    }

    private synchronized Idle pop(Peer peer) {
        Deque<Idle> links = idle.get(key(peer));
        return links == null ? null : links.poll();
    }

    private static boolean hasOldestExpired(Deque<Idle> links) {
        Idle oldest = links.getLast();
        return (links.size() > STEADY_PER_PEER ? oldest.expiryAsSurplus() : oldest.expiry()).passed();
    }

    private static Peer key(Peer peer) {
        return Peer.of(peer.id(), peer.address());
    }

    private static boolean isQuiet(SocketChannel channel) {
        try {
            channel.configureBlocking(false);
            boolean quiet = channel.read(ByteBuffer.allocate(1)) == 0;
            channel.configureBlocking(true);
            return quiet;
        } catch (IOException _) {
            return false;
        }
    }
}
