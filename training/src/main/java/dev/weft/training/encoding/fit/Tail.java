package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The few largest different values among some numbers, and how often each occurs. Neither depends on the numbers' order. */
final class Tail {
    /** In descending order. The places that are not yet taken hold negative infinity. */
    private final double[] values;

    private final long[] counts;

    /** The last of the values, at hand for the many numbers that are smaller. */
    private double least = Double.NEGATIVE_INFINITY;

    Tail(int capacity) {
        values = new double[capacity];
        counts = new long[capacity];
        Arrays.fill(values, Double.NEGATIVE_INFINITY);
    }

    void add(double value, long count) {
        if (value >= least) {
            insert(value, count);
        }
    }

    private void insert(double value, long count) {
        int place = values.length - 1;
        while (place > 0 && values[place - 1] <= value) {
            place--;
        }
        if (values[place] != value) {
            System.arraycopy(values, place, values, place + 1, values.length - place - 1);
            System.arraycopy(counts, place, counts, place + 1, values.length - place - 1);
            values[place] = value + 0.0;
            counts[place] = 0;
            least = values[values.length - 1];
        }
        counts[place] += count;
    }

    void add(Tail other) {
        for (int place = 0; place < other.size(); place++) {
            add(other.values[place], other.counts[place]);
        }
    }

    int size() {
        int size = values.length;
        while (size > 0 && counts[size - 1] == 0) {
            size--;
        }
        return size;
    }

    double value(int place) {
        return values[place];
    }

    long count(int place) {
        return counts[place];
    }

    /** How many numbers are larger than the value at a place. */
    long countAbove(int place) {
        long count = 0;
        for (int above = 0; above < place; above++) {
            count += counts[above];
        }
        return count;
    }

    /** How far the value at a place lies above the one that is so many numbers further in, or above the last that is known. */
    double spread(int place, int numbers) {
        int inner = place;
        int size = size();
        for (long passed = counts[place]; passed <= numbers && inner + 1 < size; passed += counts[inner]) {
            inner++;
        }
        return values[place] - values[inner];
    }

    @JsonValue
    byte[] toBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(values.length * (Double.BYTES + Long.BYTES));
        for (int place = 0; place < values.length; place++) {
            bytes.putDouble(values[place]).putLong(counts[place]);
        }
        return bytes.array();
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Tail fromBytes(byte[] array) {
        ByteBuffer bytes = ByteBuffer.wrap(array);
        Tail tail = new Tail(array.length / (Double.BYTES + Long.BYTES));
        for (int place = 0; place < tail.values.length; place++) {
            tail.add(bytes.getDouble(), bytes.getLong());
        }
        return tail;
    }
}
