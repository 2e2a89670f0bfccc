package dev.weft.sql.trino.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class TokenBucketQuotaTest {
    private static final long STEP_NANOS = 10_000_000;
    private static final int STEPS = 100_000;

    private boolean training = true;
    private long now;
    private final TokenBucketQuota cpuQuota = new TokenBucketQuota(1, () -> training, () -> now);

    private record Shares(double brief, double lengthy) {}

    @Test
    void longWorkGetsAFifthAndNeverDelaysBriefWork() {
        assertThat(compete(false, true).lengthy()).isBetween(0.19, 0.21);
        assertThat(cpuQuota.waitNanos(true)).isZero();
    }

    @Test
    void aFloodOfBriefWorkStopsNeitherTrainingNorLongWork() {
        Shares shares = compete(true, true);

        assertThat(shares.lengthy()).isBetween(0.04, 0.06);
        assertThat(shares.brief() + shares.lengthy()).isBetween(0.19, 0.21);
    }

    @Test
    void aFloodOfRequestsHoldsATrifleForTwoSecondsAtMost() {
        long second = 1_000_000_000;
        cpuQuota.forOverhead().charge(60 * second);

        assertThat(cpuQuota.waitNanos(true, 0, second / 2)).isEqualTo(3 * second / 2);
        assertThat(cpuQuota.waitNanos(true, STEP_NANOS, 2 * second)).isZero();
        assertThat(cpuQuota.waitNanos(true, 10 * STEP_NANOS, 2 * second)).isGreaterThan(2 * second);
    }

    @Test
    void thereIsNoLimitOnceTrainingEnds() {
        compete(true, true);
        training = false;

        assertThat(compete(false, true).lengthy()).isEqualTo(1);
    }

    private Shares compete(boolean briefWork, boolean longWork) {
        int brief = 0;
        int lengthy = 0;
        for (int step = 0; step < STEPS; step++, now += STEP_NANOS) {
            brief += briefWork && takesTurn(true) ? 1 : 0;
            lengthy += longWork && takesTurn(false) ? 1 : 0;
        }
        return new Shares((double) brief / STEPS, (double) lengthy / STEPS);
    }

    private boolean takesTurn(boolean brief) {
        boolean allowed = cpuQuota.waitNanos(brief) == 0;
        if (allowed) {
            cpuQuota.charge(STEP_NANOS, brief);
        }
        return allowed;
    }
}
