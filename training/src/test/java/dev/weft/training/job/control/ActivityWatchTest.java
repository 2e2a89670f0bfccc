package dev.weft.training.job.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Clock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ActivityWatchTest implements Clock {
    private static final JobStatus ENDING = JobStatus.busy("ending");

    private long now;
    private final ActivityWatch watch = new ActivityWatch(this);

    @Test
    void workThatStandsStillForTwentySecondsIsStalled() {
        watch.observe(ENDING);
        for (int second = 1; second < 20; second++) {
            assertThat(isStalledAfter(Duration.ofSeconds(1))).isFalse();
        }
        assertThat(isStalledAfter(Duration.ofSeconds(3))).isTrue();
        assertThat(watch.amend(ENDING).stalledBecause()).contains("No progress for 22 s in ending");
    }

    @Test
    void aPauseOfTheGatewayIsNoStandstillOfItsWork() {
        watch.observe(ENDING);
        assertThat(isStalledAfter(Duration.ofMinutes(3))).isFalse();
    }

    @Test
    void aGatewayThatLooksOnlySeldomStillSeesAStandstill() {
        watch.observe(ENDING);
        for (int look = 1; look < 4; look++) {
            isStalledAfter(Duration.ofMinutes(1));
        }
        assertThat(isStalledAfter(Duration.ofMinutes(1))).isTrue();
    }

    private boolean isStalledAfter(Duration duration) {
        sleep(duration);
        return watch.observe(ENDING).stalled();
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
