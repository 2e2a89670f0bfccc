package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.weft.tensor.SplitMix;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Counts numbers by their leading bits, and keeps as many of those as leave no more buckets than its capacity. That follows from
 * the set of numbers alone, so the histograms of any parts, in any order, add up to the same whole.
 */
final class NumberHistogram {
    /** @param least the smallest of the bucket's numbers */
    record Bucket(double least, long count) {}

    private final int capacity;

    /** A hash table, in which a bucket is the bits of its least number and then its count. */
    private long[] table = {};

    private int size;
    private int droppedBits;

    /** @param capacity 0 for a histogram that counts nothing */
    NumberHistogram(int capacity) {
        this.capacity = capacity;
    }

    /** Passes over NaN and the infinities, which count as NULL. */
    void add(double number, long count) {
        if (capacity > 0 && Double.isFinite(number)) {
            put(number + 0.0, count);
            while (size > capacity) {
                drop(droppedBits + 1);
            }
        }
    }

    void add(NumberHistogram other) {
        if (other.droppedBits > droppedBits) {
            drop(other.droppedBits);
        }
        other.buckets().forEach(bucket -> add(bucket.least(), bucket.count()));
    }

    /** In ascending order. */
    List<Bucket> buckets() {
        return IntStream.range(0, table.length / 2)
                .filter(slot -> table[2 * slot + 1] > 0)
                .mapToObj(slot -> new Bucket(Double.longBitsToDouble(table[2 * slot]), table[2 * slot + 1]))
                .sorted(Comparator.comparingDouble(Bucket::least))
                .toList();
    }

    private void put(double number, long count) {
        if (table.length == 0) {
            table = new long[4 * Integer.highestOneBit(2 * capacity - 1)];
        }
        long bits = Double.doubleToRawLongBits(number);
        int at = (int) SplitMix.mix(bits >>> droppedBits) & (table.length - 2);
        while (table[at + 1] > 0 && (table[at] ^ bits) >>> droppedBits != 0) {
            at = (at + 2) & (table.length - 2);
        }
        boolean isNew = table[at + 1] == 0;
        size += isNew ? 1 : 0;
        if (isNew || number < Double.longBitsToDouble(table[at])) {
            table[at] = bits;
        }
        table[at + 1] += count;
    }

    private void drop(int bits) {
        long[] finer = table;
        table = new long[finer.length];
        size = 0;
        droppedBits = bits;
        for (int at = 0; at < finer.length; at += 2) {
            if (finer[at + 1] > 0) {
                put(Double.longBitsToDouble(finer[at]), finer[at + 1]);
            }
        }
    }

    @JsonValue
    byte[] toBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(2 * Integer.BYTES + size * (Double.BYTES + Long.BYTES));
        bytes.putInt(capacity).putInt(droppedBits);
        buckets().forEach(bucket -> bytes.putDouble(bucket.least()).putLong(bucket.count()));
        return bytes.array();
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static NumberHistogram fromBytes(byte[] array) {
        ByteBuffer bytes = ByteBuffer.wrap(array);
        var histogram = new NumberHistogram(bytes.getInt());
        histogram.droppedBits = bytes.getInt();
        while (bytes.hasRemaining()) {
            histogram.add(bytes.getDouble(), bytes.getLong());
        }
        return histogram;
    }
}
