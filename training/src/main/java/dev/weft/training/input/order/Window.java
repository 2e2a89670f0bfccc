package dev.weft.training.input.order;

/** The part of an order that one spool holds. */
public record Window(Shuffle shuffle, SegmentRange segments) {
    public int size() {
        return segments.size();
    }

    /** The slot of the segment to which a copy is dealt. It is {@link #size} or more if that is not in the window. */
    public int slotOf(long content, long copy) {
        return segments.slotOf(shuffle, shuffle.segmentOf(content, copy));
    }

    /** The same for a portion of a row that is drawn by its id. Each segment gets one before any gets another. */
    public int slotOfPortion(long id, int portion) {
        return segments.slotOf(shuffle, shuffle.segmentOfPortion(id, portion));
    }

    /** Which of a content's first so many copies is the first in the window. It is their number if none is. */
    public long firstInside(long content, long copies) {
        long copy = 0;
        while (copy < copies && slotOf(content, copy) >= size()) {
            copy++;
        }
        return copy;
    }

    public boolean servesEveryPass() {
        return segments.servesEveryPass(shuffle);
    }

    /** The share of a pass that the window is expected to hold. */
    public double share() {
        return (double) size() / shuffle.segments();
    }

    /** Those of its rows, if they are drawn by their ids. */
    public IdRange ids() {
        return shuffle.idsOf(segments);
    }

    /** Where a slot begins by its {@linkplain Shuffle#quotaBefore quota}. */
    public long quotaBefore(int slot, long examples) {
        return shuffle.quotaBefore(segments.first() + slot, examples);
    }
}
