package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The few largest different values among some numbers, and how often and with what weight each occurs. None of that depends on the numbers' order. */
final class Tail {
    /** In descending order. The places that are not yet taken hold negative infinity. */
    private final double[] values;

    private final long[] counts;

    @JsonProperty
    private final Surplus surplus;

    /** The last of the values, at hand for the many numbers that are smaller. */
    private double least = Double.NEGATIVE_INFINITY;

    Tail(int capacity) {
        this(capacity, new Surplus());
    }

    private Tail(int capacity, Surplus surplus) {
        this.surplus = surplus;
        values = new double[capacity];
        counts = new long[capacity];
        Arrays.fill(values, Double.NEGATIVE_INFINITY);
    }

    void add(double value, double weight) {
        if (value >= least) {
            surplus.add(insert(value, 1), weight);
        }
    }

    /** Returns the value's place. */
    private int insert(double value, long count) {
        int place = values.length - 1;
        while (place > 0 && values[place - 1] <= value) {
            place--;
        }
        if (values[place] != value) {
            System.arraycopy(values, place, values, place + 1, values.length - place - 1);
            System.arraycopy(counts, place, counts, place + 1, values.length - place - 1);
            surplus.insert(place, values.length);
            values[place] = value + 0.0;
            counts[place] = 0;
            least = values[values.length - 1];
        }
        counts[place] += count;
        return place;
    }

    void add(Tail other) {
        for (int place = 0; place < other.size() && other.values[place] >= least; place++) {
            surplus.add(insert(other.values[place], other.counts[place]), other.surplus, place);
        }
    }

    Tail unweighted() {
        return fromBytes(toBytes(), new Surplus());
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

    BigDecimal weight(int place) {
        return surplus.at(place).add(BigDecimal.valueOf(counts[place]));
    }

    /** The weight of the numbers that are larger than the value at a place. */
    BigDecimal weightAbove(int place) {
        return IntStream.range(0, place).mapToObj(this::weight).reduce(BigDecimal.ZERO, BigDecimal::add);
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

    @JsonProperty("counted")
    byte[] toBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(values.length * (Double.BYTES + Long.BYTES));
        for (int place = 0; place < values.length; place++) {
            bytes.putDouble(values[place]).putLong(counts[place]);
        }
        return bytes.array();
    }

    @JsonCreator
    static Tail fromBytes(@JsonProperty("counted") byte[] array, @JsonProperty("surplus") Surplus surplus) {
        ByteBuffer bytes = ByteBuffer.wrap(array);
        Tail tail = new Tail(array.length / (Double.BYTES + Long.BYTES), surplus);
        for (int place = 0; place < tail.values.length; place++) {
            tail.values[place] = bytes.getDouble();
            tail.counts[place] = bytes.getLong();
        }
        tail.least = tail.values[tail.values.length - 1];
        return tail;
    }
}
