package dev.weft.executor.flow;

import dev.weft.executor.flow.Dataflow.Access;
import dev.weft.executor.flow.Dataflow.Operation;
import dev.weft.planner.task.Granularity;
import dev.weft.planner.task.Work;
import java.util.Comparator;
import java.util.List;

/**
 * The order in which a dataflow's operations are likely to run. It tells which block will be needed last, which is the
 * best one to spill (Belady's rule).
 */
final class NextUses {
    private static final Comparator<Operation> LIKELY_ORDER = Comparator.<Operation>comparingInt(
                    operation -> operation.task().iteration())
            .thenComparingInt(operation -> operation.task().origin().phase())
            .thenComparingInt(NextUses::row)
            .thenComparingInt(Operation::index);

    /** For each chunk, the turns at which it is touched, the last first. */
    private final int[][] turns;

    NextUses(List<Operation> operations, int[] uses) {
        turns = new int[uses.length][];
        for (int chunk = 0; chunk < uses.length; chunk++) {
            turns[chunk] = new int[uses[chunk]];
        }
        int turn = 0;
        for (Operation operation : operations.stream().sorted(LIKELY_ORDER).toList()) {
            // Handing a tile on does not read it.
            boolean reads = !(operation.task().work() instanceof Work.Keep
                    || operation.task().work() instanceof Work.Export);
            for (Access access : operation.accesses()) {
                turns[access.chunk()][--uses[access.chunk()]] = reads ? turn : Integer.MAX_VALUE;
            }
            turn++;
        }
    }

    int nextUse(int chunk, int usesLeft) {
        return turns[chunk][usesLeft - 1];
    }

    /** The row at which an operation is likely to run. A sum over a group of rows comes after the last of them. */
    private static int row(Operation operation) {
        if (operation.task().granularity() == Granularity.ONCE) {
            return -1;
        }
        boolean sums = operation.task().granularity() == Granularity.GROUP
                && !(operation.task().work() instanceof Work.Fetch);
        return sums ? operation.rows().to() : operation.rows().from();
    }
}
