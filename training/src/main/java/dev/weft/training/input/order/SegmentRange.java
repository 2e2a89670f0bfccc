package dev.weft.training.input.order;

/**
 * Consecutive segments of a {@link Shuffle}, numbered on from one pass into the next. None comes twice.
 *
 * @param first the pass of the first segment, times the segments in a pass, plus its number in that pass
 */
public record SegmentRange(long first, int size) {
    /** From this share of the segments on, taking the rest too costs less than the chance of needing another scan. */
    private static final double NEARLY_ALL = 0.7;

    /**
     * The segments that should hold some positions of the order, if the source has about so many rows.
     *
     * @param margin how far, in rows, a segment may lie from where it is expected
     */
    public static SegmentRange around(Shuffle shuffle, long rows, long from, long to, long margin) {
        // A pass starts and ends exactly where it should, so no margin has to cross its edges.
        long first = segmentAt(shuffle, rows, from / rows, Math.max(0, from % rows - margin));
        long last = segmentAt(shuffle, rows, (to - 1) / rows, Math.min(rows - 1, (to - 1) % rows + margin));
        long size = last - first + 1;
        return size >= NEARLY_ALL * shuffle.segments()
                ? new SegmentRange(0, shuffle.segments())
                : new SegmentRange(first, Math.toIntExact(size));
    }

    /** Whether these are all the segments of every pass, so that the source need not be scanned again. */
    public boolean servesEveryPass(Shuffle shuffle) {
        return size == shuffle.segments();
    }

    public boolean servesOnlyTheFirstPass(Shuffle shuffle) {
        return !servesEveryPass(shuffle) && first + size <= shuffle.segments();
    }

    private static long segmentAt(Shuffle shuffle, long rows, long pass, long rowInPass) {
        long number = Math.min(shuffle.segments() - 1, (long) ((double) rowInPass / rows * shuffle.segments()));
        return pass * shuffle.segments() + number;
    }

    public long firstPass(Shuffle shuffle) {
        return first >> shuffle.segmentBits();
    }

    /** A segment's place in this range, which is {@code size} or more if it is not in it. */
    public int slotOf(Shuffle shuffle, int segment) {
        return (int) (segment - first) & (shuffle.segments() - 1);
    }

    public boolean contains(Shuffle shuffle, int segment) {
        return slotOf(shuffle, segment) < size;
    }

    /** Whether a segment comes before the range in the range's first pass. It may yet be in the range, in the next. */
    public boolean startsAfter(Shuffle shuffle, int segment) {
        return segment < (first & (shuffle.segments() - 1));
    }
}
