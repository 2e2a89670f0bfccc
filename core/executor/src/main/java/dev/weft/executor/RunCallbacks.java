package dev.weft.executor;

import dev.weft.language.KeyedTable;
import dev.weft.language.Operator;
import dev.weft.language.Slot;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.sparse.SparseRows;
import java.util.OptionalDouble;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/**
 * What a run needs from its node: state, batches, and someone to report to. Reads may block, and are interrupted when
 * the run is closed.
 */
public interface RunCallbacks {
    /** Runs one step of the run's own planning. The caller may watch the step, and stop it by throwing. */
    default <T> T plan(Supplier<T> step) {
        return step.get();
    }

    /**
     * Whether the state of every iteration is to be looked at, and not only what is saved. If some of it is NaN or infinite,
     * this node reports a loss of NaN for that iteration.
     */
    default boolean watchesState() {
        return false;
    }

    /** Reads a part of the version that the run starts from. */
    void readState(Slot slot, Rect rect, Matrix into);

    void readBatch(long iteration, Operator.BatchPart part, Rect rect, Matrix into);

    /** Reads a rectangle of the features without its zeros. An entry's key is its column, counted from the rectangle's first. */
    default SparseRows readNonZeros(long iteration, Rect rect) {
        throw new UnsupportedOperationException("This run's features are dense");
    }

    /** Reads some examples' rows of a sparse input. Only a program that has keyed tables asks. */
    default SparseRows readKeys(long iteration, int input, Span rows) {
        throw new UnsupportedOperationException("This run has no sparse inputs");
    }

    /**
     * Reads the stored rows of some buckets of a keyed table, in the version that the run starts from.
     *
     * @param consumer is given each key once, with its row of all slots side by side
     */
    default void readRows(KeyedTable table, Span buckets, ObjLongConsumer<Matrix> consumer) {
        throw new UnsupportedOperationException("This run has no keyed tables");
    }

    /**
     * Hands over this node's tiles, perhaps none, of a version that was asked for. It must return at once, and close
     * the version when it has been written. It is called just before {@link #finished} for the same iteration.
     */
    void keep(FrozenVersion version);

    /**
     * Reports that this node has done its part of an iteration. Calls come in order, from one thread. One node has the
     * loss.
     */
    void finished(long iteration, OptionalDouble loss);

    /**
     * Reports that the run has stopped. It is called at most once.
     *
     * @param peer the node whose link broke or fell silent, or -1 if the cause lies here
     */
    void failed(int peer, Throwable cause);
}
