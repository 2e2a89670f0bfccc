package dev.weft.training.input.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.StoredRows;
import dev.weft.training.input.BatchReader;
import dev.weft.training.input.Feed;
import dev.weft.training.input.scan.LowestRows;
import dev.weft.training.input.scan.ScanRunner;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.job.control.ActivityWatch;
import dev.weft.training.job.control.JobStatus;
import dev.weft.training.source.ClassChances;
import dev.weft.training.source.Drawings;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.source.HeldOutSample;
import dev.weft.training.source.StatementDrawings;
import dev.weft.training.source.Thinning;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scans that fail again and again, and that another gateway takes over each time. */
final class KeptScansTest implements Drawings {
    private static final int ROWS = 2_200_000;
    private static final int BATCH = 4000;
    private static final String KEY = "kept";

    private record Kept(Map<String, FileRef> files) {}

    @TempDir
    Path directory;

    private FeedCluster cluster;
    private NumberTable table;
    private FeedSpec spec;
    private int queries;
    private int tries;
    private long rowsLost;

    @Test
    void aFaultCostsOnlyItsPieceAndAFinishedSpoolIsNotDrawnAgain() {
        start(row -> row);
        int[] quiet = cluster.read(spec, 300, 1, 1);
        failEveryThirdQuery();

        assertThat(persistently(this::batch)).isEqualTo(quiet);
        assertThat(tries).isGreaterThan(2);
        assertThat(table.rowsRead - rowsLost).isEqualTo(ROWS);
        assertThat(all()).as("the spool has replaced its pieces").hasSize(1);

        table.rowsRead = 0;
        try (Feed feed = cluster.feeds.getLast().open(spec, this)) {
            assertThat(feed.spool(300, 300).covers(300)).isTrue();
            assertThat(feed.counts().orElseThrow().rows()).isEqualTo(ROWS);
            assertThat(table.rowsRead).isZero();
            feed.releaseBefore(ROWS);
        }
        assertThat(all()).isEmpty();
    }

    @Test
    void theRowsOnWhichAResultIsJudgedCostNoScanAndAreTheSameIfTheyAreDrawnAgain() {
        start(row -> row);
        int[] last = cluster.read(spec, 300, 1, 1);
        try (Feed feed = gateway().open(spec, this)) {
            feed.spool(280, 300);
            feed.releaseBefore(301);
        }

        table.rowsRead = 0;
        List<Integer> kept = recentRows(this);
        assertThat(table.rowsRead).isZero();
        assertThat(new HashSet<>(kept)).hasSameSizeAs(kept).contains(last[0], last[BATCH - 1]);
        assertThat(kept.equals(recentRows(Drawings.NONE))).isTrue();
    }

    private List<Integer> recentRows(Drawings drawings) {
        Store store = cluster.stores.getFirst();
        List<Integer> values = new ArrayList<>();
        try (var rows = new RecentRows(
                store, new LoadedSegments(store, directory), gateway().open(spec, drawings), spec, 279, 300)) {
            rows.visit(
                    Integer.MAX_VALUE,
                    part -> IntStream.range(0, part.size)
                            .forEach(row -> part.nonZeros(row, (_, value) -> values.add((int) value))));
        }
        return values;
    }

    @Test
    void aStatementCountsRowsThroughFaultsButGivesUpIfItGetsNowhere() {
        start(row -> row);
        failEveryThirdQuery();
        try (var drawn = new StatementDrawings(1e9)) {
            assertThat(gateway().countRows(spec, drawn)).isEqualTo(ROWS);
        }
        assertThat(queries / 3).as("faults").isPositive();
        assertThat(table.rowsRead - rowsLost).isEqualTo(ROWS);

        table.afterEachScan = () -> {
            throw new ClusterException("A node was lost");
        };
        try (var drawn = new StatementDrawings(1e9)) {
            assertThatThrownBy(() -> gateway().countRows(spec, drawn)).hasMessage("A node was lost");
        }
    }

    @Test
    void aFitToASampleReadsEachShareOfItsStageOnce() {
        start(row -> row);
        table.width = 2;
        table.stageShares = 32;
        Encoding quiet = cluster.fit(Optional.of("x"), BATCH).encoding();
        failEveryThirdQuery();

        assertThat(cluster.fit(Optional.of("x"), BATCH).encoding()).isEqualTo(quiet);
        assertThat(quiet.isDrawnById()).isTrue();
        assertThat(queries / 3).as("faults").isPositive();
        assertThat(table.rowsRead - rowsLost).isEqualTo(ROWS + 32);
    }

    @Test
    void copiesInDifferentPiecesAreDealtAsInOneScan() {
        start(row -> row % 2 == 0 ? 0 : row % 300_001);
        int[] quiet = cluster.read(spec, 300, 1, 1);
        long rowsOfQuietRun = table.rowsRead;
        failEveryThirdQuery();

        assertThat(persistently(this::batch)).isEqualTo(quiet);
        assertThat(table.rowsRead - rowsLost).isEqualTo(rowsOfQuietRun).isGreaterThan(ROWS);
    }

    @Test
    void heldOutRowsAreThoseOfOneScan() {
        start(row -> row % 1_000_000);
        Encoding split = spec.encoding().holdingOut(Optional.of(new Holdout(0.2, 7)));

        failEveryThirdQuery();

        List<Double> disturbed =
                persistently(() -> heldOut(split, gateway().scans().keepingIn(this, "held/")));
        assertThat(table.rowsRead - rowsLost)
                .as("one scan for the rows, and one for the copies that it passed over")
                .isEqualTo(2L * ROWS);
        table.afterEachScan = () -> {};
        assertThat(disturbed).hasSize(500).isEqualTo(heldOut(split, gateway().scans()));
    }

    @Test
    void oneScanGivesTheBatchesOfEachClassTheCountsAndTheHeldOutRows() {
        start(row -> row);
        table.label = Optional.of(value -> value % 4 == 0 ? 1 : 0);
        spec = cluster.fit(Optional.empty(), BATCH);
        Encoding split = spec.encoding().holdingOut(Optional.of(new Holdout(0.2, 7)));
        var sample = Optional.of(new HeldOutSample(spec.source().query(), 500));
        spec = new FeedSpec(
                spec.source(),
                split,
                7,
                BATCH,
                Optional.empty(),
                sample,
                false,
                new Thinning(ClassChances.AUTO, 0, Optional.empty()),
                Optional.empty());
        int[] quiet = cluster.read(spec, 300, 1, 1);
        List<Double> alone = heldOut(split, gateway().scans());
        failEveryThirdQuery();

        assertThat(persistently(this::batch)).isEqualTo(quiet);
        Store store = cluster.stores.getFirst();
        try (OpenLease open = store.openLease("held-out rows")) {
            assertThat(valuesOf(KeptHeldOut.of(store, this, spec).take(gateway().scans(), _ -> true, open.lease())))
                    .isEqualTo(alone);
        }
        assertThat(table.rowsRead - rowsLost).isEqualTo(ROWS);
    }

    @Test
    void aPieceThatIsLostIsReadAgainByItself() {
        start(row -> row);
        int[] quiet = cluster.read(spec, 300, 1, 1);
        failEveryThirdQuery();
        assertThatThrownBy(this::batch).isInstanceOf(ClusterException.class);
        Store store = cluster.stores.getFirst();
        FileRef firstPiece = store.readManifest(under("").getFirst()).children().get(1);
        store.discard(store.readManifest(firstPiece).children().getFirst());

        assertThat(persistently(this::batch)).isEqualTo(quiet);
        assertThat(table.rowsRead - rowsLost - ROWS).isBetween(1L, ROWS / 30L);
    }

    @Test
    void aScanThatKeepsStartingOverIsStalledUntilItKeepsSomething() {
        start(row -> row);
        var watch = new ActivityWatch(Clock.SYSTEM);
        JobStatus sampling = JobStatus.busy("sampling the source");
        table.afterEachScan = () -> {
            throw new ClusterException("A node was lost");
        };
        for (int failures = 0; failures < 3; failures++) {
            assertThat(watch.amend(sampling).stalledBecause()).isEmpty();
            assertThatThrownBy(() -> watch.during(this::batch)).isInstanceOf(ClusterException.class);
        }
        assertThat(watch.amend(sampling).stalledBecause().orElseThrow()).contains("started over 3 times");

        failEveryThirdQuery();
        assertThatThrownBy(() -> watch.during(this::batch)).isInstanceOf(ClusterException.class);
        assertThat(watch.amend(sampling).stalledBecause()).isEmpty();
    }

    private void failEveryThirdQuery() {
        table.rowsRead = 0;
        long[] before = {0};
        table.afterEachScan = () -> {
            long read = table.rowsRead - before[0];
            before[0] = table.rowsRead;
            if (++queries % 3 == 0) {
                rowsLost += read;
                throw new ClusterException("A node was lost");
            }
        };
    }

    private <T> T persistently(Supplier<T> work) {
        while (true) {
            try {
                return work.get();
            } catch (ClusterException e) {
                if (++tries == 100) {
                    throw e;
                }
            }
        }
    }

    private ClusterFeeds gateway() {
        return cluster.feeds.get(tries % 3);
    }

    /** Each try expects the run to be of another length, as a job with a deadline does. */
    private int[] batch() {
        try (Feed feed = gateway().open(spec, this);
                BatchReader reader = cluster.feeds.get(1).reader()) {
            reader.add(feed.spool(300, 300 + 20L * tries));
            return FeedCluster.batch(reader, 300, BATCH);
        }
    }

    private List<Double> heldOut(Encoding split, ScanRunner scans) {
        Store store = cluster.stores.getFirst();
        try (OpenLease open = store.openLease("held-out rows")) {
            return valuesOf(LowestRows.of(scans, spec.source(), split, SourceScan.Hold.of(split, 500), open.lease()));
        }
    }

    private List<Double> valuesOf(LowestRows rows) {
        return rows.files().stream()
                .map(file -> StoredRows.read(
                                table.columns(spec.source()),
                                cluster.stores.getFirst().readAll(file))
                        .page())
                .flatMap(page -> IntStream.range(0, page.size()).mapToObj(page.column(0)::number))
                .sorted()
                .toList();
    }

    private void start(IntUnaryOperator values) {
        table = new NumberTable(ROWS, values);
        cluster = new FeedCluster(directory, table);
        spec = cluster.fit(Optional.empty(), BATCH);
        table.rowsRead = 0;
    }

    @Override
    public Map<String, FileRef> all() {
        return new TreeMap<>(cluster.nodes
                .getFirst()
                .catalog()
                .snapshot()
                .get(KEY, Kept.class)
                .map(Kept::files)
                .orElse(Map.of()));
    }

    @Override
    public void change(Optional<Lease> lease, Consumer<Map<String, FileRef>> edit) {
        Map<String, FileRef> files = all();
        edit.accept(files);
        cluster.nodes
                .getFirst()
                .catalog()
                .update(snapshot -> Transaction.on(snapshot)
                        .put(KEY, new Kept(files), FileRef.names(files.values()))
                        .build());
    }

    @Override
    public OptionalDouble sourceCoreSeconds() {
        return OptionalDouble.of(1e9);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }
}
