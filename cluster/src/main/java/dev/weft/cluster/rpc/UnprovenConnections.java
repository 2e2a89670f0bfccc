package dev.weft.cluster.rpc;

import java.net.InetAddress;
import java.nio.channels.SocketChannel;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * A node's connections that have not yet proved the secret, on all its ports. When they are too many, the address that has most
 * loses its oldest. So a peer always gets in, even from the same address, since its handshake takes a moment.
 */
final class UnprovenConnections {
    static final int CONNECTIONS_MAX = 1024;

    private final Map<SocketChannel, InetAddress> addresses = new HashMap<>();
    private final Map<InetAddress, SequencedSet<SocketChannel>> byAddress = new HashMap<>();

    void add(SocketChannel channel) {
        addAndChooseVictim(channel).ifPresent(ChannelDeadline::closeQuietly);
    }

    synchronized void remove(SocketChannel channel) {
        if (addresses.containsKey(channel)) {
            byAddress.computeIfPresent(addresses.remove(channel), (_, channels) -> {
                channels.remove(channel);
                return channels.isEmpty() ? null : channels;
            });
        }
    }

    private synchronized Optional<SocketChannel> addAndChooseVictim(SocketChannel channel) {
        Optional<SocketChannel> victim = addresses.size() < CONNECTIONS_MAX
                ? Optional.empty()
                : Optional.of(Collections.max(byAddress.values(), Comparator.comparingInt(SequencedSet::size))
                        .getFirst());
        victim.ifPresent(this::remove);
        InetAddress address = channel.socket().getInetAddress();
        addresses.put(channel, address);
        byAddress.computeIfAbsent(address, _ -> new LinkedHashSet<>()).add(channel);
        return victim;
    }
}
