package dev.weft.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Clock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class DiskBacklogTest {
    private long bytes;
    private long nanos;

    private final DiskBacklog backlog = new DiskBacklog(() -> bytes, new Clock() {
        @Override
        public long nanos() {
            return nanos;
        }

        @Override
        public void sleep(Duration duration) {
            throw new UnsupportedOperationException();
        }
    });

    @Test
    void aDiskThatKeepsUpWithAScanOrASaveIsBusyWhileThatLasts() {
        assertThat(after(3, 45)).isGreaterThanOrEqualTo(1000);
        assertThat(after(60, 45)).isEqualTo(1000);
        assertThat(after(3, 0)).isZero();
    }

    @Test
    void lightWorkExcusesNothing() {
        assertThat(after(60, 15)).isZero();
    }

    @Test
    void aBurstIsWorkedOff() {
        assertThat(after(1, 300)).isEqualTo(5000);
        assertThat(after(6, 0)).isZero();
    }

    /** Looks twice a second, as the two probes do. */
    private double after(int seconds, long megabytesASecond) {
        for (int second = 0; second < seconds; second++) {
            bytes += megabytesASecond * 1_000_000;
            nanos += 1_000_000_000;
            backlog.millis();
        }
        return backlog.millis();
    }
}
