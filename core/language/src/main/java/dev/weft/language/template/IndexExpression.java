package dev.weft.language.template;

import dev.weft.language.Scalar;
import java.util.List;
import java.util.function.DoubleBinaryOperator;

/** A number computed in float64 from constants and indices. Conditions are 1 or 0. */
public sealed interface IndexExpression extends Scalar {
    IndexExpression ZERO = new Constant(0);
    IndexExpression ONE = new Constant(1);

    record Constant(double value) implements IndexExpression {}

    record Iteration() implements IndexExpression {}

    /** An index other than the iteration. */
    record Variable(int id) implements IndexExpression {}

    /** A function of one operand ignores the right one. */
    record Call(Function function, IndexExpression left, IndexExpression right) implements IndexExpression {}

    record If(IndexExpression condition, IndexExpression then, IndexExpression otherwise) implements IndexExpression {}

    /** {@code ARRAY[...][index]}, from 1. */
    record Element(List<IndexExpression> array, IndexExpression index) implements IndexExpression {
        IndexExpression pick(double position) {
            if (!(position >= 1 && position <= array.size())) {
                throw new ArithmeticException(
                        "an ARRAY of " + array.size() + " elements has no element " + (long) position);
            }
            return array.get((int) position - 1);
        }
    }

    enum Function {
        ADD("(%s + %s)", (x, y) -> x + y),
        SUBTRACT("(%s - %s)", (x, y) -> x - y),
        MULTIPLY("(%s * %s)", (x, y) -> x * y),
        DIVIDE("(CAST(%s AS DOUBLE) / %s)", (x, y) -> x / y),
        /** The division of integers, which drops the remainder. */
        QUOTIENT("(%s / %s)", (x, y) -> (x - x % y) / y),
        REMAINDER("mod(%s, %s)", (x, y) -> x % y),
        POWER("pow(%s, %s)", StrictMath::pow),
        GREATEST("greatest(%s, %s)", StrictMath::max),
        LEAST("least(%s, %s)", StrictMath::min),
        EQUAL("if(%s = %s, 1, 0)", (x, y) -> x == y ? 1 : 0),
        LESS("if(%s < %s, 1, 0)", (x, y) -> x < y ? 1 : 0),
        ABS("abs(%s)", (x, _) -> StrictMath.abs(x)),
        SQRT("sqrt(%s)", (x, _) -> StrictMath.sqrt(x)),
        EXP("exp(%s)", (x, _) -> StrictMath.exp(x)),
        LN("ln(%s)", (x, _) -> StrictMath.log(x)),
        SIN("sin(%s)", (x, _) -> StrictMath.sin(x)),
        COS("cos(%s)", (x, _) -> StrictMath.cos(x)),
        FLOOR("floor(%s)", (x, _) -> StrictMath.floor(x)),
        CEIL("ceil(%s)", (x, _) -> StrictMath.ceil(x));

        private final String format;
        private final DoubleBinaryOperator operation;

        Function(String format, DoubleBinaryOperator operation) {
            this.format = format;
            this.operation = operation;
        }

        public IndexExpression of(IndexExpression left, IndexExpression right) {
            return left instanceof Constant(double x) && right instanceof Constant(double y)
                    ? new Constant(operation.applyAsDouble(x, y))
                    : new Call(this, left, right);
        }
    }

    /** Fills in the variables. What is left depends on the iteration, or is a constant. */
    default IndexExpression given(int[] variables) {
        return switch (this) {
            case Constant _, Iteration _ -> this;
            case Variable(int id) -> new Constant(variables[id]);
            case Call(var function, var left, var right) -> function.of(left.given(variables), right.given(variables));
            case If(var condition, var then, var otherwise) -> {
                IndexExpression known = condition.given(variables);
                yield known instanceof Constant(double truth)
                        ? (truth != 0 ? then : otherwise).given(variables)
                        : new If(known, then.given(variables), otherwise.given(variables));
            }
            case Element element ->
                element.pick(element.index().integer(variables)).given(variables);
        };
    }

    /** As a program would write it, once the variables are filled in. It can be an operand without further parentheses. */
    default String text(String iteration) {
        return switch (this) {
            case Constant(double value) -> {
                String digits = value == (int) value
                        ? String.valueOf((int) value)
                        : "%se0".formatted(value).replaceAll("(E.*)e0", "$1");
                yield value < 0 ? "(" + digits + ")" : digits;
            }
            case Iteration() -> iteration;
            case Call(var function, var left, var right) ->
                function.format.formatted(left.text(iteration), right.text(iteration));
            case If(var condition, var then, var otherwise) ->
                "if(%s <> 0, %s, %s)"
                        .formatted(condition.text(iteration), then.text(iteration), otherwise.text(iteration));
            case Variable _, Element _ -> throw new IllegalStateException("the variables are not filled in: " + this);
        };
    }

    /** The value of an integer that does not depend on the iteration. */
    default int integer(int[] variables) {
        double value = given(variables).at(0);
        if (value != (int) value) {
            throw new ArithmeticException(
                    Double.isNaN(value)
                            ? "division by zero"
                            : "%.0f is too large for an index or a size".formatted(value));
        }
        return (int) value;
    }

    @Override
    default double at(long iteration) {
        return switch (this) {
            case Constant(double value) -> value;
            case Iteration() -> iteration;
            case Call(var function, var left, var right) ->
                function.operation.applyAsDouble(left.at(iteration), right.at(iteration));
            case If(var condition, var then, var otherwise) ->
                (condition.at(iteration) != 0 ? then : otherwise).at(iteration);
            case Variable _, Element _ -> throw new IllegalStateException("the variables are not filled in: " + this);
        };
    }

    @Override
    default boolean varies() {
        return switch (this) {
            case Constant _, Variable _ -> false;
            case Iteration() -> true;
            case Call(var _, var left, var right) -> left.varies() || right.varies();
            case If(var condition, var then, var otherwise) ->
                condition.varies() || then.varies() || otherwise.varies();
            case Element(var array, var _) -> array.stream().anyMatch(IndexExpression::varies);
        };
    }
}
