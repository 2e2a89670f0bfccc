package dev.weft.planner.layout;

import dev.weft.tensor.Span;

/**
 * Some of the micro-batches of each iteration, for work at which nodes take turns.
 *
 * <p>Each micro-batch has one of 64 seats, and successive ones sit far apart: 63, 31, 47, 15, 55 and so on. So any span of seats
 * gets its share of the micro-batches at even intervals, however many there are.
 */
public record Turns(Span seats) {
    private static final int SEAT_BITS = 6;
    private static final int SEATS = 1 << SEAT_BITS;

    public static final Turns ALL = new Turns(Span.of(SEATS));

    /** The turns that fall to a part of a length. Parts that make up the length get all turns between them, and the last has the first. */
    public static Turns inProportion(long from, long to, long length) {
        return new Turns(new Span((int) (SEATS * from / length), (int) (SEATS * to / length)));
    }

    public boolean isAll() {
        return seats.length() == SEATS;
    }

    public double share() {
        return (double) seats.length() / SEATS;
    }

    public boolean include(int microBatch) {
        int seat = Integer.reverse(~microBatch) >>> (Integer.SIZE - SEAT_BITS);
        return seats.from() <= seat && seat < seats.to();
    }

    /** How many of the micro-batches before one are included. */
    public int countBefore(int microBatch) {
        if (isAll()) {
            return microBatch;
        }
        int count = microBatch / SEATS * seats.length();
        for (int earlier = 0; earlier < microBatch % SEATS; earlier++) {
            count += include(earlier) ? 1 : 0;
        }
        return count;
    }
}
