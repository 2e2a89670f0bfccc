package dev.weft.language.compile;

import dev.weft.language.Slot;
import dev.weft.language.network.Optimization;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.language.network.StandardNetwork.Options;
import dev.weft.language.network.StandardNetwork.Task;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.product.OrthogonalTiles;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The standard network in float64, with PyTorch's optimizers. It has no backward pass to get wrong in the same way:
 * gradients are central differences of the loss.
 */
final class ReferenceNetwork {
    private static final double NUDGE = 1e-6;

    private final Options options;
    private final double learningRate;
    private final Map<Slot, double[][]> state;
    private final List<double[][]> masks;
    private double smallestGradient = Double.MAX_VALUE;

    /** @param masks what each hidden layer is multiplied by; none for no dropout */
    ReferenceNetwork(Options options, double learningRate, Map<Slot, double[][]> state, List<double[][]> masks) {
        this.options = options;
        this.learningRate = learningRate;
        this.state = state;
        this.masks = masks;
    }

    Map<Slot, double[][]> state() {
        return state;
    }

    ReferenceNetwork copy() {
        Map<Slot, double[][]> copied = new HashMap<>();
        state.forEach((slot, values) -> copied.put(slot, Run.combine(values, values, (x, _) -> x)));
        return new ReferenceNetwork(options, learningRate, copied, masks);
    }

    double smallestGradient() {
        return smallestGradient;
    }

    double step(Run.Batch batch, int iteration) {
        double loss = loss(batch);
        Map<Slot, double[][]> revivals = revivals();
        gradients(batch).forEach((slot, gradient) -> update(slot, gradient, iteration));
        revivals.forEach((slot, change) -> state.put(slot, Run.combine(state.get(slot), change, Double::sum)));
        return loss;
    }

    /** How the recipe moves the units whose bias has no momentum, where the next layer's has some. */
    private Map<Slot, double[][]> revivals() {
        Map<Slot, double[][]> changes = new HashMap<>();
        Optimization optimization = options.optimization();
        boolean revives = optimization.optimizer() == Optimizer.MUON || optimization.baseWidth() > 0;
        for (int layer = 1; revives && layer <= options.hidden().size(); layer++) {
            double[] own = state.get(new Slot("biases_moment1", List.of(layer)))[0];
            double[] next = state.get(new Slot("biases_moment1", List.of(layer + 1)))[0];
            double share = Arrays.stream(next).map(Math::abs).sum() > 1e-10 ? 3 * learningRate : 0;
            for (String family : List.of("weights", "biases")) {
                Slot slot = new Slot(family, List.of(layer));
                double[][] values = state.get(slot);
                double goal = family.equals("biases") ? 0.1 : 0;
                changes.put(
                        slot,
                        Run.table(
                                values.length,
                                own.length,
                                (row, col) -> Math.abs(own[col]) < 1e-12 ? share * (goal - values[row][col]) : 0));
            }
        }
        return changes;
    }

    Map<Slot, double[][]> gradients(Run.Batch batch) {
        Map<Slot, double[][]> gradients = new HashMap<>();
        state.forEach((slot, values) -> {
            if (slot.family().equals("weights") || slot.family().equals("biases")) {
                gradients.put(
                        slot, Run.table(values.length, values[0].length, (row, col) -> slope(batch, values[row], col)));
            }
        });
        return gradients;
    }

    double[][] predict(double[][] features) {
        return Run.table(features.length, outputs(features[0], 0).length, (row, col) -> {
            double[] logits = outputs(features[row], row);
            return Math.exp(logits[col]) / Arrays.stream(logits).map(Math::exp).sum();
        });
    }

    private double slope(Run.Batch batch, double[] row, int col) {
        // A linear model's squared error is a parabola, so any step is exact, and a large one loses fewer digits.
        boolean parabola = options.hidden().isEmpty() && options.task() == Task.REGRESSION;
        double nudge = parabola ? 1e4 : NUDGE;
        double value = row[col];
        row[col] = value + nudge;
        double above = loss(batch);
        row[col] = value - nudge;
        double below = loss(batch);
        row[col] = value;
        double slope = (above - below) / (2 * nudge);
        smallestGradient = Math.min(smallestGradient, Math.abs(slope));
        return slope;
    }

    void update(Slot slot, double[][] gradient, int iteration) {
        Optimization optimization = options.optimization();
        int layer = slot.family().equals("weights") ? slot.indices().getFirst() : 1;
        double rate = layer > 1 && optimization.baseWidth() > 0
                ? learningRate
                        * Math.min(
                                1,
                                (double) optimization.baseWidth()
                                        / options.hidden().get(layer - 2))
                : learningRate;
        if (optimization.optimizer() == Optimizer.MUON
                && layer > 1
                && layer <= options.hidden().size()) {
            double[][] decayed = Run.combine(
                    gradient, state.get(slot), (slope, value) -> slope + optimization.weightDecay() * value);
            updateByMuon(slot, decayed, rate / Math.cbrt(options.hidden().size() - 1), optimization.tile());
            return;
        }
        for (int row = 0; row < gradient.length; row++) {
            updateRow(state, slot, row, gradient[row], optimization, rate, iteration);
        }
    }

    private void updateByMuon(Slot slot, double[][] gradient, double rate, int tile) {
        Slot moment = new Slot("weights_moment1", slot.indices());
        state.put(moment, Run.combine(state.get(moment), gradient, (old, slope) -> 0.9 * old + 0.1 * slope));
        Matrix direction =
                Run.matrix(Run.combine(state.get(moment), gradient, (now, slope) -> 0.9 * now + 0.1 * slope));
        OrthogonalTiles.apply(direction, tile, false, direction);
        double[][] values = state.get(slot);
        state.put(
                slot,
                Run.table(
                        direction.rows(),
                        direction.cols(),
                        (row, col) -> values[row][col] - rate * Math.sqrt(tile) * direction.get(row, col)));
    }

    static void updateRow(
            Map<Slot, double[][]> state,
            Slot slot,
            int row,
            double[] gradient,
            Optimization optimization,
            double learningRate,
            int iteration) {
        double[][] values = state.get(slot);
        double[][] first = state.get(new Slot(slot.family() + "_moment1", slot.indices()));
        double[][] second = state.get(new Slot(slot.family() + "_moment2", slot.indices()));
        for (int col = 0; col < values[row].length; col++) {
            double decay = optimization.weightDecay() * values[row][col];
            boolean decoupled = optimization.optimizer() == Optimizer.ADAMW;
            double slope = gradient[col] + (decoupled ? 0 : decay);
            double direction = switch (optimization.optimizer()) {
                case SGD -> slope;
                case MOMENTUM -> first[row][col] = iteration == 1 ? slope : 0.9 * first[row][col] + slope;
                case ADAM, ADAMW, MUON -> {
                    first[row][col] = 0.9 * first[row][col] + (1 - 0.9) * slope;
                    second[row][col] = 0.999 * second[row][col] + (1 - 0.999) * slope * slope;
                    double mean = first[row][col] / (1 - Math.pow(0.9, iteration));
                    double square = second[row][col] / (1 - Math.pow(0.999, iteration));
                    yield mean / (Math.sqrt(square) + 1e-8) + (decoupled ? decay : 0);
                }
            };
            values[row][col] -= learningRate * direction;
        }
    }

    private double loss(Run.Batch batch) {
        double sum = 0;
        double count = 0;
        for (int row = 0; row < batch.features().length; row++) {
            double[] outputs = outputs(batch.features()[row], row);
            double logMass = Math.log(Arrays.stream(outputs).map(Math::exp).sum());
            for (int col = 0; col < outputs.length; col++) {
                double label = batch.labels()[row][col];
                if (options.task() == Task.REGRESSION) {
                    sum += Math.pow(outputs[col] - label, 2);
                    count++;
                } else if (label == 1) {
                    sum += batch.weights()[row][0] * (logMass - outputs[col]);
                    count += batch.weights()[row][0];
                }
            }
        }
        return sum / count;
    }

    private double[] outputs(double[] features, int example) {
        double[] inputs = features;
        for (int layer = 1; layer <= options.hidden().size() + 1; layer++) {
            double[][] weights = state.get(new Slot("weights", List.of(layer)));
            double[] outputs = state.get(new Slot("biases", List.of(layer)))[0].clone();
            for (int out = 0; out < outputs.length; out++) {
                for (int in = 0; in < inputs.length; in++) {
                    outputs[out] += inputs[in] * weights[in][out];
                }
                if (layer <= options.hidden().size()) {
                    outputs[out] = activate(outputs[out]) * (masks.isEmpty() ? 1 : masks.get(layer - 1)[example][out]);
                }
            }
            inputs = outputs;
        }
        return inputs;
    }

    private double activate(double x) {
        return switch (options.activation()) {
            case RELU -> Math.max(x, 0);
            case TANH -> Math.tanh(x);
            case SIGMOID -> 1 / (1 + Math.exp(-x));
            case GELU -> x * normalBelow(x);
        };
    }

    /** The normal distribution's function, by its power series. */
    static double normalBelow(double x) {
        double sum = 0;
        double term = x;
        for (int odd = 3; sum + term != sum; odd += 2) {
            sum += term;
            term *= x * x / odd;
        }
        return 0.5 + sum * Math.exp(-x * x / 2) / Math.sqrt(2 * Math.PI);
    }
}
