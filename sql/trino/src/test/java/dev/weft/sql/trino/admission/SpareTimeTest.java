package dev.weft.sql.trino.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SpareTimeTest {
    private long now;
    private long debt;
    private final SpareTime spareTime = new SpareTime(2, () -> debt, () -> now);

    @Test
    void nobodyWaitsWhileTheNodeHasTimeToSpare() {
        for (int turn = 0; turn < 1000; turn++) {
            spareTime.noteCost(2_000_000);
            assertThat(spareTime.takeTurn()).isZero();
        }
    }

    @Test
    void aNodeInDebtGivesLessThanItEarns() {
        debt = 1_000_000_000;
        for (int turn = 0; turn < 10_000; turn++) {
            now += spareTime.takeTurn();
            spareTime.noteCost(2_000_000);
        }
        assertThat(10_000 * 2.5e6 / (2.0 * now)).isBetween(0.1, 0.15);
    }
}
