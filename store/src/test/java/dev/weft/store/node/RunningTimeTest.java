package dev.weft.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RunningTimeTest {
    @Test
    void itGoesOnAfterARestartWhateverTheWallClockSays(@TempDir Path directory) {
        Path file = directory.resolve("time");
        var clock = new SkippingClock();
        var before = new RunningTime(file, clock, Instant.EPOCH);
        clock.sleep(Duration.ofHours(1));
        Instant stopped = before.instant();

        var after = new RunningTime(file, clock, Instant.EPOCH.plus(Duration.ofDays(2)));

        assertThat(stopped).isAfterOrEqualTo(Instant.EPOCH.plus(Duration.ofHours(1)));
        assertThat(after.instant()).isBetween(stopped, stopped.plus(Duration.ofHours(1)));
    }
}
