package dev.weft.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weft.bench.workload.Workload;
import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.training.job.layout.IterationSplit;
import dev.weft.training.job.layout.IterationTime;
import java.util.List;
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

    private static SimulatedJob.Outcome run(Program program, RecordedSpeeds speeds, boolean shifting) {
        return new SimulatedJob(
                        program,
                        Geometry.DEFAULT,
                        NODES,
                        MACHINE,
                        LinkCosts.NETWORK,
                        Double.POSITIVE_INFINITY,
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
