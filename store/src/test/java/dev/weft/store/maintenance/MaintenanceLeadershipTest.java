package dev.weft.store.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.store.group.GroupSize;
import dev.weft.testkit.MemoryCluster;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class MaintenanceLeadershipTest {
    private static final Duration MINUTE = Duration.ofMinutes(1);

    private Duration now = Duration.ZERO;
    private Duration roundEnds = Duration.ofDays(1);
    private final ClusterNode node = new MemoryCluster(new Clock() {
                @Override
                public long nanos() {
                    return now.toNanos();
                }

                @Override
                public void sleep(Duration duration) {
                    now = now.plus(duration);
                    if (now.compareTo(roundEnds) >= 0) {
                        leadership.step();
                    }
                }
            })
            .addNode();
    private final MaintenanceLeadership leadership = new MaintenanceLeadership(
            node,
            null,
            () -> new StoreMaintenance(node, this::runOnceTheRoundEnds, null, MINUTE, GroupSize.USUAL, new Random(1)));

    @Test
    void theStatusWaitsForALeaderThatIsCountingButNotForEver() throws InterruptedException {
        assertThatThrownBy(() -> leadership.status(MINUTE)).hasMessageContaining("no gateway has been leading");
        assertThat(now).isLessThan(MINUTE);

        assertThatThrownBy(leadership::step).hasMessage("Not yet");
        assertThatThrownBy(() -> leadership.status(MINUTE)).hasMessageContaining("a new leader is counting");

        roundEnds = now.plusSeconds(40);
        assertThatThrownBy(() -> leadership.status(Duration.ZERO)).hasMessageContaining("a new leader is counting");
        assertThat(leadership.status(MINUTE).files()).isZero();
    }

    private void runOnceTheRoundEnds(Runnable call) {
        if (now.compareTo(roundEnds) < 0) {
            throw new ClusterException("Not yet");
        }
        call.run();
    }
}
