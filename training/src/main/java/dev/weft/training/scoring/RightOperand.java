package dev.weft.training.scoring;

import dev.weft.tensor.Quantization;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import dev.weft.training.version.StoredTile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A tile's part of a stored matrix, or of its transpose, on the right of a product.
 *
 * <p>The terms of a segment share a scale, and a version's tiles may end anywhere. So a tile takes the whole of each segment that begins
 * in it, and reads the rest of the last one from its neighbours.
 *
 * @param inner the part of the index that the product sums over
 * @param left how the other operand is rounded, if the product is one of integers
 */
record RightOperand(StoredTile tile, List<StoredTile> neighbours, Span inner, boolean transposed, Quantization left) {
    /** Cuts a matrix into parts, in ascending order of the inner index. */
    static List<RightOperand> allOf(List<StoredTile> tiles, boolean transposed, int terms, Summation summation) {
        List<RightOperand> parts = new ArrayList<>();
        for (StoredTile tile : tiles) {
            Rect own = transposed ? tile.rect().transpose() : tile.rect();
            Span inner = new Span(
                    nextBorder(own.rows().from(), terms, summation),
                    nextBorder(own.rows().to(), terms, summation));
            if (inner.length() == 0) {
                continue;
            }
            Rect beyond = new Rect(new Span(own.rows().to(), inner.to()), own.cols());
            List<StoredTile> neighbours = beyond.elements() == 0
                    ? List.of()
                    : tiles.stream()
                            .filter(other -> other.rect().overlaps(transposed ? beyond.transpose() : beyond))
                            .toList();
            parts.add(new RightOperand(tile, neighbours, inner, transposed, summation.left()));
        }
        parts.sort(Comparator.comparingInt(part -> part.inner().from()));
        return parts;
    }

    private static int nextBorder(int term, int terms, Summation summation) {
        long segment = summation.termAlignment();
        return (int) Math.min(terms, Math.ceilDiv(term, segment) * segment);
    }

    /** The columns of the product that it adds to. */
    Span outer() {
        return transposed ? tile.rect().rows() : tile.rect().cols();
    }

    Summation summation() {
        return left == Quantization.NONE ? Summation.FLOAT32 : Summation.inOrder(left);
    }

    /** The tiles that hold a rectangle of this part, which is given as it is stored. */
    List<StoredTile> tilesOf(Rect rect) {
        return Stream.concat(Stream.of(tile), neighbours.stream())
                .filter(one -> one.rect().overlaps(rect))
                .toList();
    }
}
