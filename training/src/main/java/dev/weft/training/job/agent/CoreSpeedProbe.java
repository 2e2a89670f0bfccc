package dev.weft.training.job.agent;

import dev.weft.tensor.calibration.KernelCalibration;
import dev.weft.training.job.protocol.OperandKind;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * Measures how fast a core of this node multiplies while all of them do, whenever it is not training. Cores that share a physical one, or a
 * budget of power, are much faster alone. Whatever else runs can only make a reading lower, as the node's own start-up does, so the best of the last few counts.
 */
final class CoreSpeedProbe implements AutoCloseable {
    private static final int READINGS = 5;
    private static final int SUSTAINED_READINGS = 12;
    private static final Duration FIRST_GAP = Duration.ofMillis(500);
    private static final Duration GAP_MAX = Duration.ofMinutes(1);

    private final int threads;
    private final Thread thread;
    private volatile double flops;

    CoreSpeedProbe(int threads, BooleanSupplier idle) {
        this.threads = threads;
        thread = Thread.ofPlatform().daemon().name("core-speed-probe").unstarted(() -> measure(idle));
    }

    void start() {
        thread.start();
    }

    /**
     * The measured speed, which is zero until the kernels are compiled. The first reading is taken then, whether or not
     * the node is idle.
     */
    double flops() {
        return flops;
    }

    /**
     * Measures the speed with all cores busy, for long enough that the other nodes, which are asked at the same moment,
     * are busy too.
     */
    double sustainedFlops(OperandKind operands) {
        return flops == 0 ? 0 : meanOfAllCores(() -> sustain(operands));
    }

    private double meanOfAllCores(Supplier<Double> reading) {
        List<CompletableFuture<Double>> cores = Stream.generate(() -> CompletableFuture.supplyAsync(
                        reading,
                        task -> Thread.ofPlatform()
                                .daemon()
                                .name("core-speed-probe")
                                .start(task)))
                .limit(threads)
                .toList();
        return cores.stream().mapToDouble(CompletableFuture::join).average().orElseThrow();
    }

    private static double sustain(OperandKind operands) {
        return DoubleStream.generate(operands::measureFlops)
                .limit(SUSTAINED_READINGS)
                .skip(2)
                .average()
                .orElseThrow();
    }

    private void measure(BooleanSupplier idle) {
        KernelCalibration.warmUp();
        double[] readings = new double[READINGS];
        Duration gap = FIRST_GAP;
        try {
            for (int count = 0; ; Thread.sleep(gap)) {
                if (count == 0 || idle.getAsBoolean()) {
                    readings[count++ % READINGS] = meanOfAllCores(KernelCalibration::measureFlops);
                    flops = Arrays.stream(readings).max().orElseThrow();
                    gap = gap.multipliedBy(2).compareTo(GAP_MAX) < 0 ? gap.multipliedBy(2) : GAP_MAX;
                }
            }
        } catch (InterruptedException _) {
            // The node is stopping.
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
