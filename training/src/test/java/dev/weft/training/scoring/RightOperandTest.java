package dev.weft.training.scoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.ClusterNode;
import dev.weft.language.Slot;
import dev.weft.store.CopyPlacement;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import dev.weft.tensor.product.Products;
import dev.weft.testkit.MemoryCluster;
import dev.weft.training.version.BlockShape;
import dev.weft.training.version.LossHistory;
import dev.weft.training.version.PartWriter;
import dev.weft.training.version.StoredTile;
import dev.weft.training.version.VersionManifest;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RightOperandTest {
    private static final int SIDE = 1300;
    private static final Span ROWS = Span.of(9);

    /** The borders fall inside segments, differ from strip to strip, and enclose tiles in which no segment begins. */
    private static final List<Rect> TILES = List.of(
            rect(0, 100, 0, 700),
            rect(100, 130, 0, 700),
            rect(130, SIDE, 0, 700),
            rect(0, SIDE, 700, 750),
            rect(0, 1280, 750, SIDE),
            rect(1280, 1290, 750, SIDE),
            rect(1290, SIDE, 750, SIDE));

    /** Both precisions go through one cache, as they do for a model and its clone. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anyStoredTilesGiveTheBitsOfTheUndividedProduct(boolean transposed, @TempDir Path directory) {
        Matrix left = normal(ROWS.length());
        Matrix weights = normal(SIDE);
        try (ClusterNode node = new MemoryCluster().addNode();
                Store store = StoreNode.start(node, directory);
                var threads = new ScoringThreads(1)) {
            List<StoredTile> tiles = write(weights, store);
            var cache = new PanelCache(store, node.clock(), 1L << 30);
            var holders =
                    new RemoteProducts(node, store, cache, threads).of(VersionManifest.of(tiles, LossHistory.EMPTY));
            assertThat(store.holders(tiles.getFirst().file())).isNotEmpty();
            for (Summation summation : List.of(Summation.FLOAT32, Summation.inOrder(Quantization.SIGNED))) {
                Matrix expected = Matrix.zeros(ROWS.length(), SIDE);
                Products.multiply(left, false, weights, transposed, expected, false, summation, 0);

                Matrix sums = Matrix.zeros(ROWS.length(), SIDE);
                for (RightOperand part : RightOperand.allOf(tiles, transposed, SIDE, summation)) {
                    cache.multiply(
                            left.window(new Rect(ROWS, part.inner())), part, sums.window(new Rect(ROWS, part.outer())));
                }
                assertThat(sums.data().mismatch(expected.data()))
                        .as("the first byte that differs")
                        .isEqualTo(-1);

                sums.clear();
                holders.multiply(left, RightOperand.allOf(tiles, transposed, SIDE, summation), sums);
                assertThat(sums.data().mismatch(expected.data()))
                        .as("the first that differs on the tiles' holder")
                        .isEqualTo(-1);
            }
        }
    }

    private static List<StoredTile> write(Matrix weights, Store store) {
        var block = new BlockShape(10, 10);
        var file = store.create(store.openLease("test").lease(), CopyPlacement.scratch());
        try (var writer = new PartWriter(file, block, PartWriter.newStage(block))) {
            TILES.forEach(tile -> writer.add(new Slot("w", List.of()), tile, weights.window(tile)));
            return writer.finish().tiles();
        }
    }

    private static Matrix normal(int rows) {
        Random random = new Random(rows);
        Matrix matrix = Matrix.zeros(rows, SIDE);
        for (int row = 0; row < rows; row++) {
            for (int col = 0; col < SIDE; col++) {
                matrix.set(row, col, (float) random.nextGaussian());
            }
        }
        return matrix;
    }

    private static Rect rect(int top, int bottom, int left, int right) {
        return new Rect(new Span(top, bottom), new Span(left, right));
    }
}
