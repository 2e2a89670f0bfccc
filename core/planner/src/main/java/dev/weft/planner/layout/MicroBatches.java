package dev.weft.planner.layout;

import dev.weft.tensor.Span;

/**
 * How the batch is cut into the slices of rows that flow through the nodes together.
 *
 * <p>Large slices take fewer messages and make better use of the caches, but every node waits for the first slice of an iteration to reach
 * it, and for the last to come back. So the slices can taper: they are small at both ends of the batch, and double towards its middle. With
 * 1,024 rows, slices of 32 to 128 and a run of 4, they are 32 32 32 32 64 64 128 128 128 128 64 64 32 32 32 32.
 *
 * @param largest the rows of a slice in the middle
 * @param smallest the rows at either end, which is {@code largest} halved some number of times
 * @param run a slice may have one row more than the smallest for each this many rows between it and the nearer end
 */
public record MicroBatches(int largest, int smallest, int run, int batchRows) {
    public static MicroBatches even(int rows) {
        return new MicroBatches(rows, rows, 1, 0);
    }

    public boolean tapers() {
        return smallest < largest;
    }

    /** The slice that holds a row. It may reach beyond the batch. */
    public Span around(int row) {
        for (long size = largest; ; size /= 2) {
            long from = row / size * size;
            if (size == smallest || size <= smallest + Math.min(from, batchRows - from - size) / run) {
                return new Span((int) from, (int) Math.min(Integer.MAX_VALUE, from + size));
            }
        }
    }

    /** How many slices some rows fall into. */
    public int count(Span rows) {
        if (!tapers()) {
            return (rows.to() - 1) / largest - rows.from() / largest + 1;
        }
        int count = 0;
        for (int row = rows.from(); row < rows.to(); row = around(row).to()) {
            count++;
        }
        return count;
    }

    @Override
    public String toString() {
        return (tapers() ? smallest + " to " : "") + largest + " rows";
    }
}
