package dev.weft.training.scoring;

import dev.weft.training.encoding.exact.ExactSum;

/** Exact sums over the differences between two versions' losses on the same rows. They travel between nodes as JSON. */
public record LossGap(
        ExactSum weights, ExactSum gaps, ExactSum squaredWeights, ExactSum crossed, ExactSum squaredGaps) {
    public static LossGap empty() {
        return new LossGap(new ExactSum(), new ExactSum(), new ExactSum(), new ExactSum(), new ExactSum());
    }

    /** Adds one real row, however much it weighs. */
    public void add(double gap, double weight) {
        double weighted = gap * weight;
        weights.add(weight);
        gaps.add(weighted);
        squaredWeights.addProduct(weight, weight);
        crossed.addProduct(weight, weighted);
        squaredGaps.addProduct(weighted, weighted);
    }

    public void add(LossGap other) {
        weights.add(other.weights);
        gaps.add(other.gaps);
        squaredWeights.add(other.squaredWeights);
        crossed.add(other.crossed);
        squaredGaps.add(other.squaredGaps);
    }

    /** That of the weighted mean of the differences. It is 0 if one of them is not finite, since that leaves no doubt. */
    public double standardError() {
        double mean = gaps.value() / weights.value();
        double spread = squaredGaps.value() - 2 * mean * crossed.value() + mean * mean * squaredWeights.value();
        return spread > 0 && Double.isFinite(spread) ? Math.sqrt(spread) / weights.value() : 0;
    }
}
