package dev.weft.training.input.order;

/**
 * Consecutive segments of a {@link Shuffle}, numbered on from one pass into the next.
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
        return !shuffle.dealsEachPass() && size >= NEARLY_ALL * shuffle.segments()
                ? new SegmentRange(0, shuffle.segments())
                : new SegmentRange(first, Math.toIntExact(size));
    }

    /** Whether these are all the segments of every pass, so that the source need not be scanned again. */
    public boolean servesEveryPass(Shuffle shuffle) {
        return !shuffle.dealsEachPass() && first == 0 && size == shuffle.segments();
    }

    private static long segmentAt(Shuffle shuffle, long rows, long pass, long rowInPass) {
        long number = Math.min(shuffle.segments() - 1, (long) ((double) rowInPass / rows * shuffle.segments()));
        return pass * shuffle.segments() + number;
    }

    public long firstPass(Shuffle shuffle) {
        return first >> shuffle.segmentBits();
    }

    public long lastPass(Shuffle shuffle) {
        return (first + size - 1) >> shuffle.segmentBits();
    }

    /**
     * A segment's place in this range. It is negative if the segment comes before the range, and {@code size} or more
     * if after.
     */
    public long slotOf(Shuffle shuffle, long pass, int segment) {
        return pass * shuffle.segments() + segment - first;
    }

    public interface CopiesConsumer {
        /** @param slot -1 for copies that come before the range in its first pass */
        void accept(int slot, long copies);
    }

    /** Deals the copies of a repeated row, group by group. Those that come after the range are left out. */
    public void deal(Shuffle shuffle, long content, long copies, CopiesConsumer consumer) {
        for (long pass = firstPass(shuffle); pass <= lastPass(shuffle); pass++) {
            for (long group = 0, left = copies; left > 0; group++, left -= shuffle.groupSize()) {
                long slot = slotOf(shuffle, pass, shuffle.segmentOf(pass, content, group));
                if (slot < size) {
                    consumer.accept((int) Math.max(-1, slot), Math.min(left, shuffle.groupSize()));
                }
            }
        }
    }
}
