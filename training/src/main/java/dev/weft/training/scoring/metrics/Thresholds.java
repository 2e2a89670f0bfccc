package dev.weft.training.scoring.metrics;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weft.training.encoding.exact.ExactSum;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** How often a classifier's claims were right, for each hundredth of the probability that it gave them. */
public final class Thresholds {
    private static final int STEPS = 100;
    private static final int CALIBRATION_BINS = 10;

    /**
     * What comes of accepting the claims whose probability is at least the threshold. A share of nothing is NaN.
     *
     * @param share of all claims, that are accepted
     * @param meanProbability of those accepted, which is near the precision if the model is calibrated
     */
    public record Row(
            double threshold,
            double share,
            double meanProbability,
            double precision,
            double recall,
            double falsePositiveRate) {}

    /** Weighted totals. */
    record Claims(ExactSum right, ExactSum wrong, ExactSum probability) {
        Claims() {
            this(new ExactSum(), new ExactSum(), new ExactSum());
        }

        void add(Claims other) {
            right.add(other.right);
            wrong.add(other.wrong);
            probability.add(other.probability);
        }

        double weight() {
            return right.value() + wrong.value();
        }
    }

    @JsonProperty
    private final NavigableMap<Integer, Claims> steps = new TreeMap<>();

    Thresholds() {}

    void add(double probability, boolean right, double weight) {
        int nearest = (int) Math.round(probability * STEPS);
        Claims claims = at(Math.min(STEPS - 1, probability >= threshold(nearest) ? nearest : nearest - 1));
        (right ? claims.right : claims.wrong).add(weight);
        claims.probability.addProduct(probability, weight);
    }

    void add(Thresholds other) {
        other.steps.forEach((step, claims) -> at(step).add(claims));
    }

    public List<Row> rows() {
        Claims all = between(0, STEPS);
        return IntStream.range(0, STEPS)
                .mapToObj(step -> {
                    Claims accepted = between(step, STEPS);
                    return new Row(
                            threshold(step),
                            accepted.weight() / all.weight(),
                            accepted.probability.value() / accepted.weight(),
                            accepted.right.value() / accepted.weight(),
                            accepted.right.value() / all.right.value(),
                            accepted.wrong.value() / all.wrong.value());
                })
                .toList();
    }

    /** The mean gap between the probability that is claimed and the share that is right, over ten bins of equal width. */
    public double calibrationError() {
        int width = STEPS / CALIBRATION_BINS;
        return IntStream.range(0, CALIBRATION_BINS)
                        .mapToObj(bin -> between(bin * width, (bin + 1) * width))
                        .mapToDouble(claims -> Math.abs(claims.probability.value() - claims.right.value()))
                        .sum()
                / between(0, STEPS).weight();
    }

    private static double threshold(int step) {
        return (double) step / STEPS;
    }

    private Claims at(int step) {
        return steps.computeIfAbsent(step, _ -> new Claims());
    }

    private Claims between(int from, int to) {
        Claims total = new Claims();
        steps.subMap(from, to).values().forEach(total::add);
        return total;
    }
}
