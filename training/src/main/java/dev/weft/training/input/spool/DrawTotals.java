package dev.weft.training.input.spool;

import dev.weft.training.encoding.ConstantLoss;
import dev.weft.training.encoding.exact.ExactSum;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.order.Window;
import dev.weft.training.input.scan.DrawResult;
import dev.weft.training.input.scan.Findings;
import dev.weft.training.input.scan.KeyCounts;
import dev.weft.training.input.scan.SealedPiece;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.input.scan.SpoolPiece;
import dev.weft.training.input.scan.Tally;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Adds up what the nodes have drawn, and finds from that where in the order the window lies. */
final class DrawTotals {
    private final SourceScan.Draw draw;
    private final Window window;
    private final long[] segmentBytes;
    private final long[] hashBytes;
    private final List<String> holders = new ArrayList<>();
    private long rows;
    private long examples;
    private float heaviest;
    private long rowsBefore;
    private long rowsInside;
    private Tally repeats = Tally.NONE;
    private Findings findings = Findings.NONE;
    private final ExactSum weights = new ExactSum();
    private final KeyCounts keys;
    private final ConstantLoss.Labels labels;

    DrawTotals(SourceScan.Draw draw) {
        this.draw = draw;
        keys = KeyCounts.empty(draw.keyCounters());
        labels = ConstantLoss.Labels.noneOf(draw.encoding());
        window = draw.window();
        segmentBytes = new long[window.size()];
        hashBytes = new long[draw.hashBuckets()];
    }

    private static void addUp(long[] sums, long[] more) {
        Arrays.setAll(sums, index -> sums[index] + more[index]);
    }

    void add(String node, DrawResult result) {
        rows += result.rows();
        examples += result.examples();
        heaviest = Math.max(heaviest, result.heaviest());
        findings = findings.plus(result.findings());
        weights.add(result.weights());
        labels.add(result.labels());
        keys.add(result.keys());
        rowsBefore += result.rowsBefore();
        rowsInside += result.rowsInside();
        addUp(segmentBytes, result.segmentBytes());
        addUp(hashBytes, result.hashBytes());
        if (result.rowsInside() > 0) {
            holders.add(node);
        }
    }

    /** Moves the copies of repeated rows from their home segments to their own. */
    void correct(Tally tally) {
        repeats = tally;
        rowsBefore += tally.moreBefore();
        rowsInside += tally.moreInside();
    }

    long rows() {
        return rows;
    }

    long examples() {
        return examples;
    }

    float heaviest() {
        return heaviest;
    }

    Findings findings() {
        return findings;
    }

    KeyCounts keys() {
        return keys;
    }

    /** Of all the source's rows that can be trained on, and so the same for every window. */
    double meanWeight() {
        return weights.dividedBy(rows);
    }

    double meanWeightOfAnExample() {
        return weights.dividedBy(examples);
    }

    Optional<ConstantLoss> constantLoss() {
        return draw.encoding().target().flatMap(target -> labels.lossOf(target, rows));
    }

    Tally repeats() {
        return repeats;
    }

    /** The nodes that have spooled something. */
    List<String> holders() {
        return holders;
    }

    long[] segmentBytes() {
        return segmentBytes;
    }

    long[] hashBytes() {
        return hashBytes;
    }

    /** About how much a scan would keep that also took the strays. */
    long bytesWithStrays() {
        return Arrays.stream(segmentBytes).sum()
                + repeats.strayRecords() * (draw.encoding().typicalExampleBytes() + SpoolPiece.USUAL_HEADER_BYTES);
    }

    /** Whether the window holds some positions of the order. */
    boolean covers(long from, long to) {
        return window.segments().servesEveryPass(window.shuffle()) || (start() <= from && to <= start() + rowsInside);
    }

    private long start() {
        return window.segments().firstPass(window.shuffle()) * examples + rowsBefore;
    }

    /** The {@link SpoolIndex#starts} of the spool that these pieces make up. */
    long[] starts(List<SealedPiece> pieces) {
        long[] segmentRows = new long[window.size()];
        pieces.forEach(piece -> addUp(segmentRows, piece.rows()));
        long[] starts = new long[segmentRows.length + 1];
        starts[0] = start();
        for (int slot = 0; slot < segmentRows.length; slot++) {
            starts[slot + 1] = starts[slot] + segmentRows[slot];
        }
        if (starts[segmentRows.length] != start() + rowsInside) {
            throw new FeedException(
                    "The model's query returned other rows when it read the same snapshot again, so training on it cannot be repeated");
        }
        return starts;
    }
}
