package dev.weft.training.input.spool;

import dev.weft.store.CopyPlacement;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.order.Portions;
import dev.weft.training.input.order.Window;
import dev.weft.training.input.scan.Bucketing;
import dev.weft.training.input.scan.DrawById;
import dev.weft.training.input.scan.DrawCounts;
import dev.weft.training.input.scan.DrawResult;
import dev.weft.training.input.scan.IdSpread;
import dev.weft.training.input.scan.KeyCounts;
import dev.weft.training.input.scan.LowestRows;
import dev.weft.training.input.scan.Pass;
import dev.weft.training.input.scan.ScanRunner;
import dev.weft.training.input.scan.SealedPiece;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.source.FrozenQuery;
import io.airlift.log.Logger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Makes a {@link Pass} over a source for the rows of some iterations. It is not thread-safe.
 *
 * <p>Which rows those are depends on the source's figures, and only a scan can tell them. So the first scan rests on a guess, which it checks.
 */
final class SourceSampler {
    private static final Logger LOG = Logger.get(SourceSampler.class);

    /** A float has few digits of a smaller weight. */
    private static final double MEAN_WEIGHT_MIN = 1e-37;

    /** What the scans have found out about the source, which spares a later driver finding it again. */
    record Knowledge(Optional<RowCounts> counts, boolean rowsAllDiffer, SourceFigures figures) {}

    /**
     * What one call wants.
     *
     * @param gatheredBytesMax see {@link SpoolLimits#gatheredBytesMax}
     * @param heldOut is present if the held-out rows are to be drawn too
     */
    record Request(
            int batchSize,
            long first,
            long iterations,
            long gatheredBytesMax,
            Optional<LowestRows.Taker> heldOut,
            Lease lease) {
        Request withoutHeldOut() {
            return new Request(batchSize, first, iterations, gatheredBytesMax, Optional.empty(), lease);
        }
    }

    private final Store store;
    private final SourceSizes sizes;
    private final SourceScan.Payload payload;

    /** It ceases to be drawn by id once the source's ids have proved uneven. */
    private FeedSpec spec;

    private boolean fellBack;

    private SourceFigures figures;
    private boolean counted;
    private boolean rowsAllDiffer;
    private long examplesSeen;
    private long rowsDealt;
    private long marginFactor = 1;
    private Optional<KeyCounts> keys = Optional.empty();
    private volatile Optional<RowCounts> counts = Optional.empty();
    private volatile Optional<Blend> blend = Optional.empty();

    SourceSampler(Store store, SourceSizes sizes, FeedSpec spec, SourceScan.Payload payload) {
        this.store = store;
        this.sizes = sizes;
        this.spec = spec;
        this.payload = payload;
        figures = sizes.guess(spec);
    }

    /** The source's size, as far as it is known. */
    long rows() {
        return Math.max(1, figures.allRows());
    }

    /** The source's size, as its last spool has found it. */
    long rowsDealt() {
        return rowsDealt;
    }

    /** What the first scan for examples has found. Any thread may ask. */
    Optional<RowCounts> counts() {
        return counts;
    }

    /** It is known once there has been a spool. Any thread may ask. */
    Optional<Blend> blend() {
        return blend;
    }

    Knowledge knowledge() {
        return new Knowledge(counts, rowsAllDiffer, figures);
    }

    /** Takes over what an earlier driver knew when it made a spool. */
    void learn(SpoolIndex index, Knowledge known) {
        if (!index.shuffleOf(0).byId()) {
            fallBack();
        } else if (fellBack) {
            return;
        }
        keys = keys.or(() -> index.keys()
                .map(stored -> KeyCounts.from(stored.sizes(), ByteBuffer.wrap(store.readAll(stored.file())))));
        learn(known.figures());
        counts = known.counts();
        blend = Optional.of(index.shape().blend());
        rowsAllDiffer |= known.rowsAllDiffer();
    }

    /**
     * Returns a spool that covers the first iteration, and most likely the others.
     *
     * @param scans keeps the pieces of the scans for this first iteration
     */
    SpoolIndex sample(ScanRunner scans, Request request) {
        while (true) {
            Optional<SourceScan.Draw> begun = begun(scans);
            if (begun.filter(draw -> !draw.encoding().isDrawnById()).isPresent()) {
                fallBack();
            }
            // The held-out rows' own ids decide how those are drawn, in a pass of their own.
            Request own = fellBack ? request.withoutHeldOut() : request;
            try {
                Optional<SpoolIndex> index = attempt(
                        scans,
                        begun.orElseGet(() -> plan(
                                own.batchSize, own.first, own.iterations, own.heldOut.map(LowestRows.Taker::hold))),
                        own);
                if (index.isPresent()) {
                    return index.get();
                }
            } catch (IdSpread.Uneven _) {
                LOG.info(
                        "Sampling again, in the exact order: many rows share a few ids, which a REFIT would allow for");
                fallBack();
            }
            scans.forget();
        }
    }

    /** Takes the order that rests on all rows, and forgets what samples of the ids have said. */
    private void fallBack() {
        if (spec.encoding().isDrawnById()) {
            spec = spec.drawnByContent();
            fellBack = true;
            counted = false;
            rowsAllDiffer = false;
            keys = Optional.empty();
            counts = Optional.empty();
        }
    }

    /** A plan rests on guesses and on the time that is left, so one that has pieces is carried on, if it counts all that is still unknown here. */
    private Optional<SourceScan.Draw> begun(ScanRunner scans) {
        return scans.begun().stream()
                .flatMap(task -> task instanceof SourceScan.Draw draw ? Stream.of(draw) : Stream.empty())
                .filter(draw -> draw.counted().isPresent() || counts.isPresent())
                .filter(draw -> !(fellBack && draw.encoding().isDrawnById()))
                .findFirst();
    }

    SourceScan.Draw plan(int batchSize, long first, long iterations, Optional<SourceScan.OfHeldOut> heldOut) {
        var planner = new DrawPlanner(spec, payload, figures);
        List<Window> windows =
                planner.windows((first - 1) * batchSize, iterations * batchSize, batchSize, !counted, marginFactor);
        boolean copiesMatter = spec.encoding().holdout().isPresent()
                || windows.stream().anyMatch(window -> !window.shuffle().singleSegment());
        return new SourceScan.Draw(
                spec.encoding(),
                spec.marked().isPresent() ? SourceScan.Split.BY_COLUMN : SourceScan.Split.NONE,
                planner.examples(
                        windows,
                        examplesSeen,
                        keys.isPresent() || planner.canDoWithoutKeys((first - 1 + iterations) * batchSize)),
                heldOut,
                !spec.encoding().isDrawnById() && (heldOut.isPresent() || (copiesMatter && !rowsAllDiffer))
                        ? Bucketing.bucketsOfHashes(rows())
                        : 0,
                Optional.of(DrawById.countedIn(spec.encoding(), spec.skippedShareMax()))
                        .filter(_ -> counts.isEmpty() && payload == SourceScan.Payload.EXAMPLE),
                DrawById.Census.NONE);
    }

    private Optional<SpoolIndex> attempt(ScanRunner scans, SourceScan.Draw draw, Request request) {
        SourceScan.Examples drawn = draw.examples();
        try (Pass pass = Pass.over(scans, query(), draw)) {
            DrawResult result = pass.result();
            DrawCounts found = result.counts();
            Portions portions = portionsFor(result.candidates());
            // A draw before the joins may not have seen the heaviest row.
            float heaviest = spec.encoding().meanWeightOfDrawnIds().isPresent()
                    ? Float.MAX_VALUE
                    : result.candidates().heaviest();
            if (!portions.agreeWith(drawn.portions(), heaviest)) {
                LOG.info("Sampling again: the source's weights are far from what was expected");
                figures = SourceFigures.of(found, spec.encoding(), portions).inPortions(portions);
                counted = false;
                return Optional.empty();
            }
            examplesSeen = Arrays.stream(found.examples()).sum();
            boolean allDiffer = pass.countCopies();
            boolean guessed = !counted;
            learn(SourceFigures.of(found, spec.encoding(), portions));
            if (pass.counted().isPresent()) {
                counts = Optional.of(result.findings()
                        .ofWholeSource(spec.encoding(), pass.counted().get())
                        .withLabels(pass.labels())
                        .withConstantLoss(spec.encoding()
                                .target()
                                .flatMap(target -> result.labels()
                                        .lossOf(target, result.candidates().rows()))));
            }
            var planner = new DrawPlanner(spec, payload, figures);
            boolean hasKeys = drawn.keyCounters().equals(planner.sizesOfKeyCounters());
            if (!planner.agreesWith(drawn)
                    || result.candidates().overflowed()
                    || (planner.needsKeys(drawn.windows())
                            && keys.isEmpty()
                            && !hasKeys
                            && !planner.canDoWithoutKeys(request.first * request.batchSize))) {
                LOG.info("Sampling again: the source has %d rows, or classes, far from what was expected", rows());
                return Optional.empty();
            }
            if (hasKeys && !drawn.keyCounters().isEmpty()) {
                keys = Optional.of(result.keys());
            }
            rowsAllDiffer = allDiffer;
            Optional<SpoolIndex> index = Optional.of(pass)
                    .filter(_ ->
                            Coverage.of(planner.blend(), drawn.windows(), found).has(request.batchSize, request.first))
                    .map(_ -> pass.finish(
                            request.gatheredBytesMax,
                            request.lease,
                            request.heldOut.map(Pass.HeldOutTaker.class::cast).orElse((_, _, _) -> {})))
                    .map(pieces -> index(drawn, found, pieces, planner, request))
                    .filter(made -> made.coverage().has(request.batchSize, request.first));
            if (index.isEmpty()) {
                LOG.info("Sampling again: iteration %d was not where it was expected", request.first);
                marginFactor *= guessed ? 1 : 8;
            }
            return index;
        }
    }

    FrozenQuery query() {
        return spec.marked().map(spec.source()::running).orElse(spec.source());
    }

    private Portions portionsFor(DrawResult.Candidates candidates) {
        requireRows(candidates.rows());
        if (candidates.meanWeight() < MEAN_WEIGHT_MIN) {
            throw new FeedException(
                    "Every row to train on has a weight of 0, or one too small to count; mend the weights, or REFIT the model to their new size");
        }
        return spec.inPortions() ? Portions.forMeanWeight(candidates.meanWeight(), spec.boosts()) : Portions.WHOLE_ROWS;
    }

    /** @param exact the counts once the copies have been dealt, which may differ a little from the figures that chose the strata */
    private SpoolIndex index(
            SourceScan.Examples drawn,
            DrawCounts exact,
            List<SealedPiece> pieces,
            DrawPlanner planner,
            Request request) {
        var dealt = SourceFigures.of(exact, spec.encoding(), figures.portions());
        requireRows(dealt.allRows());
        rowsDealt = dealt.allRows();
        Blend mixed = Blend.of(spec, figures.fedWeights(), dealt);
        List<SpoolIndex.Part> parts = new ArrayList<>();
        for (int stratum = 0; stratum < drawn.windows().size(); stratum++) {
            Window window = drawn.windows().get(stratum);
            long[] starts = new long[window.size() + 1];
            starts[0] = Coverage.startOf(stratum, mixed, drawn.windows(), exact);
            for (int segment = 0; segment < window.size(); segment++) {
                int slot = drawn.firstSlotOf(stratum) + segment;
                starts[segment + 1] = starts[segment]
                        + pieces.stream().mapToLong(piece -> piece.rows()[slot]).sum();
            }
            if (window.shuffle().byId()) {
                parts.add(
                        SpoolIndex.Part.byQuota(window, drawn.firstSlotOf(stratum), starts, mixed.examples()[stratum]));
                continue;
            }
            if (starts[window.size()] != starts[0] + exact.inside()[stratum]) {
                throw new FeedException(
                        "The model's query returned other rows when it read the same snapshot again, so training on it cannot be repeated");
            }
            parts.add(new SpoolIndex.Part(window, drawn.firstSlotOf(stratum), starts));
        }
        blend = Optional.of(mixed);
        Coverage coverage = Coverage.of(mixed, drawn.windows(), exact);
        long hidesFrom = DrawPlanner.hidesFrom(dealt, mixed);
        return new SpoolIndex(
                SpoolIndex.FORMAT,
                payload,
                BatchShape.of(spec, request.batchSize, dealt, mixed),
                parts,
                keys.isEmpty() && planner.needsKeys(drawn.windows())
                        ? new Coverage(coverage.from(), Math.min(coverage.to(), hidesFrom))
                        : coverage,
                hidesFrom,
                pieces.stream().map(SealedPiece::piece).toList(),
                keys.map(all -> new SpoolIndex.Keys(
                        planner.sizesOfKeyCounters(),
                        store.write(request.lease, CopyPlacement.upTo(3), all.toBytes())
                                .ref())));
    }

    private void requireRows(long rows) {
        if (rows == 0) {
            throw new FeedException("The model's source is empty: its query returns no row with a known label"
                    + (spec.encoding().sampleWeight().isPresent() ? ", except with a weight of 0" : ""));
        }
    }

    private void learn(SourceFigures found) {
        requireRows(found.allRows());
        if (counted && found.allRows() != figures.allRows()) {
            throw new FeedException(
                    "The model's query returned %d rows and then %d from the same snapshot, so training on it cannot be repeated"
                            .formatted(figures.allRows(), found.allRows()));
        }
        figures = found;
        counted = true;
        sizes.remember(spec, found);
    }
}
