package dev.weft.planner.cost;

import dev.weft.language.KeyedTable;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Rect;
import java.util.List;
import java.util.stream.Stream;

/**
 * What lookups and scattered sums cost. The planner does not see the keys, so it takes them all to be different.
 * Times are given as the floating-point operations that a core could have done instead.
 */
final class KeyCosts {
    /** The cost of one key: sorting it among the others, or missing the cache twice to find its row. */
    private static final double FLOPS_PER_KEY = 10_000;

    private static final double FLOPS_PER_ELEMENT = 70;

    private KeyCosts() {}

    static double flopsAtTheBatch(Task task) {
        return keys(task) * FLOPS_PER_KEY + keys(task) * rect(task).cols().length() * FLOPS_PER_ELEMENT;
    }

    /** The work that a task causes at all the keys' owners together. An update reads and writes all slots of its table. */
    static double flopsAtTheOwners(Task task) {
        int width = task.work() instanceof Work.Scatter scatter
                ? 2 * scatter.update().table().width()
                : rect(task).cols().length();
        return keys(task) * (FLOPS_PER_KEY + width * FLOPS_PER_ELEMENT);
    }

    static double bytes(Task task) {
        return keys(task)
                * (Long.BYTES + (double) Float.BYTES * rect(task).cols().length());
    }

    /** How many messages a task exchanges with each owner. */
    static int messages(Task task) {
        return task.work() instanceof Work.LookUp ? 2 : 1;
    }

    /**
     * The memory for the messages about a node's examples. Each counts twice: as it travels, and when it has been
     * gathered.
     */
    static long messageBytes(List<Task> tasksOfOneNode) {
        return (long) (2
                * tasksOfOneNode.stream()
                        .filter(task -> task.work() instanceof Work.LookUp || task.work() instanceof Work.Scatter)
                        .mapToDouble(KeyCosts::bytes)
                        .sum());
    }

    /** The memory of the tables that an iteration updates, on all nodes together. */
    static long tableBytes(Frame iteration) {
        return iteration.results().stream()
                .flatMap(result -> result instanceof Frame.Scatter scatter
                        ? Stream.of(scatter.update().table())
                        : Stream.empty())
                .distinct()
                .mapToLong(KeyedTable::expectedBytes)
                .sum();
    }

    private static double keys(Task task) {
        int perExample = switch (task.work()) {
            case Work.LookUp(var lookup) -> lookup.keysPerExample();
            case Work.Scatter(var update, int operand) ->
                update.operands().get(operand).keysPerExample();
            default -> 0;
        };
        return (double) rect(task).rows().length() * perExample;
    }

    private static Rect rect(Task task) {
        return task.views().getFirst().rect();
    }
}
