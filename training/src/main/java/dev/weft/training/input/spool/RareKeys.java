package dev.weft.training.input.spool;

import dev.weft.training.encoding.RowHashes;
import dev.weft.training.input.scan.ByteCursor;
import dev.weft.training.input.scan.ExampleFormat;
import dev.weft.training.input.scan.KeyCounts;
import dev.weft.training.input.scan.SpoolRecords;

/**
 * Hides the rare keys of one sparse input from most of the examples that training has seen before. The vector of such a key holds
 * little but the labels of its few rows, and a network that met it again with those rows would learn to trust it.
 *
 * <p>The keys are counted in the segment that is being read, and if that has only a part of the source or too many keys, by the scan too. So the counts are
 * those of the job's own rows, and the same on every node. Keys that share both their counters count as one, so very many keys are hidden less. See journal/bins-and-rare-keys.md.
 */
final class RareKeys {
    private static final int COUNTERS_MAX = 1 << 19;
    private static final int COUNTERS_FOR_A_ROW = 8;
    private static final int COUNT_MAX = Short.MAX_VALUE;

    private final short[][] counters;
    private final ExampleFormat format;
    private final int segments;
    private final int input;
    private final KeyCounts ofSource;

    /**
     * @param rows the offset of a record for each of the segment's rows
     * @param segments 0 if the segment has only some classes. Its counts would then hide the keys of those differently, and so give the label away
     */
    RareKeys(ExampleFormat format, int input, SpoolRecords records, int[] rows, int segments, KeyCounts ofSource) {
        this.input = input;
        this.ofSource = ofSource;
        this.format = format;
        this.segments = segments;
        counters = new short[2]
                [Integer.highestOneBit(Math.clamp((long) COUNTERS_FOR_A_ROW * rows.length, 1, COUNTERS_MAX))];
        for (int record : rows) {
            ByteCursor example = records.open(record);
            format.readLabel(example);
            format.readAllKeys(example, input, (key, _) -> count(key));
        }
    }

    private void count(long key) {
        for (int half = 0; half < counters.length; half++) {
            int at = counterOf(key, half);
            counters[half][at] = (short) Math.min(COUNT_MAX, counters[half][at] + 1);
        }
    }

    /** A key is a hash already, so each half of it picks a counter. */
    private int counterOf(long key, int half) {
        return (int) (key >>> (half * Integer.SIZE)) & (counters[half].length - 1);
    }

    private double rowsOf(long key, int inSegment) {
        if (!ofSource.counts(input)) {
            return inSegment;
        }
        int inSource = ofSource.of(input, key);
        if (inSource == KeyCounts.MANY) {
            return segments == 0 ? Double.POSITIVE_INFINITY : Math.max(inSource, (double) inSegment * segments);
        }
        return segments == 1 ? Math.min(inSource, inSegment) : inSource;
    }

    /** @param draw see {@link ExampleFormat#draw} */
    boolean hides(long key, long draw, long pass) {
        int count = Math.min(counters[0][counterOf(key, 0)], counters[1][counterOf(key, 1)]);
        double commonness = rowsOf(key, count) / format.rareRows(input, pass);
        return count < COUNT_MAX && RowHashes.chance(draw, key) * (1 + commonness * commonness) < 1;
    }
}
