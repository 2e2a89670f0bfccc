package dev.weft.language.unroll;

import dev.weft.language.Shape;

/**
 * A matrix: an operator's result, or its transpose. Transposing is put off in the hope that a product absorbs it.
 *
 * @param stored the operator's own shape
 */
record MatrixValue(int operator, Shape stored, boolean transposed) {
    /** The length of an axis, and whether it runs over the examples of a batch. */
    record Extent(int length, boolean batched) {
        static final Extent SINGLE = new Extent(1, false);
    }

    MatrixValue flipped() {
        return new MatrixValue(operator, stored, !transposed);
    }

    Extent rows() {
        return transposed ? new Extent(stored.cols(), false) : new Extent(stored.rows(), stored.batched());
    }

    Extent cols() {
        return flipped().rows();
    }

    /** Its shape in a slot, where rows no longer belong to the examples of the batch at hand. */
    Shape kept() {
        return new Shape(rows().length(), cols().length(), false);
    }

    @Override
    public String toString() {
        return rows().length() + " x " + cols().length();
    }
}
