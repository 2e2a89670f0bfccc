package dev.weft.language.network;

import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * What a trained table is to the loss, as far as the optimizer cares.
 *
 * @param width how many activations of an earlier layer it multiplies, or 0 if it multiplies none, as with a bias or a
 *     first layer
 * @param inner whether it is a matrix with a layer before it and another after it
 */
record Layer(int width, boolean inner) {
    static final Layer OTHER = new Layer(0, false);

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
                    && activations.get(product.left())
                    && operators.get(product.right()) instanceof Operator.Read(var shape, var slot)) {
                feedsLayer.set(product.left());
                Layer layer = new Layer(product.transposeRight() ? shape.cols() : shape.rows(), feedsLayer.get(id));
                layers.merge(slot, layer, Layer::sharedWith);
            }
        }
        return layers;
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
        return new Layer(Math.max(width, other.width), inner || other.inner);
    }
}
