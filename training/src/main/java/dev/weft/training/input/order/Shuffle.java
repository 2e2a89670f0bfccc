package dev.weft.training.input.order;

import dev.weft.tensor.SplitMix;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.RowHashes;

/**
 * The endless order of a source's rows. Batch i is positions {@code (i - 1) * size} up to {@code i * size} of it.
 *
 * <p>The order is a series of <em>passes</em>, each holding every row once. A hash of a row's content deals it to one of
 * a pass's <em>segments</em>, so a scan can pick out some segments without talking to anyone. A segment is small enough
 * for one node to sort by content and then shuffle, which it does anew in each pass. A row stays in its segment, so a spool
 * that holds every segment serves every pass. A small source is a single segment.
 *
 * <p>Identical rows hash alike, and would all land in one segment. So they are dealt in <em>groups</em>, each small
 * against a segment and hashed with its number. Only rows with more copies than one group holds have to be counted, and
 * those are common enough to show in a small {@link RepeatFinder}.
 *
 * @param segmentBits a pass has two to this power segments
 * @param dealsEachPass whether rows change segments from pass to pass, as they do for a model from before spools were sparse
 */
public record Shuffle(long seed, int segmentBits, long groupSize, boolean dealsEachPass) {
    private static final long SINGLE_SEGMENT_BYTES_MAX = 256L << 20;
    private static final long SEGMENT_BYTES_MAX = 32L << 20;

    /** Narrow rows count as this many bytes wide, which bounds the arrays that sort a segment. */
    private static final int ROW_BYTES_MIN = 128;

    private static final int GROUPS_MIN = 1 << 14;
    private static final int GROUPS_MAX = 1 << 18;
    private static final int GROUPS_IN_SEGMENT_MIN = 8;

    /**
     * The shuffle for a source of this size. Nearly equal row counts mostly give the same one, so a scan can start from
     * an estimate.
     */
    public static Shuffle of(long seed, long rows, Encoding encoding) {
        long bytes = rows * rowBytes(encoding);
        if (bytes <= SINGLE_SEGMENT_BYTES_MAX) {
            return new Shuffle(seed, 0, Long.MAX_VALUE, false);
        }
        int segmentBits = Long.SIZE - Long.numberOfLeadingZeros(Math.ceilDiv(bytes, SEGMENT_BYTES_MAX) - 1);
        long groups = Math.clamp((long) GROUPS_IN_SEGMENT_MIN << segmentBits, GROUPS_MIN, GROUPS_MAX);
        return new Shuffle(
                seed, segmentBits, Math.max(1, Long.highestOneBit(rows / groups)), encoding.exampleBytes() == 0);
    }

    /** No source with more rows than this is shuffled like one with the given number. */
    public static long rowsMaxAlike(long rows, Encoding encoding) {
        return Math.max(2 * rows, SINGLE_SEGMENT_BYTES_MAX / rowBytes(encoding));
    }

    /** The size that a row counts for. It must never change for a model that exists, since its batches follow from it. */
    private static int rowBytes(Encoding encoding) {
        int dense = (encoding.featureWidth() + 1) * Float.BYTES;
        return Math.max(encoding.exampleBytes() == 0 ? dense : encoding.exampleBytes(), ROW_BYTES_MIN);
    }

    public int segments() {
        return 1 << segmentBits;
    }

    public boolean singleSegment() {
        return segmentBits == 0;
    }

    public int segmentOf(long pass, long content, long group) {
        if (singleSegment()) {
            return 0;
        }
        long hash =
                RowHashes.combine(RowHashes.combine(RowHashes.combine(seed, dealsEachPass ? pass : 0), content), group);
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
