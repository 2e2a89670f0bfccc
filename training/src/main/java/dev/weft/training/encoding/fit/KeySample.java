package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weft.training.encoding.Distribution;
import java.util.Arrays;

/** The lowest of a column's hashed keys, each with its exact count. They are a fair sample of its different keys, and depend on no order. */
final class KeySample {
    private static final int SIZE = 256;

    /** The commonest of so many sampled keys may stand for no value, as an empty text does. */
    private static final int ONE_UNUSUAL_IN = 32;

    /** In ascending order. */
    @JsonProperty
    private long[] keys = {};

    @JsonProperty
    private long[] counts = {};

    void add(long key, long count) {
        if (keys.length == SIZE && key > keys[SIZE - 1]) {
            return;
        }
        int place = Arrays.binarySearch(keys, key);
        if (place >= 0) {
            counts[place] += count;
        } else {
            keys = inserted(keys, -place - 1, key);
            counts = inserted(counts, -place - 1, count);
        }
    }

    void add(KeySample other) {
        for (int at = 0; at < other.keys.length; at++) {
            add(other.keys[at], other.counts[at]);
        }
    }

    private static long[] inserted(long[] values, int place, long value) {
        long[] more = Arrays.copyOf(values, Math.min(SIZE, values.length + 1));
        System.arraycopy(values, place, more, place + 1, more.length - place - 1);
        more[place] = value;
        return more;
    }

    Distribution.KeySlice slice() {
        return new Distribution.KeySlice(
                keys.length == SIZE ? keys[SIZE - 1] : Long.MAX_VALUE,
                Arrays.stream(keys).boxed().toList(),
                Arrays.stream(counts).sum(),
                Arrays.stream(counts).filter(count -> count == 1).count());
    }

    /** The share of the different keys that occur just so often. */
    double shareWith(int count) {
        return (double) Arrays.stream(counts).filter(own -> own == count).count() / Math.max(1, counts.length);
    }

    /** The mean count, without the few commonest keys. */
    double usualCount() {
        return Arrays.stream(counts)
                .sorted()
                .limit(counts.length - counts.length / ONE_UNUSUAL_IN)
                .average()
                .orElse(1);
    }
}
