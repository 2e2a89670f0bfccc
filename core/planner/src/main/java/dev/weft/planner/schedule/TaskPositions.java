package dev.weft.planner.schedule;

import dev.weft.language.Operator;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.Anchor;
import dev.weft.planner.layout.Grain;
import dev.weft.planner.task.Granularity;
import dev.weft.planner.task.TaskPosition;
import java.util.Arrays;
import java.util.List;

/**
 * Works out how often each operator of a frame runs, and its {@link TaskPosition}: its phase, depth and place.
 *
 * <p>For example, take a layer whose output is centred by the batch's mean:
 *
 * <pre>
 *                            runs for each   phase   depth
 *   z = features * w1        micro-batch       0       1
 *   s = col_sums(z)          group             0       1
 *   m = s / batch_size       iteration         1       0     it needs s whole, so the batch must have passed once
 *   c = z - m                micro-batch       1       1     all rows of z wait for m, whatever the row window
 *   y = c * w2               micro-batch       1       2
 * </pre>
 *
 * <p>A network without such a sum has its forward and backward passes in phase 0, and its update in phase 1.
 */
final class TaskPositions {
    private final List<Operator> operators;
    private final Grain grain;
    private final Granularity[] granularities;
    private final int[] phases;
    private final TaskPosition[] origins;

    TaskPositions(Frame frame, Grain grain) {
        this.grain = grain;
        operators = frame.operators();
        granularities = operators.stream().map(this::granularityOf).toArray(Granularity[]::new);
        phases = new int[granularities.length];
        origins = new TaskPosition[granularities.length];
        int[] depths = new int[granularities.length];
        for (int id = 0; id < granularities.length; id++) {
            for (int input : operators.get(id).inputs()) {
                phases[id] = Math.max(phases[id], phases[input] + passesBetween(input, id));
                depths[id] = Math.max(depths[id], isBatched(input) ? depths[input] : 0);
            }
            depths[id] += operators.get(id) instanceof Operator.Product ? 1 : 0;
        }
        putOffUntilNeeded();
        int place = 0;
        for (int id = 0; id < granularities.length; id++) {
            int iteration = frame.iterations().get(id);
            place = id > 0 && origins[id - 1].iteration() == iteration ? place : 0;
            origins[id] = new TaskPosition(iteration, id, isBatched(id) ? place++ : -1, phases[id], depths[id], false);
        }
    }

    TaskPosition of(int operator) {
        return origins[operator];
    }

    /** The position for tasks that take an operator's result as a whole. */
    TaskPosition after(int operator, int iteration) {
        TaskPosition own = origins[operator];
        int phase = own.phase() + (granularities[operator] == Granularity.ONCE ? 0 : 1);
        return new TaskPosition(iteration, operator, own.place(), phase, own.depth(), false);
    }

    int depthMax() {
        return Arrays.stream(origins).mapToInt(TaskPosition::depth).max().orElse(0);
    }

    Granularity granularity(int operator) {
        return granularities[operator];
    }

    /** Whether an operator takes its input at an index a slice at a time. */
    boolean slices(int operator, int index, int input) {
        // A fixed matrix with a row for each example is held whole, but a slice meets only its own rows of it.
        boolean meetsRows = operators.get(operator) instanceof Operator.Apply apply
                && apply.shape().batched()
                && operators.get(input).shape().rows() > 1;
        return meetsRows || streams(operator, index, input);
    }

    private boolean streams(int operator, int index, int input) {
        boolean stays = operators.get(operator) instanceof Operator.Product
                && index == 1
                && granularities[operator] == Granularity.MICRO_BATCH;
        return granularities[operator] != Granularity.ONCE && isBatched(input) && !stays;
    }

    /**
     * Moves each operator to the last phase that it can have. Rows that are made a phase early would be held for the
     * whole batch.
     */
    private void putOffUntilNeeded() {
        int[] needed = new int[phases.length];
        Arrays.fill(needed, Integer.MAX_VALUE);
        for (int id = phases.length - 1; id >= 0; id--) {
            if (isBatched(id) && needed[id] != Integer.MAX_VALUE) {
                phases[id] = needed[id];
            }
            for (int input : operators.get(id).inputs()) {
                needed[input] = Math.min(needed[input], phases[id] - passesBetween(input, id));
            }
        }
    }

    private int passesBetween(int input, int reader) {
        boolean rowByRow = streams(reader, operators.get(reader).inputs().lastIndexOf(input), input);
        return granularities[input] == Granularity.ONCE || rowByRow ? 0 : 1;
    }

    private Granularity granularityOf(Operator operator) {
        return switch (operator) {
            case Operator.Read _, Operator.Transpose _, Operator.Orthogonalize _, Operator.Lookup _ -> Granularity.ONCE;
            case Operator.Batch _ -> Granularity.GROUP;
            case Operator.Apply _, Operator.Columns _ ->
                operator.shape().batched() ? Granularity.MICRO_BATCH : Granularity.ONCE;
            case Operator.Reduce reduce when !isBatched(reduce.input()) -> Granularity.ONCE;
            case Operator.Reduce reduce ->
                reduce.over() == Operator.Axis.ROWS ? Granularity.GROUP : Granularity.MICRO_BATCH;
            case Operator.Product product when Anchor.streamsRows(product, operators) -> Granularity.MICRO_BATCH;
            // Groups suit the typical iteration. A sum of another one that they would cut wrongly takes the whole batch
            // at once.
            case Operator.Product product ->
                Anchor.sumsOverBatch(product, operators)
                                && grain.batch() % product.alignment().inner() == 0
                        ? Granularity.GROUP
                        : Granularity.ONCE;
        };
    }

    private boolean isBatched(int operator) {
        return operators.get(operator).shape().batched();
    }
}
