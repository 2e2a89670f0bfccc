package dev.weft.trainer.feed.order;

/**
 * Consecutive segments of a {@link Shuffle}, numbered on from one pass into the next.
 *
 * @param first the pass of the first segment, times the segments in a pass, plus its number in that pass
 */
public record Window(long first, int size) {
    /**
     * The segments that should hold some positions of the order, if the source has about so many rows.
     *
     * @param margin how far, in rows, a segment may lie from where it is expected
     */
    public static Window around(Shuffle shuffle, long rows, long from, long to, long margin) {
        if (shuffle.singleSegment()) {
            return new Window(0, 1);
        }
        // A pass starts and ends exactly where it should, so no margin has to cross its edges.
        long first = segmentAt(shuffle, rows, from / rows, Math.max(0, from % rows - margin));
        long last = segmentAt(shuffle, rows, (to - 1) / rows, Math.min(rows - 1, (to - 1) % rows + margin));
        return new Window(first, Math.toIntExact(last - first + 1));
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

    /** A segment's place in this window: negative if it comes before, {@code size} or more if after. */
    public long slotOf(Shuffle shuffle, long pass, int segment) {
        return pass * shuffle.segments() + segment - first;
    }
}
