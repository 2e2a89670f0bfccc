package dev.weft.training.input.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.math.Stats;
import com.google.common.primitives.Ints;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.tensor.SplitMix;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.StoredRows;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.scan.LowestRows;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.source.FeedSpec;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Holds batches against a uniform draw. The encoding overstates the size of a row, so that a small table is cut into 256 segments
 * of about two batches each, as a table of several gigabytes would be.
 */
final class UniformBatchesTest {
    private static final int ROWS = 300_000;
    private static final int BATCH = 500;
    private static final int PASS = ROWS / BATCH;
    private static final int STATED_ROW_BYTES = 25_000;

    /** How many standard errors a statistic may be off. */
    private static final double TOLERANCE = 4.5;

    /** All are sorted, but for those that say otherwise. */
    enum Source {
        ALL_DIFFERENT(row -> row),
        ONE_ROW(_ -> 1),
        FEW_ROWS_IN_TURN(row -> row % 2400),
        PAIRS(row -> row / 2),
        TWO_TO_A_THOUSAND_COPIES(row -> row - row % (2 << row / (ROWS / 10))),
        ONE_ROW_IS_HALF(row -> row % 2 == 0 ? 0 : row),
        ONE_RARE_ROW_REPEATS(row -> row < 300 ? 0 : row),
        MIXED(row -> switch (row % 4) {
            case 0, 1 -> row < ROWS / 2 ? 0 : row;
            case 2 -> row - row % 4000;
            default -> row - row % 12;
        });

        @SuppressWarnings("ImmutableEnumChecker") // The functions are pure.
        final IntUnaryOperator values;

        Source(IntUnaryOperator values) {
            this.values = values;
        }

        int[] rows() {
            return IntStream.range(0, ROWS).map(values).toArray();
        }
    }

    @TempDir
    Path directory;

    private NumberTable table;
    private FeedCluster cluster;
    private FeedSpec spec;

    @ParameterizedTest
    @EnumSource
    void aPassIsAUniformPermutationHoweverLittleOfItARunSees(Source source) {
        start(source.values);
        int[] passes = cluster.read(spec, 1, PASS + 4, PASS + 4);
        assertUniformPermutation(Arrays.copyOf(passes, ROWS), source);
        // The scans that follow have other nodes, and the rows in another order.
        table.scanners.remove(cluster.nodes.getFirst().self().id());
        for (int first : List.of(333, PASS - 2)) {
            assertThat(cluster.read(spec, first, 6, 6))
                    .isEqualTo(Arrays.copyOfRange(passes, (first - 1) * BATCH, (first + 5) * BATCH));
        }
    }

    @Test
    void aLaterPassIsAnotherUniformPermutation() {
        start(Source.MIXED.values);
        int[] third = cluster.read(spec, 2 * PASS + 1, PASS, PASS);
        assertUniformPermutation(third, Source.MIXED);
        assertThat(sorted(cluster.read(spec, 1, 1, 1))).isNotEqualTo(sorted(Arrays.copyOf(third, BATCH)));
    }

    /** A row weighs what it is worth, and the mean is 200,000. So each of 14 heavy rows is 1,024 portions of 2^20. */
    @Test
    void theLighterPortionsOfHeavyRowsAreSpreadOverThePass() {
        int heavy = 1 << 30;
        start(row -> row < 14 ? heavy : row);
        table.width = 2;
        fit(Optional.empty(), Optional.of("x1"));
        int examples = ROWS + 14 * 1023;
        int[] fed = Arrays.copyOf(cluster.read(spec, 1, examples / BATCH + 1, 2 * PASS), examples);
        assertThat(Arrays.stream(fed).filter(value -> value == heavy)).hasSize(14 * 1024);
        assertThat(Arrays.stream(fed).distinct()).hasSize(ROWS - 13);
        assertSharesVaryByChance(Arrays.stream(fed).map(value -> value % heavy).toArray());
        assertThat(cluster.read(spec, 300, 2, 2)).isEqualTo(Arrays.copyOfRange(fed, 299 * BATCH, 301 * BATCH));
    }

    @Test
    void anIdThatRepeatsIsListedAsItWasFed() {
        start(Source.MIXED.values);
        table.width = 2;
        fit(Optional.of("x1"));
        List<Integer> listed = cluster.feeds.getFirst().ids(spec, 77).stream()
                .map(id -> Integer.valueOf(id.orElseThrow()))
                .toList();
        assertThat(Ints.toArray(listed)).isEqualTo(cluster.read(spec, 77, 1, 1));
    }

    /** Their bucket is too large to be sorted at once, too. */
    @Test
    void differentRowsThatShareAHashAreAllFedAndSpread() {
        start(Source.PAIRS.values);
        table.width = 16;
        table.hashOfValue = value -> value < ROWS / 4 ? 0 : value;
        fit(Optional.empty());
        int[] fed = cluster.read(spec, 1, PASS, PASS);
        assertUniformPermutation(fed, Source.PAIRS);
        assertThat(cluster.read(spec, 40, 1, 1)).isEqualTo(Arrays.copyOfRange(fed, 39 * BATCH, 40 * BATCH));
    }

    @Test
    void aSourceWithoutRepeatsIsScannedOnce() {
        start(Source.ALL_DIFFERENT.values);
        cluster.read(spec, 100, 6, 6);
        assertThat(table.scans).isEqualTo(1);
    }

    @Test
    void copiesThatTheDisksCannotHoldAtOnceAreGatheredInRounds() {
        start(Source.FEW_ROWS_IN_TURN.values);
        int[] inRounds = cluster.read(spec, 100, 40, 40);
        assertThat(table.scans).isEqualTo(3);
        assertSharesVaryByChance(inRounds);
    }

    @Test
    void aSourceThatChangesBetweenTwoScansIsRefused() {
        start(Source.PAIRS.values);
        table.afterEachScan = () -> table.rows = ROWS / 2;
        assertThatThrownBy(() -> cluster.read(spec, 100, 6, 6))
                .isInstanceOf(FeedException.class)
                .hasMessageContaining("cannot be repeated");
    }

    @Test
    void aNodeThatIsLostBetweenTwoScansCostsOnlyAnotherTry() {
        start(Source.PAIRS.values);
        int[] expected = cluster.read(spec, 100, 6, 6);
        table.scans = 0;
        table.afterEachScan = () -> {
            if (table.scans == 2) {
                cluster.nodes.getLast().close();
            }
        };
        assertThatThrownBy(() -> cluster.read(spec, 100, 6, 6)).isInstanceOf(ClusterException.class);
        table.scanners.remove(cluster.nodes.getLast().self().id());
        assertThat(cluster.read(spec, 100, 6, 6)).isEqualTo(expected);
    }

    @Test
    void aHoldoutAndItsSampleAreUniformToo() {
        Source source = Source.MIXED;
        start(source.values);
        Encoding encoding = spec.encoding().holdingOut(Optional.of(new Holdout(0.2, 7)));
        int count = 5000;
        int[] sample = heldOut(encoding, count);
        assertThat(sample).hasSize(count);
        Stats different = differentRows(shuffled(source), count);
        assertThat((double) Arrays.stream(sample).distinct().count())
                .isCloseTo(different.mean(), within(TOLERANCE * different.sampleStandardDeviation()));
        for (IntPredicate group : groups()) {
            double share = share(source.rows(), group);
            assertThat(share(sample, group))
                    .isCloseTo(share, within(TOLERANCE * Math.sqrt(share * (1 - share) / count)));
        }

        int[] held = heldOut(encoding, ROWS);
        int[] fed = Arrays.copyOf(
                cluster.read(new FeedSpec(spec.source(), encoding, 7, BATCH), 1, PASS, PASS), ROWS - held.length);
        assertThat(Arrays.equals(sorted(Ints.concat(fed, held)), sorted(source.rows())))
                .isTrue();
        assertSharesVaryByChance(fed);
    }

    /** Every value has two rows, and in the second case all values of a quarter of the table share one hash. */
    @ParameterizedTest
    @CsvSource({"0, 0", "32, 0", "0, 37500"})
    void everyCopyIsOnTheSideThatItsValuesAndItsNumberGiveIt(int together, int valuesOfOneHash) {
        start(Source.PAIRS.values);
        table.hashOfValue = value -> value < valuesOfOneHash ? 0 : value;
        Holdout split = new Holdout(0.4, 6).keepingTogether(together);
        Encoding encoding = spec.encoding().holdingOut(Optional.of(split));
        IntPredicate isHeldOut = row -> split.takes(RowHashes.ofCopy(
                RowHashes.combine(0, table.hashOfValue.applyAsInt(row / 2)), together > 0 ? 0 : row % 2));
        int[] held =
                IntStream.range(0, ROWS).filter(isHeldOut).map(row -> row / 2).toArray();
        int[] trained = IntStream.range(0, ROWS)
                .filter(isHeldOut.negate())
                .map(row -> row / 2)
                .toArray();

        assertThat(Arrays.equals(sorted(heldOut(encoding, ROWS)), held)).isTrue();
        var dividing = new FeedSpec(spec.source(), encoding, 7, BATCH);
        int[] fed = cluster.read(dividing, 1, PASS, PASS);
        assertThat(Arrays.equals(sorted(Arrays.copyOf(fed, trained.length)), trained))
                .isTrue();
        assertThat(cluster.read(dividing, 200, 2, 2)).isEqualTo(Arrays.copyOfRange(fed, 199 * BATCH, 201 * BATCH));
    }

    private int[] heldOut(Encoding encoding, int count) {
        Store store = cluster.stores.getFirst();
        IntStream.Builder values = IntStream.builder();
        try (OpenLease open = store.openLease("held-out rows")) {
            for (FileRef file : LowestRows.of(
                            cluster.feeds.getFirst().scans(),
                            spec.source(),
                            encoding,
                            SourceScan.Hold.of(encoding, count),
                            open.lease())
                    .files()) {
                StoredRows rows = StoredRows.read(table.columns(spec.source()), store.readAll(file));
                for (int row = 0; row < rows.page().size(); row++) {
                    assertThat(rows.copies()[row]).isEqualTo(1);
                    values.add((int) rows.page().column(0).number(row));
                }
            }
        }
        return values.build().toArray();
    }

    private static void assertUniformPermutation(int[] fed, Source source) {
        assertThat(Arrays.equals(sorted(fed), sorted(source.rows()))).isTrue();
        int[] uniform = shuffled(source);
        for (int window : List.of(BATCH, 10 * BATCH)) {
            Stats expected = differentRows(uniform, window);
            double error = expected.sampleStandardDeviation() * Math.sqrt(2.0 / expected.count());
            assertThat(differentRows(fed, window).mean())
                    .as("different rows in %d", window)
                    .isCloseTo(expected.mean(), within(TOLERANCE * error));
        }
        assertSharesVaryByChance(fed);
    }

    /** In a uniform permutation, the variance of a group's share among n rows is p(1 - p) / n. */
    private static void assertSharesVaryByChance(int[] fed) {
        for (IntPredicate group : groups()) {
            double share = share(fed, group);
            for (int window : List.of(BATCH, 4 * BATCH, 20 * BATCH)) {
                Stats shares = Stats.of(windows(fed, window).stream().mapToDouble(rows -> share(rows, group)));
                double expected = share * (1 - share) / window;
                // A rare group has heavier tails than the normal distribution.
                double kurtosis = share == 0 || share == 1 ? 0 : 1 / (window * share * (1 - share));
                double error = expected * Math.sqrt((2 + kurtosis) / (shares.count() - 1));
                assertThat(shares.sampleVariance())
                        .as("the variance of a share of %s among %d rows", share, window)
                        .isCloseTo(expected, within(TOLERANCE * error));
            }
        }
    }

    /** A label that follows from the row, a small group, the early rows of a sorted source, and one single row. */
    private static List<IntPredicate> groups() {
        return List.of(
                value -> SplitMix.mix(value) % 3 == 0,
                value -> SplitMix.mix(value + 1L) % 50 == 0,
                value -> value < ROWS / 3,
                value -> value == 0);
    }

    private static double share(int[] rows, IntPredicate group) {
        return (double) Arrays.stream(rows).filter(group).count() / rows.length;
    }

    private static Stats differentRows(int[] fed, int window) {
        return Stats.of(windows(fed, window).stream()
                .mapToLong(rows -> Arrays.stream(rows).distinct().count()));
    }

    private static List<int[]> windows(int[] fed, int window) {
        return IntStream.range(0, fed.length / window)
                .mapToObj(index -> Arrays.copyOfRange(fed, index * window, (index + 1) * window))
                .toList();
    }

    private static int[] shuffled(Source source) {
        int[] rows = source.rows();
        Collections.shuffle(Ints.asList(rows), new Random(1));
        return rows;
    }

    private static int[] sorted(int[] values) {
        return Arrays.stream(values).sorted().toArray();
    }

    private void start(IntUnaryOperator values) {
        table = new NumberTable(ROWS, values);
        cluster = new FeedCluster(directory, table);
        fit(Optional.empty());
    }

    private void fit(Optional<String> id) {
        fit(id, Optional.empty());
    }

    private void fit(Optional<String> id, Optional<String> weight) {
        FeedSpec fitted = cluster.fit(id, weight, BATCH);
        ObjectNode encoding = Json.MAPPER.valueToTree(fitted.encoding());
        encoding.put("exampleBytes", STATED_ROW_BYTES);
        spec = new FeedSpec(fitted.source(), Json.read(Json.write(encoding), Encoding.class), fitted.seed(), BATCH);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }
}
