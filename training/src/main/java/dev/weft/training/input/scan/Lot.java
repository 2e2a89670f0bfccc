package dev.weft.training.input.scan;

/**
 * All that decides where the copies of a row go, beside its hash and their number. It travels with the hash, so that copies can be counted without their row.
 *
 * @param label the position of its class, or 0
 * @param weight its own, without its class's
 * @param sideHash decides the sides of its copies, if they have their own
 */
record Lot(int label, float weight, Side side, long sideHash) {
    enum Side {
        TRAINED,
        HELD_OUT,
        BY_COPY
    }

    private static final Side[] SIDES = Side.values();
    private static final int SIDE_BITS = 3;
    private static final int HAS_WEIGHT = 4;
    private static final int HAS_SIDE_HASH = 8;
    private static final int LABEL_SHIFT = 4;

    /** The usual lot takes one byte. */
    void write(long content, ByteSink out) {
        boolean hasSideHash = sideHash != content;
        out.putVarint(label << LABEL_SHIFT
                | (hasSideHash ? HAS_SIDE_HASH : 0)
                | (weight != 1 ? HAS_WEIGHT : 0)
                | (side == Side.TRAINED ? 0 : side == Side.HELD_OUT ? 1 : 2));
        if (weight != 1) {
            out.putFloat(weight);
        }
        if (hasSideHash) {
            out.putLong(sideHash);
        }
    }

    static Lot read(long content, ByteCursor in) {
        int head = in.getVarint();
        float weight = (head & HAS_WEIGHT) == 0 ? 1 : in.getFloat();
        long sideHash = (head & HAS_SIDE_HASH) == 0 ? content : in.getLong();
        return new Lot(head >>> LABEL_SHIFT, weight, SIDES[head & SIDE_BITS], sideHash);
    }
}
