package dev.weft.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.simulation.time.InSimulatedTime;
import dev.weft.simulation.training.world.Plant;
import dev.weft.simulation.training.world.Taps;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Takes other sizes with {@code -Dsimulation.workers=100,400,1000}. Processor time and memory are printed, not judged. */
@InSimulatedTime(standIns = {Taps.class, Plant.class})
final class GrowthTest {
    private static final double SLACK = 1.2;

    @Test
    void noNodesLoadGrowsFasterThanTheCluster() {
        List<Growth> sizes = Stream.of(
                        System.getProperty("simulation.workers", "100,200").split(","))
                .map(workers -> new Growth(Integer.parseInt(workers)))
                .toList();
        for (int index = 1; index < sizes.size(); index++) {
            Growth small = sizes.get(index - 1);
            Growth large = sizes.get(index);
            for (String phase : List.of("idle", "start", "steady", "kill")) {
                compare(phase, small, large, Growth.Load::calls);
                compare(phase, small, large, Growth.Load::connections);
            }
            // When all join, or an attempt opens, each node gets a list of all nodes. At no other time may bytes do
            // that.
            compare("idle", small, large, Growth.Load::bytes);
            compare("steady", small, large, Growth.Load::bytes);
        }
    }

    private static void compare(String name, Growth small, Growth large, ToDoubleFunction<Growth.Load> measure) {
        double factor = SLACK * large.workers / small.workers;
        Growth.Phase before = small.phases.get(name);
        Growth.Phase after = large.phases.get(name);
        assertThat(measure.applyAsDouble(after.gateway()))
                .as("the gateway in %s", after)
                .isLessThan(factor * measure.applyAsDouble(before.gateway()));
        assertThat(measure.applyAsDouble(after.worker()))
                .as("a worker in %s", after)
                .isLessThan(factor * measure.applyAsDouble(before.worker()));
    }
}
