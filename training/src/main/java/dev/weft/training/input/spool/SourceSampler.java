package dev.weft.training.input.spool;

import dev.weft.cluster.ClusterNode;
import dev.weft.store.CopyPlacement;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.order.Portions;
import dev.weft.training.input.order.SegmentRange;
import dev.weft.training.input.order.Shuffle;
import dev.weft.training.input.order.Window;
import dev.weft.training.input.scan.Bucketing;
import dev.weft.training.input.scan.Dealing;
import dev.weft.training.input.scan.DrawResult;
import dev.weft.training.input.scan.Findings;
import dev.weft.training.input.scan.KeyCounts;
import dev.weft.training.input.scan.ScanResult;
import dev.weft.training.input.scan.ScanRunner;
import dev.weft.training.input.scan.SealedPiece;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.input.scan.StrayRows;
import dev.weft.training.source.FeedSpec;
import io.airlift.log.Logger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Scans a source for the rows of some iterations. It is not thread-safe.
 *
 * <p>Which rows those are depends on how many the source has and on which of them repeat, and only a scan can tell. So the
 * first scan guesses the size, takes every row to be the only one of its kind, and keeps all hashes to check that. Where rows do
 * repeat, their copies are dealt afterwards. That takes another scan if some belong in the window that the first passed over.
 */
final class SourceSampler {
    private static final Logger LOG = Logger.get(SourceSampler.class);

    /** How much of a guessed number of rows may be wrong without costing a scan. */
    private static final double GUESS_ERROR = 0.01;

    /** A float has few digits of a smaller weight. */
    private static final double MEAN_WEIGHT_MIN = 1e-37;

    private static final int SEGMENTS_MAX = 4096;

    /** What the scans have found out about the source, which spares a later driver finding it again. */
    record Knowledge(Optional<RowCounts> counts, boolean rowsAllDiffer, long rows) {}

    private final ClusterNode node;
    private final Store store;

    private final SourceSizes sizes;
    private final FeedSpec spec;
    private final SourceScan.Payload payload;
    private BatchShape shape;

    private long rows;
    private Portions portions;
    private double examplesOfARow = 1;
    private boolean rowsCounted;
    private boolean rowsAllDiffer;
    private long marginFactor = 1;
    private Optional<KeyCounts> keys = Optional.empty();
    private Optional<Findings> ofRowsLeftOut = Optional.empty();
    private volatile Optional<RowCounts> counts = Optional.empty();

    SourceSampler(ClusterNode node, Store store, SourceSizes sizes, FeedSpec spec, SourceScan.Payload payload) {
        this.node = node;
        this.store = store;

        this.sizes = sizes;
        this.spec = spec;
        this.payload = payload;
        shape = BatchShape.of(spec);
        rows = sizes.guess(spec);
        portions = spec.inPortions() ? sizes.guessPortions(spec) : Portions.WHOLE_ROWS;
    }

    /** The source's size, as far as it is known. */
    long rows() {
        return rows;
    }

    /** What the first scan for examples has found. Any thread may ask. */
    Optional<RowCounts> counts() {
        return counts;
    }

    Knowledge knowledge() {
        return new Knowledge(counts, rowsAllDiffer, rows);
    }

    /** Takes over what an earlier driver knew when it made a spool. */
    void learn(SpoolIndex index, Knowledge known) {
        keys = keys.or(() -> index.keys()
                .map(stored -> KeyCounts.from(stored.sizes(), ByteBuffer.wrap(store.readAll(stored.file())))));
        learnRows(known.rows());
        portions = index.shape().portions();
        examplesOfARow = (double) index.rows() / rows;
        counts = known.counts();
        rowsAllDiffer |= known.rowsAllDiffer();
    }

    /**
     * Returns a spool that covers the first iteration, and most likely the others.
     *
     * @param scans keeps the pieces of the scans for this first iteration
     * @param gatheredBytesMax see {@link SpoolLimits#gatheredBytesMax}
     */
    SpoolIndex sample(
            ScanRunner scans, int batchSize, long first, long iterations, long gatheredBytesMax, Lease lease) {
        shape = shape.ofSize(batchSize);
        while (true) {
            SourceScan.Draw draw = begun(scans).orElseGet(() -> plan(first, iterations));
            Optional<SpoolIndex> index = attempt(scans, draw, first, gatheredBytesMax, lease);
            if (index.isPresent()) {
                return index.get();
            }
            scans.forget();
        }
    }

    /** A plan rests on guesses and on the time that is left, so one that has pieces is carried on, if it counts all that is still unknown here. */
    private Optional<SourceScan.Draw> begun(ScanRunner scans) {
        return scans.begun().stream()
                .flatMap(task -> task instanceof SourceScan.Draw draw ? Stream.of(draw) : Stream.empty())
                .filter(draw -> draw.counting() || counts.isPresent())
                .filter(draw -> !draw.keyCounters().isEmpty()
                        || keyCounters(draw.window()).stream().allMatch(size -> size == 0))
                .findFirst();
    }

    private List<Integer> keyCounters(Window window) {
        boolean needed = keys.isEmpty()
                && payload == SourceScan.Payload.EXAMPLE
                && (spec.inPortions() || !window.segments().servesOnlyTheFirstPass(window.shuffle()));
        return needed ? KeyCounts.sizesFor(spec.encoding(), window.shuffle()) : List.of();
    }

    private Shuffle shuffle() {
        return Shuffle.of(spec.seed(), rows, spec.encoding());
    }

    private SourceScan.Draw plan(long first, long iterations) {
        Shuffle shuffle = shuffle();
        long examples = Math.round(rows * examplesOfARow);
        long from = shape.start(first);
        long lengthMax =
                Math.max(shape.batchSize(), Math.min(2 * examples, examples / shuffle.segments() * SEGMENTS_MAX));
        long to = from + Math.min(iterations * shape.batchSize(), lengthMax);
        // A segment's place is a sum of independent draws; this is six standard deviations of it.
        long margin = marginFactor * (long) (3 * Math.sqrt((double) examples));
        if (!rowsCounted) {
            margin += (long) Math.min(GUESS_ERROR * to, Math.max(to - from, 1e5));
        }
        var window = new Window(shuffle, SegmentRange.around(shuffle, examples, from, to, margin));
        return new SourceScan.Draw(
                spec.encoding(),
                payload,
                window,
                portions,
                shuffle.singleSegment() || rowsAllDiffer ? 0 : Bucketing.bucketsOfHashes(rows),
                Shuffle.rowsMaxAlike(rows, spec.encoding()) * (spec.inPortions() ? 2 : 1),
                counts.isEmpty() && payload == SourceScan.Payload.EXAMPLE,
                keyCounters(window));
    }

    private Optional<SpoolIndex> attempt(
            ScanRunner scans, SourceScan.Draw draw, long first, long gatheredBytesMax, Lease lease) {
        if (draw.counting() && ofRowsLeftOut.isEmpty()) {
            ofRowsLeftOut = spec.leftOut().map(query -> Findings.of(scans, query, spec.encoding()));
        }
        DrawTotals totals = new DrawTotals(draw);
        List<StrayRows.Stored> strays;
        try (ScanResult scan = scans.run(spec.source(), draw)) {
            scan.forEachReport(DrawResult.class, totals::add);
            boolean guessed = !rowsCounted;
            learnRows(totals.rows());

            if (draw.counting()) {
                if (totals.meanWeight() < MEAN_WEIGHT_MIN) {
                    throw new FeedException(
                            "Every row to train on has a weight of 0, or one too small to count; mend the weights, or REFIT the model to their new size");
                }
                counts = Optional.of(totals.findings()
                        .plus(ofRowsLeftOut.orElse(Findings.NONE))
                        .ofWholeSource(spec.encoding())
                        .withConstantLoss(totals.constantLoss()));
            }
            if (spec.inPortions()) {
                portions = Portions.forMeanWeight(totals.meanWeight());
                sizes.remember(spec, portions);
            }
            if (!portions.agreeWith(draw.portions(), totals.heaviest())) {
                LOG.info("Sampling again: the source's weights are far from what was expected");
                return Optional.empty();
            }
            if (!shuffle().equals(draw.window().shuffle()) || totals.examples() > draw.rowsMax()) {
                LOG.info("Sampling again: the source has %d rows, far from what was expected", rows);
                return Optional.empty();
            }
            examplesOfARow = (double) totals.examples() / rows;
            shape = shape.weighing(totals.meanWeightOfAnExample(), portions, totals.examples() > rows);
            if (draw.keyCounters().stream().anyMatch(size -> size > 0)) {
                keys = Optional.of(totals.keys());
            }
            var dealing = new Dealing(node, scan);
            if (draw.hashBuckets() > 0) {
                totals.correct(dealing.tally(draw.window(), rows, totals.hashBytes()));
                rowsAllDiffer = totals.repeats().repeated() == 0;
            }
            if (!totals.covers(shape.start(first), shape.start(first + 1))) {
                LOG.info("Sampling again: iteration %d was not where it was expected", first);
                marginFactor *= guessed ? 1 : 8;
                return Optional.empty();
            }
            if (totals.repeats().touching() == 0) {
                return Optional.of(index(draw, totals, scan.seal(totals.holders(), lease), lease));
            }
            if (totals.repeats().strays() == 0) {
                return Optional.of(
                        index(draw, totals, dealing.deal(draw.window(), totals.segmentBytes(), lease), lease));
            }
            strays = dealing.storeStrays(lease);
        }
        return Optional.of(index(draw, totals, gather(scans, draw, totals, strays, gatheredBytesMax, lease), lease));
    }

    private List<SealedPiece> gather(
            ScanRunner scans,
            SourceScan.Draw draw,
            DrawTotals totals,
            List<StrayRows.Stored> strays,
            long bytesMax,
            Lease lease) {
        long bytes = totals.bytesWithStrays();
        int rounds = Math.clamp(Math.ceilDiv(bytes, bytesMax), 1, draw.hashBuckets());
        int buckets = Bucketing.bucketsOfBytes(bytes / rounds);
        LOG.info(
                "Sampling again: %d different rows of the source repeat; scans: %d",
                totals.repeats().repeated(), rounds);
        List<SealedPiece> pieces = new ArrayList<>();
        for (int round = 0; round < rounds; round++) {
            var task = new SourceScan.Gather(draw, strays, round, rounds, buckets);
            try (ScanResult scan = scans.run(spec.source(), task)) {
                pieces.addAll(new Dealing(node, scan).deal(draw.window(), scan.sumOfReports(buckets), lease));
            }
        }
        return pieces;
    }

    private SpoolIndex index(SourceScan.Draw draw, DrawTotals totals, List<SealedPiece> pieces, Lease lease) {
        return new SpoolIndex(
                SpoolIndex.FORMAT,
                payload,
                shape,
                draw.window().shuffle(),
                draw.window().segments(),
                totals.examples(),
                totals.starts(pieces),
                pieces.stream().map(SealedPiece::piece).toList(),
                keys.map(counted -> new SpoolIndex.Keys(
                        KeyCounts.sizesFor(spec.encoding(), shuffle()),
                        store.write(lease, CopyPlacement.upTo(3), counted.toBytes())
                                .ref())));
    }

    private void learnRows(long counted) {
        if (counted == 0) {
            throw new FeedException("The model's source is empty: its query returns no row with a known label"
                    + (spec.encoding().sampleWeight().isPresent() ? ", except with a weight of 0" : ""));
        }
        if (rowsCounted && counted != rows) {
            throw new FeedException(
                    "The model's query returned %d rows and then %d from the same snapshot, so training on it cannot be repeated"
                            .formatted(rows, counted));
        }
        rows = counted;
        rowsCounted = true;
        sizes.remember(spec, counted);
    }
}
