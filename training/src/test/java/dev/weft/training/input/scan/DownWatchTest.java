package dev.weft.training.input.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Clock;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class DownWatchTest {
    private static final Set<String> NEEDED = Set.of("a", "b");

    private Duration now = Duration.ZERO;
    private String down = "";
    private final DownWatch watch = new DownWatch(id -> !id.equals(down), new Clock() {
        @Override
        public long nanos() {
            return now.toNanos();
        }

        @Override
        public void sleep(Duration duration) {
            throw new UnsupportedOperationException();
        }
    });

    @Test
    void nodesThatAreDownInTurnAreNotLostButOneThatStaysDownIs() {
        for (String node : new String[] {"a", "b", "a", "b"}) {
            down = node;
            assertThat(watch.hasLostAnyOf(NEEDED)).isFalse();
            now = now.plusSeconds(6);
            assertThat(watch.hasLostAnyOf(NEEDED)).isFalse();
        }
        now = now.plusSeconds(6);
        assertThat(watch.hasLostAnyOf(NEEDED)).isTrue();
        assertThat(watch.hasLostAnyOf(Set.of("a"))).as("once it has answered").isFalse();
    }
}
