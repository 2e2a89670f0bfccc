package dev.weft.training.input.spool;

import dev.weft.cluster.ClusterNode;
import dev.weft.store.Lease;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.order.RepeatFinder;
import dev.weft.training.input.order.RepeatedRows;
import dev.weft.training.input.order.SegmentRange;
import dev.weft.training.input.order.Shuffle;
import dev.weft.training.input.scan.CountResult;
import dev.weft.training.input.scan.DrawResult;
import dev.weft.training.input.scan.ScanResult;
import dev.weft.training.input.scan.SourceEngine;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.source.FeedSpec;
import io.airlift.log.Logger;
import java.util.Optional;

/**
 * Scans a source for the rows of some iterations. It is not thread-safe.
 *
 * <p>Which rows those are depends on how many the source has and on which of them repeat, and only a scan can tell. So
 * the first scan guesses, and checks its guesses on the way. They nearly always hold; if not, it scans again.
 */
final class SourceSampler {
    private static final Logger LOG = Logger.get(SourceSampler.class);

    /** How much of a guessed number of rows may be wrong without costing a scan. */
    private static final double GUESS_ERROR = 0.01;

    private static final int SEGMENTS_MAX = 4096;

    private final ClusterNode node;
    private final SourceEngine sourceEngine;
    private final SourceSizes sizes;
    private final FeedSpec spec;
    private final SourceScan.Payload payload;
    private final BatchShape shape;

    private long rows;
    private boolean rowsCounted;
    private Optional<RepeatedRows> repeats = Optional.empty();
    private long marginFactor = 1;

    SourceSampler(
            ClusterNode node, SourceEngine sourceEngine, SourceSizes sizes, FeedSpec spec, SourceScan.Payload payload) {
        this.node = node;
        this.sourceEngine = sourceEngine;
        this.sizes = sizes;
        this.spec = spec;
        this.payload = payload;
        shape = BatchShape.of(spec);
        rows = sizes.guess(spec);
    }

    /** The source's size, as far as it is known. */
    long rows() {
        return rows;
    }

    /** Returns a spool that covers the first iteration, and most likely the others. */
    SpoolIndex sample(long first, long iterations, Lease lease) {
        Optional<SpoolIndex> index = Optional.empty();
        while (index.isEmpty()) {
            index = attempt(plan(first, iterations), first, lease);
        }
        return index.get();
    }

    private Shuffle shuffle() {
        return Shuffle.of(spec.seed(), rows, spec.encoding());
    }

    private SourceScan.Draw plan(long first, long iterations) {
        Shuffle shuffle = shuffle();
        long from = shape.start(first);
        long lengthMax = Math.max(shape.batchSize(), Math.min(2 * rows, rows / shuffle.segments() * SEGMENTS_MAX));
        long to = from + Math.min(iterations * shape.batchSize(), lengthMax);
        // A segment's place is a sum of independent draws; this is six standard deviations of it.
        long drawSize = repeats.filter(known -> known.size() > 0).isPresent() ? shuffle.groupSize() : 1;
        long margin = marginFactor * (long) (3 * Math.sqrt((double) rows * drawSize));
        if (!rowsCounted) {
            margin += (long) Math.min(GUESS_ERROR * to, Math.max(to - from, 1e5));
        }
        return new SourceScan.Draw(
                spec.encoding(),
                payload,
                shuffle,
                SegmentRange.around(shuffle, rows, from, to, margin),
                repeats.orElse(RepeatedRows.NONE),
                repeats.isPresent() ? 0 : RepeatFinder.rate(shuffle),
                Shuffle.rowsMaxAlike(rows, spec.encoding()));
    }

    private Optional<SpoolIndex> attempt(SourceScan.Draw draw, long first, Lease lease) {
        try (ScanResult scanResult = ScanResult.of(node, sourceEngine, spec.source(), draw)) {
            DrawTotals totals = new DrawTotals(draw);
            scanResult.forEachReport(DrawResult.class, totals::add);
            boolean guessed = !rowsCounted;
            learnRows(totals.rows());
            if (!shuffle().equals(draw.shuffle()) || rows > draw.rowsMax()) {
                LOG.info("Sampling again: the source has %d rows, far from what was expected", rows);
                return Optional.empty();
            }
            if (repeats.isEmpty() && learnRepeats(totals.census()).size() > 0) {
                LOG.info(
                        "Sampling again: %d rows of the source are repeated many times",
                        repeats.get().size());
                return Optional.empty();
            }
            long[] starts = totals.starts();
            boolean covered = starts[0] <= shape.start(first) && shape.start(first + 1) <= starts[starts.length - 1];
            if (!covered && !draw.window().servesEveryPass(draw.shuffle())) {
                LOG.info("Sampling again: iteration %d was not where it was expected", first);
                marginFactor *= guessed ? 1 : 8;
                return Optional.empty();
            }
            return Optional.of(new SpoolIndex(
                    SpoolIndex.FORMAT,
                    payload,
                    shape,
                    draw.shuffle(),
                    draw.window(),
                    rows,
                    starts,
                    scanResult.seal(totals.holders(), lease)));
        }
    }

    private void learnRows(long counted) {
        if (counted == 0) {
            throw new FeedException("The model's source is empty: its query returns no row with a known label");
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

    private RepeatedRows learnRepeats(long[] census) {
        long[] suspects = RepeatFinder.suspects(shuffle(), census);
        var totals = new RepeatedRows.Totals();
        if (suspects.length > 0) {
            try (ScanResult scanResult =
                    ScanResult.of(node, sourceEngine, spec.source(), new SourceScan.Count(spec.encoding(), suspects))) {
                scanResult.forEachReport(
                        CountResult.class, (_, counted) -> counted.suspects().forEach(totals::add));
            }
        }
        RepeatedRows found = totals.repeatedIn(shuffle());
        // An older release took such rows for one, and so had other batches than those that would be listed.
        if (payload == SourceScan.Payload.ID && !spec.source().mendedEngine() && found.someShareAHash()) {
            throw FeedException.olderBatches();
        }
        repeats = Optional.of(found);
        return found;
    }
}
