package dev.weft.planner;

import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.language.Shape;
import dev.weft.language.Step;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.frame.Frames;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.schedule.FrameScheduler;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.ViewBuffers;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The iterations before the typical one, for which layouts are not priced. A node spills whatever they need beyond the plan, so it
 * is enough that the operands of each task fit in its memory together.
 */
record EarlyIterations(Program program, long firstIteration) {
    /** A few matrices that are smaller than this share of a node's memory always fit. */
    private static final int HARMLESS_SHARE = 16;

    /** Steps change among the first iterations, unless a definition names a late one. This many are looked at. */
    private static final int ITERATIONS_MAX = 10_000;

    /** The factor for padded rows, and for holes between blocks. */
    private static final double WASTE = 1.1;

    boolean mayNeedMore(List<Machine> machines) {
        return suspects(machines).length > 0;
    }

    Optional<ModelTooLargeException> shortageOn(Layout layout, List<Machine> machines) {
        for (long iteration : suspects(machines)) {
            FrameScheduler scheduler = new FrameScheduler(layout, Planner.steadyIteration(program), _ -> true);
            if (iteration > 0) {
                scheduler.resume(program, iteration - 1);
            }
            Frame frame = Frames.oneIterationEach(program, iteration).next();
            Map<Integer, List<Task>> byNode =
                    scheduler.next(frame).tasks().stream().collect(Collectors.groupingBy(Task::node));
            for (var node : byNode.entrySet()) {
                long needed = (long) (WASTE * ViewBuffers.bytesOfLargestTask(node.getValue(), layout));
                long budget = machines.get(layout.machines().get(node.getKey())).memoryBytes();
                if (needed > budget) {
                    return Optional.of(new ModelTooLargeException(iteration, needed, budget));
                }
            }
        }
        return Optional.empty();
    }

    /** The first iteration of each step that has a larger matrix than a typical iteration has, and one that matters. */
    private long[] suspects(List<Machine> machines) {
        long smallestBudget =
                machines.stream().mapToLong(Machine::memoryBytes).min().orElse(0);
        long harmless = smallestBudget / HARMLESS_SHARE / Float.BYTES;
        Step typical = program.step(program.steadyFrom());
        return LongStream.range(firstIteration, program.steadyFrom())
                .limit(ITERATIONS_MAX)
                .filter(iteration ->
                        iteration == firstIteration || program.step(iteration) != program.step(iteration - 1))
                .filter(iteration -> Stream.of(false, true)
                        .anyMatch(batched -> elementsOfLargest(program.step(iteration), batched)
                                > Math.max(harmless, elementsOfLargest(typical, batched))))
                .toArray();
    }

    /** @param batched whether to look at the matrices with a row for each example, or at the others */
    private static long elementsOfLargest(Step step, boolean batched) {
        return step.operators().stream()
                .map(Operator::shape)
                .filter(shape -> shape.batched() == batched)
                .map(Shape::whole)
                .mapToLong(whole -> whole.elements())
                .max()
                .orElse(0);
    }
}
