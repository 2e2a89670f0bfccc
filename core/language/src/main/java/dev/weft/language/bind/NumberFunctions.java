package dev.weft.language.bind;

import static dev.weft.language.template.IndexExpression.ONE;
import static dev.weft.language.template.IndexExpression.ZERO;

import dev.weft.language.bind.BoundExpression.Numeric;
import dev.weft.language.bind.BoundExpression.Type;
import dev.weft.language.template.IndexExpression;
import dev.weft.language.template.IndexExpression.Function;
import io.trino.sql.tree.ComparisonPredicate;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** SQL's operators and functions on plain numbers. As in SQL, dividing integers drops the remainder. */
final class NumberFunctions {
    private record Builtin(Function function, int arity, boolean keepsIntegers) {}

    private static final Map<String, Builtin> BUILTINS = Map.ofEntries(
            Map.entry("+", new Builtin(Function.ADD, 2, true)),
            Map.entry("-", new Builtin(Function.SUBTRACT, 2, true)),
            Map.entry("*", new Builtin(Function.MULTIPLY, 2, true)),
            Map.entry("/", new Builtin(Function.DIVIDE, 2, true)),
            Map.entry("%", new Builtin(Function.REMAINDER, 2, true)),
            Map.entry("mod", new Builtin(Function.REMAINDER, 2, true)),
            Map.entry("pow", new Builtin(Function.POWER, 2, false)),
            Map.entry("power", new Builtin(Function.POWER, 2, false)),
            Map.entry("greatest", new Builtin(Function.GREATEST, 2, true)),
            Map.entry("least", new Builtin(Function.LEAST, 2, true)),
            Map.entry("abs", new Builtin(Function.ABS, 1, true)),
            Map.entry("sqrt", new Builtin(Function.SQRT, 1, false)),
            Map.entry("exp", new Builtin(Function.EXP, 1, false)),
            Map.entry("ln", new Builtin(Function.LN, 1, false)),
            Map.entry("sin", new Builtin(Function.SIN, 1, false)),
            Map.entry("cos", new Builtin(Function.COS, 1, false)),
            Map.entry("floor", new Builtin(Function.FLOOR, 1, true)),
            Map.entry("ceil", new Builtin(Function.CEIL, 1, true)));

    private NumberFunctions() {}

    static boolean knows(String name) {
        return BUILTINS.containsKey(name);
    }

    /** Binds a call, or returns nothing unless this is a function of so many plain numbers. */
    static Optional<Numeric> call(String name, List<BoundExpression> arguments) {
        if (name.equals("pi") && arguments.isEmpty()) {
            return Optional.of(VisibleNames.constant(Math.PI, Type.REAL));
        }
        Builtin builtin = BUILTINS.get(name);
        if (builtin == null
                || builtin.arity() != arguments.size()
                || !(arguments.getFirst() instanceof Numeric left && left.type() != Type.BOOLEAN)
                || !(arguments.getLast() instanceof Numeric right && right.type() != Type.BOOLEAN)) {
            return Optional.empty();
        }
        Type type = builtin.keepsIntegers() ? common(List.of(left, right)) : Type.REAL;
        Function function =
                builtin.function() == Function.DIVIDE && type == Type.INTEGER ? Function.QUOTIENT : builtin.function();
        return Optional.of(new Numeric(function.of(left.value(), builtin.arity() == 1 ? ZERO : right.value()), type));
    }

    static Type common(List<Numeric> numbers) {
        return numbers.stream().allMatch(number -> number.type() == Type.INTEGER) ? Type.INTEGER : Type.REAL;
    }

    static IndexExpression compare(ComparisonPredicate.Operator operator, IndexExpression left, IndexExpression right) {
        return switch (operator) {
            case EQUAL -> Function.EQUAL.of(left, right);
            case NOT_EQUAL -> not(Function.EQUAL.of(left, right));
            case LESS_THAN -> Function.LESS.of(left, right);
            case GREATER_THAN -> Function.LESS.of(right, left);
            case LESS_THAN_OR_EQUAL -> not(Function.LESS.of(right, left));
            case GREATER_THAN_OR_EQUAL -> not(Function.LESS.of(left, right));
        };
    }

    static IndexExpression not(IndexExpression condition) {
        return Function.SUBTRACT.of(ONE, condition);
    }

    /** The n of {@code i + n}, where n does not depend on the iteration i. */
    static Optional<IndexExpression> offsetFromIteration(IndexExpression index) {
        return switch (index) {
            case IndexExpression.Iteration() -> Optional.of(ZERO);
            case IndexExpression.Call(var function, var left, var right)
            when (function == Function.ADD || function == Function.SUBTRACT) && !right.varies() ->
                offsetFromIteration(left).map(offset -> function.of(offset, right));
            case IndexExpression.Call(var function, var left, var right)
            when function == Function.ADD && !left.varies() ->
                offsetFromIteration(right).map(offset -> function.of(left, offset));
            default -> Optional.empty();
        };
    }
}
