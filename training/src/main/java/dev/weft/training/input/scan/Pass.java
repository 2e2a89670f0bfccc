package dev.weft.training.input.scan;

import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import dev.weft.training.encoding.ClassSizes;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.TrainedLabels;
import dev.weft.training.input.order.IdRange;
import dev.weft.training.source.FrozenQuery;
import io.airlift.log.Logger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Reads a source for all that a job needs of it: its counts, its examples and its held-out rows. It runs on a gateway. See journal/one-pass.md.
 *
 * <p>A copy's side, rank and segment follow from its number among the copies, which no node knows while it reads. So the scan takes every row for a
 * first copy, and keeps its hash. The hashes are then counted. Only if that shows copies to be needed which the scan passed over, a second one gathers those.
 */
public final class Pass implements AutoCloseable {
    private static final Logger LOG = Logger.get(Pass.class);

    /** A record of a held-out row is about this many times as large as its example. */
    private static final int STORED_BYTES_PER_BYTE = 4;

    /** Takes what the nodes have made of the held-out rows. */
    public interface HeldOutTaker {
        /** @param counted how many rows of each class are held out */
        void take(ScanResult scan, SourceScan.OfHeldOut task, long[] counted);
    }

    private final ScanRunner scans;
    private final FrozenQuery source;
    private final SourceScan.Draw draw;
    private final ScanResult scan;
    private final Dealing dealing;
    private DrawResult result;
    private Optional<SourceScan.OfHeldOut> heldOut;
    private Tally tally;

    private Pass(ScanRunner scans, FrozenQuery source, SourceScan.Draw draw, ScanResult scan) {
        this.scans = scans;
        this.source = source;
        this.draw = draw;
        this.scan = scan;
        dealing = new Dealing(scans.node(), scan);
        result = DrawResult.none(draw, draw.examples().keyCounters());
        heldOut = draw.heldOut();
        tally = Tally.none(draw);
    }

    /**
     * Makes the first scan, and makes it again over all rows if a part of them cannot tell that the ids are even, or if the source has shrunk too far
     * for its pilots.
     *
     * @throws IdSpread.Uneven if the rows cannot be drawn by their ids
     */
    public static Pass over(ScanRunner scans, FrozenQuery source, SourceScan.Draw draw) {
        try {
            return counted(scans, source, draw);
        } catch (IdSpread.Uneven e) {
            if (draw.wantedRows().isEmpty()) {
                throw e;
            }
            LOG.info("Sampling again, from all rows: many may share a few ids, which a REFIT would allow for");
            return counted(scans, source, draw.with(DrawById.Census.OF_IDS));
        }
    }

    private static Pass counted(ScanRunner scans, FrozenQuery source, SourceScan.Draw draw) {
        Pass pass = scanned(scans, source, draw);
        DrawById.Census census = DrawById.of(draw.encoding())
                .map(pilots -> pilots.censusFor(draw, pass.result.counts()))
                .orElse(draw.census());
        if (census.equals(draw.census())) {
            return pass;
        }
        pass.close();
        LOG.info("Sampling again, from all rows: they or their weights have shrunk far, which a REFIT would allow for");
        return scanned(scans, source, draw.with(census));
    }

    private static Pass scanned(ScanRunner scans, FrozenQuery source, SourceScan.Draw draw) {
        var pass = new Pass(scans, source, draw, scans.run(source, draw));
        try {
            pass.scan.forEachReport(DrawResult.class, (_, more) -> pass.result = pass.result.plus(more));
            if (draw.encoding().isDrawnById()) {
                pass.result.counts().placeByQuota(draw.examples());
            }
            for (IdSpread side : pass.result.ids()) {
                if (draw.wantedRows().isPresent()) {
                    side.requireClearlyEven(draw.encoding().rows());
                } else if (!draw.onlyScores()) {
                    side.requireEven(draw.encoding().rows());
                }
            }
            return pass;
        } catch (RuntimeException e) {
            pass.close();
            throw e;
        }
    }

    /** Makes a whole pass that spools nothing, over a model's held-out or training source. */
    public static DrawCounts withoutExamples(
            ScanRunner scans,
            FrozenQuery source,
            Encoding encoding,
            Optional<SourceScan.OfHeldOut> heldOut,
            HeldOutTaker taker) {
        Optional<SourceScan.Hold> hold =
                heldOut.filter(SourceScan.Hold.class::isInstance).map(SourceScan.Hold.class::cast);
        Encoding exact = encoding.drawnByContent();
        try {
            return whole(
                    scans, source, hold.stream().allMatch(SourceScan.Hold::byId) ? encoding : exact, heldOut, taker);
        } catch (IdSpread.Uneven _) {
            return whole(scans, source, exact, hold.map(byId -> SourceScan.Hold.of(exact, byId.rows())), taker);
        }
    }

    private static DrawCounts whole(
            ScanRunner scans,
            FrozenQuery source,
            Encoding encoding,
            Optional<SourceScan.OfHeldOut> heldOut,
            HeldOutTaker taker) {
        double growth =
                encoding.storedRows() == 0 ? 1 : (double) scans.engine().storedRows(source) / encoding.storedRows();
        var draw = new SourceScan.Draw(
                encoding,
                heldOut.isPresent() ? SourceScan.Split.ALL : SourceScan.Split.NONE,
                SourceScan.Examples.NONE,
                heldOut,
                encoding.isDrawnById() ? 0 : Bucketing.bucketsOfHashes((long) (encoding.rows() * growth)),
                Optional.empty(),
                DrawById.Census.NONE);
        try (Pass pass = over(scans, source, draw);
                OpenLease open = scans.store().openScratchLease("The repeated rows of a source")) {
            pass.countCopies();
            pass.finish(Long.MAX_VALUE, open.lease(), taker);
            return pass.result.counts();
        }
    }

    /** The ids among which it has counted what does not fit the encoding. */
    public Optional<IdRange> counted() {
        return draw.counted();
    }

    /** Its counts are corrected by each further step. */
    public DrawResult result() {
        return result;
    }

    /** Counts the copies of every row, and returns whether the training rows all differ. */
    public boolean countCopies() {
        if (heldOut.orElse(null) instanceof SourceScan.Hold hold
                && hold.ofClasses().isEmpty()) {
            double share = draw.encoding().holdout().map(Holdout::share).orElse(0.0);
            long[] expected = result.heldOut().clone();
            Arrays.setAll(expected, label -> expected[label] + Math.round(share * result.byCopy()[label]));
            heldOut = Optional.of(hold.knowing(expected));
        }
        if (draw.hashBuckets() > 0) {
            long rows =
                    result.candidates().rows() + Arrays.stream(result.heldOut()).sum();
            tally = dealing.tally(heldOut.map(draw::with).orElse(draw), rows);
            result.counts().add(tally.correction());
        }
        return tally.repeated() == 0;
    }

    /** Is known once the copies have been counted, if the model has a label. */
    public Optional<TrainedLabels> labels() {
        DrawCounts counts = result.counts();
        boolean keepsCopies =
                draw.encoding().holdout().filter(split -> split.together() > 0).isPresent();
        return draw.encoding()
                .target()
                .map(target -> new TrainedLabels(
                        Optional.of(ClassSizes.of(counts.rows()))
                                .filter(_ -> target instanceof PredictionTarget.Classes),
                        result.labels().bestPrediction(target),
                        keepsCopies
                                ? (float) tally.divided()
                                        / Math.max(
                                                1,
                                                Arrays.stream(counts.heldOut()).sum())
                                : 0));
    }

    /**
     * Has the held-out rows taken, and returns the pieces of the spool.
     *
     * @param gatheredBytesMax how much one scan may keep of repeated rows before they are dealt
     */
    public List<SealedPiece> finish(long gatheredBytesMax, Lease lease, HeldOutTaker taker) {
        // Dealing corrects the counts further, but a sample must be the same with or without examples.
        long[] counted = result.counts().heldOut().clone();
        boolean gathersExamples = tally.strays() > 0;
        Optional<SourceScan.OfHeldOut> again = heldOut.filter(_ -> tally.heldOutStrays() > 0);
        heldOut.filter(_ -> again.isEmpty()).ifPresent(task -> taker.take(scan, task, counted));
        ScanResult.Shelved drawn = scan.shelved(Shelves.Shelf.ROWS);
        List<SealedPiece> pieces = new ArrayList<>();
        if (!gathersExamples) {
            pieces.addAll(
                    tally.touching() == 0
                            ? scan.seal(Shelves.Shelf.ROWS, drawn.holders(), lease)
                            : dealing.deal(result.counts(), lease));
        }
        if (!gathersExamples && again.isEmpty()) {
            return pieces;
        }
        List<StrayRows.Stored> strays = dealing.storeStrays(lease);
        scan.close();
        long recordBytes = (long) draw.encoding().typicalExampleBytes() + SpoolPiece.USUAL_HEADER_BYTES;
        long bytes = gathersExamples ? Arrays.stream(drawn.bySlot()).sum() + tally.strayRecords() * recordBytes : 0;
        int rounds = Math.clamp(Math.ceilDiv(bytes, gatheredBytesMax), 1, draw.hashBuckets());
        int buckets = Bucketing.bucketsOfBytes(
                Math.max(bytes / rounds, tally.heldOutStrays() * recordBytes * STORED_BYTES_PER_BYTE));
        LOG.info(
                "Sampling again: copies of %d different rows are needed; scans: %d",
                Math.max(tally.strays(), tally.heldOutStrays()), rounds);

        for (int round = 0; round < rounds; round++) {
            int number = round;
            Optional<SourceScan.OfHeldOut> task = again.filter(_ -> number == 0);
            List<StrayRows.Stored> filters = strays.stream()
                    .filter(filter -> task.isPresent() || filter.bucket() % rounds == number)
                    .toList();
            try (ScanResult second = scans.run(
                    source, new SourceScan.Gather(draw, filters, gathersExamples, task, round, rounds, buckets))) {
                second.forEachReport(Boolean.class, (_, _) -> {});
                var dealers = new Dealing(scans.node(), second);
                if (task.isPresent()) {
                    dealers.handOnHeldOut(scans.columnsOf(source, draw.encoding()));
                    taker.take(second, task.get(), counted);
                }
                pieces.addAll(dealers.deal(result.counts(), lease));
            }
        }
        return pieces;
    }

    @Override
    public void close() {
        scan.close();
    }
}
