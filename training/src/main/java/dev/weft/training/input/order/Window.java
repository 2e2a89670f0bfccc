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

    /** Whether the first copy of a content is in the window. */
    public boolean isHomeOf(long content) {
        return slotOf(content, 0) < size();
    }

    /** The share of a pass that the window is expected to hold. */
    public double share() {
        return (double) size() / shuffle.segments();
    }
}
