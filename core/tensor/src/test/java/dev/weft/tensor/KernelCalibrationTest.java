package dev.weft.tensor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.tensor.calibration.KernelCalibration;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

final class KernelCalibrationTest {
    @Test
    void aReadingOfSpeedLeavesNoNativeMemoryToTheCollector() {
        KernelCalibration.warmUp();

        assertThat(bytesLeftBy(KernelCalibration::measureFlops)).isLessThan(100_000);
        assertThat(bytesLeftBy(KernelCalibration::measureIntegerOperations)).isLessThan(100_000);
    }

    /** The first reading may set something up for good. */
    private static long bytesLeftBy(Runnable reading) {
        BufferPoolMXBean direct = ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(pool -> pool.getName().equals("direct"))
                .findFirst()
                .orElseThrow();
        reading.run();
        long before = direct.getMemoryUsed();
        reading.run();
        return direct.getMemoryUsed() - before;
    }
}
