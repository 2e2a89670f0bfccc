package dev.weft.planner.frame;

import dev.weft.language.Operator;
import dev.weft.tensor.Formula;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.UnaryFunction;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns {@code x * step(z)} into {@code x * step(relu(z))} if {@code relu(z)} is computed anyway. Both are above zero in
 * the same places, and z need not then wait for the backward pass. One iteration only.
 */
final class GateOnActivation {
    private static final Formula RELU = new Formula.Unary(UnaryFunction.RELU, new Formula.Input(0));

    private GateOnActivation() {}

    static Frame apply(Frame frame) {
        BitSet rectified = new BitSet();
        frame.operators().stream()
                .filter(operator -> isActivation(operator)
                        && operator.shape()
                                .equals(frame.operators()
                                        .get(operator.inputs().getFirst())
                                        .shape()))
                .forEach(operator -> rectified.set(operator.inputs().getFirst()));
        Map<Integer, Integer> activations = new HashMap<>();
        return FrameBuilder.rewrite(frame, (builder, id, operator) -> {
            int added;
            if (operator instanceof Operator.Apply apply) {
                FormulaBuilder parts = new FormulaBuilder();
                added = builder.add(parts.build(apply.shape(), regated(apply, apply.formula(), parts, activations)), 0);
            } else {
                added = builder.add(operator, 0);
            }
            // This copy precedes every gate. Sharing repeated work merges it with the original.
            if (rectified.get(id)) {
                activations.put(
                        added, builder.add(new Operator.Apply(operator.shape(), RELU, List.of(added), List.of()), 0));
            }
            return added;
        });
    }

    private static boolean isActivation(Operator operator) {
        return operator instanceof Operator.Apply apply && apply.formula().equals(RELU);
    }

    private static Formula regated(
            Operator.Apply owner, Formula part, FormulaBuilder parts, Map<Integer, Integer> activations) {
        return switch (part) {
            case Formula.Binary(var function, var left, Formula.Input(int index))
            when function == BinaryFunction.GATE -> {
                int gate = owner.inputs().get(index);
                yield new Formula.Binary(
                        function,
                        regated(owner, left, parts, activations),
                        parts.input(activations.getOrDefault(gate, gate)));
            }
            case Formula.Binary(var function, var left, var right) ->
                new Formula.Binary(
                        function, regated(owner, left, parts, activations), regated(owner, right, parts, activations));
            case Formula.Unary(var function, var operand) ->
                new Formula.Unary(function, regated(owner, operand, parts, activations));
            default -> parts.adopt(owner, part, parts::input);
        };
    }
}
