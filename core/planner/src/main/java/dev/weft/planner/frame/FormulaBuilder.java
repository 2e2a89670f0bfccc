package dev.weft.planner.frame;

import dev.weft.language.Cancellation;
import dev.weft.language.Operator;
import dev.weft.language.Scalar;
import dev.weft.language.Shape;
import dev.weft.tensor.Formula;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Writes an element-wise operator out of parts of others. Its inputs are numbered in order of first use. */
final class FormulaBuilder {
    private final List<Integer> inputs = new ArrayList<>();
    private final List<Scalar> parameters = new ArrayList<>();

    static Operator.Apply copyOf(int operator, Shape shape) {
        return new Operator.Apply(shape, new Formula.Input(0), List.of(operator), List.of());
    }

    /** Whether an operator's value can differ between iterations even if its inputs do not. */
    static boolean varies(Operator operator) {
        return operator instanceof Operator.Batch
                || operator instanceof Operator.Lookup
                || (operator instanceof Operator.Apply apply
                        && apply.parameters().stream().anyMatch(Scalar::varies));
    }

    static int size(Formula formula) {
        return switch (formula) {
            case Formula.Unary(var _, var operand) -> 1 + size(operand);
            case Formula.Binary(var _, var left, var right) -> 1 + size(left) + size(right);
            default -> 1;
        };
    }

    Formula input(int operator) {
        return new Formula.Input(place(inputs, operator));
    }

    /**
     * Rewrites a part of another operator's formula in terms of this builder's inputs and parameters.
     *
     * @param operands from the position of an operator that it reads to the formula that stands for it
     */
    Formula adopt(Operator.Apply owner, Formula part, IntFunction<Formula> operands) {
        Cancellation.pass();
        return switch (part) {
            case Formula.Constant _ -> part;
            case Formula.Input(int index) -> operands.apply(owner.inputs().get(index));
            case Formula.Parameter(int index) ->
                new Formula.Parameter(place(parameters, owner.parameters().get(index)));
            case Formula.Random(var distribution, int key) ->
                new Formula.Random(
                        distribution, place(parameters, owner.parameters().get(key)));
            case Formula.Unary(var function, var operand) ->
                new Formula.Unary(function, adopt(owner, operand, operands));
            case Formula.Binary(var function, var left, var right) ->
                new Formula.Binary(function, adopt(owner, left, operands), adopt(owner, right, operands));
        };
    }

    Operator.Apply build(Shape shape, Formula formula) {
        return new Operator.Apply(shape, formula, List.copyOf(inputs), List.copyOf(parameters));
    }

    /** Puts the producer's formula into the consumer's, in place of the input that it supplied. */
    static Operator.Apply inline(Operator.Apply consumer, int input, Operator.Apply producer) {
        FormulaBuilder fused = new FormulaBuilder();
        Formula formula = fused.adopt(
                consumer,
                consumer.formula(),
                operand -> operand == input
                        ? fused.adopt(producer, producer.formula(), fused::input)
                        : fused.input(operand));
        return fused.build(consumer.shape(), formula);
    }

    private static <T> int place(List<T> list, T element) {
        if (!list.contains(element)) {
            list.add(element);
        }
        return list.indexOf(element);
    }
}
