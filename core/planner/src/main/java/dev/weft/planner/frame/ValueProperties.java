package dev.weft.planner.frame;

import dev.weft.language.Cancellation;
import dev.weft.language.Operator;
import dev.weft.tensor.Formula;
import dev.weft.tensor.Summation;
import java.util.List;
import java.util.OptionalInt;

/**
 * What is certain, or likely, of the values of some operators, whatever the data. Each property follows from those of a formula's
 * parts, so it does not matter how a program spells a value. The planner uses them to send less, and to price what it sends.
 *
 * <p>For {@code a = bfloat16(relu(z))} it finds that a is never negative, is sparse, and has 8 significant bits. For
 * {@code e = (b / 0.9) * step(a)}, it finds that e is sparse and that b is gated by a: where a is not above zero, b is never seen.
 */
public final class ValueProperties {
    /**
     * @param sparse whether about half of the elements are expected to be zero
     * @param bits the most that a significand has
     */
    public record Form(boolean nonNegative, boolean sparse, int bits) {
        /** Only integers that share a scale have so few bits. */
        public static final int INTEGER_BITS = 7;

        static final Form ANY = new Form(false, false, Summation.FLOAT32_BITS);

        public boolean integers() {
            return bits == INTEGER_BITS;
        }

        public boolean narrow() {
            return bits < Summation.FLOAT32_BITS;
        }
    }

    private final List<Operator> operators;
    private final Form[] forms;

    public ValueProperties(List<Operator> operators) {
        this.operators = operators;
        this.forms = new Form[operators.size()];
        for (int id = 0; id < forms.length; id++) {
            forms[id] = operators.get(id) instanceof Operator.Apply apply ? formOf(apply, apply.formula()) : Form.ANY;
        }
    }

    public Form formOf(int operator) {
        return forms[operator];
    }

    /** The form of a part of an operator's formula. */
    Form formOf(Operator.Apply owner, Formula part) {
        Cancellation.pass();
        return switch (part) {
            case Formula.Input(int index) -> forms[owner.inputs().get(index)];
            case Formula.Constant(float value) -> new Form(value >= 0, value == 0, Summation.FLOAT32_BITS);
            case Formula.Parameter _, Formula.Random _ -> Form.ANY;
            case Formula.Unary(var function, var operand) -> after(function, formOf(owner, operand));
            case Formula.Binary(var function, var left, var right) ->
                after(function, formOf(owner, left), formOf(owner, right));
        };
    }

    private static Form after(Formula.UnaryFunction function, Form x) {
        return switch (function) {
            case RELU -> new Form(true, true, x.bits);
            case STEP -> new Form(true, true, Summation.BFLOAT16_BITS);
            case SIGN -> new Form(x.nonNegative, x.sparse, Summation.BFLOAT16_BITS);
            case INT8_SIGNED, INT8_UNSIGNED, INT8_RECTIFIED -> new Form(x.nonNegative, x.sparse, Form.INTEGER_BITS);
            case BFLOAT16 -> new Form(x.nonNegative, x.sparse, Summation.BFLOAT16_BITS);
            case ABS -> new Form(true, x.sparse, x.bits);
            case SQRT, TANH -> new Form(x.nonNegative, x.sparse, Summation.FLOAT32_BITS);
            case EXP, SIGMOID -> new Form(true, false, Summation.FLOAT32_BITS);
            default -> Form.ANY;
        };
    }

    private static Form after(Formula.BinaryFunction function, Form x, Form y) {
        boolean neitherNegative = x.nonNegative && y.nonNegative;
        return switch (function) {
            case GATE -> new Form(x.nonNegative, true, x.bits);
            case MULTIPLY -> new Form(neitherNegative, x.sparse || y.sparse, Summation.FLOAT32_BITS);
            case DIVIDE -> new Form(false, x.sparse, Summation.FLOAT32_BITS);
            case ADD -> new Form(neitherNegative, false, Summation.FLOAT32_BITS);
            case MAX -> new Form(x.nonNegative || y.nonNegative, x.sparse != y.sparse, Math.max(x.bits, y.bits));
            case MIN -> new Form(neitherNegative, x.sparse || y.sparse, Math.max(x.bits, y.bits));
            default -> Form.ANY;
        };
    }

    /**
     * An operator of the same shape that hides a value from all of its readers: wherever that gate is not above zero, no result
     * depends on the value.
     */
    public OptionalInt gateOf(int value, List<Integer> readers) {
        if (readers.isEmpty()) {
            return OptionalInt.empty();
        }
        return operators.get(readers.getFirst()).inputs().stream()
                .mapToInt(Integer::intValue)
                .filter(gate -> gate != value
                        && operators
                                .get(gate)
                                .shape()
                                .equals(operators.get(value).shape()))
                .filter(gate -> readers.stream()
                        .allMatch(reader -> operators.get(reader) instanceof Operator.Apply apply
                                && isHidden(apply, apply.formula(), value, gate)))
                .findFirst();
    }

    private static boolean isHidden(Operator.Apply owner, Formula part, int value, int gate) {
        return switch (part) {
            case Formula.Input(int index) -> owner.inputs().get(index) != value;
            case Formula.Constant _, Formula.Parameter _, Formula.Random _ -> true;
            case Formula.Unary(var _, var operand) -> isHidden(owner, operand, value, gate);
            case Formula.Binary(var function, var left, var right) ->
                function == Formula.BinaryFunction.GATE
                                && positiveOnlyWith(owner, right).equals(OptionalInt.of(gate))
                        || isHidden(owner, left, value, gate) && isHidden(owner, right, value, gate);
        };
    }

    /** The input that is above zero in exactly the places where this part of a formula is, if there is one. */
    static OptionalInt positiveOnlyWith(Operator.Apply owner, Formula part) {
        return switch (part) {
            case Formula.Input(int index) -> OptionalInt.of(owner.inputs().get(index));
            case Formula.Unary(var function, var operand) ->
                switch (function) {
                    case RELU, STEP, SIGN, BFLOAT16, INT8_RECTIFIED -> positiveOnlyWith(owner, operand);
                    default -> OptionalInt.empty();
                };
            default -> OptionalInt.empty();
        };
    }
}
