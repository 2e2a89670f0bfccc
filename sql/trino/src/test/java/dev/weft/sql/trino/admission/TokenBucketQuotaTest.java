package dev.weft.sql.trino.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.rpc.Address;
import dev.weft.knownbugs.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TokenBucketQuotaTest {
    private static final long STEP_NANOS = 10_000_000;
    private static final int STEPS = 100_000;

    private boolean training = true;
    private long now;
    private long cpuNanos;
    private final TokenBucketQuota cpuQuota = new TokenBucketQuota(1, () -> training, () -> now, () -> cpuNanos);

    private record Shares(double brief, double lengthy) {}

    @Test
    void longWorkGetsAFifthAndNeverDelaysBriefWork() {
        assertThat(compete(false, true).lengthy()).isBetween(0.19, 0.21);
        assertThat(cpuQuota.waitNanos(true)).isZero();
        assertThat(cpuQuota.recoveryNanos()).isZero();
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

    /** The node holds nothing back here, and a statement costs it as much again as its threads are charged. */
    @ParameterizedTest
    @CsvSource({"1, 10", "1, 100", "3, 35", "5, 20"})
    void gatewaysThatKeepTheirPaceTakeFifteenPercentInAll(int gateways, long directMillis) {
        Pace pace = new Pace(() -> now);
        long[] startedAt = new long[gateways];
        for (int step = 0; step < STEPS; step++, now += STEP_NANOS) {
            int gateway = step % gateways;
            if (now - startedAt[gateway] >= pace.gapNanos()) {
                startedAt[gateway] = now;
                cpuNanos += 2 * directMillis * 1_000_000;
                cpuQuota.charge(directMillis * 1_000_000, true);
                pace.heard(new Address("worker", 8080), cpuQuota.recoveryNanos());
            }
        }

        assertThat((double) cpuNanos / now).isBetween(0.14, 0.16);
    }

    @Test
    void clientsAreNotChargedForTheSystemsQueries() {
        assertThat(shareOfLongWorkBeside(() -> cpuQuota.exempt(STEP_NANOS / 2))).isBetween(0.19, 0.21);
    }

    /** Everything costs as much again as its own threads: the scan 80% of the core in all, and the clients 10%. */
    @Test
    void aScanOfTheSystemsPutsNoClientInDebt() {
        for (int step = 0; step < STEPS; step++, now += STEP_NANOS) {
            cpuNanos += STEP_NANOS * 9 / 10;
            cpuQuota.exempt(STEP_NANOS * 4 / 10);
            cpuQuota.charge(STEP_NANOS / 20, true);
        }

        assertThat(cpuQuota.recoveryNanos()).isZero();
    }

    /** The long work costs twice as much again, and the brief work is 6% of the core. */
    @Test
    void aLongQuerysIndirectCostSlowsOnlyItself() {
        for (int step = 0; step < STEPS; step++, now += STEP_NANOS) {
            if (takesTurn(false)) {
                cpuNanos += 2 * STEP_NANOS;
            }
            cpuNanos += STEP_NANOS * 6 / 100;
            cpuQuota.charge(STEP_NANOS * 6 / 100, true);
        }

        assertThat(cpuQuota.recoveryNanos()).isZero();
        assertThat((double) cpuNanos / now).isLessThan(0.25);
    }

    @Test
    void whateverElseKeepsTheNodeBusyClientsKeepAQuarterOfTheirShare() {
        assertThat(shareOfLongWorkBeside(() -> {})).isBetween(0.045, 0.06);
    }

    @Test
    @KnownBug(value = "collections-that-clients-cause-slow-a-job", failsWith = "the share that training loses")
    void aQueryThatKeepsTheCollectorBusyTakesAtMostAQuarterInAll() {
        long collectingNanos = 9 * STEP_NANOS;
        for (int step = 0; step < STEPS; step++, now += STEP_NANOS) {
            if (takesTurn(false)) {
                cpuNanos += collectingNanos;
                now += collectingNanos;
            }
        }

        assertThat((double) cpuNanos / now).as("the share that training loses").isLessThan(0.26);
    }

    @Test
    void thereIsNoLimitOnceTrainingEnds() {
        compete(true, true);
        training = false;

        assertThat(compete(false, true).lengthy()).isEqualTo(1);
    }

    /** Something else takes half of the core. */
    private double shareOfLongWorkBeside(Runnable onItsTurn) {
        int turns = 0;
        for (int step = 0; step < STEPS; step++, now += STEP_NANOS) {
            cpuNanos += STEP_NANOS / 2;
            onItsTurn.run();
            turns += takesTurn(false) ? 1 : 0;
        }
        return (double) turns / STEPS;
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
            cpuNanos += STEP_NANOS;
            cpuQuota.charge(STEP_NANOS, brief);
        }
        return allowed;
    }
}
