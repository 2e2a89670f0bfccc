package dev.weft.training.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.ClusterNode;
import dev.weft.language.Operator;
import dev.weft.language.Shape;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import dev.weft.store.CopyPlacement;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.testkit.MemoryCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class VersionFilesTest {
    private static final Slot SLOT = new Slot("w", List.of(1));
    private static final int ROWS = 301;
    private static final int COLS = 2503;
    private static final BlockShape BLOCK = new BlockShape(128, 128);

    private final Matrix whole = Matrix.zeros(ROWS, COLS);
    private ClusterNode node;
    private Store store;
    private Lease lease;

    @BeforeEach
    void start(@TempDir Path directory) {
        node = new MemoryCluster().addNode();
        store = StoreNode.start(node, directory);
        lease = store.openLease("test").lease();
        for (int row = 0; row < ROWS; row++) {
            for (int col = 0; col < COLS; col++) {
                whole.set(row, col, row * COLS + col);
            }
        }
    }

    @AfterEach
    void stop() {
        store.close();
        node.close();
    }

    @Test
    void manifestsOfAnotherFormatAreRefused() {
        var versionManifest = store.writeManifest(
                lease,
                CopyPlacement.scratch(),
                new VersionManifest(9, List.of(), LossHistory.EMPTY, List.of()).toManifest());
        assertThatThrownBy(() -> VersionManifest.read(store, versionManifest.ref()))
                .hasMessageStartingWith("This version of the model has format 9, and this release reads");
    }

    @Test
    void anyRectangleReadsBackWhateverTheTiles() {
        List<StoredTile> tiles = Stream.of(
                        write(BLOCK, rect(0, 128, 0, COLS), rect(128, ROWS, 0, 256)),
                        write(BLOCK, rect(128, ROWS, 256, COLS)))
                .flatMap(part -> part.tiles().stream())
                .toList();
        var manifest = store.writeManifest(
                lease,
                CopyPlacement.scratch(),
                VersionManifest.of(tiles, LossHistory.EMPTY).toManifest());
        VersionManifest versionManifest = VersionManifest.read(store, manifest.ref());

        Random random = new Random(1);
        for (int trial = 0; trial < 20; trial++) {
            int top = random.nextInt(ROWS);
            int left = random.nextInt(COLS);
            Rect wanted = trial == 0
                    ? Rect.of(ROWS, COLS)
                    : rect(top, random.nextInt(top, ROWS) + 1, left, random.nextInt(left, COLS) + 1);
            Matrix read = Matrix.zeros(wanted.rows().length(), wanted.cols().length());
            Matrix expected = Matrix.zeros(read.rows(), read.cols());
            versionManifest.read(store, SLOT, wanted, read);
            whole.window(wanted).copyTo(expected);
            assertThat(read.data().mismatch(expected.data())).as("%s", wanted).isEqualTo(-1);
        }
    }

    @Test
    void theFingerprintFollowsTheValuesAndNotTheTiles() {
        long ofOne = write(BLOCK, Rect.of(ROWS, COLS)).fingerprint();
        BlockShape small = new BlockShape(50, 50);
        assertThat(write(small, rect(0, 100, 0, COLS)).fingerprint()
                        + write(small, rect(100, ROWS, 0, COLS)).fingerprint())
                .isEqualTo(ofOne);

        whole.set(300, 2502, Math.nextUp(whole.get(300, 2502)));
        assertThat(write(BLOCK, Rect.of(ROWS, COLS)).fingerprint()).isNotEqualTo(ofOne);
        whole.set(300, 2502, Float.NaN);
        assertThatThrownBy(() -> write(BLOCK, Rect.of(ROWS, COLS))).isInstanceOf(PartWriter.NotFiniteException.class);
    }

    @Test
    void tilesMustCoverTheStateExactly() {
        checkCoverage(rect(0, 128, 0, COLS), rect(128, ROWS, 0, COLS));
        assertThatThrownBy(() -> checkCoverage(rect(0, 128, 0, COLS))).hasMessageContaining("hole");
        assertThatThrownBy(() -> checkCoverage(rect(0, 128, 0, COLS), rect(0, 128, 0, COLS), rect(256, ROWS, 0, COLS)))
                .hasMessageContaining("overlap");
        assertThatThrownBy(() -> checkCoverage(rect(0, 100, 0, COLS), rect(100, ROWS, 0, COLS)))
                .hasMessageContaining("blocks");
        assertThatThrownBy(VersionFilesTest::checkCoverage).hasMessageContaining("the state is [w[1]]");
    }

    @Test
    void aLongHistoryStaysInFewFiles() {
        LossHistory history = LossHistory.EMPTY;
        List<IterationLoss> all = LongStream.rangeClosed(1, 6_000)
                .mapToObj(iteration -> new IterationLoss(iteration, iteration / 7f, 1))
                .toList();
        for (int from = 0; from < all.size(); from += 50) {
            history = history.append(all.subList(from, from + 50), store, lease, CopyPlacement.scratch());
        }
        List<IterationLoss> read = new ArrayList<>();
        history.segments().forEach(segment -> read.addAll(segment.read(store)));
        read.addAll(history.recent());
        assertThat(read).isEqualTo(all);
        assertThat(history.segments()).hasSizeBetween(1, 6);
    }

    private VersionPart write(BlockShape block, Rect... tiles) {
        try (var writer =
                new PartWriter(store.create(lease, CopyPlacement.scratch()), block, PartWriter.newStage(block))) {
            Stream.of(tiles).forEach(tile -> writer.add(SLOT, tile, whole.window(tile)));
            return writer.finish();
        }
    }

    private static void checkCoverage(Rect... tiles) {
        Operator state = new Operator.Read(new Shape(ROWS, COLS, false), SLOT);
        CoverageCheck.check(
                new Step(List.of(state), new LinkedHashMap<>(Map.of(SLOT, 0)), OptionalInt.empty()),
                Stream.of(tiles)
                        .map(tile -> new StoredTile(SLOT, tile, BLOCK, null, 0))
                        .toList());
    }

    private static Rect rect(int top, int bottom, int left, int right) {
        return new Rect(new Span(top, bottom), new Span(left, right));
    }
}
