package dev.weft.training.scoring;

import dev.weft.tensor.Span;
import dev.weft.training.version.StoredTile;

/** A tile, or its transpose, on the right of a product. */
record RightOperand(StoredTile tile, boolean transposed) {
    /** The part of the index that the product sums over. */
    Span inner() {
        return transposed ? tile.rect().cols() : tile.rect().rows();
    }

    /** The columns of the product that it adds to. */
    Span outer() {
        return transposed ? tile.rect().rows() : tile.rect().cols();
    }
}
