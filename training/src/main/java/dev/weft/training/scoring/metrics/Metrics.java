package dev.weft.training.scoring.metrics;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;

/** Running totals over scored rows. They travel between nodes as JSON. A measure that is undefined is NaN. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
@JsonSubTypes({@Type(ClassifierMetrics.class), @Type(RegressionMetrics.class)})
public sealed interface Metrics permits ClassifierMetrics, RegressionMetrics {
    /** @param quantile as for {@link #lossOf} */
    static Metrics empty(PredictionTarget target, double quantile) {
        return switch (target) {
            case PredictionTarget.Classes classes -> new ClassifierMetrics(classes.weights());
            case PredictionTarget.Quantity _ -> new RegressionMetrics(quantile);
        };
    }

    /**
     * The held-out loss of one row whose label is known.
     *
     * @param quantile what a regression estimates, or 0 for the mean. A good estimate of a quantile has a large squared error
     */
    static double lossOf(PredictionTarget target, double quantile, double label, double[] prediction) {
        return switch (target) {
            case PredictionTarget.Classes _ -> ClassifierMetrics.logLoss(prediction[(int) label]);
            case PredictionTarget.Quantity _
            when quantile > 0 -> RegressionMetrics.pinballLoss(quantile, label, prediction[0]);
            case PredictionTarget.Quantity _ -> (prediction[0] - label) * (prediction[0] - label);
        };
    }

    /** How much more a row counts in the held-out loss for its class, as it does in training. */
    static double classWeight(PredictionTarget target, double label) {
        return target instanceof PredictionTarget.Classes classes
                ? classes.weights().get((int) label)
                : 1;
    }

    /**
     * @param label as a {@link LabelEncoder} gives it
     * @param weight how much the row counts in every mean and share
     */
    void add(double label, double[] prediction, double weight);

    /** @param other of the same model */
    void add(Metrics other);

    /** The rows that have a label. */
    long rows();

    long skippedRows();

    /** The weighted mean of {@link #lossOf}. */
    double loss();
}
