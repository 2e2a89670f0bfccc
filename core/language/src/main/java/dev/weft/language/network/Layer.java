package dev.weft.language.network;

import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;

/**
 * What a trained table is to the loss, as far as the optimizer cares.
 *
 * @param width how many activations of an earlier layer it multiplies, or 0 if it multiplies none, as with a bias or a
 *     first layer
 * @param inner whether it is a matrix with a layer before it and another after it
 * @param bias for the matrix of a hidden layer and for its bias, the family of that bias, if both have the same indices
 *     and the family has a next layer
 */
record Layer(int width, boolean inner, Optional<String> bias) {
    static final Layer OTHER = new Layer(0, false, Optional.empty());

    /** Reads them from the forward pass of a program whose LOSS is what it minimizes. Every slot has one, in their order. */
    static SequencedMap<Slot, Layer> allOf(Program program) {
        Step step = program.step(program.steadyFrom());
        List<Operator> operators = step.operators();
        SequencedMap<Slot, Layer> layers = new LinkedHashMap<>();
        step.state().keySet().forEach(slot -> layers.put(slot, OTHER));
        BitSet activations = activations(operators);
        BitSet forward = new BitSet();
        BitSet feedsLayer = new BitSet();
        step.result().ifPresent(forward::set);
        for (int id = forward.length() - 1; id >= 0; id = forward.previousSetBit(id - 1)) {
            Operator operator = operators.get(id);
            operator.inputs().forEach(forward::set);
            if (feedsLayer.get(id)) {
                operator.inputs().forEach(feedsLayer::set);
            }
            if (operator instanceof Operator.Product product
                    && operators.get(product.right()) instanceof Operator.Read(var shape, var slot)) {
                if (activations.get(product.left())) {
                    feedsLayer.set(product.left());
                    int width = product.transposeRight() ? shape.cols() : shape.rows();
                    layers.merge(slot, new Layer(width, feedsLayer.get(id), Optional.empty()), Layer::sharedWith);
                }
                if (feedsLayer.get(id) && !product.transposeRight()) {
                    biasOf(id, slot, operators)
                            .filter(bias -> layers.containsKey(next(bias)))
                            .ifPresent(bias -> {
                                Layer hidden = new Layer(0, false, Optional.of(bias.family()));
                                layers.merge(slot, hidden, Layer::sharedWith);
                                layers.merge(bias, hidden, Layer::sharedWith);
                            });
                }
            }
        }
        return layers;
    }

    private static Slot next(Slot numbered) {
        List<Integer> indices = new ArrayList<>(numbered.indices());
        indices.add(indices.removeLast() + 1);
        return new Slot(numbered.family(), indices);
    }

    /** The row of state that first meets a product with a matrix. */
    private static Optional<Slot> biasOf(int product, Slot matrix, List<Operator> operators) {
        int units = operators.get(product).shape().cols();
        BitSet sums = new BitSet();
        sums.set(product);
        for (int id = product + 1; id < operators.size(); id++) {
            if (operators.get(id) instanceof Operator.Apply apply
                    && apply.inputs().stream().anyMatch(sums::get)) {
                sums.set(id);
                for (int input : apply.inputs()) {
                    if (operators.get(input) instanceof Operator.Read(var shape, var slot)
                            && shape.rows() == 1
                            && shape.cols() == units) {
                        return Optional.of(slot)
                                .filter(bias -> !bias.indices().isEmpty()
                                        && bias.indices().equals(matrix.indices()));
                    }
                }
            }
        }
        return Optional.empty();
    }

    Layer withBiasAmong(Set<String> trained) {
        return new Layer(width, inner, bias.filter(trained::contains));
    }

    /** What has a row for each example, and has been through a product. */
    private static BitSet activations(List<Operator> operators) {
        BitSet activations = new BitSet();
        for (int id = 0; id < operators.size(); id++) {
            Operator operator = operators.get(id);
            boolean multiplied = operator instanceof Operator.Product
                    || operator.inputs().stream().anyMatch(activations::get);
            activations.set(id, multiplied && operator.shape().batched());
        }
        return activations;
    }

    private Layer sharedWith(Layer other) {
        return new Layer(Math.max(width, other.width), inner || other.inner, bias.or(other::bias));
    }
}
