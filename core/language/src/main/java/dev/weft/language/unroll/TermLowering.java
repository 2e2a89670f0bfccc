package dev.weft.language.unroll;

import dev.weft.language.Operator;
import dev.weft.language.Scalar;
import dev.weft.language.Shape;
import dev.weft.language.template.FromItem;
import dev.weft.language.template.IndexExpression;
import dev.weft.language.template.Term;
import dev.weft.tensor.Formula;
import dev.weft.tensor.Formula.BinaryFunction;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns the terms of one pass of a query into operators. Each stretch of element-wise work becomes one formula.
 *
 * @param training whether dropout is on
 */
record TermLowering(
        MatrixGraphBuilder matrices,
        UnrollBudget budget,
        long seed,
        boolean training,
        int[] variables,
        List<MatrixValue> columns,
        List<MatrixValue> aggregates) {
    MatrixValue lower(Term term) {
        return switch (term) {
            case Term.Column(int index) -> columns.get(index);
            case Term.Aggregated(int index) -> aggregates.get(index);
            case Term.Transposed(var operand) -> lower(operand).flipped();
            case Term.Product(var left, var right) -> matrices.product(lower(left), lower(right));
            case Term.Reduced(var fold, var over, var operand) -> matrices.reduce(fold, over, lower(operand));
            case Term.Total(var operand) -> matrices.total(lower(operand));
            case Term.Dropout(var operand, var _, var _) when !training -> lower(operand);
            case Term.Dropout dropout -> dropout(dropout);
            case Term.Numeric _, Term.Unary _, Term.Binary _, Term.Power _ -> {
                Elementwise work = new Elementwise();
                Formula formula = formula(term, work);
                yield matrices.apply(formula, work.inputs, work.parameters, false);
            }
        };
    }

    MatrixValue generate(FromItem.Generated source) {
        int rows = source.rows().integer(variables);
        int cols = source.cols().integer(variables);
        if (rows < 1 || cols < 1) {
            throw source.position().error("a matrix needs at least one row and one column, not " + rows + " x " + cols);
        }
        Elementwise work = new Elementwise();
        Formula formula = work.number(source.scale().given(variables));
        if (source.draw().orElse(null) instanceof FromItem.Draw(var distribution, var stream)) {
            int key = work.parameter(new RandomKey(seed, stream.given(variables), false));
            formula = new Formula.Binary(BinaryFunction.MULTIPLY, new Formula.Random(distribution, key), formula);
        }
        return matrices.add(
                new Operator.Apply(new Shape(rows, cols, false), formula, List.of(), List.copyOf(work.parameters)));
    }

    private Formula formula(Term term, Elementwise work) {
        budget.countTerms(1);
        return switch (term) {
            case Term.Numeric(var value) -> work.number(value.given(variables));
            case Term.Unary(var function, var operand) -> new Formula.Unary(function, formula(operand, work));
            case Term.Binary(var function, var left, var right) ->
                new Formula.Binary(function, formula(left, work), formula(right, work));
            // The base gets an operator of its own: a power repeats it, so nested powers would grow exponentially.
            case Term.Power(var base, var exponent) ->
                Formula.power(
                        work.input(lower(base)),
                        finite(exponent.given(variables).at(0)));
            default -> work.input(lower(term));
        };
    }

    /** Keeps an element if a uniform number exceeds the rate, and scales it so that its expectation stays the same. */
    private MatrixValue dropout(Term.Dropout dropout) {
        IndexExpression rate = dropout.rate().given(variables);
        if (rate instanceof IndexExpression.Constant(double value)) {
            if (!(value >= 0 && value < 1)) {
                throw new ArithmeticException("a dropout rate must be at least 0 and less than 1, not " + value);
            }
            if (value == 0) {
                return lower(dropout.operand());
            }
        }
        Elementwise work = new Elementwise();
        Formula scaled = new Formula.Binary(
                BinaryFunction.DIVIDE,
                work.input(lower(dropout.operand())),
                work.number(IndexExpression.Function.SUBTRACT.of(IndexExpression.ONE, rate)));
        int key = work.parameter(new RandomKey(seed, dropout.stream().given(variables), true));
        Formula margin = new Formula.Binary(
                BinaryFunction.SUBTRACT, new Formula.Random(Formula.Distribution.UNIFORM, key), work.number(rate));
        return matrices.apply(
                new Formula.Binary(BinaryFunction.GATE, scaled, margin), work.inputs, work.parameters, true);
    }

    private static int size(Scalar scalar) {
        return switch (scalar) {
            case RandomKey key -> 1 + size(key.stream());
            case IndexExpression.Call(var _, var left, var right) -> 1 + size(left) + size(right);
            case IndexExpression.If(var condition, var then, var otherwise) ->
                1 + size(condition) + size(then) + size(otherwise);
            default -> 1;
        };
    }

    private static double finite(double constant) {
        if (!Float.isFinite((float) constant)) {
            throw new ArithmeticException("a constant is " + constant + ", which is not a finite REAL");
        }
        return constant;
    }

    /** The inputs and parameters of a formula in the making. */
    private final class Elementwise {
        final List<MatrixValue> inputs = new ArrayList<>();
        final List<Scalar> parameters = new ArrayList<>();

        Formula input(MatrixValue value) {
            return new Formula.Input(place(inputs, value));
        }

        int parameter(Scalar scalar) {
            budget.countTerms(size(scalar));
            return place(parameters, scalar);
        }

        Formula number(IndexExpression number) {
            if (!(number instanceof IndexExpression.Constant(double value))) {
                return new Formula.Parameter(parameter(number));
            }
            return new Formula.Constant((float) finite(value));
        }

        private static <T> int place(List<T> list, T element) {
            if (!list.contains(element)) {
                list.add(element);
            }
            return list.indexOf(element);
        }
    }
}
