package dev.weft.training.input.scan;

import dev.weft.training.encoding.RowHashes;
import dev.weft.training.input.FeedException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Counts a table's rows by a few bits of their ids. A sample of ids would miss one that many rows share, such as a placeholder, or else be swamped by it. */
public final class IdSpread {
    private static final int BITS = 8;

    /** Shared ids may have this share of the rows. */
    private static final double SURPLUS_MAX = 0.01;

    private final long[] rows = new long[1 << BITS];

    public void add(long idHash) {
        rows[(int) (RowHashes.combine(0, idHash) >>> (Long.SIZE - BITS))]++;
    }

    public byte[] toBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(rows.length * Long.BYTES);
        bytes.asLongBuffer().put(rows);
        return bytes.array();
    }

    synchronized void add(ByteBuffer other) {
        Arrays.setAll(rows, bin -> rows[bin] + other.getLong());
    }

    synchronized void requireEven() {
        double mean = Arrays.stream(rows).average().orElseThrow();
        double usualMax = 1.1 * mean + 6 * Math.sqrt(mean) + 6;
        if (Arrays.stream(rows)
                        .mapToDouble(count -> Math.max(0, count - usualMax))
                        .sum()
                > SURPLUS_MAX * mean * rows.length) {
            throw new FeedException.SharedIds();
        }
    }
}
