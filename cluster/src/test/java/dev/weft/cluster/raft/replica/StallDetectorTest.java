package dev.weft.cluster.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Clock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class StallDetectorTest implements Clock {
    private final StallDetector detector = new StallDetector(this);
    private long now;

    @Test
    void aStallTakesTwoShortfallsFarApartWithNoProgressBetween() {
        detector.fellShort();
        sleep(StallDetector.PATIENCE);
        assertThat(detector.isStalled()).isFalse();

        detector.progressed();
        detector.fellShort();
        assertThat(detector.isStalled()).isFalse();

        sleep(StallDetector.PATIENCE);
        detector.fellShort();
        assertThat(detector.isStalled()).isTrue();
    }

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public void sleep(Duration duration) {
        now += duration.toNanos();
    }
}
