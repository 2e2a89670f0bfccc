package dev.weft.training.input.scan;

import com.google.common.primitives.Bytes;
import dev.weft.training.encoding.Cross;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.input.order.Shuffle;
import dev.weft.training.input.order.Strata;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;

/**
 * About how many rows of a whole source have each key of each sparse input. A key has two counters, which it may share with others, and
 * the lower one counts. Those of any parts of a source add up to the same whole.
 *
 * @param counters by input. Those of one that is not counted are empty
 */
@SuppressWarnings("ArrayRecordComponent") // They are megabytes, and are never compared.
public record KeyCounts(byte[][] counters) {
    /** A counter stays at this. */
    public static final int MANY = 255;

    private static final int BYTES_MAX = 16 << 20;
    private static final int COUNTERS_MIN = 1 << 12;
    private static final int COUNTERS_MAX = 1 << 23;
    private static final int COUNTERS_FOR_A_KEY = 16;

    /** A reader can count this many keys of a source that is a single segment. */
    private static final int KEYS_OF_A_SEGMENT_MAX = 1 << 17;

    /** How many counters each input gets. Like the shuffle, that is the same for nearly equal sources. With several strata, no segment shows how common a key is. */
    public static List<Integer> sizesFor(Encoding encoding, Shuffle shuffle, Strata strata) {
        double growth = shuffle.singleSegment() ? 1 : Math.max(1, (double) shuffle.rowsMax(encoding) / encoding.rows());
        ExampleFormat format = ExampleFormat.of(encoding);
        List<Integer> sizes = new ArrayList<>();
        LongStream.concat(
                        encoding.embedded().stream().mapToLong(Feature.Embedded::distinct),
                        encoding.crosses().stream().mapToLong(Cross::distinct))
                .forEach(keys -> {
                    boolean counted = format.rareRows(sizes.size()) > 0
                            && (!shuffle.singleSegment() || strata.size() > 1 || keys > KEYS_OF_A_SEGMENT_MAX);
                    sizes.add(
                            counted
                                    ? Integer.highestOneBit(Math.clamp(
                                            (long) (growth * COUNTERS_FOR_A_KEY * keys), COUNTERS_MIN, COUNTERS_MAX))
                                    : 0);
                });
        while (sizes.stream().mapToLong(Integer::longValue).sum() > BYTES_MAX) {
            int largest = Collections.max(sizes);
            sizes.set(sizes.indexOf(largest), largest / 2);
        }
        return sizes;
    }

    public static KeyCounts empty(List<Integer> sizes) {
        return new KeyCounts(sizes.stream().map(byte[]::new).toArray(byte[][]::new));
    }

    public static KeyCounts from(List<Integer> sizes, ByteBuffer bytes) {
        KeyCounts counts = empty(sizes);
        Arrays.stream(counts.counters).forEach(bytes::get);
        return counts;
    }

    public ByteBuffer toBytes() {
        return ByteBuffer.wrap(Bytes.concat(counters));
    }

    public boolean counts(int input) {
        return input < counters.length && counters[input].length > 0;
    }

    /** Any thread may call this. */
    void add(int input, long[] keys) {
        byte[] own = counters[input];
        synchronized (own) {
            for (long key : keys) {
                raise(own, counterOf(own, key, 0), 1);
                raise(own, counterOf(own, key, 1), 1);
            }
        }
    }

    public void add(KeyCounts other) {
        for (int input = 0; input < other.counters.length; input++) {
            for (int at = 0; at < counters[input].length; at++) {
                raise(counters[input], at, Byte.toUnsignedInt(other.counters[input][at]));
            }
        }
    }

    /** At least the key's rows, or else {@link #MANY}. */
    public int of(int input, long key) {
        byte[] own = counters[input];
        return Math.min(
                Byte.toUnsignedInt(own[counterOf(own, key, 0)]), Byte.toUnsignedInt(own[counterOf(own, key, 1)]));
    }

    /** A key is a hash already, so each half of it picks a counter. */
    private static int counterOf(byte[] counters, long key, int half) {
        return ((int) (key >>> (half * Integer.SIZE)) & (counters.length - 2)) + half;
    }

    private static void raise(byte[] counters, int at, int by) {
        counters[at] = (byte) Math.min(MANY, Byte.toUnsignedInt(counters[at]) + by);
    }
}
