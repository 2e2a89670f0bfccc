package dev.weft.training.scoring.metrics;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;

/**
 * What weight of positive and negative examples got each probability, for the area under the ROC curve. It is exact until
 * there are too many different probabilities, and then drops their last bits. How many it has dropped in the end depends
 * only on the whole set, not on the order.
 */
final class Ranking {
    private static final long HALF_BITS = Double.doubleToLongBits(0.5);

    private record Weights(Weight negatives, Weight positives) {}

    private final int binsMax;
    private Map<Long, Weights> bins = new HashMap<>();
    private int droppedBits;

    Ranking(int binsMax) {
        this.binsMax = binsMax;
    }

    void add(double probability, boolean positive, double weight) {
        Weights bin = binOf(rank(probability));
        (positive ? bin.positives() : bin.negatives()).add(weight);
        keepToBinsMax();
    }

    void add(Ranking other) {
        while (droppedBits < other.droppedBits) {
            dropBit();
        }
        other.bins.forEach((bin, weights) -> {
            add(bin << other.droppedBits, weights);
            keepToBinsMax();
        });
    }

    /**
     * The area under the ROC curve, in which ties count half. It is empty unless there are both positives and
     * negatives.
     */
    OptionalDouble area() {
        double pairsInOrder = 0;
        double negatives = 0;
        double positives = 0;
        for (Weights bin : new TreeMap<>(bins).values()) {
            double negative = bin.negatives().value();
            double positive = bin.positives().value();
            pairsInOrder += positive * (negatives + negative / 2);
            negatives += negative;
            positives += positive;
        }
        return negatives == 0 || positives == 0
                ? OptionalDouble.empty()
                : OptionalDouble.of(pairsInOrder / negatives / positives);
    }

    /** The area under the steps of precision against recall. It is empty unless there are positives. */
    OptionalDouble averagePrecision() {
        double area = 0;
        double negatives = 0;
        double positives = 0;
        for (Weights bin : new TreeMap<>(bins).reversed().values()) {
            double positive = bin.positives().value();
            negatives += bin.negatives().value();
            positives += positive;
            area += positive == 0 ? 0 : positive * (positives / (positives + negatives));
        }
        return positives == 0 ? OptionalDouble.empty() : OptionalDouble.of(area / positives);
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

    private Weights binOf(long rank) {
        return bins.computeIfAbsent(rank >> droppedBits, _ -> new Weights(new Weight(), new Weight()));
    }

    private void add(long rank, Weights weights) {
        Weights bin = binOf(rank);
        bin.negatives().add(weights.negatives());
        bin.positives().add(weights.positives());
    }

    private void keepToBinsMax() {
        while (bins.size() > binsMax) {
            dropBit();
        }
    }

    private void dropBit() {
        Map<Long, Weights> finer = bins;
        int droppedBefore = droppedBits++;
        bins = new HashMap<>();
        finer.forEach((bin, weights) -> add(bin << droppedBefore, weights));
    }

    @JsonValue
    byte[] toBytes() {
        var bytes = new ByteArrayOutputStream();
        bytes.writeBytes(Ints.toByteArray(binsMax));
        bytes.writeBytes(Ints.toByteArray(droppedBits));
        bins.forEach((bin, weights) -> {
            bytes.writeBytes(Longs.toByteArray(bin));
            weights.negatives().writeTo(bytes);
            weights.positives().writeTo(bytes);
        });
        return bytes.toByteArray();
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Ranking fromBytes(byte[] array) {
        ByteBuffer bytes = ByteBuffer.wrap(array);
        Ranking ranking = new Ranking(bytes.getInt());
        ranking.droppedBits = bytes.getInt();
        while (bytes.hasRemaining()) {
            ranking.bins.put(bytes.getLong(), new Weights(Weight.readFrom(bytes), Weight.readFrom(bytes)));
        }
        return ranking;
    }
}
