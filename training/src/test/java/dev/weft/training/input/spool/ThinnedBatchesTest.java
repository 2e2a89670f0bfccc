package dev.weft.training.input.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weft.cluster.base.Json;
import dev.weft.language.Operator.BatchPart;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.input.BatchReader;
import dev.weft.training.input.Feed;
import dev.weft.training.source.ClassChances;
import dev.weft.training.source.Drawings;
import dev.weft.training.source.DrawnRows;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.source.Thinning;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One row in twenty is of class 1, and another of class 2. The encoding overstates the size of a row, so that each stratum has many segments. */
final class ThinnedBatchesTest {
    private static final int ROWS = 120_000;
    private static final int BATCH = 500;

    /** The 12,000 rare rows fill half of each of these batches twice over. */
    private static final int THINNED = 96;

    @TempDir
    Path directory;

    private NumberTable table;
    private FeedCluster cluster;
    private FeedSpec spec;

    @BeforeEach
    void start() {
        table = new NumberTable(ROWS, row -> row);
        table.label = Optional.of(ThinnedBatchesTest::classOf);
        cluster = new FeedCluster(directory, table);
        FeedSpec fitted = cluster.fit(Optional.empty(), BATCH);
        ObjectNode encoding = Json.MAPPER.valueToTree(fitted.encoding());
        encoding.put("exampleBytes", 50_000);
        spec = new FeedSpec(fitted.source(), Json.read(Json.write(encoding), Encoding.class), fitted.seed(), BATCH);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    private static int classOf(int value) {
        return value % 20 < 3 ? value % 20 : 0;
    }

    private FeedSpec from(ClassChances chances, int version, Optional<DrawnRows> drawn) {
        return FeedCluster.thinning(spec, new Thinning(chances, (long) version * BATCH, drawn));
    }

    private static long rareIn(int[] fed, int iteration) {
        return Arrays.stream(fed, (iteration - 1) * BATCH, iteration * BATCH)
                .filter(value -> classOf(value) > 0)
                .count();
    }

    @Test
    void rareRowsAreHalfOfEachBatchUntilEachHasComeTwice() {
        int[] fed = cluster.read(from(ClassChances.AUTO, 0, Optional.empty()), 1, 2 * THINNED, 2 * THINNED);

        for (int iteration = 1; iteration <= 2 * THINNED; iteration++) {
            assertThat(rareIn(fed, iteration)).isCloseTo(iteration <= THINNED ? 250 : 50, within(1L));
        }
        Map<Integer, Long> times = Arrays.stream(fed, 0, THINNED * BATCH)
                .boxed()
                .collect(Collectors.groupingBy(value -> value, Collectors.counting()));
        assertThat(times)
                .hasSize(12_000 + 24_000)
                .allSatisfy((value, count) -> assertThat(count).isEqualTo(classOf(value) > 0 ? 2 : 1));
    }

    @Test
    void aJobGoesOnFromWhatItsVersionHasDrawnAsIfTheLastHadNotEnded() {
        FeedSpec first = from(ClassChances.AUTO, 0, Optional.empty());
        int[] whole = cluster.read(first, 1, THINNED + 10, 7);
        for (int version : List.of(31, THINNED - 2, THINNED + 3)) {
            Optional<DrawnRows> drawn;
            try (Feed feed = cluster.feeds.getLast().open(first, Drawings.NONE)) {
                feed.spool(version, version);
                drawn = feed.drawnBefore((long) version * BATCH);
            }
            assertThat(cluster.read(from(ClassChances.AUTO, version, drawn), version + 1, 5, 5))
                    .isEqualTo(Arrays.copyOfRange(whole, version * BATCH, (version + 5) * BATCH));
        }
    }

    @Test
    void aTableThatHasGrownIsThinnedOnlyForItsNewRareRows() {
        table.rows = ROWS + 10_000;
        var drawn = new DrawnRows(new TreeMap<>(Map.of(0, 24_000L)), 24_000);
        int[] fed = cluster.read(from(ClassChances.AUTO, THINNED, Optional.of(drawn)), THINNED + 1, 10, 10);
        assertThat(IntStream.rangeClosed(1, 10).filter(iteration -> rareIn(fed, iteration) > 240))
                .hasSize(8);
    }

    /** The rare classes 1 and 2 have come twice, though they were counted beside another majority, or with equal chances. */
    @Test
    void countsHoldWhicheverClassWasThinnedBefore() {
        var ofAnotherMajority = new DrawnRows(new TreeMap<>(Map.of(1, 12_000L)), 2L * (ROWS - 6_000));
        var partlyUniform = new DrawnRows(new TreeMap<>(Map.of(0, 12_000L)), 12_000).andUniformly(ROWS);
        var besideFewOthers = new DrawnRows(new TreeMap<>(Map.of(1, 100L)), 30_000);
        assertThat(Stream.of(ofAnotherMajority, partlyUniform, besideFewOthers)
                        .map(drawn ->
                                rareIn(cluster.read(from(ClassChances.AUTO, 9, Optional.of(drawn)), 10, 2, 2), 2)))
                .satisfiesExactly(
                        rare -> assertThat(rare).isCloseTo(50, within(1L)),
                        rare -> assertThat(rare).isCloseTo(50, within(1L)),
                        rare -> assertThat(rare).isCloseTo(250, within(1L)));
    }

    @Test
    void aClassThatHasLostItsMajorityIsNoLongerThinned() {
        table.label = Optional.of(value -> value % 3);
        assertThat(cluster.read(from(ClassChances.AUTO, 0, Optional.empty()), 5, 2, 2))
                .isEqualTo(cluster.read(spec, 5, 2, 2));
    }

    /** A rare row is dealt as two portions here, and the sample gives it its whole weight. */
    @Test
    void theSampleOfRecentRowsHasTheClassesInTheSharesOfTheirRows() {
        ObjectNode encoding = Json.MAPPER.valueToTree(spec.encoding());
        encoding.withObjectProperty("target")
                .putArray("weights")
                .add(0.01)
                .add(1.0)
                .add(1.0);
        var weighted = new FeedSpec(
                spec.source(),
                Json.read(Json.write(encoding), Encoding.class),
                spec.seed(),
                BATCH,
                Optional.empty(),
                Optional.empty(),
                true,
                new Thinning(new ClassChances(false, new TreeMap<>(Map.of("0", 0.5))), 0, Optional.empty()),
                Optional.empty());
        Store store = cluster.stores.getFirst();
        Feed feed = cluster.feeds.getFirst().open(weighted, Drawings.NONE);
        int[] ofClasses = new int[3];
        try (var rows = new RecentRows(store, new LoadedSegments(store, directory), feed, weighted, 0, 10)) {
            rows.visit(1000, part -> IntStream.range(0, part.size).forEach(row -> ofClasses[(int) part.label(row)]++));
        }
        assertThat(ofClasses[0]).isEqualTo(900);
        assertThat(ofClasses[1] + ofClasses[2]).isEqualTo(100);
    }

    /** Of every 20 rows, 18, 1 and 1 times these chances make 1.8, 0.2 and 1, of 3. */
    @Test
    void theLogarithmsOfTheChancesLeadBackToTheSourcesShares() {
        var chances = new ClassChances(false, new TreeMap<>(Map.of("0", 0.1, "1", 0.2)));
        try (Feed feed = cluster.feeds.getFirst().open(from(chances, 0, Optional.empty()), Drawings.NONE);
                BatchReader reader = cluster.feeds.get(1).reader()) {
            reader.add(feed.spool(1, 100));
            int[] fed = FeedCluster.batch(reader, 1, BATCH);
            Matrix logs = Matrix.zeros(BATCH, 3);
            reader.read(1, BatchPart.LOG_CHANCES, Rect.of(BATCH, 3), logs);
            for (int label = 0; label < 3; label++) {
                int wanted = label;
                long count = Arrays.stream(fed)
                        .filter(value -> classOf(value) == wanted)
                        .count();
                assertThat((double) count).isCloseTo(BATCH * new double[] {1.8, 0.2, 1}[label] / 3, within(2.0));
                assertThat(count / Math.exp(logs.get(7, label)) / BATCH)
                        .isCloseTo(label == 0 ? 0.9 : 0.05, within(0.005));
            }
            reader.read(100, BatchPart.LOG_CHANCES, Rect.of(BATCH, 3), logs);
            assertThat(logs.get(7, 2)).isZero();
        }
    }
}
