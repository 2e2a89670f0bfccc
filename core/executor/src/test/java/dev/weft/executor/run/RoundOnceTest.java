package dev.weft.executor.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.planner.Planner;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.schedule.FrameScheduler;
import dev.weft.planner.task.Granularity;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Quantization;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows that are held as bytes, and formulas that take a product's sums from the cache, give the interpreter's bits. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class RoundOnceTest {
    /** A hand-written program with a skip. Its state is its gradient, so a NaN in a wrong place, or a missing one, shows. */
    static final String PROGRAM = """
            w1[0] AS (random_blocks(feature_width, 600, stream => 1, scale => 0.2)),
            w2[0] AS (random_blocks(600, 600, stream => 2, scale => 0.06)),
            w3[0] AS (random_blocks(600, 600, stream => 3, scale => 0.06)),
            w4[0] AS (random_blocks(600, 5, stream => 4, scale => 0.05)),
            z[i:1...] AS (matmul(features[i], w1[i-1])),
            a[i:1...] AS (relu(#)),
            b[i:1...] AS (relu(matmul(a[i], w2[i-1]))),
            c[i:1...] AS (tanh(matmul(b[i], w3[i-1]) + z[i])),
            cost[i:1...] AS (mean(cross_entropy(matmul(c[i], w4[i-1]), labels[i]))),
            w1[i:1...] AS (GRADIENT(cost[i], w1[i-1])),
            w2[i:1...] AS (GRADIENT(cost[i], w2[i-1])),
            w3[i:1...] AS (GRADIENT(cost[i], w3[i-1])),
            w4[i:1...] AS (GRADIENT(cost[i], w4[i-1])),
            seen[0] AS (zeros_like(col_sums(w2[0]))),
            seen[i:1...] AS (seen[i-1] + col_sums(a[i]))
            LOSS cost[i]""";

    /** The second activation has a few values that are too large for a scale, and the third a few NaNs. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "z[i] | 1 | layout = pipeline | 1 | LOOPBACK",
                "z[i] | 1 | layout = pipeline, micro_batch = 300 | 3 | LOOPBACK",
                "z[i] | 5 | layout = grid, block = 100, micro_batch = 5 | 1 | LOOPBACK",
                "z[i] + 1e31 * step(z[i] - 3) | 3 | layout = pipeline, micro_batch = 20 | 2 | LOOPBACK",
                "z[i] + 1e31 * step(z[i] - 3) | 4 | layout = grid | 1 | NETWORK",
                "sqrt(3 - z[i]) - 1.7 | 3 | layout = pipeline, micro_batch = 64 | 1 | LOOPBACK"
            })
    void inAnyProgramAndWithAnyValues(String activation, int nodes, String geometry, int threads, String links)
            throws IOException {
        Program program = Precision.INT8.applyTo(ExecutorTest.bind(PROGRAM.replace("#", activation), 300, 13, 5));
        Layout layout = Planner.plan(
                        program,
                        Geometry.parse("nodes = %d, %s".formatted(nodes, geometry)),
                        Collections.nCopies(nodes, new Machine(1e11, 1, 1L << 30)),
                        links.equals("NETWORK") ? LinkCosts.NETWORK : LinkCosts.LOOPBACK)
                .layout();
        Frame iteration = Planner.steadyIteration(program);
        List<Task> tasks =
                new FrameScheduler(layout, iteration, _ -> true).next(iteration).tasks();

        // Where tiles end inside a segment, a formula needs the sums of several nodes.
        boolean finishes = layout.block() % 128 == 0;
        assertThat(tasks)
                .anyMatch(task -> task.work() instanceof Work.Multiply multiply
                        && (multiply.finish().isPresent() || !finishes)
                        && task.reads().getFirst().isRounded()
                        && (task.write().orElseThrow().isRounded() || !finishes))
                .noneMatch(task -> task.work() instanceof Work.Pack pack
                        && pack.quantization() != Quantization.NONE
                        && task.granularity() == Granularity.MICRO_BATCH);
        Rehearsal rehearsal = new Rehearsal(program, 2);
        assertThat(rehearsal.run(layout, -1, threads)).isEqualTo(rehearsal.expected(-1));
    }
}
