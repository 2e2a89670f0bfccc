package dev.weft.planner.layout;

import dev.weft.language.Operator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the products that read the batch's inputs and whose results meet element by element, as when a first layer adds what
 * it makes of the features to what it makes of some embeddings. Their results are far wider than their operands, so their
 * weights are laid out as if they were one matrix, and the results never travel to meet.
 */
public final class FirstProducts {
    private final BitSet inputs = new BitSet();
    private final BitSet lookedUp = new BitSet();
    private final Map<Integer, List<Operator.Product>> partners = new HashMap<>();

    public FirstProducts(List<Operator> operators) {
        int[] firstReaders = new int[operators.size()];
        for (int id = operators.size() - 1; id >= 0; id--) {
            for (int input : operators.get(id).inputs()) {
                firstReaders[input] = id;
            }
        }
        Map<Integer, List<Operator.Product>> byEnd = new HashMap<>();
        for (int id = 0; id < operators.size(); id++) {
            Operator operator = operators.get(id);
            inputs.set(
                    id,
                    operator.shape().batched()
                            && !(operator instanceof Operator.Product)
                            && operator.inputs().stream().allMatch(inputs::get));
            lookedUp.set(
                    id,
                    inputs.get(id)
                            && (operator instanceof Operator.Lookup
                                    || operator.inputs().stream().anyMatch(lookedUp::get)));
            if (operator instanceof Operator.Product product
                    && inputs.get(product.left())
                    && Anchor.streamsRows(product, operators)
                    && !product.transposeRight()) {
                int end = id;
                while (firstReaders[end] > 0
                        && operators.get(firstReaders[end]) instanceof Operator.Apply next
                        && next.shape().equals(product.shape())) {
                    end = firstReaders[end];
                }
                partners.put(id, byEnd.computeIfAbsent(end, _ -> new ArrayList<>()));
                partners.get(id).add(product);
            }
        }
    }

    /** Whether an operator is made of vectors that were looked up, and has been through no product. */
    public boolean isLookedUp(int operator) {
        return lookedUp.get(operator);
    }

    /** The products whose results meet this one's, itself among them. It is empty unless this is a first product. */
    public List<Operator.Product> partnersOf(int product) {
        return partners.getOrDefault(product, List.of());
    }
}
