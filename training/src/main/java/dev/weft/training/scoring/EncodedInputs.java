package dev.weft.training.scoring;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.sparse.SparseRows;

/** Some encoded rows to score. A pass may have more rows than these, and the others stay empty. */
public interface EncodedInputs {
    /** Fills a matrix of zeros with the dense inputs from some column on. */
    void features(int firstColumn, Matrix into);

    SparseRows keys(int input, int rows);
}
