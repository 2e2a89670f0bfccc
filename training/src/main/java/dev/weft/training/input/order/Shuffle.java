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
 * @param byId whether the hash is of a row's id instead. All its copies then stay at home, and a segment has a {@linkplain #quotaBefore quota}
 */
public record Shuffle(long seed, int segmentBits, boolean byId) {
    /** Small segments let a job join few more rows than it needs. */
    private static final int ROWS_OF_A_SEGMENT_BY_ID = IdRange.SAMPLE_ROWS / 8;

    private static final int SMALL_SEGMENT_BITS_MAX = 12;

    private static final long SINGLE_SEGMENT_BYTES_MAX = 256L << 20;
    private static final long SEGMENT_BYTES_MAX = 32L << 20;

    /** Narrow rows count as this many bytes wide, which bounds the arrays that sort a segment. */
    private static final int ROW_BYTES_MIN = 128;

    public Shuffle(long seed, int segmentBits) {
        this(seed, segmentBits, false);
    }

    /**
     * The shuffle for a source of this size. Nearly equal row counts mostly give the same one, so a scan can start from
     * an estimate.
     */
    public static Shuffle of(long seed, long rows, Encoding encoding) {
        long bytes = rows * rowBytes(encoding);
        int bits = bytes <= SINGLE_SEGMENT_BYTES_MAX
                ? 0
                : Long.SIZE - Long.numberOfLeadingZeros(Math.ceilDiv(bytes, SEGMENT_BYTES_MAX) - 1);
        int byId = Math.min(SMALL_SEGMENT_BITS_MAX, IdRange.bitsFor(rows, ROWS_OF_A_SEGMENT_BY_ID));
        return encoding.isDrawnById() ? new Shuffle(seed, Math.max(bits, byId), true) : new Shuffle(seed, bits);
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
        long hash = RowHashes.combine(RowHashes.combine(seed, 0), content);
        return (int) ((byId ? hash : RowHashes.combine(hash, copy)) >>> (Long.SIZE - segmentBits));
    }

    /** Where a row that is drawn by its id has one of its portions. The first so many lie at its {@linkplain IdRange#contains(long, double) places}. */
    int segmentOfPortion(long id, int portion) {
        return (homeOf(id) + (int) (Integer.toUnsignedLong(Integer.reverse(portion)) >>> (Integer.SIZE - segmentBits)))
                & (segments() - 1);
    }

    /** The ids that are dealt to some segments. */
    IdRange idsOf(SegmentRange range) {
        long each = IdRange.ALL >> segmentBits;
        return new IdRange(RowHashes.combine(seed, 0), (range.first() & (segments() - 1)) * each, range.size() * each);
    }

    /**
     * Where a segment begins, if all feed equally many of a pass's examples. Nothing need then be known of the segments before it. One that has
     * a few more leaves them out, others in each pass, and one that has fewer repeats some.
     *
     * @param number of the segment, counted on from one pass into the next
     */
    public long quotaBefore(long number, long examples) {
        long segment = number & (segments() - 1);
        return (number >> segmentBits) * examples
                + segment * (examples >> segmentBits)
                + Math.min(segment, examples & (segments() - 1));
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
