package dev.weft.training.scoring;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.sparse.SparseRows;
import dev.weft.training.encoding.RowHashes;

/** Made-up examples, the same everywhere, whose inputs lie between -2 and 2, and which have no keys. */
record TrialRows() implements ForwardPass.Examples {
    @Override
    public void features(int firstColumn, Matrix into) {
        for (int row = 0; row < into.rows(); row++) {
            for (int col = 0; col < into.cols(); col++) {
                into.set(row, col, RowHashes.combine(row, firstColumn + col) * 0x1p-62f);
            }
        }
    }

    @Override
    public SparseRows keys(int input, int rows) {
        return new SparseRows(new int[rows + 1], new long[0], new float[0]);
    }
}
