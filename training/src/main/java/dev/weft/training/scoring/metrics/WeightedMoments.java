package dev.weft.training.scoring.metrics;

import dev.weft.training.encoding.exact.ExactSum;
import java.math.BigDecimal;
import java.math.MathContext;

/** The weighted means of some numbers and of their squares, the same in whatever order they are added or merged. */
record WeightedMoments(ExactSum weights, ExactSum sum, ExactSum squares) {
    WeightedMoments() {
        this(new ExactSum(), new ExactSum(), new ExactSum());
    }

    void add(double value, double weight) {
        double product = value * weight;
        weights.add(weight);
        sum.addProduct(value, weight);
        squares.addProduct(product, value);
        if (Double.isFinite(product)) {
            squares.addProduct(Math.fma(value, weight, -product), value);
        }
    }

    void add(WeightedMoments other) {
        weights.add(other.weights);
        sum.add(other.sum);
        squares.add(other.squares);
    }

    double mean() {
        return sum.dividedBy(weights);
    }

    double meanSquare() {
        return squares.dividedBy(weights);
    }

    double variance() {
        BigDecimal total = weights.exact();
        if (!squares.isFinite() || total.signum() == 0) {
            return Double.NaN;
        }
        BigDecimal scatter =
                squares.exact().multiply(total).subtract(sum.exact().pow(2));
        return Math.max(0, scatter.divide(total.pow(2), MathContext.DECIMAL128).doubleValue());
    }
}
