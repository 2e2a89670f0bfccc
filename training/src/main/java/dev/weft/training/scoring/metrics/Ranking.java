package dev.weft.training.scoring.metrics;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;

/**
 * How many positive and negative examples got each probability, for the area under the ROC curve. It is exact until
 * there are too many different probabilities, and then drops their last bits. How many it has dropped in the end depends
 * only on the whole set, not on the order.
 */
final class Ranking {
    private static final long HALF_BITS = Double.doubleToLongBits(0.5);
    private static final int ENTRY_BYTES = 3 * Long.BYTES;

    private record Counts(long negatives, long positives) {
        Counts plus(Counts other) {
            return new Counts(negatives + other.negatives, positives + other.positives);
        }
    }

    private static final Counts NEGATIVE = new Counts(1, 0);
    private static final Counts POSITIVE = new Counts(0, 1);

    private final int binsMax;
    private Map<Long, Counts> bins = new HashMap<>();
    private int droppedBits;

    Ranking(int binsMax) {
        this.binsMax = binsMax;
    }

    void add(double probability, boolean positive) {
        add(rank(probability), positive ? POSITIVE : NEGATIVE);
    }

    void add(Ranking other) {
        while (droppedBits < other.droppedBits) {
            dropBit();
        }
        other.bins.forEach((bin, counts) -> add(bin << other.droppedBits, counts));
    }

    /**
     * The area under the ROC curve, in which ties count half. It is empty unless there are both positives and
     * negatives.
     */
    OptionalDouble area() {
        double pairsInOrder = 0;
        long negatives = 0;
        long positives = 0;
        for (Counts counts : new TreeMap<>(bins).values()) {
            pairsInOrder += counts.positives() * (negatives + counts.negatives() / 2.0);
            negatives += counts.negatives();
            positives += counts.positives();
        }
        return negatives == 0 || positives == 0
                ? OptionalDouble.empty()
                : OptionalDouble.of(pairsInOrder / negatives / positives);
    }

    /**
     * A key that rises with the probability, and is as fine near one as near zero, where a good model puts most
     * probabilities.
     */
    private static long rank(double probability) {
        return probability <= 0.5
                ? Double.doubleToLongBits(probability)
                : 2 * HALF_BITS - Double.doubleToLongBits(Math.max(0, 1 - probability));
    }

    private void add(long rank, Counts counts) {
        bins.merge(rank >> droppedBits, counts, Counts::plus);
        while (bins.size() > binsMax) {
            dropBit();
        }
    }

    private void dropBit() {
        Map<Long, Counts> coarser = new HashMap<>();
        bins.forEach((bin, counts) -> coarser.merge(bin >> 1, counts, Counts::plus));
        bins = coarser;
        droppedBits++;
    }

    @JsonValue
    byte[] toBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(2 * Integer.BYTES + bins.size() * ENTRY_BYTES)
                .putInt(binsMax)
                .putInt(droppedBits);
        bins.forEach(
                (bin, counts) -> bytes.putLong(bin).putLong(counts.negatives()).putLong(counts.positives()));
        return bytes.array();
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Ranking fromBytes(byte[] array) {
        ByteBuffer bytes = ByteBuffer.wrap(array);
        Ranking ranking = new Ranking(bytes.getInt());
        ranking.droppedBits = bytes.getInt();
        while (bytes.hasRemaining()) {
            ranking.bins.put(bytes.getLong(), new Counts(bytes.getLong(), bytes.getLong()));
        }
        return ranking;
    }
}
