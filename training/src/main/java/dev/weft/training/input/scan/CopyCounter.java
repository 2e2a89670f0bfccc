package dev.weft.training.input.scan;

import dev.weft.training.encoding.RowHashes;
import dev.weft.training.input.order.Portions;
import dev.weft.training.input.order.Window;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Makes the {@link Tally} of a bucket of hashes. The number of a row's copies gives each one's side, rank and segment.
 *
 * <p>Different rows that share a hash and a lot are counted here as copies. That can miscount only rows with copies on both sides, so all of
 * those are strays, and {@link ExampleDealer} counts them again by their values.
 */
final class CopyCounter {
    final StrayRows filter;
    private final SourceScan.Draw draw;
    private final DrawRules rules;
    private final DrawCounts correction;
    private long repeated;
    private long touching;
    private long strays;
    private long heldOutStrays;
    private long strayRecords;
    private long heldOutCopies;

    /** @param draw whose sample of held-out rows, if it takes one, knows the classes' sizes */
    CopyCounter(SourceScan.Draw draw, StrayRows.Sizing sizing) {
        this.draw = draw;
        rules = new DrawRules(draw);
        correction = DrawCounts.none(draw);
        filter = new StrayRows(sizing);
    }

    void add(SpoolRecords part) {
        boolean hasPortions = !rules.examples.portions().equals(Portions.WHOLE_ROWS);
        part.forEachHash(hasPortions, (content, rows) -> add(part, content, rows));
    }

    private void add(SpoolRecords part, long content, List<SpoolRecords.Row> rows) {
        int strata = rules.examples.windows().size();
        long[] examples = new long[strata];
        long[] atHome = new long[strata];
        long fewestPortions = Long.MAX_VALUE;
        boolean divided = false;
        boolean heldOutStray = false;
        for (SpoolRecords.Row row : rows) {
            Lot lot = Lot.read(content, part.open(row.record()));
            int portions = rules.portionsOf(lot);
            long trained = rules.trainedAmong(lot, row.copies());
            long counted = rules.trainedIfTogether(lot, row.copies());
            if (trained != counted) {
                divided = true;
                heldOutCopies += trained > 0 ? row.copies() - trained : 0;
                correction.addRows(lot, portions, trained - counted, counted - trained);
            }
            heldOutStray |= draw.heldOut().orElse(null) instanceof SourceScan.Hold hold
                    ? row.copies() > 1 && maySample(hold, lot, content, row.copies())
                    : draw.heldOut().isPresent() && trained != counted;
            if (trained > 0 || counted > 0) {
                fewestPortions = Math.min(fewestPortions, portions);
                if (rules.spools()) {
                    examples[rules.stratumOf(lot)] += trained * portions;
                    atHome[rules.stratumOf(lot)] += counted * portions;
                }
            }
        }
        boolean stray = divided && rules.spools();
        boolean spread = false;
        boolean inside = false;
        for (int stratum = 0; stratum < strata; stratum++) {
            Window window = rules.examples.windows().get(stratum);
            if (divided || (examples[stratum] > 1 && !window.shuffle().singleSegment())) {
                spread = true;
                correction.place(stratum, window, content, 0, -atHome[stratum]);
                correction.spread(stratum, window, content, 0, examples[stratum]);
                long first = window.firstInside(content, examples[stratum]);
                inside |= first < examples[stratum];
                stray |= first < examples[stratum] && first >= fewestPortions;
            }
        }
        repeated += spread ? 1 : 0;
        touching += inside ? 1 : 0;
        if (stray) {
            strays++;
            strayRecords += rows.stream().mapToLong(SpoolRecords.Row::records).sum();
            filter.addExample(content);
        }
        if (heldOutStray) {
            heldOutStrays++;
            filter.addHeldOut(content);
        }
    }

    private boolean maySample(SourceScan.Hold hold, Lot lot, long content, long copies) {
        long rankMax = hold.rankMax(lot.label());
        return lot.side() != Lot.Side.TRAINED
                && LongStream.range(0, copies)
                        .anyMatch(copy ->
                                hold.rankOf(RowHashes.ofCopy(content, copy)) <= rankMax && rules.holdsOut(lot, copy));
    }

    /** @param records about how many the bucket has, of which the filter takes some for strays by mistake */
    Tally tally(long records) {
        long mistaken = (long) (records * filter.errorRate());
        return new Tally(repeated, touching, strays, heldOutStrays, strayRecords + mistaken, heldOutCopies, correction);
    }
}
