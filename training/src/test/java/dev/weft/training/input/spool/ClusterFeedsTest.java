package dev.weft.training.input.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.ClusterException;
import dev.weft.executor.ScratchException;
import dev.weft.knownbugs.KnownBug;
import dev.weft.store.OpenLease;
import dev.weft.training.input.BatchReader;
import dev.weft.training.input.Feed;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.scan.LowestRows;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.source.Drawings;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.source.FrozenQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Real scanners, stores and readers, over a source that needs no SQL. */
final class ClusterFeedsTest {
    /** Just too many narrow rows for a single segment. */
    private static final int LARGE = 2_200_000;

    private static final int BATCH = 4000;
    private static final int PASS = LARGE / BATCH;

    @TempDir
    Path directory;

    private FeedCluster cluster;
    private NumberTable table;
    private FeedSpec spec;

    @Test
    void everyPassHasEveryRowOnceInANewOrder() {
        start(LARGE, row -> row);
        int[] values = read(1, 2 * PASS, 2 * PASS);
        int[] first = Arrays.copyOfRange(values, 0, LARGE);
        int[] second = Arrays.copyOfRange(values, LARGE, 2 * LARGE);
        assertThat(Arrays.equals(sorted(first), IntStream.range(0, LARGE).toArray()))
                .isTrue();
        assertThat(Arrays.equals(sorted(second), sorted(first))).isTrue();
        assertThat(IntStream.range(0, LARGE)
                        .filter(row -> first[row] == second[row])
                        .count())
                .isLessThan(20);
        // The source is sorted, so a batch's mean shows any bias. Its standard deviation is 0.46% of the range.
        for (int batch = 0; batch < PASS; batch++) {
            double mean = Arrays.stream(first, batch * BATCH, (batch + 1) * BATCH)
                    .average()
                    .orElseThrow();
            assertThat(mean / LARGE).isBetween(0.475, 0.525);
        }
    }

    @Test
    void aRunOfManyPassesScansOnce() {
        start(LARGE, row -> row);
        int[] values = read(2 * PASS - 10, 3 * PASS, 3 * PASS);
        assertThat(table.scans).isEqualTo(1);
        int[] fromAWindow = read(3 * PASS - 1, 4, 4);
        assertThat(fromAWindow).isEqualTo(Arrays.copyOfRange(values, (PASS + 9) * BATCH, (PASS + 13) * BATCH));
    }

    @Test
    void aBatchDoesNotDependOnHowTheRunIsCut() {
        start(LARGE, row -> row);
        int first = PASS - 60;
        int[] atOnce = read(first, 120, 120);
        assertThat(table.scans).isEqualTo(1);
        assertThat(Arrays.equals(read(first, 120, 1), atOnce)).isTrue();
        assertThat(read(PASS + 1, 1, 1)).isEqualTo(Arrays.copyOfRange(atOnce, 61 * BATCH, 62 * BATCH));
    }

    @Test
    void repeatedRowsNeitherClumpNorGetLost() {
        // Half the table is one row, a quarter is rows of 1,000 copies, and the rest come in pairs.
        IntUnaryOperator values = row -> row % 2 == 0 ? 0 : row % 4 == 1 ? 1 + row / 4000 : 1000 + row / 8;
        start(LARGE, values);
        int[] pass = read(1, PASS, PASS);
        assertThat(Arrays.equals(
                        sorted(pass),
                        sorted(IntStream.range(0, LARGE).map(values).toArray())))
                .isTrue();
        for (int batch = 0; batch < PASS; batch++) {
            int[] rows = Arrays.copyOfRange(pass, batch * BATCH, (batch + 1) * BATCH);
            assertThat(Arrays.stream(rows).filter(value -> value == 0).count()).isBetween(1700L, 2300L);
            assertThat(Arrays.stream(rows)
                            .filter(value -> value > 0 && value < 1000)
                            .distinct()
                            .count())
                    .isGreaterThan(150);
        }
        assertThat(read(300, 1, 1)).isEqualTo(Arrays.copyOfRange(pass, 299 * BATCH, 300 * BATCH));
    }

    @Test
    void aSourceThatHasGrownSinceTheFitGivesTheSameBatches() {
        start(10, row -> row);
        table.rows = LARGE;
        int[] afterGrowth = read(700, 2, 2);
        fit();
        assertThat(read(700, 2, 2)).isEqualTo(afterGrowth);
    }

    @Test
    void growthThatTheTablesShowCostsNoSecondScan() {
        start(10, row -> row);
        table.rows = LARGE;
        table.storedRows = LARGE;
        read(700, 2, 2);
        assertThat(table.scans).isEqualTo(1);
    }

    @Test
    void aSourceThatWasSlowToFitIsExpectedToBeSlowToSample() {
        start(100_000, row -> row);
        assertThat(secondsOfAFullScan(0, 8)).isLessThan(1);
        assertThat(secondsOfAFullScan(800, 8)).isBetween(100.0, 101.0);
        assertThat(secondsOfAFullScan(800, 16)).isBetween(50.0, 51.0);
        table.storedRows = 300_000;
        assertThat(secondsOfAFullScan(800, 8)).isBetween(300.0, 301.0);
    }

    private double secondsOfAFullScan(double fittingCoreSeconds, int cores) {
        return cluster.feeds
                .getFirst()
                .forecast(spec, fittingCoreSeconds, 2, cores)
                .apply(LARGE)
                .firstSeconds();
    }

    @Test
    void aTinySourceFillsEveryBatchFromOneScan() {
        start(7, row -> row);
        int[] values = read(1, 7, 1);
        for (int start = 0; start < values.length; start += 7) {
            assertThat(sorted(Arrays.copyOfRange(values, start, start + 7))).containsExactly(0, 1, 2, 3, 4, 5, 6);
        }
        assertThat(table.scans).isEqualTo(1);
    }

    @Test
    void aSourceThatHasBeenEmptiedIsAnError() {
        start(7, row -> row);
        table.rows = 0;
        assertThatThrownBy(() -> read(1, 1, 1))
                .isInstanceOf(FeedException.class)
                .hasMessageContaining("empty");
    }

    @Test
    void theBatchesOfAnOlderReleaseAreNotListed() {
        start(7, row -> row);
        var older = new FrozenQuery(
                spec.source().query(), "", List.of(), List.of(), 0, 0, Optional.empty(), Set.of(), Optional.empty());
        assertThatThrownBy(
                        () -> cluster.feeds.getFirst().ids(new FeedSpec(older, spec.encoding(), spec.seed(), BATCH), 1))
                .isInstanceOf(FeedException.class)
                .hasMessageContaining("An older release");
    }

    @Test
    void aSpoolOutlivesOneOfItsNodes() {
        start(LARGE, row -> row);
        int[] expected = read(1, 1, 1);
        try (Feed feed = cluster.feeds.getFirst().open(spec, Drawings.NONE);
                BatchReader reader = cluster.feeds.get(1).reader()) {
            reader.add(feed.spool(1, 1));
            cluster.nodes.getLast().close();
            assertThat(batch(reader, 1)).isEqualTo(expected);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void sampledRowsThatComeBackDamagedFromTheirMappedFileAreNotFed() throws IOException {
        int rows = 55 * BATCH;
        start(rows, row -> row);
        table.width = 64;
        fit();
        try (Feed feed = cluster.feeds.getFirst().open(spec, Drawings.NONE);
                BatchReader reader = cluster.feeds.get(1).reader()) {
            reader.add(feed.spool(1, rows / BATCH));
            batch(reader, 1);
            ScratchDamage.inMappedFile(directory, 100);
            assertThatThrownBy(
                            () -> IntStream.rangeClosed(1, rows / BATCH).forEach(iteration -> batch(reader, iteration)))
                    .isInstanceOf(ScratchException.class);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void sampledRowsThatComeBackDamagedDuringTheScanAreNotSpooled() {
        start(50 * BATCH, row -> row);
        table.afterEachScan = () -> ScratchDamage.inOpenFiles(directory, "piece-", 10);
        assertThatThrownBy(() -> read(1, 50, 50))
                .isInstanceOf(ClusterException.class)
                .hasMessageContaining("came back damaged");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void heldOutRowsThatComeBackDamagedDuringTheScanAreNotStored() {
        start(4 * BATCH, row -> row);
        table.afterEachScan = () -> ScratchDamage.inOpenFiles(directory, "holdout-", 2);
        var hold = SourceScan.Hold.of(spec.encoding(), 4 * BATCH);
        try (OpenLease open = cluster.stores.getFirst().openLease("held-out rows")) {
            assertThatThrownBy(() -> LowestRows.of(
                            cluster.feeds.getFirst().scans(), spec.source(), spec.encoding(), hold, open.lease()))
                    .isInstanceOf(ClusterException.class)
                    .hasMessageContaining("came back damaged");
        }
    }

    @Test
    void aFitOutlastsFiveFaultsButNotAFailureThatNoneExplains() {
        start(1000, row -> row);
        var faults = new AtomicInteger(5);
        table.afterEachScan = () -> {
            if (faults.getAndDecrement() > 0) {
                cluster.nodes.add(cluster.cluster.addNode());
                throw new ClusterException("A node has restarted");
            }
        };
        fit();
        assertThat(spec.encoding().rows()).isEqualTo(1000);

        table.afterEachScan = () -> {
            throw new ClusterException("The disks are full");
        };
        assertThatThrownBy(this::fit).hasMessageContaining("full");
        assertThat(table.scans).isEqualTo(3);
    }

    @Test
    @KnownBug(value = "each-fault-begins-a-fit-again", failsWith = "A node has restarted")
    void aFitGetsOnBetweenFaultsThatAreCloserThanItsScanIsLong() {
        start(100_000, row -> row);
        table.rowsRead = 0;
        table.afterEachScan = () -> {
            if (table.rowsRead > 0.75 * table.rows) {
                table.rowsRead = 0;
                cluster.nodes.add(cluster.cluster.addNode());
                throw new ClusterException("A node has restarted");
            }
        };
        fit();
        assertThat(spec.encoding().rows()).isEqualTo(table.rows);
    }

    private void start(int rows, IntUnaryOperator values) {
        table = new NumberTable(rows, values);
        cluster = new FeedCluster(directory, table);
        fit();
    }

    private void fit() {
        spec = cluster.fit(Optional.empty(), BATCH);
    }

    private int[] read(int first, int iterations, int atATime) {
        return cluster.read(spec, first, iterations, atATime);
    }

    private static int[] batch(BatchReader reader, int iteration) {
        return FeedCluster.batch(reader, iteration, BATCH);
    }

    private static int[] sorted(int[] values) {
        return Arrays.stream(values).sorted().toArray();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }
}
