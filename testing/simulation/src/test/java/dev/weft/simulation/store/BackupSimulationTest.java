package dev.weft.simulation.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.simulation.machine.Seeds;
import dev.weft.simulation.time.InSimulatedTime;
import java.util.Map;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;

/** The store's simulation, with backups beside its other work. */
@InSimulatedTime
final class BackupSimulationTest {
    private static final Logger STORE_LOG = Logger.getLogger("dev.weft.store");

    @Test
    void everyBackupThatShowsIsWholeWhateverFails() {
        STORE_LOG.setLevel(Seeds.REPLAYING ? null : Level.OFF);
        try {
            // Without retention, no kept copy can hide that a file was collected under a backup.
            Map<String, Long> totals = Seeds.run(
                    Seeds.count(20),
                    seed -> new StoreSimulation(seed, StoreWorld.Variant.WITHOUT_RETENTION)
                            .withBackups()
                            .run());
            assertThat(totals).containsKeys("backup", "backup expired", "backup read back");
        } finally {
            STORE_LOG.setLevel(null);
        }
    }
}
