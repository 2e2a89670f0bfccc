package dev.weft.planner.frame;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.language.Program;
import dev.weft.language.Slot;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.planner.frame.cut.ByteCutter;
import dev.weft.planner.frame.cut.Cutter;
import dev.weft.planner.frame.cut.DependencyGraph;
import dev.weft.planner.frame.cut.ExactCutter;
import dev.weft.planner.frame.cut.GreedyCutter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class CuttersTest {
    @Test
    void oursIsWithinATenthOfTheOptimumOnEachSmallRandomProgram() {
        Random random = new Random(1);
        long ours = 0;
        long greedy = 0;
        for (int cases = 0; cases < 300; ) {
            Program program = Samples.random(random, 6 + random.nextInt(5));
            long size = size(Frames.oneIterationEach(program, 1).next());
            if (size >= 10 && size <= ExactCutter.NODES_MAX) {
                cases++;
                int limit = 3 + random.nextInt(6);
                long optimum = cutBytes(program, new ExactCutter(limit), limit);
                long bytes = cutBytes(program, new ByteCutter(limit, 1), limit);
                assertThat(bytes).isBetween(optimum, optimum + optimum / 10);
                ours += bytes;
                greedy += cutBytes(program, new GreedyCutter(2, limit, 1), limit);
            }
        }
        assertThat(ours).isLessThan(greedy);
    }

    @Test
    void onlyStateCrossesTheCutsOfTheLargeNetwork() {
        Program program = Samples.largeNetwork(Optimizer.SGD);
        assertThat(Stream.generate(Frames.from(program, 0)::next).limit(9))
                .allSatisfy(frame -> assertThat(frame.exports().keySet())
                        .isEqualTo(program.step(1).state().keySet()));
    }

    @Test
    void aCutInsideAnIterationCarriesActivationsButNeverASecondCopyOfTheWeights() {
        List<Frame> frames = oneIteration(Samples.largeNetwork(Optimizer.SGD), new ByteCutter(40, 1));
        assertThat(frames).hasSizeGreaterThan(2).allSatisfy(frame -> {
            assertThat(size(frame)).isLessThanOrEqualTo(40);
            frame.exports()
                    .forEach((slot, id) -> assertThat(slot.family().equals("weights")
                                    || frame.operators().get(id).shape().rows() <= 8192)
                            .as("%s is small", slot)
                            .isTrue());
        });
    }

    @Test
    void aHundredThousandOperatorsWithNoRepeatingFrameAreCutAndGiveTheRightAnswer() {
        Program program = Samples.braid(52_000);
        List<Frame> frames = oneIteration(program, ByteCutter.DEFAULT);
        assertThat(frames.stream().mapToLong(CuttersTest::size).sum()).isGreaterThan(100_000);
        assertThat(frames.stream().distinct().count()).isEqualTo(frames.size());
        assertThat(frames)
                .allMatch(frame -> size(frame) <= ByteCutter.DEFAULT.operatorsMax()
                        && frame.exports().size() <= 2);
        FrameCheck.assertSameBits(program, ByteCutter.DEFAULT, 0, 1);
    }

    /** The bytes that cross cuts, counted from the frames themselves and not by the cutter's own prices. */
    private static long cutBytes(Program program, Cutter cutter, int limit) {
        long bytes = 0;
        for (Frame frame : oneIteration(program, cutter)) {
            assertThat(size(frame)).isLessThanOrEqualTo(limit);
            for (Slot slot : frame.exports().keySet()) {
                bytes +=
                        frame.operators().get(frame.exports().get(slot)).shape().bytes();
            }
        }
        return bytes;
    }

    private static List<Frame> oneIteration(Program program, Cutter cutter) {
        Iterator<Frame> series = Frames.from(program, 1, cutter);
        List<Frame> frames = new ArrayList<>();
        do {
            frames.add(series.next());
        } while (frames.getLast().completes() == 0);
        return frames;
    }

    private static long size(Frame frame) {
        return frame.operators().stream().filter(DependencyGraph::computes).count();
    }
}
