package dev.weft.training.scoring;

import dev.weft.language.Slot;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import dev.weft.training.version.StoredTile;
import dev.weft.training.version.VersionManifest;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One version's state, for scoring. The tiles of a product are taken in ascending order of the inner index, each
 * continuing the sums of those before it, so the result has the bits of one undivided product.
 *
 * @param holders present if the weights are to stay where they are stored
 * @param small copies of the biases and their like, on the heap
 */
record VersionWeights(
        Store store,
        VersionManifest contents,
        PanelCache panels,
        Optional<RemoteProducts.OfVersion> holders,
        Map<Slot, Matrix> small,
        VersionVectors vectors) {
    /** A matrix that is smaller than this costs less to fetch once than to multiply by on its holder. */
    private static final long VISITED_BYTES_MIN = 1 << 20;

    private static final long KEPT_BYTES_MAX = 256 << 10;

    void read(Slot slot, Matrix into) {
        Rect whole = Rect.of(into.rows(), into.cols());
        if (whole.bytes() > KEPT_BYTES_MAX) {
            contents.read(store, slot, whole, into);
            return;
        }
        small.computeIfAbsent(slot, _ -> {
                    var heap = MemorySegment.ofArray(new float[(int) whole.elements()]);
                    Matrix copy = new Matrix(heap, into.rows(), into.cols(), into.cols());
                    contents.read(store, slot, whole, copy);
                    return copy;
                })
                .copyTo(into);
    }

    /** @param product all zeros */
    void multiply(
            Matrix left, Slot slot, boolean transposed, Summation summation, Matrix product, Workspace workspace) {
        List<StoredTile> tiles = contents.tilesOf(slot);
        long elements = tiles.stream().mapToLong(tile -> tile.rect().elements()).sum();
        if (elements != (long) left.cols() * product.cols()) {
            throw new IllegalStateException(
                    "This version's %s does not have the shape that the program gives it".formatted(slot));
        }
        List<RightOperand> factors = RightOperand.allOf(tiles, transposed, left.cols(), summation);
        if (holders.isPresent() && elements * Float.BYTES >= VISITED_BYTES_MIN) {
            holders.get().multiply(left, factors, product);
            return;
        }
        Span rows = Span.of(left.rows());
        for (RightOperand rightOperand : factors) {
            panels.multiply(
                    left.window(new Rect(rows, rightOperand.inner())),
                    rightOperand,
                    product.window(new Rect(rows, rightOperand.outer())),
                    workspace);
        }
    }
}
