package dev.weft.sql.trino.window;

import io.trino.operator.window.InternalWindowIndex;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.function.WindowFunction;
import io.trino.spi.function.WindowIndex;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over frames. Trino's function is best for those that only grow, are short or do not overlap, and needs no memory. From the first
 * frame for which it would read many rows again, the rest of the partition goes to a {@link FrameTree}.
 */
public final class MovingAggregate implements WindowFunction {
    private static final int REREAD_ROWS_MAX = 24;

    private final WindowFunction usual;
    private final Supplier<AggregateStates> states;
    private final WindowMemory.Share memory = WindowMemory.newShare();

    @SuppressWarnings("NullAway.Init") // Trino resets a function before each partition.
    private InternalWindowIndex rows;

    private @Nullable FrameTree tree;
    private int lastStart;
    private int lastEnd;
    private int furthestEnd;

    public MovingAggregate(WindowFunction usual, Supplier<AggregateStates> states) {
        this.usual = usual;
        this.states = states;
    }

    @Override
    public void reset(WindowIndex partition) {
        usual.reset(partition);
        rows = (InternalWindowIndex) partition;
        tree = null;
        lastStart = -1;
        lastEnd = -1;
        furthestEnd = -1;
    }

    /** A frame includes its end. An empty one starts at -1. */
    @Override
    public void processRow(BlockBuilder out, int peersStart, int peersEnd, int start, int end) {
        boolean grows = start == lastStart && end >= lastEnd;
        if (tree == null && !grows && Math.min(end, furthestEnd) - start >= REREAD_ROWS_MAX) {
            tree = new FrameTree(states.get(), rows, memory);
        }
        if (tree != null) {
            tree.write(start, start < 0 ? start : end + 1, out);
            return;
        }
        usual.processRow(out, peersStart, peersEnd, start, end);
        lastStart = start;
        lastEnd = end;
        furthestEnd = Math.max(furthestEnd, end);
    }
}
