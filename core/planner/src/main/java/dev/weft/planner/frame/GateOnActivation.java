package dev.weft.planner.frame;

import dev.weft.language.Operator;
import dev.weft.tensor.Formula;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.UnaryFunction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes gates explicit, and lets each read the activation in place of the sum behind it. It works on one iteration.
 *
 * <p>It turns {@code x * step(z)} into {@code x * step(relu(z))} if {@code relu(z)} is computed anyway. Both are above zero in
 * the same places, and z need not then wait for the backward pass. It also takes {@code x * sign(a)} for a gate if a is never
 * negative. That changes no finite result, and like any gate it gives 0 where it is closed, even for an infinite x.
 */
final class GateOnActivation {
    private GateOnActivation() {}

    static Frame apply(Frame frame) {
        List<Operator> operators = frame.operators();
        ValueProperties properties = new ValueProperties(operators);
        Map<Integer, Formula> activationOf = new HashMap<>();
        for (int id = 0; id < operators.size(); id++) {
            if (operators.get(id) instanceof Operator.Apply apply
                    && properties.formOf(id).nonNegative()
                    && apply.inputs().size() == 1) {
                ValueProperties.positiveOnlyWith(apply, apply.formula()).stream()
                        .filter(sum -> operators.get(sum).shape().equals(apply.shape())
                                && !properties.formOf(sum).nonNegative())
                        .forEach(sum -> activationOf.putIfAbsent(sum, apply.formula()));
            }
        }
        Map<Integer, Integer> activations = new HashMap<>();
        return FrameBuilder.rewrite(frame, (builder, id, operator) -> {
            int added;
            if (operator instanceof Operator.Apply apply) {
                Formula gated = withGates((Operator.Apply) operators.get(id), apply.formula(), properties);
                FormulaBuilder parts = new FormulaBuilder();
                added = builder.add(parts.build(apply.shape(), regated(apply, gated, parts, activations)), 0);
            } else {
                added = builder.add(operator, 0);
            }
            // This copy precedes every gate. Eliminating common subexpressions merges it with the original.
            if (activationOf.containsKey(id)) {
                var copy = new Operator.Apply(operator.shape(), activationOf.get(id), List.of(added), List.of());
                activations.put(added, builder.add(copy, 0));
            }
            return added;
        });
    }

    private static Formula withGates(Operator.Apply owner, Formula part, ValueProperties properties) {
        return switch (part) {
            case Formula.Unary(var function, var operand) ->
                new Formula.Unary(function, withGates(owner, operand, properties));
            case Formula.Binary(var function, var left, var right) -> {
                Formula whole = new Formula.Binary(
                        function, withGates(owner, left, properties), withGates(owner, right, properties));
                for (Formula factor : function == BinaryFunction.MULTIPLY ? List.of(left, right) : List.<Formula>of()) {
                    if (factor instanceof Formula.Unary(var outer, var gate)
                            && outer == UnaryFunction.SIGN
                            && properties.formOf(owner, gate).nonNegative()) {
                        whole = new Formula.Binary(BinaryFunction.GATE, whole, gate);
                    }
                }
                yield whole;
            }
            default -> part;
        };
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
