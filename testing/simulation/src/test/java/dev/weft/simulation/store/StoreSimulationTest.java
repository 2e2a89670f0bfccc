package dev.weft.simulation.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.simulation.machine.Seeds;
import dev.weft.simulation.store.StoreWorld.Variant;
import dev.weft.simulation.time.InSimulatedTime;
import java.util.Arrays;
import java.util.Map;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** {@link Seeds} says how to run more schedules, and how to replay one. */
@InSimulatedTime
final class StoreSimulationTest {
    private static final int SCHEDULES = Seeds.count(60);
    private static final Logger STORE_LOG = Logger.getLogger("dev.weft.store");

    @BeforeAll
    static void silenceLogsUnlessReplaying() {
        STORE_LOG.setLevel(Seeds.REPLAYING ? null : Level.OFF);
    }

    @AfterAll
    static void restoreLogs() {
        STORE_LOG.setLevel(null);
    }

    @Test
    void losesNothingUnderFaultsAndThenHeals() {
        losesNothing(Variant.WITH_RETENTION);
    }

    @Test
    void losesNothingWhenUnneededCopiesGoAtOnce() {
        losesNothing(Variant.WITHOUT_RETENTION);
    }

    private static void losesNothing(Variant variant) {
        Map<String, Long> totals = Seeds.run(SCHEDULES, seed -> new StoreSimulation(seed, variant).run());
        if (SCHEDULES >= 60) {
            assertThat(totals).containsKeys("write", "read", "restore", "drop");
            assertThat(totals).containsKeys("group sealed", "group reopened", "group balanced", "balancing called off");
            assertThat(totals.keySet())
                    .containsAll(Arrays.stream(StoreSaboteur.Fault.values())
                            .map(Enum::name)
                            .toList());
        }
    }

    @Test
    void losesNothingWhileFilesAreMergedBalancedAndBackedUp() {
        Map<String, Long> totals = Seeds.run(
                Seeds.count(15),
                seed -> new StoreSimulation(seed, Variant.WITHOUT_RETENTION)
                        .withMerging()
                        .withBackups()
                        .run());
        if (SCHEDULES >= 60) {
            assertThat(totals).containsKeys("merge", "group balanced", "backup read back");
        }
    }

    @Test
    void findsTheKeptFilesThatAnOldCatalogNames() {
        Map<String, Long> totals =
                Seeds.run(Seeds.count(30), seed -> new StoreSimulation(seed, Variant.WITH_RECOVERIES).run());
        if (SCHEDULES >= 60) {
            assertThat(totals).containsKeys("recovery", "wait for a kept copy");
        }
    }

    @Test
    void takesBackTheCopyOfALeaver() {
        Map<String, Long> totals =
                Seeds.run(Seeds.count(15), seed -> new StoreSimulation(seed, Variant.WITH_AMBUSHES).run());
        if (SCHEDULES >= 60) {
            assertThat(totals).containsKeys("ambush", "wait for a kept copy");
        }
    }

    @Test
    void drainsThatAreNotForcedLoseNothingAndEnd() {
        Map<String, Long> totals =
                Seeds.run(Seeds.count(15), seed -> new StoreSimulation(seed, Variant.WITH_PATIENT_DRAINS).run());
        if (SCHEDULES >= 60) {
            assertThat(totals).containsKey("DRAIN");
        }
    }

    @Test
    void losesNothingThroughNearlyFullDisksAndLongOutages() {
        Map<String, Long> totals =
                Seeds.run(Seeds.count(20), seed -> new StoreSimulation(seed, Variant.WITH_HARD_TIMES).run());

        if (SCHEDULES >= 60) {
            assertThat(totals).containsKeys("nearly full disk", "long outage", "write");
        }
    }

    @Test
    void aSeedReplays() {
        assertThat(new StoreSimulation(Seeds.FIRST, Variant.WITH_RECOVERIES).run())
                .isEqualTo(new StoreSimulation(Seeds.FIRST, Variant.WITH_RECOVERIES).run());
    }
}
