package dev.weft.sql.models.input;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The hashes of the rows that a source may have more than once. It is a bit for each bucket of hashes, so its size is bounded, and
 * some single rows are taken along. That costs time and changes nothing, since each of those is then given the number 0.
 */
final class RepeatedHashes {
    private static final int BUCKETS = 1 << 18;

    /** What the numbering holds of each different row, doubled since the source's joins share the memory. */
    private static final int HELD_BYTES_OF_A_ROW = 96;

    private final BitSet buckets = new BitSet();

    /** For each word of 64 buckets, about how many different rows are in those that are set. */
    private final long[] differentRows = new long[BUCKETS / Long.SIZE];

    /** Some of the buckets, in the form in which they travel to the nodes. */
    public record Buckets(byte[] bits) {
        static final Buckets NONE = new Buckets(new byte[0]);

        boolean isEmpty() {
            return bits.length == 0;
        }

        boolean contains(long hash) {
            int bucket = (int) hash & (BUCKETS - 1);
            return bucket / Byte.SIZE < bits.length && (bits[bucket / Byte.SIZE] >> bucket % Byte.SIZE & 1) != 0;
        }
    }

    /** The query whose rows are to be {@linkplain #add added}, given a table with the column {@code hash}. */
    static String query(String hashes) {
        return """
                SELECT bucket / 64, bitwise_or_agg(IF(copies > 1, bitwise_left_shift(BIGINT '1', CAST(bucket %% 64 AS integer)), 0)), count(*)
                FROM (SELECT bitwise_and(hash, %d) AS bucket, count(*) AS copies FROM %s GROUP BY hash)
                GROUP BY 1 HAVING max(copies) > 1""".formatted(BUCKETS - 1, hashes);
    }

    void add(List<Object> row) {
        int word = Math.toIntExact((Long) row.get(0));
        long bits = (Long) row.get(1);
        long hashes = (Long) row.get(2);
        BitSet.valueOf(new long[] {bits}).stream().forEach(bit -> buckets.set(word * Long.SIZE + bit));
        differentRows[word] += Math.ceilDiv(hashes, Long.SIZE) * Long.bitCount(bits);
    }

    Buckets all() {
        return new Buckets(buckets.toByteArray());
    }

    /** Divides the buckets so that the rows of each part can be numbered in so much memory. */
    List<Buckets> parts(double heldBytesMax) {
        List<Buckets> parts = new ArrayList<>();
        int first = 0;
        long rows = 0;
        for (int word = 0; word <= differentRows.length; word++) {
            boolean last = word == differentRows.length;
            if (rows > 0 && (last || (rows + differentRows[word]) * HELD_BYTES_OF_A_ROW > heldBytesMax)) {
                BitSet part = buckets.get(0, word * Long.SIZE);
                part.clear(0, first * Long.SIZE);
                parts.add(new Buckets(part.toByteArray()));
                first = word;
                rows = 0;
            }
            rows += last ? 0 : differentRows[word];
        }
        return parts;
    }
}
