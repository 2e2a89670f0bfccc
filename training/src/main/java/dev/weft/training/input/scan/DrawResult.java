package dev.weft.training.input.scan;

import com.google.common.collect.Streams;
import dev.weft.training.encoding.ConstantLoss;
import dev.weft.training.encoding.exact.ExactSum;
import java.util.List;

/**
 * What some lanes or nodes have found in a {@link SourceScan.Draw}. It is not thread-safe.
 *
 * <p>The <em>candidates</em> are the rows that no id or condition holds out. Figures that only need to be about right are taken from all of
 * those, since they could not be corrected for the sides of copies.
 *
 * @param counts which take every row for a first copy
 * @param byCopy by class, the rows whose copies have sides of their own, and {@code heldOut} those that are held out for certain
 * @param ids of all rows on each side of a condition, with or without a label. There are none unless rows are drawn by their ids
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
public record DrawResult(
        DrawCounts counts,
        long[] byCopy,
        long[] heldOut,
        Candidates candidates,
        ConstantLoss.Labels labels,
        KeyCounts keys,
        Findings findings,
        List<IdSpread> ids) {
    /** @param overflowed whether a node has stopped spooling, since it saw more examples than the draw allows */
    public record Candidates(long rows, ExactSum weights, float heaviest, boolean overflowed) {
        public double meanWeight() {
            return weights.dividedBy(rows);
        }
    }

    static DrawResult none(SourceScan.Draw draw, List<Integer> keyCounters) {
        int classes = DrawCounts.classesOf(draw.encoding());
        return new DrawResult(
                DrawCounts.none(draw),
                new long[classes],
                new long[classes],
                new Candidates(0, new ExactSum(), 0, false),
                ConstantLoss.Labels.noneOf(draw.encoding()),
                KeyCounts.empty(keyCounters),
                Findings.NONE,
                draw.encoding().isDrawnById() ? List.of(IdSpread.empty(), IdSpread.empty()) : List.of());
    }

    /** This one must not be used afterwards. The other may have counted no keys. */
    DrawResult plus(DrawResult other) {
        counts.add(other.counts);
        DrawCounts.addUp(byCopy, other.byCopy);
        DrawCounts.addUp(heldOut, other.heldOut);
        candidates.weights.add(other.candidates.weights);
        labels.add(other.labels);
        keys.add(other.keys);
        Streams.forEachPair(ids.stream(), other.ids.stream(), IdSpread::add);
        var all = new Candidates(
                candidates.rows + other.candidates.rows,
                candidates.weights,
                Math.max(candidates.heaviest, other.candidates.heaviest),
                candidates.overflowed || other.candidates.overflowed);
        return new DrawResult(counts, byCopy, heldOut, all, labels, keys, findings.plus(other.findings), ids);
    }
}
