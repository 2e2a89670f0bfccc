package dev.weft.executor.flow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.weft.executor.memory.MemoryPool;
import dev.weft.executor.memory.PooledMatrix;
import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.language.network.Optimization;
import dev.weft.language.network.StandardNetwork;
import dev.weft.planner.Planner;
import dev.weft.planner.frame.Frames;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.schedule.FrameScheduler;
import dev.weft.planner.task.Granularity;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Rect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Takes one node's operations from its queue, without running their kernels, and looks at the order in which they come. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class OrderOfWorkTest {
    private static final int BATCH = 2048;

    private static final String FORWARD_PASS = StandardNetwork.forwardPass(new StandardNetwork.Options(
            StandardNetwork.Task.CLASSIFICATION,
            List.of(512, 512),
            StandardNetwork.Activation.RELU,
            StandardNetwork.Optimizer.SGD,
            0,
            0,
            false));

    private final MemoryPool pool = new MemoryPool(1L << 28, Path.of("/dev/null/nowhere"));
    private final List<Long> finished = new ArrayList<>();
    private final ReadyQueue queue = new ReadyQueue(0, 1, iteration -> finished.add(iteration.iteration()));
    private final List<ReadyOperation> trace = new ArrayList<>();

    private void plan(Optimization optimization, int last) {
        Program program = ProgramCompiler.bind(
                FORWARD_PASS, new Signature(BATCH, 256, 128, 1, Map.of("learning_rate", 0.01)), optimization);
        Layout layout = Planner.plan(
                        program,
                        Geometry.parse("nodes = 1, micro_batch = 128"),
                        List.of(new Machine(1e11, 1, 1L << 30)),
                        LinkCosts.LOOPBACK)
                .layout();
        var scheduler = new FrameScheduler(layout, Planner.steadyIteration(program), _ -> true);
        Frames frames = Frames.oneIterationEach(program, 0);
        for (int iteration = 0; iteration <= last; iteration++) {
            queue.begin(new FrameExecution(
                    iteration, iteration, new Dataflow(scheduler.next(frames.next()), layout, 1), pool));
        }
        queue.allow(last, List.of());
    }

    @Test
    void microBatchesGoBackBeforeTheLastGoForwardAndGradientsComeLast() {
        plan(ProgramCompiler.PLAIN_DESCENT, 2);
        runAllBut(_ -> false);

        List<ReadyOperation> products = productsOf(1);
        List<ReadyOperation> flowing = products.stream()
                .filter(product -> granularity(product) == Granularity.MICRO_BATCH)
                .toList();
        int deepest = flowing.stream().mapToInt(OrderOfWorkTest::depth).max().orElseThrow();
        int firstBack = Iterables.indexOf(flowing, product -> depth(product) == deepest);
        int rowsStarted = flowing.subList(0, firstBack).stream()
                .mapToInt(product -> product.operation().rows().to())
                .max()
                .orElseThrow();

        assertThat(rowsStarted).as("rows under way when the first come back").isBetween(BATCH / 4, 3 * BATCH / 4);
        assertThat(products)
                .as("the gradients wait for all micro-batches")
                .startsWith(flowing.toArray(ReadyOperation[]::new))
                .hasSizeGreaterThan(flowing.size());
    }

    @Test
    void theNextIterationBeginsWhileThisOneIsUnfinished() {
        plan(ProgramCompiler.PLAIN_DESCENT, 2);
        runAllBut(operation -> operation.iteration() == 1 && operation.work() instanceof Work.ReportLoss);

        assertThat(finished).containsExactly(0L);
        assertThat(productsOf(2)).hasSameSizeAs(productsOf(1)).isNotEmpty();
    }

    @Test
    void withSlackTheNextIterationsMicroBatchesGoBeforeThisOnesGradients() {
        plan(ProgramCompiler.PLAIN_DESCENT.withProvisionalUpdate(), 5);
        runAllBut(_ -> false);

        assertThat(finished).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
        assertThat(trace.indexOf(productsOf(2).getFirst()))
                .isLessThan(trace.indexOf(productsOf(1).getLast()));
    }

    /** Reads the batch as early as the queue allows, and never finishes the operations that are stuck. */
    private void runAllBut(Predicate<ReadyOperation> stuck) {
        while (queue.poll(ReadyQueue.Lane.FEED)
                        .or(() -> queue.poll(ReadyQueue.Lane.COMPUTE))
                        .orElse(null)
                instanceof ReadyOperation next) {
            trace.add(next);
            if (next.work() instanceof Work.Export) {
                queue.fill(next, PooledMatrix.allocate(pool, Rect.of(1, 1)));
            }
            if (!stuck.test(next)) {
                queue.done(next);
            }
        }
    }

    private List<ReadyOperation> productsOf(long iteration) {
        return trace.stream()
                .filter(operation -> operation.iteration() == iteration && operation.work() instanceof Work.Multiply)
                .toList();
    }

    private static Granularity granularity(ReadyOperation operation) {
        return operation.operation().task().granularity();
    }

    private static int depth(ReadyOperation operation) {
        return operation.operation().task().origin().depth();
    }
}
