package dev.weft.training.scoring.metrics;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weft.training.encoding.exact.Moments;

/** The errors of a regression. */
public final class RegressionMetrics implements Metrics {
    @JsonProperty
    private Moments labels = new Moments();

    @JsonProperty
    private Moments absoluteErrors = new Moments();

    @JsonProperty
    private double errorMax;

    @JsonProperty
    private long skippedRows;

    @Override
    public void add(double label, double[] prediction) {
        if (Double.isNaN(label)) {
            skippedRows++;
            return;
        }
        double error = Math.abs(prediction[0] - label);
        labels.add(label);
        absoluteErrors.add(error);
        errorMax = Math.max(errorMax, error);
    }

    @Override
    public void add(Metrics metrics) {
        RegressionMetrics other = (RegressionMetrics) metrics;
        labels.add(other.labels);
        absoluteErrors.add(other.absoluteErrors);
        errorMax = Math.max(errorMax, other.errorMax);
        skippedRows += other.skippedRows;
    }

    @Override
    public long rows() {
        return labels.count();
    }

    @Override
    public long skippedRows() {
        return skippedRows;
    }

    @Override
    public double loss() {
        return meanSquaredError();
    }

    public double meanSquaredError() {
        return rows() == 0 ? Double.NaN : absoluteErrors.squares().dividedBy(rows());
    }

    public double meanAbsoluteError() {
        return rows() == 0 ? Double.NaN : absoluteErrors.mean();
    }

    public double errorMax() {
        return rows() == 0 ? Double.NaN : errorMax;
    }

    /** The share of the label's variance that the model explains. */
    public double rSquared() {
        double variance = rows() == 0 ? 0 : labels.variance(rows());
        return variance == 0 ? Double.NaN : 1 - meanSquaredError() / variance;
    }
}
