package dev.weft.language;

import dev.weft.tensor.Formula;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.UnaryFunction;
import java.util.BitSet;
import java.util.List;

/**
 * A backward pass finds the tables that have a maximum by their difference from it, which must be exactly 0. So where the maximum is
 * rounded, a table is rounded alike before it is subtracted. Rounding keeps the order, so some table always has the rounded maximum.
 *
 * @param narrowed the operators whose element-wise results are rounded to bfloat16, if they have a row for each example
 */
record RoundedMaxima(List<Operator> operators, BitSet narrowed) {
    Operator comparedAlike(Operator operator) {
        return operator instanceof Operator.Apply apply
                        && apply.inputs().stream().anyMatch(this::isMaximum)
                ? new Operator.Apply(
                        apply.shape(), rewritten(apply.formula(), apply.inputs()), apply.inputs(), apply.parameters())
                : operator;
    }

    private Formula rewritten(Formula formula, List<Integer> inputs) {
        Cancellation.pass();
        return switch (formula) {
            case Formula.Binary(var function, Formula.Input maximum, Formula.Input table)
            when function == BinaryFunction.SUBTRACT
                    && roundsOnTheWay(inputs.get(maximum.index()), inputs.get(table.index())) ->
                new Formula.Binary(function, maximum, new Formula.Unary(UnaryFunction.BFLOAT16, table));
            case Formula.Binary(var function, var left, var right) -> {
                Formula first = rewritten(left, inputs);
                yield new Formula.Binary(function, first, right.equals(left) ? first : rewritten(right, inputs));
            }
            case Formula.Unary(var function, var operand) -> new Formula.Unary(function, rewritten(operand, inputs));
            default -> formula;
        };
    }

    /** The maximum of a union is folded from the left, a table at a time. */
    private boolean roundsOnTheWay(int maximum, int table) {
        boolean rounded = false;
        for (int sofar = maximum;
                isMaximum(sofar);
                sofar = operators.get(sofar).inputs().getFirst()) {
            rounded |= narrowed.get(sofar) && operators.get(sofar).shape().batched();
            if (operators.get(sofar).inputs().contains(table)) {
                return rounded;
            }
        }
        return false;
    }

    private boolean isMaximum(int id) {
        return operators.get(id) instanceof Operator.Apply apply
                && apply.formula() instanceof Formula.Binary(var function, Formula.Input _, Formula.Input _)
                && function == BinaryFunction.MAX;
    }
}
