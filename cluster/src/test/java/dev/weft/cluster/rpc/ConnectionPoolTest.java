package dev.weft.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.HandClock;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ConnectionPoolTest {
    private static final Peer PEER = Peer.of("peer", new Address("127.0.0.1", 7000));

    @Test
    void aBurstsConnectionsAreClosedWithinSecondsButForTheLatestTwo() throws IOException {
        var clock = new HandClock();
        List<PeerConnection> burst = new ArrayList<>();
        try (var pool = new ConnectionPool(clock)) {
            while (burst.size() < 12) {
                burst.add(new PeerConnection(PEER.id(), SocketChannel.open(), null));
                pool.giveBack(PEER, burst.getLast());
            }

            clock.sleep(Duration.ofSeconds(2));
            pool.closeExpired();
            assertThat(burst).allMatch(PeerConnection::isOpen);

            clock.sleep(Duration.ofSeconds(8));
            pool.closeExpired();
            assertThat(burst).filteredOn(PeerConnection::isOpen).isEqualTo(burst.subList(10, 12));

            clock.sleep(ConnectionPool.IDLE_MAX);
            pool.closeExpired();
            assertThat(burst).noneMatch(PeerConnection::isOpen);
        }
    }
}
