package dev.weft.planner;

import dev.weft.language.Shape;
import java.util.Locale;

/** No layout fits in the nodes' memory. */
public final class ModelTooLargeException extends RuntimeException {
    ModelTooLargeException(long stateBytes, long neededBytes, int nodes, long offeredBytes) {
        super(String.format(
                Locale.ROOT,
                "The model is too large for this cluster: training its %.2f GB of state needs about %.2f GB of memory,"
                        + " and %d nodes have %.2f GB for training. Add nodes or memory, or make the model or its batch smaller",
                stateBytes / 1e9,
                neededBytes / 1e9,
                nodes,
                offeredBytes / 1e9));
    }

    ModelTooLargeException(long iteration, long neededBytes, long budgetBytes) {
        super(String.format(
                Locale.ROOT,
                "The model is too large for this cluster: one operation of iteration %d needs about %.2f GB of memory"
                        + " on a node that has %.2f GB for training. Add nodes or memory, or make its matrices smaller",
                iteration,
                neededBytes / 1e9,
                budgetBytes / 1e9));
    }

    ModelTooLargeException(Shape matrix, int nodes, long offeredBytes) {
        super(String.format(
                Locale.ROOT,
                "The model is too large for this cluster: a matrix of %,d x %,d alone needs about %.2f GB of memory,"
                        + " and %d nodes have %.2f GB for training",
                matrix.rows(),
                matrix.cols(),
                matrix.whole().elements() / 1e9 * Float.BYTES,
                nodes,
                offeredBytes / 1e9));
    }
}
