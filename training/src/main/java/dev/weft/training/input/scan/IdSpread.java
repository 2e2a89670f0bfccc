package dev.weft.training.input.scan;

import dev.weft.training.encoding.RowHashes;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Counts rows by a few bits of their ids, or of the keys by which they are joined. A sample of ids would miss one that many rows share, such as a
 * placeholder, or else be swamped by it. It is not thread-safe. See journal/busy-ids.md.
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
public record IdSpread(long[] bins) {
    private static final int BITS = 10;

    /** An id may have this many times the root of a source's rows. That swells its segment by a tenth at most, and is 48 standard deviations of a bin. */
    private static final double BUSY_ROOTS = 1.5;

    /** Some ids have too many rows for rows to be drawn by their ids. Whoever asked for such a draw takes the exact way instead. */
    public static final class Uneven extends RuntimeException {
        public Uneven() {
            super("Many rows of a source share a few ids");
        }
    }

    public static IdSpread empty() {
        return new IdSpread(new long[1 << BITS]);
    }

    public void add(long idHash) {
        bins[(int) (RowHashes.combine(0, idHash) >>> (Long.SIZE - BITS))]++;
    }

    void add(IdSpread other) {
        DrawCounts.addUp(bins, other.bins);
    }

    /** Several threads may call this at once. */
    synchronized void add(ByteBuffer other) {
        Arrays.setAll(bins, bin -> bins[bin] + other.getLong());
    }

    public byte[] toBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(bins.length * Long.BYTES);
        bytes.asLongBuffer().put(bins);
        return bytes.array();
    }

    long rows() {
        return Arrays.stream(bins).sum();
    }

    /** Judges all rows of a source of about this size. */
    void requireEven(long sourceRows) {
        requireSurplusUpTo(BUSY_ROOTS * Math.sqrt((double) sourceRows));
    }

    /** Judges one of the source's tables, or a part of its rows. It is twice as strict, so that it does not pass what all rows would fail. */
    public void requireClearlyEven(long sourceRows) {
        requireSurplusUpTo(BUSY_ROOTS / 2 * Math.sqrt((double) sourceRows));
    }

    private void requireSurplusUpTo(double limit) {
        if (Arrays.stream(bins).max().orElseThrow() - (double) rows() / bins.length > limit) {
            throw new Uneven();
        }
    }
}
