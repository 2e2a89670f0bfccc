package dev.weft.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Runs more with {@code -Dsimulation.schedules=10000}, and replays one with {@code -Dsimulation.seed=S -Dsimulation.schedules=1}. */
final class SimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.seed", 0);
    private static final int SCHEDULES = Integer.getInteger("simulation.schedules", 60);
    private static final Logger STORE_LOG = Logger.getLogger("dev.weft.store");

    @BeforeAll
    static void silenceLogsUnlessReplaying() {
        STORE_LOG.setLevel(SCHEDULES == 1 ? null : Level.OFF);
    }

    @AfterAll
    static void restoreLogs() {
        STORE_LOG.setLevel(null);
    }

    @Test
    void losesNothingUnderFaultsAndThenHeals() {
        Map<String, Integer> totals = new ConcurrentSkipListMap<>();
        var failures = new ConcurrentSkipListMap<Long, Throwable>();
        LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES).parallel().forEach(seed -> {
            try {
                new Simulation(seed).run().forEach((event, count) -> totals.merge(event, count, Integer::sum));
            } catch (Throwable failure) {
                failures.put(seed, failure);
            }
        });
        System.out.println(totals);
        if (!failures.isEmpty()) {
            throw new AssertionError(
                    "%d schedules failed, with seeds %s".formatted(failures.size(), failures.keySet()),
                    failures.firstEntry().getValue());
        }
        if (SCHEDULES >= 60) {
            assertThat(totals).containsKeys("write", "read", "restore", "drop");
            assertThat(totals.keySet())
                    .containsAll(Arrays.stream(Saboteur.Fault.values())
                            .map(Enum::name)
                            .toList());
        }
    }

    @Test
    void aSeedReplays() throws Throwable {
        assertThat(new Simulation(FIRST_SEED).run()).isEqualTo(new Simulation(FIRST_SEED).run());
    }
}
