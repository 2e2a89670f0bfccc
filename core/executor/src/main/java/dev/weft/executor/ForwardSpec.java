package dev.weft.executor;

import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.language.Slot;
import dev.weft.planner.layout.Layout;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.function.Supplier;

/**
 * An order to a run's nodes to predict some rows beside their training. All nodes of the layout must get the same one.
 *
 * @param number different for each order of a run
 * @param program of the version, which need not be the run's. Binding it can take long, and is left to the run's own thread
 * @param layout one that the run has had or is to have, over nodes that have begun
 */
public record ForwardSpec(int number, Supplier<Program> program, long version, Layout layout, int rows) {
    /** What one node reads for such an order, and where its predictions go. One thread makes all calls, and they may block. */
    public interface Callbacks {
        void readState(Slot slot, Rect rect, Matrix into);

        /** Fills a matrix of zeros. */
        void readFeatures(Rect rect, Matrix into);

        /** The rows of keyed tables change in place, so the run has none of the version's. */
        void lookUp(Operator.Lookup lookup, Span rows, Matrix into);

        /** Takes some rows of {@code PREDICT}. One node gets each row. */
        void predicted(Span rows, Matrix values);
    }
}
