package dev.weft.training.job.driver;

import dev.weft.training.job.HangingSync;
import org.junit.jupiter.api.Test;

final class ErrandsTest {
    /** A driver cancels its errands under its lock, for which the nodes' reports and all other jobs wait. */
    @Test
    void cancellingDoesNotWaitForADisk() {
        var disk = new HangingSync();
        var errands = new Errands();
        errands.start(disk::sync);
        disk.assertIsInterruptedWithoutHoldingUp(errands::cancel);
    }
}
