package dev.weft.language;

import dev.weft.tensor.Formula;
import java.util.BitSet;
import java.util.List;

/** Finds the operators whose formulas show that no element is below zero. They get one bit more as integers, so the bits depend on these rules. */
final class NonNegativeValues {
    private final BitSet found = new BitSet();

    private NonNegativeValues() {}

    static BitSet of(List<Operator> operators) {
        var values = new NonNegativeValues();
        for (int id = 0; id < operators.size(); id++) {
            values.found.set(
                    id,
                    switch (operators.get(id)) {
                        case Operator.Apply apply -> values.holdsFor(apply, apply.formula());
                        case Operator.Columns columns -> values.found.get(columns.input());
                        default -> false;
                    });
        }
        return values.found;
    }

    private boolean holdsFor(Operator.Apply owner, Formula part) {
        Cancellation.pass();
        return switch (part) {
            case Formula.Input(int index) -> found.get(owner.inputs().get(index));
            case Formula.Constant(float value) -> value >= 0;
            case Formula.Parameter _, Formula.Random _ -> false;
            case Formula.Unary(var function, var operand) ->
                switch (function) {
                    case RELU, ABS, STEP, EXP, SIGMOID -> true;
                    case BFLOAT16, SQRT, TANH -> holdsFor(owner, operand);
                    default -> false;
                };
            case Formula.Binary(var function, var left, var right) ->
                switch (function) {
                    case GATE -> holdsFor(owner, left);
                    case ADD, MULTIPLY, MIN -> holdsFor(owner, left) && holdsFor(owner, right);
                    case MAX -> holdsFor(owner, left) || holdsFor(owner, right);
                    case DIVIDE -> right instanceof Formula.Constant(float value) && value > 0 && holdsFor(owner, left);
                    case SUBTRACT -> false;
                };
        };
    }
}
