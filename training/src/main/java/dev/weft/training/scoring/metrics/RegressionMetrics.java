package dev.weft.training.scoring.metrics;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weft.training.encoding.exact.ExactSum;

/** The errors of a regression. */
public final class RegressionMetrics implements Metrics {
    @JsonProperty
    private final double quantile;

    @JsonProperty
    private WeightedMoments weightedLabels = new WeightedMoments();

    @JsonProperty
    private WeightedMoments weightedErrors = new WeightedMoments();

    @JsonProperty
    private ExactSum quantileLosses = new ExactSum();

    /** The weight of the rows whose label is not above the prediction. */
    @JsonProperty
    private ExactSum covered = new ExactSum();

    @JsonProperty
    private double errorMax;

    @JsonProperty
    private long rows;

    @JsonProperty
    private long skippedRows;

    @JsonCreator
    RegressionMetrics(@JsonProperty("quantile") double quantile) {
        this.quantile = quantile;
    }

    @Override
    public void add(double label, double[] prediction, double weight) {
        if (Double.isNaN(label)) {
            skippedRows++;
            return;
        }
        rows++;
        double error = Math.abs(prediction[0] - label);
        weightedLabels.add(label, weight);
        weightedErrors.add(error, weight);
        errorMax = Math.max(errorMax, error);
        if (estimatesQuantile()) {
            quantileLosses.addProduct(pinballLoss(quantile, label, prediction[0]), weight);
            covered.add(label <= prediction[0] ? weight : 0);
        }
    }

    @Override
    public void add(Metrics metrics) {
        RegressionMetrics other = (RegressionMetrics) metrics;
        weightedLabels.add(other.weightedLabels);
        weightedErrors.add(other.weightedErrors);
        quantileLosses.add(other.quantileLosses);
        covered.add(other.covered);
        errorMax = Math.max(errorMax, other.errorMax);
        rows += other.rows;
        skippedRows += other.skippedRows;
    }

    @Override
    public long rows() {
        return rows;
    }

    @Override
    public long skippedRows() {
        return skippedRows;
    }

    @Override
    public double loss() {
        return estimatesQuantile() ? quantileLoss() : meanSquaredError();
    }

    static double pinballLoss(double quantile, double label, double prediction) {
        return Math.max(quantile * (label - prediction), (1 - quantile) * (prediction - label));
    }

    public boolean estimatesQuantile() {
        return quantile > 0;
    }

    public double quantileLoss() {
        return quantileLosses.dividedBy(weightedLabels.weights());
    }

    /** The share of labels that are not above their prediction, which for a good model is its quantile. */
    public double coverage() {
        return covered.dividedBy(weightedLabels.weights());
    }

    public double meanSquaredError() {
        return weightedErrors.meanSquare();
    }

    public double meanAbsoluteError() {
        return weightedErrors.mean();
    }

    public double errorMax() {
        return rows() == 0 ? Double.NaN : errorMax;
    }

    /** The share of the label's variance that the model explains. */
    public double rSquared() {
        double variance = weightedLabels.variance();
        return variance == 0 ? Double.NaN : 1 - meanSquaredError() / variance;
    }
}
