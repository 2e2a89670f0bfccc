package dev.weft.training.input;

import dev.weft.language.Operator.BatchPart;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.sparse.SparseRows;

/** Reads one job's batches on a node. It is thread-safe, and holds no memory until it is asked for a batch. */
public interface BatchReader extends AutoCloseable {
    /**
     * Makes a spool's iterations readable. This is cheap and may be repeated; where spools overlap, the one added last
     * is read.
     */
    void add(Spool spool);

    /** Starts to fetch an iteration's batch in the background. Reads fetch ahead by themselves. */
    void prefetch(long iteration);

    /**
     * Copies a rectangle of a batch into a matrix of the same size. Iterations count from 1.
     *
     * @throws dev.weft.store.StoreException if no copy of a spool file can be read; the driver should then {@linkplain
     *     Feed#discard discard} the spool
     */
    void read(long iteration, BatchPart part, Rect rect, Matrix into);

    /** Reads a rectangle of the features without its zeros. An entry's key is its column, counted from the rectangle's first. */
    SparseRows readNonZeros(long iteration, Rect rect);

    /** Reads some examples' rows of a sparse input. It fails as {@link #read} does. */
    SparseRows readKeys(long iteration, int input, Span rows);

    @Override
    void close();
}
