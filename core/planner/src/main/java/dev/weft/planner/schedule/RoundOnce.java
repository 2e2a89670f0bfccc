package dev.weft.planner.schedule;

import dev.weft.language.Alignment;
import dev.weft.language.Operator;
import dev.weft.planner.place.OperatorPlacement;
import dev.weft.tensor.Formula;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Rect;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides which values never exist as floats. Rows of the batch that a formula rounds to integers are held as bytes by every node, and a
 * formula that alone reads a product takes its sums from the cache.
 *
 * <pre>
 *   the operators                   the tasks
 *   z = x * w
 *   a = int8(relu(z + b))           a = int8(relu(x * w + b))      one pass, which writes bytes
 *   y = a * v                       y = a * v                      reads those bytes, with no packing
 *   g = a' * e                      p = pack(a'), g = p * pack(e)  each operand is rounded again, along the batch
 * </pre>
 */
final class RoundOnce {
    private final List<Operator> operators;
    private final OperatorPlacement placement;
    private final Set<Integer> leaving;
    private final Quantization[] roundings;

    /** @param leaving the operators whose values leave the frame */
    RoundOnce(List<Operator> operators, OperatorPlacement placement, TaskPositions positions, Set<Integer> leaving) {
        this.operators = operators;
        this.placement = placement;
        this.leaving = leaving;
        roundings = new Quantization[operators.size()];
        Arrays.fill(roundings, Quantization.NONE);
        for (int id = 0; id < roundings.length; id++) {
            List<Integer> inputs = operators.get(id).inputs();
            for (int index = 0; index < inputs.size(); index++) {
                int input = inputs.get(index);
                if (roundings[input] != Quantization.NONE && !positions.slices(id, index, input)) {
                    roundings[input] = Quantization.NONE;
                }
            }
            if (operators.get(id) instanceof Operator.Apply apply
                    && apply.shape().batched()
                    && apply.formula() instanceof Formula.Unary last
                    && !leaving.contains(id)) {
                roundings[id] = last.function().quantization();
            }
        }
    }

    /** The kind of bytes in which an operator's value is held, or {@code NONE} for floats. */
    Quantization roundingOf(int id) {
        return roundings[id];
    }

    /** What a node must hold in order to read a part of a value. Bytes come in whole segments. */
    Rect toHold(int id, Rect part) {
        int cols = operators.get(id).shape().cols();
        return roundings[id] == Quantization.NONE
                ? part
                : new Rect(part.rows(), ResultDemands.widened(part.cols(), Quantization.SEGMENT, cols));
    }

    /** The input of a formula that it may take from a product's cache. Of several it is the last, for which it would wait anyway. */
    OptionalInt sumsOf(int formula) {
        List<Integer> inputs = operators.get(formula).inputs();
        return IntStream.range(0, inputs.size())
                .filter(index -> finishes(formula, inputs.get(index)))
                .reduce((one, other) -> inputs.get(one) > inputs.get(other) ? one : other);
    }

    /** A product's last pieces must be cut as those of the formula that finishes them. */
    Alignment alignmentOfSums(int product) {
        List<Integer> readers = placement.consumers(product);
        Alignment own = operators.get(product).alignment();
        return !readers.isEmpty() && finishes(readers.getFirst(), product) && own.cols() == 1
                ? operators.get(readers.getFirst()).alignment()
                : own;
    }

    /** A long product of floats is left alone. It takes far longer than its formula, and may be two chains. */
    private boolean finishes(int formula, int sums) {
        return operators.get(sums) instanceof Operator.Product product
                && operators.get(formula) instanceof Operator.Apply apply
                && (product.summation().quantizes() || roundings[formula] != Quantization.NONE)
                && product.summation().meeting() == Integer.MAX_VALUE
                && apply.shape().batched()
                && apply.shape().equals(product.shape())
                && Collections.frequency(apply.inputs(), sums) == 1
                && placement.consumers(sums).size() == 1
                && !leaving.contains(sums)
                && !placement.isFree(formula)
                && !placement.isFree(sums);
    }
}
