package dev.weft.sql.trino.window;

import dev.weft.sql.preempt.Checkpoint;
import io.trino.operator.window.InternalWindowIndex;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.function.AccumulatorState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates any frame of one partition. A node of level 0 is a row, and any other is four of the level below. A span of nodes is its ragged ends and,
 * between them, a span of the level above. That changes only twice while the frame slides by four nodes, so a sliding frame costs about seven steps
 * for each row whatever its length, and one that jumps costs a logarithm.
 *
 * <p>States are combined from left to right, and in a shape that follows from the frame's ends alone. What is remembered never changes a result.
 */
final class FrameTree {
    private static final int BITS = 2;
    private static final int CHILDREN = 1 << BITS;

    /** A node's place in its ring, and the array around its state. */
    private static final int NODE_BYTES = 32;

    private final AggregateStates states;
    private final InternalWindowIndex rows;
    private final WindowMemory.Share memory;
    private Level[] levels = {};
    private long lengthMax;

    /** A ring of as many nodes as the longest frame so far holds, and the span that was asked for last. */
    private static final class Level {
        final int[] numbers;
        final AccumulatorState[] @Nullable [] nodes;
        int from;
        int to;
        AccumulatorState @Nullable [] span;

        Level(int size) {
            numbers = new int[size];
            nodes = new AccumulatorState[size][];
            Arrays.fill(numbers, -1);
        }
    }

    FrameTree(AggregateStates states, InternalWindowIndex rows, WindowMemory.Share memory) {
        this.states = states;
        this.rows = rows;
        this.memory = memory;
    }

    /** Writes the result for the rows from one up to, but without, another. */
    void write(int from, int to, BlockBuilder out) {
        if (to - from > lengthMax) {
            grow(to - from);
        }
        states.write(from < to ? span(0, from, to) : null, out);
    }

    private void grow(int length) {
        lengthMax = Long.highestOneBit(2L * length - 1);
        memory.holdAtLeast(lengthMax / (CHILDREN - 1) * (NODE_BYTES + states.bytes()));
        levels = new Level[Long.numberOfTrailingZeros(lengthMax) / BITS + 1];
        Arrays.setAll(levels, level -> new Level(level == 0 ? 0 : (int) (lengthMax >> (BITS * level))));
    }

    private AccumulatorState @Nullable [] span(int level, int from, int to) {
        Level known = levels[level];
        if (known.from != from || known.to != to) {
            int above = Math.ceilDiv(from, CHILDREN);
            int aboveEnd = to / CHILDREN;
            if (above < aboveEnd) {
                var state = add(null, level, from, above * CHILDREN);
                state = states.add(state, span(level + 1, above, aboveEnd));
                known.span = add(state, level, aboveEnd * CHILDREN, to);
            } else {
                known.span = add(null, level, from, to);
            }
            known.from = from;
            known.to = to;
        }
        return known.span;
    }

    private AccumulatorState @Nullable [] add(AccumulatorState @Nullable [] earlier, int level, int from, int to) {
        var state = earlier;
        for (int number = from; number < to; number++) {
            state = level == 0 ? states.add(state, rows, number) : states.add(state, node(level, number));
        }
        return state;
    }

    private AccumulatorState @Nullable [] node(int level, int number) {
        Level known = levels[level];
        int place = number & (known.numbers.length - 1);
        if (known.numbers[place] != number) {
            Checkpoint.pass();
            known.nodes[place] = add(null, level - 1, number * CHILDREN, (number + 1) * CHILDREN);
            known.numbers[place] = number;
        }
        return known.nodes[place];
    }
}
