package dev.weft.language.unroll;

import com.google.common.base.Suppliers;
import dev.weft.language.Operator.Axis;
import dev.weft.language.template.IndexExpression;
import dev.weft.language.unroll.MatrixOperation.Rule;
import dev.weft.language.unroll.MatrixValue.Extent;
import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.UnaryFunction;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * For each operation, how the gradient {@code g} of its result passes to its operands. A gradient may have one row or column
 * where its matrix has many, and then stands for as many copies. At a kink, the slopes are PyTorch's.
 *
 * <p>These formulas are part of the arithmetic of every stored model that uses GRADIENT or MINIMIZE, so they must never change.
 */
record DerivativeRules(MatrixAlgebra algebra) {
    /** A rule copies the terms of pending nodes, so without a bound formulas could grow exponentially. */
    private static final int FORMULA_SIZE_MAX = 32;

    List<Rule> of(MatrixNode node) {
        return switch (node.operation()) {
            case MatrixOperation.Past _,
                    MatrixOperation.Given _,
                    MatrixOperation.Generated _,
                    MatrixOperation.Numeric _ -> List.of();
            case MatrixOperation.Named(var _, var definition) -> List.of(new Rule(definition, g -> g));
            case MatrixOperation.Composite(var _, var rules) -> rules;
            case MatrixOperation.Unary(var function, var x) -> unary(function, x, node);
            case MatrixOperation.Binary(var function, var x, var y) -> binary(function, x, y, node);
            case MatrixOperation.Power(var x, double n) ->
                n == 0
                        ? List.of()
                        : List.of(new Rule(
                                x,
                                g -> chain(g, algebra.times(algebra.number(n), n == 2 ? x : algebra.power(x, n - 1)))));
            case MatrixOperation.Dropout dropout -> List.of(dropout(dropout, node));
            case MatrixOperation.Product(var x, var y) ->
                List.of(
                        new Rule(x, g -> algebra.product(spread(g, node), algebra.transposed(y))),
                        new Rule(y, g -> algebra.product(algebra.transposed(x), spread(g, node))));
            case MatrixOperation.Transposed(var x) ->
                List.of(new Rule(x, g -> MatrixAlgebra.asNumber(g).isPresent() ? g : algebra.transposed(g)));
            case MatrixOperation.Columns(var x, int offset) ->
                List.of(new Rule(
                        x,
                        g -> algebra.columns(spread(g, node), -offset, x.cols().length())));
            case MatrixOperation.Orthogonalized(var x, var _) ->
                List.of(new Rule(x, _ -> {
                    throw new ArithmeticException("orthogonalize has no gradient; put it inside stop_gradient");
                }));
            case MatrixOperation.Reduced(var fold, var over, var x) ->
                List.of(new Rule(x, g -> fold == Fold.SUM ? g : shareAmongMaxima(g, over, x, node)));
        };
    }

    /**
     * The rules for a function of one operand x. Where possible, the slope is computed from the result, which the next
     * product keeps anyway, so that x can be freed.
     */
    private List<Rule> unary(UnaryFunction function, MatrixNode x, MatrixNode result) {
        UnaryOperator<MatrixNode> backward = switch (function) {
            case SIGN, STEP -> null;
            case BFLOAT16, INT8_SIGNED, INT8_UNSIGNED, INT8_RECTIFIED -> g -> g;
            case NEGATE -> this::negated;
            case ABS -> g -> chain(g, algebra.unary(UnaryFunction.SIGN, small(x)));
            case SQRT -> g -> algebra.over(g, algebra.times(algebra.number(2), small(result)));
            case EXP -> g -> chain(g, small(result));
            case LN -> g -> algebra.over(g, small(x));
            case RELU -> g -> algebra.gate(g, small(result));
            case SIGMOID -> g -> chain(g, algebra.times(small(result), complement(result)));
            case TANH -> g -> chain(g, complement(algebra.times(small(result), result)));
            case GELU -> g -> chain(g, algebra.unary(UnaryFunction.GELU_SLOPE, small(x)));
            case GELU_SLOPE -> g -> chain(g, geluCurvature(small(x)));
        };
        return backward == null ? List.of() : List.of(new Rule(x, backward));
    }

    private List<Rule> binary(BinaryFunction function, MatrixNode x, MatrixNode y, MatrixNode result) {
        List<Rule> rules = switch (function) {
            case ADD -> List.of(new Rule(x, g -> g), new Rule(y, g -> g));
            case SUBTRACT -> List.of(new Rule(x, g -> g), new Rule(y, this::negated));
            case MULTIPLY ->
                x == y
                        ? List.of(new Rule(x, g -> chain(g, algebra.times(algebra.number(2), small(x)))))
                        : List.of(new Rule(x, g -> chain(g, small(y))), new Rule(y, g -> chain(g, small(x))));
            case DIVIDE ->
                List.of(
                        new Rule(x, g -> algebra.over(g, small(y))),
                        new Rule(y, g -> negated(chain(g, algebra.over(small(result), small(y))))));
            case MAX -> List.of(new Rule(x, g -> whereAbove(g, x, y)), new Rule(y, g -> whereAbove(g, y, x)));
            case MIN -> List.of(new Rule(x, g -> whereAbove(g, y, x)), new Rule(y, g -> whereAbove(g, x, y)));
            case GATE -> List.of(new Rule(x, g -> algebra.gate(g, small(y))));
        };
        return rules.stream().map(rule -> summedOverCopies(rule, result)).toList();
    }

    /** A row or column that an operation repeats receives the sum of the gradients of its copies. */
    Rule summedOverCopies(Rule rule, MatrixNode result) {
        MatrixNode operand = rule.operand();
        boolean rows = isRepeated(operand.rows(), result.rows());
        boolean cols = isRepeated(operand.cols(), result.cols());
        if (!rows && !cols) {
            return rule;
        }
        return new Rule(operand, g -> {
            MatrixNode copies = spread(rule.backward().apply(g), result);
            MatrixNode column = cols ? algebra.rowSums(copies) : copies;
            return rows ? algebra.reduce(Fold.SUM, Axis.ROWS, column) : column;
        });
    }

    /**
     * The rule for dropout. After relu, the result is above zero exactly where both relu and dropout let the gradient
     * through, so nothing else need be kept.
     */
    private Rule dropout(MatrixOperation.Dropout dropout, MatrixNode result) {
        if (dropout.operand().operation() instanceof MatrixOperation.Unary(var function, var x)
                && function == UnaryFunction.RELU) {
            return new Rule(x, g -> algebra.gate(algebra.over(g, complement(algebra.number(dropout.rate()))), result));
        }
        return new Rule(dropout.operand(), g -> algebra.dropout(spread(g, result), dropout.rate(), dropout.stream()));
    }

    /** The gradient of a maximum. Elements that tie for it get equal shares. */
    private MatrixNode shareAmongMaxima(MatrixNode g, Axis over, MatrixNode x, MatrixNode maxima) {
        MatrixNode isMaximum = isMaximum(x, maxima);
        return algebra.gate(algebra.over(g, algebra.reduce(Fold.SUM, over, isMaximum)), isMaximum);
    }

    /** The maximum of some tables, with rules that give equal shares to those that tie for it. */
    MatrixNode maximumOf(List<MatrixNode> tables, MatrixNode maxima) {
        Supplier<MatrixNode> ties = Suppliers.memoize(() -> tables.stream()
                .map(table -> isMaximum(table, maxima))
                .reduce((sum, next) -> small(algebra.plus(sum, next)))
                .map(algebra::lowered)
                .orElseThrow());
        return algebra.composite(
                maxima,
                tables.stream()
                        .map(table -> new Rule(
                                table, g -> algebra.gate(algebra.over(g, ties.get()), isMaximum(table, maxima))))
                        .map(rule -> summedOverCopies(rule, maxima))
                        .toArray(Rule[]::new));
    }

    private MatrixNode isMaximum(MatrixNode x, MatrixNode maxima) {
        return algebra.lowered(complement(algebra.unary(UnaryFunction.STEP, algebra.minus(maxima, x))));
    }

    /** All of the gradient where x is above y, and half of it where they are equal. */
    private MatrixNode whereAbove(MatrixNode g, MatrixNode x, MatrixNode y) {
        MatrixNode sign = algebra.unary(UnaryFunction.SIGN, algebra.minus(small(x), small(y)));
        return chain(g, algebra.times(algebra.number(0.5), algebra.plus(sign, algebra.number(1))));
    }

    /** The second derivative of GELU: the normal density times 2 - x². */
    private MatrixNode geluCurvature(MatrixNode x) {
        MatrixNode square = algebra.times(x, x);
        MatrixNode bell = algebra.unary(UnaryFunction.EXP, algebra.times(algebra.number(-0.5), square));
        return algebra.times(
                algebra.over(bell, algebra.number(StrictMath.sqrt(2 * Math.PI))),
                algebra.minus(algebra.number(2), square));
    }

    /** The gradient times a slope. The gradient of a mean is 1 / n, and dividing by n rounds once where multiplying rounds twice. */
    MatrixNode chain(MatrixNode g, MatrixNode slope) {
        IndexExpression number = MatrixAlgebra.asNumber(g).orElse(null);
        if (IndexExpression.ONE.equals(number)) {
            return slope;
        }
        if (number instanceof IndexExpression.Call(var function, var numerator, var denominator)
                && function == IndexExpression.Function.DIVIDE
                && numerator.equals(IndexExpression.ONE)) {
            return algebra.over(slope, algebra.number(denominator));
        }
        return algebra.times(g, slope);
    }

    /** The gradient with all the copies written out that it stands for. */
    MatrixNode spread(MatrixNode g, MatrixNode model) {
        return isRepeated(g.rows(), model.rows()) || isRepeated(g.cols(), model.cols())
                ? algebra.plus(g, algebra.zerosLike(model))
                : g;
    }

    MatrixNode small(MatrixNode node) {
        return node.formulaSize() > FORMULA_SIZE_MAX ? algebra.lowered(node) : node;
    }

    private static boolean isRepeated(Extent extent, Extent whole) {
        return extent.equals(Extent.SINGLE) && !whole.equals(Extent.SINGLE);
    }

    private MatrixNode negated(MatrixNode x) {
        return algebra.unary(UnaryFunction.NEGATE, x);
    }

    private MatrixNode complement(MatrixNode x) {
        return algebra.minus(algebra.number(1), x);
    }
}
