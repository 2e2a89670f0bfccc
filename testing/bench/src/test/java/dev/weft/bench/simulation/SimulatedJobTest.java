package dev.weft.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weft.bench.workload.Workload;
import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Machine;
import dev.weft.training.job.layout.IterationSplit;
import dev.weft.training.job.layout.IterationTime;
import dev.weft.training.job.layout.NodeProfile;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SimulatedJobTest {
    private static final int NODES = 10;
    private static final Machine MACHINE = new Machine(100e9, 1, Workload.TRAINING_BYTES_PER_CORE);
    private static final Program PROGRAM = Workload.RACK.program(List.of(4096, 4096, 4096));
    private static final RecordedSpeeds EQUAL = new RecordedSpeeds("100");
    private static final RecordedSpeeds UNEQUAL = new RecordedSpeeds("100\n100\n100\n100\n40/40");

    @Test
    void onEqualMachinesAnIterationTakesAboutWhatThePlannerExpects() {
        SimulatedJob.Outcome outcome = run(PROGRAM, EQUAL, false);

        assertThat(steady(outcome).seconds()).isCloseTo(outcome.firstPlan().seconds(), withinPercentage(15));
    }

    @Test
    void everyProductOfTheProgramIsRunOnce() {
        double gigaflops = run(PROGRAM, UNEQUAL, true).times().stream()
                .mapToDouble(IterationTime::gigaflops)
                .sum();

        assertThat(1e9 * gigaflops / 12).isCloseTo(ArithmeticProfile.of(PROGRAM).flops(), withinPercentage(0.1));
    }

    @Test
    void mixedPrecisionSavesLinksButNoArithmetic() {
        IterationSplit exact = steady(run(PROGRAM, EQUAL, false));
        IterationSplit mixed = steady(run(Precision.MIXED.applyTo(PROGRAM), EQUAL, false));

        assertThat(mixed.links()).isLessThan(0.7 * exact.links());
        assertThat(mixed.arithmetic()).isCloseTo(exact.arithmetic(), withinPercentage(10));
    }

    @Test
    void theCriticalPathShowsTheDelayOfTheLinks() {
        assertThat(pathWithLatency(0).get("on the wire")).isBetween(0.0, 0.5);
        assertThat(pathWithLatency(1e6).get("on the wire")).isGreaterThan(4.0);
        assertThat(pathWithLatency(1e6).values()).allMatch(seconds -> seconds > -1e-6);
    }

    private static Map<String, Double> pathWithLatency(double micros) {
        var network = new Network(1, 10, micros, Double.POSITIVE_INFINITY, false);
        var geometry = Geometry.parse("layout = pipeline, nodes = " + NODES);
        return NodeProfile.criticalPath(new SimulatedJob(PROGRAM, geometry, NODES, MACHINE, network, EQUAL, false, 1)
                .run(6)
                .profiles());
    }

    private static SimulatedJob.Outcome run(Program program, RecordedSpeeds speeds, boolean shifting) {
        return new SimulatedJob(
                        program,
                        Geometry.DEFAULT,
                        NODES,
                        MACHINE,
                        new Network(17.5, 800, 1800, Double.POSITIVE_INFINITY, false),
                        speeds,
                        shifting,
                        1)
                .run(12);
    }

    private static IterationSplit steady(SimulatedJob.Outcome outcome) {
        List<IterationSplit> splits = IterationSplit.of(outcome.times());
        return IterationSplit.mean(splits.subList(splits.size() / 2, splits.size()));
    }
}
