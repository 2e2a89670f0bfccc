package dev.weft.training.encoding;

import java.util.function.ObjDoubleConsumer;

/** Arrays of numbers as vectors. An empty one counts as NULL, as it does in a series. */
public record VectorCells(Cells original) implements Cells {
    @Override
    public boolean isNull(int row) {
        return original.isNull(row) || original.length(row) == 0;
    }

    @Override
    public int length(int row) {
        return original.length(row);
    }

    @Override
    public void vector(int row, double[] into) {
        original.vector(row, into);
    }

    @Override
    public long heapBytes(int row) {
        return original.heapBytes(row);
    }

    @Override
    public long hash(int row) {
        return original.hash(row);
    }

    @Override
    public double number(int row) {
        throw new UnsupportedOperationException("A vector is no number");
    }

    @Override
    public String text(int row) {
        throw new UnsupportedOperationException("A vector is no text");
    }

    @Override
    public void terms(int row, ObjDoubleConsumer<String> consumer) {
        throw new UnsupportedOperationException("A vector has no terms");
    }
}
