package dev.weft.training.scoring.metrics;

import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.exact.ExactSum;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Finds the lowest loss that one prediction for all of some rows can have. The order of the rows does not matter. */
public final class BestConstant {
    private final PredictionTarget target;
    private final double quantile;
    private final SortedMap<Double, ExactSum> weightOfLabel = new TreeMap<>();
    private final ExactSum total = new ExactSum();

    /** @param quantile as for {@link Metrics#lossOf} */
    public BestConstant(PredictionTarget target, double quantile) {
        this.target = target;
        this.quantile = quantile;
    }

    public void add(double label, double weight) {
        weightOfLabel.computeIfAbsent(label, _ -> new ExactSum()).add(weight);
        total.add(weight);
    }

    /** The weighted mean of {@link Metrics#lossOf}, or NaN if the rows weigh nothing. */
    public double loss() {
        return lossOn(this);
    }

    /** The same for other rows, with the prediction that suits these best. */
    public double lossOn(BestConstant other) {
        return other.lossOf(bestFor(shares()));
    }

    /** The same for these rows, with a given prediction. */
    public double lossOf(double[] prediction) {
        double loss = total.value() > 0 ? 0 : Double.NaN;
        for (Map.Entry<Double, Double> share : shares().entrySet()) {
            loss += share.getValue() * Metrics.lossOf(target, quantile, share.getKey(), prediction);
        }
        return loss;
    }

    private SortedMap<Double, Double> shares() {
        SortedMap<Double, Double> shares = new TreeMap<>();
        double all = total.value();
        weightOfLabel.forEach((label, weight) -> shares.put(label, weight.value() / all));
        return shares;
    }

    /** The classes' shares, or else the labels' quantile or mean. */
    private double[] bestFor(SortedMap<Double, Double> shares) {
        double[] best = new double[target.width()];
        double below = 0;
        for (Map.Entry<Double, Double> share : shares.entrySet()) {
            double label = share.getKey();
            if (target instanceof PredictionTarget.Classes) {
                best[(int) label] = share.getValue();
            } else if (quantile == 0) {
                best[0] += share.getValue() * label;
            } else if (below < quantile) {
                best[0] = label;
            }
            below += share.getValue();
        }
        return best;
    }
}
