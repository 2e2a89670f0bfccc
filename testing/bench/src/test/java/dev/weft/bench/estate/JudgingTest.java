package dev.weft.bench.estate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.bench.estate.Ledger.Faults;
import dev.weft.bench.estate.Ledger.Totals;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JudgingTest {
    private static final Totals ONCE = new Totals(10, 25);

    private final Ledger<Totals> ledger = new Ledger<>();

    @Test
    void findsWritesThatAreLostDoubledOrNeverSent() {
        long kept = ledger.send(ONCE);
        long lost = ledger.send(ONCE);
        long doubled = ledger.send(ONCE);
        long appliedTwice = ledger.send(ONCE);
        List.of(kept, lost, doubled, appliedTwice).forEach(ledger::confirm);

        assertThat(judge(Map.of(kept, ONCE, doubled, ONCE.plus(ONCE), appliedTwice, new Totals(10, 55), 99L, ONCE)))
                .isEqualTo(new Faults(List.of(lost), List.of(doubled, appliedTwice, 99L)));
    }

    @Test
    void letsAFailedWriteBeAbsentOnlyUntilItHasBeenSeen() {
        long failed = ledger.send(ONCE);

        assertThat(judge(Map.of()).count()).isZero();
        assertThat(judge(Map.of(failed, ONCE)).count()).isZero();
        assertThat(judge(Map.of()).lost()).containsExactly(failed);
    }

    @Test
    void takesTheSteadyRateFromAWholeStretchWithoutFaults() {
        double[] seconds = {9, 2, 0.5, 30, 1, 3, 2, 2, 4, 4};

        assertThat(Job.bestRate(seconds, 8)).isEqualTo(0.5);
        assertThat(Job.bestRate(new double[] {1, 3}, 8)).isEqualTo(0.5);
    }

    private Faults judge(Map<Long, Totals> found) {
        return ledger.judge(found, ledger.confirmedFrom(1), (_, write) -> write);
    }
}
