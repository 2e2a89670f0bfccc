package dev.weft.bench.simulation;

import dev.weft.executor.Activity;
import dev.weft.executor.flow.Dataflow;
import dev.weft.planner.cost.Estimator;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Span;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One node's {@link Dataflow} in arrays, with the price of each operation. A thousand nodes have millions of operations. */
final class PricedFlow {
    final Task[] tasks;
    final Span[] rows;
    final byte[] precedences;
    final long[] ranks;
    final int[][] followers;
    final int[] waits;
    final BitSet entersBatch = new BitSet();
    /** The floating-point operations that a core could have done instead. */
    final float[] prices;

    final float[] flops;
    final byte[] activities;

    private final float[] shares;
    private final Map<Long, Integer> receivers = new HashMap<>();

    PricedFlow(Dataflow flow) {
        List<Dataflow.Operation> operations = flow.operations();
        tasks = operations.stream().map(Dataflow.Operation::task).toArray(Task[]::new);
        rows = operations.stream().map(Dataflow.Operation::rows).toArray(Span[]::new);
        ranks = operations.stream().mapToLong(Dataflow.Operation::rank).toArray();
        followers = operations.stream()
                .map(operation -> operation.followers().stream()
                        .mapToInt(Dataflow.Operation::index)
                        .toArray())
                .toArray(int[][]::new);
        waits = flow.waits();
        prices = new float[tasks.length];
        precedences = new byte[tasks.length];
        shares = new float[tasks.length];
        flops = new float[tasks.length];
        activities = new byte[tasks.length];
        for (int index = 0; index < tasks.length; index++) {
            double shareOfRows = operations.get(index).shareOfRows();
            double shareOfCols = operations.get(index).shareOfCols();
            shares[index] = (float) (shareOfRows * shareOfCols);
            prices[index] = (float) Estimator.priceOfSlice(tasks[index], shareOfRows, shareOfCols);
            flops[index] = (float) operations.get(index).flops();
            activities[index] = (byte) Activity.of(tasks[index].work()).ordinal();
            precedences[index] = (byte) operations.get(index).precedence();
            entersBatch.set(index, operations.get(index).entersBatch());
            if (tasks[index].work() instanceof Work.Receive receive) {
                receivers.put(key(receive.transfer(), rows[index].from()), index);
            }
        }
    }

    double shareOfTask(int operation) {
        return shares[operation];
    }

    int receiver(int transfer, int row) {
        return receivers.get(key(transfer, row));
    }

    /** The multiplication spreads the keys, whose halves would otherwise cancel in a hash. */
    private static long key(int transfer, int row) {
        return ((long) transfer << Integer.SIZE | row) * 0x9E3779B97F4A7C15L;
    }
}
