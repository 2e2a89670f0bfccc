package dev.weft.tensor.sparse;

import dev.weft.tensor.Rect;

/** A rectangle of a sparse matrix whose keys are the numbers of its columns. */
public record SparseWindow(SparseRows matrix, Rect rect) {}
