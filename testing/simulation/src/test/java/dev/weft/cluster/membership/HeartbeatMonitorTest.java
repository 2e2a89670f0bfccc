package dev.weft.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.testkit.MemoryCluster;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class HeartbeatMonitorTest {
    /** No time passes on this clock, so no member is ever taken for down because it is silent. */
    private static final Clock STOPPED = new Clock() {
        @Override
        public long nanos() {
            return 0;
        }

        @Override
        public void sleep(Duration duration) throws InterruptedException {
            Thread.sleep(1);
        }
    };

    @Test
    @Timeout(60)
    void aDoubtedMemberIsDownInSpiteOfItsHeartbeatsUntilItAnswersAProbe() throws InterruptedException {
        var cluster = new MemoryCluster();
        ClusterNode gateway = cluster.addNode();
        String worker = Stream.generate(cluster::addNode)
                .limit(2)
                .toList()
                .getLast()
                .self()
                .id();
        var callable = new AtomicBoolean();
        cluster.network().deliverIf((_, to) -> !to.equals(worker) || callable.get());
        Rpc rpc = gateway.rpc();
        var beat = new Heartbeat("cluster", new NodeReport(worker, "boot", Map.of()), Optional.empty());
        Runnable beating = () -> rpc.call(gateway.self(), Heartbeat.ENDPOINT, beat, Duration.ofMinutes(1));
        try (var monitor = new HeartbeatMonitor("cluster", gateway.catalog(), rpc, Optional::empty, STOPPED)) {
            beating.run();
            monitor.doubt(worker);
            while (!monitor.isDown(worker)) {
                Thread.sleep(1);
            }
            beating.run();
            assertThat(monitor.isDown(worker)).isTrue();

            callable.set(true);
            while (monitor.isDown(worker)) {
                beating.run();
                Thread.sleep(1);
            }
        }
    }
}
