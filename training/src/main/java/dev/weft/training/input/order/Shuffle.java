package dev.weft.training.input.order;

import dev.weft.tensor.SplitMix;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.RowHashes;

/**
 * The endless order of a source's rows. Batch i is positions {@code (i - 1) * size} up to {@code i * size} of it.
 *
 * <p>The order is a series of <em>passes</em>, each holding every row once. A hash deals each row to one of a pass's
 * <em>segments</em>, independently of all others. A segment is small enough for one node to sort by content and then shuffle, so
 * a pass is a uniform permutation. A row stays in its segment, which is shuffled anew in each pass, so a spool that holds every
 * segment serves every pass. A small source is a single segment.
 *
 * <p>The hash is of a row's content and of its number among the rows with that content, counted from 0. The segment of copy 0 is
 * the content's <em>home</em>. Where no row repeats, a scan can therefore pick out some segments without talking to anyone.
 *
 * @param segmentBits a pass has two to this power segments
 */
public record Shuffle(long seed, int segmentBits) {
    private static final long SINGLE_SEGMENT_BYTES_MAX = 256L << 20;
    private static final long SEGMENT_BYTES_MAX = 32L << 20;

    /** Narrow rows count as this many bytes wide, which bounds the arrays that sort a segment. */
    private static final int ROW_BYTES_MIN = 128;

    /**
     * The shuffle for a source of this size. Nearly equal row counts mostly give the same one, so a scan can start from
     * an estimate.
     */
    public static Shuffle of(long seed, long rows, Encoding encoding) {
        long bytes = rows * rowBytes(encoding);
        if (bytes <= SINGLE_SEGMENT_BYTES_MAX) {
            return new Shuffle(seed, 0);
        }
        return new Shuffle(seed, Long.SIZE - Long.numberOfLeadingZeros(Math.ceilDiv(bytes, SEGMENT_BYTES_MAX) - 1));
    }

    /** No source with more rows than this is shuffled like one with the given number. */
    public static long rowsMaxAlike(long rows, Encoding encoding) {
        return Math.max(2 * rows, SINGLE_SEGMENT_BYTES_MAX / rowBytes(encoding));
    }

    /** The most rows that a source of several segments has, if it is shuffled like this. */
    public long rowsMax(Encoding encoding) {
        return segments() * SEGMENT_BYTES_MAX / rowBytes(encoding);
    }

    private static int rowBytes(Encoding encoding) {
        return Math.max(encoding.typicalExampleBytes(), ROW_BYTES_MIN);
    }

    public int segments() {
        return 1 << segmentBits;
    }

    public boolean singleSegment() {
        return segmentBits == 0;
    }

    public int homeOf(long content) {
        return segmentOf(content, 0);
    }

    public int segmentOf(long content, long copy) {
        if (singleSegment()) {
            return 0;
        }
        long hash = RowHashes.combine(RowHashes.combine(RowHashes.combine(seed, 0), content), copy);
        return (int) (hash >>> (Long.SIZE - segmentBits));
    }

    /**
     * Takes a segment's rows from the order of their content to that in which they are fed, by a Fisher-Yates shuffle.
     */
    public void permute(long pass, int segment, int[] rows) {
        long state = RowHashes.combine(RowHashes.combine(~seed, pass), segment);
        for (int last = rows.length - 1; last > 0; last--) {
            state += SplitMix.STEP;
            int chosen = (int) Math.unsignedMultiplyHigh(SplitMix.mix(state), last + 1);
            int row = rows[chosen];
            rows[chosen] = rows[last];
            rows[last] = row;
        }
    }
}
