package dev.weft.sql.trino.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class IdleTrackerTest {
    private static final Instant LONG_AGO = Instant.EPOCH;

    private final IdleTracker<String> silence = new IdleTracker<>(2);

    @Test
    void onlyRoundsWithoutAQuestionCountWhateverTheClockSays() {
        assertThat(silence.round(Map.of("asked", LONG_AGO, "left", Instant.MAX)))
                .isEmpty();
        assertThat(silence.round(Map.of("asked", LONG_AGO, "left", Instant.MAX)))
                .isEmpty();
        assertThat(silence.round(Map.of("asked", LONG_AGO.minusSeconds(1), "left", Instant.MAX)))
                .containsExactly("left");
        assertThat(silence.round(Map.of("asked", LONG_AGO.minusSeconds(1)))).isEmpty();
        assertThat(silence.round(Map.of("asked", LONG_AGO.minusSeconds(1)))).containsExactly("asked");
    }
}
