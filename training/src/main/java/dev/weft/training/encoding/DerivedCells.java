package dev.weft.training.encoding;

import java.util.function.ObjDoubleConsumer;

/** A column that shows the values of another as bags or as vectors of its own. */
public interface DerivedCells extends Cells {
    Cells original();

    @Override
    default boolean isNull(int row) {
        return original().isNull(row);
    }

    @Override
    default long heapBytes(int row) {
        return original().heapBytes(row);
    }

    @Override
    default long hash(int row) {
        return original().hash(row);
    }

    @Override
    default double number(int row) {
        throw new UnsupportedOperationException("This column has no single numbers");
    }

    @Override
    default String text(int row) {
        throw new UnsupportedOperationException("This column has no categories");
    }

    @Override
    default int length(int row) {
        throw new UnsupportedOperationException("This column has no vectors");
    }

    @Override
    default void vector(int row, double[] into) {
        throw new UnsupportedOperationException("This column has no vectors");
    }

    @Override
    default void terms(int row, ObjDoubleConsumer<String> consumer) {
        throw new UnsupportedOperationException("This column has no terms");
    }
}
