package dev.weft.sql.models.input;

import dev.weft.training.input.SuspectFailure;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/**
 * The hashes of the rows that a source may have more than once. It is a bit for each bucket of hashes, so its size is bounded, and
 * some single rows are taken along. That costs time and changes nothing, since each of those is then given the number 0.
 */
final class RepeatedHashes {
    private static final int BUCKETS = 1 << 18;

    private static final int WORDS = BUCKETS / Long.SIZE;

    /** What the search holds of each different hash, and the numbering of each different row. Neither can spill. */
    private static final int HELD_BYTES_OF_A_HASH = 64;

    private static final int HELD_BYTES_OF_A_ROW = 96;

    /** A search that has run out of memory goes on with so many times fewer buckets at once, but only so often. */
    private static final int NARROWING = 8;

    private static final int NARROWINGS_MAX = 2;

    private final BitSet buckets = new BitSet();

    /** For each word of 64 buckets, about how many different rows are in those that are set. */
    private final long[] differentRows = new long[WORDS];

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

    /**
     * Adds the hashes that come twice in a table. It is read once for each range of buckets whose hashes fit in memory, and what one
     * range held tells how wide the next can be.
     *
     * @param hashes a table whose only column has the hashes
     * @param expectedRows a guess, which is only for the first range
     */
    void search(String hashes, Function<String, List<List<Object>>> engine, double expectedRows, double heldBytesMax) {
        double hashesMax = heldBytesMax / HELD_BYTES_OF_A_HASH;
        double hashesInAWord = expectedRows / WORDS;
        for (int first = 0, narrowings = 0; first < WORDS; ) {
            int words = Math.clamp((long) (hashesMax / hashesInAWord), 1, WORDS - first);
            try {
                List<List<Object>> found = engine.apply(query(hashes, first, first + words));
                hashesInAWord = (1.0 + found.stream().mapToLong(this::add).sum()) / words;
                first += words;
            } catch (SuspectFailure e) {
                if (!e.isOverALimit() || words == 1 || narrowings++ == NARROWINGS_MAX) {
                    throw e;
                }
                hashesInAWord = NARROWING * hashesMax / words;
            }
        }
    }

    /** A GROUP BY of the hashes would take more memory in every thread, and even its spills do not fit in a small node. */
    private static String query(String hashes, int firstWord, int endWord) {
        return """
                SELECT bucket / 64, bitwise_or_agg(IF(copy > 1, bitwise_left_shift(BIGINT '1', CAST(bucket %% 64 AS integer)), 0)), count_if(copy = 1)
                FROM (SELECT bitwise_and(hash, %1$d) AS bucket, row_number() OVER (PARTITION BY hash) AS copy
                    FROM %2$s AS hashes(hash) WHERE bitwise_and(hash, %1$d) / 64 BETWEEN %3$d AND %4$d)
                GROUP BY 1""".formatted(BUCKETS - 1, hashes, firstWord, endWord - 1);
    }

    /** Takes a row of that query, and returns how many different hashes its word has. */
    private long add(List<Object> row) {
        int word = Math.toIntExact((Long) row.get(0));
        long bits = (Long) row.get(1);
        long hashes = (Long) row.get(2);
        BitSet.valueOf(new long[] {bits}).stream().forEach(bit -> buckets.set(word * Long.SIZE + bit));
        differentRows[word] += Math.ceilDiv(hashes, Long.SIZE) * Long.bitCount(bits);
        return hashes;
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
