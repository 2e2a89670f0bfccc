package dev.weft.language;

import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.UnaryFunction;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Summation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Rewrites a step for its integer products. Their left operands with a row for each example, which are the activations and the
 * errors, are rounded to the products' integers where they are made, so that they travel as those.
 *
 * <p>Products, sums over the batch and the gates of a rectified value see it rounded. If anything else reads it, such as the slope of
 * {@code tanh} or the next block of a residual stream, the value stays as it is, and the rounded one is a copy.
 */
final class IntegerStep {
    private final Step step;
    private final Map<Integer, Summation> summations;
    private final Map<Integer, UnaryFunction> roundings = new HashMap<>();
    private final List<Operator> rewritten = new ArrayList<>();

    /** The new position of each operator, and that of its rounded value, which is the same unless that is a copy. */
    private final int[] positions;

    private final int[] roundedPositions;

    IntegerStep(Step step, Map<Integer, Summation> summations) {
        this.step = step;
        this.summations = summations;
        positions = new int[step.operators().size()];
        roundedPositions = new int[positions.length];
        summations.forEach((id, summation) -> {
            if (step.operators().get(id) instanceof Operator.Product product && !product.transposeLeft()) {
                roundings.put(product.left(), rounding(step.operators().get(product.left()), summation.left()));
            }
        });
        rewriteOperators();
    }

    static Step of(Step step, Map<Integer, Summation> summations) {
        return summations.isEmpty() ? step : new IntegerStep(step, summations).result();
    }

    /** What an operator has become: itself, and then any rounded copy. */
    List<Operator> operatorsOf(int id) {
        return rewritten.subList(positions[id], roundedPositions[id] + 1);
    }

    private static UnaryFunction rounding(Operator operator, Quantization range) {
        if (range == Quantization.SIGNED) {
            return UnaryFunction.INT8_SIGNED;
        }
        return operator instanceof Operator.Apply apply && isRectified(unrounded(apply.formula()))
                ? UnaryFunction.INT8_RECTIFIED
                : UnaryFunction.INT8_UNSIGNED;
    }

    /** Whether a formula ends in {@code relu} or in a gate, as dropout does. The backward pass looks at the zeros of such a value. */
    private static boolean isRectified(Formula formula) {
        return (formula instanceof Formula.Unary unary && unary.function() == UnaryFunction.RELU)
                || (formula instanceof Formula.Binary binary && binary.function() == BinaryFunction.GATE);
    }

    private static Formula unrounded(Formula formula) {
        return formula instanceof Formula.Unary(var function, var operand) && function == UnaryFunction.BFLOAT16
                ? operand
                : formula;
    }

    private void rewriteOperators() {
        BitSet neededInFull = neededInFull();
        for (int id = 0; id < positions.length; id++) {
            Operator operator = rewired(id);
            UnaryFunction rounding = roundings.get(id);
            positions[id] = rewritten.size();
            if (rounding == null) {
                rewritten.add(operator);
            } else if (operator instanceof Operator.Apply(var shape, var formula, var inputs, var parameters)
                    && !neededInFull.get(id)) {
                rewritten.add(
                        new Operator.Apply(shape, new Formula.Unary(rounding, unrounded(formula)), inputs, parameters));
            } else {
                Formula copy = new Formula.Unary(rounding, new Formula.Input(0));
                rewritten.add(operator);
                rewritten.add(new Operator.Apply(operator.shape(), copy, List.of(positions[id]), List.of()));
            }
            roundedPositions[id] = rewritten.size() - 1;
        }
    }

    private Step result() {
        SequencedMap<Slot, Integer> state = new LinkedHashMap<>(step.state());
        state.replaceAll((_, id) -> positions[id]);
        return new Step(
                List.copyOf(rewritten),
                state,
                step.result().stream().map(id -> positions[id]).findFirst(),
                step.updates().stream().map(this::rewired).toList());
    }

    private Operator rewired(int id) {
        Operator reader = step.operators().get(id);
        Operator operator = OperatorGraph.rewired(
                reader, input -> seesRounded(reader, input) ? roundedPositions[input] : positions[input]);
        Summation summation = summations.get(id);
        return summation != null && operator instanceof Operator.Product product ? product.with(summation) : operator;
    }

    private KeyedUpdate rewired(KeyedUpdate update) {
        return new KeyedUpdate(
                update.table(),
                update.operands().stream()
                        .map(operand -> new KeyedUpdate.Operand(
                                operand.input(), positions[operand.operator()], operand.keysPerExample()))
                        .toList(),
                update.rule());
    }

    private BitSet neededInFull() {
        BitSet needed = new BitSet();
        step.state().values().forEach(needed::set);
        step.result().ifPresent(needed::set);
        step.updates().forEach(update -> update.operands().forEach(operand -> needed.set(operand.operator())));
        for (Operator reader : step.operators()) {
            reader.inputs().stream()
                    .filter(input -> !seesRounded(reader, input))
                    .forEach(needed::set);
        }
        return needed;
    }

    private boolean seesRounded(Operator reader, int value) {
        return switch (reader) {
            case Operator.Product _ -> true;
            case Operator.Reduce reduce -> reduce.fold() == Fold.SUM && reduce.over() == Operator.Axis.ROWS;
            case Operator.Apply apply ->
                roundings.get(value) == UnaryFunction.INT8_RECTIFIED && onlyGatesBy(value, apply, apply.formula());
            default -> false;
        };
    }

    private static boolean onlyGatesBy(int value, Operator.Apply owner, Formula part) {
        Cancellation.pass();
        return switch (part) {
            case Formula.Input(int index) -> owner.inputs().get(index) != value;
            case Formula.Constant _, Formula.Parameter _, Formula.Random _ -> true;
            case Formula.Unary unary -> onlyGatesBy(value, owner, unary.operand());
            case Formula.Binary(var function, var left, var right) ->
                onlyGatesBy(value, owner, left)
                        && ((function == BinaryFunction.GATE && right instanceof Formula.Input)
                                || onlyGatesBy(value, owner, right));
        };
    }
}
