package dev.weft.language.unroll;

import dev.weft.language.Operator;
import dev.weft.language.Operator.Axis;
import dev.weft.language.Scalar;
import dev.weft.language.Shape;
import dev.weft.language.Slot;
import dev.weft.language.template.FromItem;
import dev.weft.language.template.IndexExpression;
import dev.weft.language.unroll.MatrixValue.Extent;
import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.UnaryFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Makes the nodes of one iteration, and lowers them to operators. Each stretch of element-wise work becomes one formula. */
final class MatrixAlgebra {
    private static final int[] NO_VARIABLES = {};
    private static final Map<BinaryFunction, IndexExpression.Function> ARITHMETIC = Map.of(
            BinaryFunction.ADD, IndexExpression.Function.ADD,
            BinaryFunction.SUBTRACT, IndexExpression.Function.SUBTRACT,
            BinaryFunction.MULTIPLY, IndexExpression.Function.MULTIPLY,
            BinaryFunction.DIVIDE, IndexExpression.Function.DIVIDE);

    private final MatrixGraphBuilder operators;
    private final UnrollBudget budget;
    private final long seed;
    private int clock;

    MatrixAlgebra(MatrixGraphBuilder operators, UnrollBudget budget, long seed) {
        this.operators = operators;
        this.budget = budget;
        this.seed = seed;
    }

    /** A node that already has its operator. */
    MatrixNode node(MatrixOperation operation, MatrixValue value) {
        MatrixNode node = new MatrixNode(clock++, operation, value.rows(), value.cols(), 1);
        node.lowerTo(value, clock++);
        return node;
    }

    MatrixNode named(Slot member, MatrixNode definition) {
        return node(new MatrixOperation.Named(member, definition), valueOf(definition));
    }

    MatrixNode composite(MatrixNode result, MatrixOperation.Rule... rules) {
        return node(new MatrixOperation.Composite(result, List.of(rules)), valueOf(result));
    }

    MatrixNode generated(int rows, int cols, IndexExpression scale, Optional<FromItem.Draw> draw) {
        FormulaParts parts = new FormulaParts();
        Formula formula = parts.number(scale);
        if (draw.orElse(null) instanceof FromItem.Draw(var distribution, var stream)) {
            int key = parts.parameter(new RandomKey(seed, stream, false));
            formula = new Formula.Binary(BinaryFunction.MULTIPLY, new Formula.Random(distribution, key), formula);
        }
        Operator operator =
                new Operator.Apply(new Shape(rows, cols, false), formula, List.of(), List.copyOf(parts.parameters));
        return node(new MatrixOperation.Generated(scale, draw), operators.add(operator));
    }

    /**
     * Zeros in the shape of another node. Only what is computed from the batch can have a row for each example, so
     * zeros of such a shape are computed from that node.
     */
    MatrixNode zerosLike(MatrixNode model) {
        return model.rows().batched() || model.cols().batched()
                ? composite(gate(model, number(0)))
                : generated(model.rows().length(), model.cols().length(), IndexExpression.ZERO, Optional.empty());
    }

    MatrixNode number(double value) {
        return number(new IndexExpression.Constant(value));
    }

    MatrixNode number(IndexExpression value) {
        return pending(new MatrixOperation.Numeric(value));
    }

    /** The number that a node is, unless it is a table. */
    static Optional<IndexExpression> asNumber(MatrixNode node) {
        return node.isPending() && node.operation() instanceof MatrixOperation.Numeric(var value)
                ? Optional.of(value)
                : Optional.empty();
    }

    MatrixNode unary(UnaryFunction function, MatrixNode operand) {
        return function == UnaryFunction.NEGATE && asNumber(operand).isPresent()
                ? minus(number(0), operand)
                : pending(new MatrixOperation.Unary(function, operand));
    }

    /** Arithmetic on plain numbers is done in float64, as it is in a program's text. The last step is left open, for rules to see. */
    MatrixNode binary(BinaryFunction function, MatrixNode left, MatrixNode right) {
        Optional<IndexExpression> first = asNumber(left);
        Optional<IndexExpression> second = asNumber(right);
        return first.isPresent() && second.isPresent() && ARITHMETIC.containsKey(function)
                ? number(new IndexExpression.Call(
                        ARITHMETIC.get(function),
                        first.get().given(NO_VARIABLES),
                        second.get().given(NO_VARIABLES)))
                : pending(new MatrixOperation.Binary(function, left, right));
    }

    MatrixNode plus(MatrixNode left, MatrixNode right) {
        return binary(BinaryFunction.ADD, left, right);
    }

    MatrixNode minus(MatrixNode left, MatrixNode right) {
        return binary(BinaryFunction.SUBTRACT, left, right);
    }

    MatrixNode times(MatrixNode left, MatrixNode right) {
        return binary(BinaryFunction.MULTIPLY, left, right);
    }

    MatrixNode over(MatrixNode left, MatrixNode right) {
        return binary(BinaryFunction.DIVIDE, left, right);
    }

    /** The value where the condition is above zero, and otherwise 0. */
    MatrixNode gate(MatrixNode value, MatrixNode condition) {
        return binary(BinaryFunction.GATE, value, condition);
    }

    /** The base gets an operator of its own: a power repeats it, so nested powers would grow exponentially. */
    MatrixNode power(MatrixNode base, double exponent) {
        return pending(new MatrixOperation.Power(lowered(base), finite(exponent)));
    }

    /** Keeps an element if a uniform number exceeds the rate, and scales it so that its expectation stays the same. */
    MatrixNode dropout(MatrixNode operand, IndexExpression rate, IndexExpression stream) {
        FormulaParts parts = new FormulaParts();
        Formula scaled = new Formula.Binary(
                BinaryFunction.DIVIDE,
                parts.input(valueOf(operand)),
                parts.number(IndexExpression.Function.SUBTRACT.of(IndexExpression.ONE, rate)));
        int key = parts.parameter(new RandomKey(seed, stream, true));
        Formula margin = new Formula.Binary(
                BinaryFunction.SUBTRACT, new Formula.Random(Formula.Distribution.UNIFORM, key), parts.number(rate));
        Formula formula = new Formula.Binary(BinaryFunction.GATE, scaled, margin);
        return node(
                new MatrixOperation.Dropout(operand, rate, stream),
                operators.apply(formula, parts.inputs, parts.parameters, true));
    }

    MatrixNode product(MatrixNode left, MatrixNode right) {
        return node(new MatrixOperation.Product(left, right), operators.product(valueOf(left), valueOf(right)));
    }

    MatrixNode transposed(MatrixNode operand) {
        return node(new MatrixOperation.Transposed(operand), valueOf(operand).flipped());
    }

    MatrixNode reduce(Fold fold, Axis over, MatrixNode operand) {
        return node(new MatrixOperation.Reduced(fold, over, operand), operators.reduce(fold, over, valueOf(operand)));
    }

    MatrixNode columns(MatrixNode operand, int offset, int count) {
        return node(new MatrixOperation.Columns(operand, offset), operators.columns(valueOf(operand), offset, count));
    }

    MatrixNode orthogonalized(MatrixNode operand, int side) {
        MatrixValue input = operators.stored(valueOf(operand));
        return node(
                new MatrixOperation.Orthogonalized(operand, side),
                operators.add(new Operator.Orthogonalize(input.stored(), input.operator(), side, false)));
    }

    MatrixNode rowSums(MatrixNode operand) {
        return reduce(Fold.SUM, Axis.COLS, operand);
    }

    /** The sum of all elements. It adds along the rows as they are stored, and then adds those sums. */
    MatrixNode total(MatrixNode operand) {
        return reduce(Fold.SUM, Axis.ROWS, rowSums(valueOf(operand).transposed() ? transposed(operand) : operand));
    }

    /** The same value, which can be lowered while the node itself stays pending. */
    MatrixNode copyOf(MatrixNode node) {
        return node.isPending() ? pending(node.operation()) : node;
    }

    /** Lowers a node if it is still pending, and returns it. */
    MatrixNode lowered(MatrixNode node) {
        valueOf(node);
        return node;
    }

    MatrixValue valueOf(MatrixNode node) {
        if (node.isPending()) {
            FormulaParts parts = new FormulaParts();
            Formula formula = formula(node, parts);
            node.lowerTo(operators.apply(formula, parts.inputs, parts.parameters, false), clock++);
        }
        return node.value();
    }

    private MatrixNode pending(MatrixOperation operation) {
        Extent rows = Extent.SINGLE;
        Extent cols = Extent.SINGLE;
        int size = operation instanceof MatrixOperation.Numeric(var value) ? size(value) : 1;
        for (MatrixNode operand : operation.operands()) {
            rows = broadcast(rows, operand.rows());
            cols = broadcast(cols, operand.cols());
            size += operand.formulaSize();
        }
        return new MatrixNode(clock++, operation, rows, cols, size);
    }

    private static Extent broadcast(Extent one, Extent other) {
        return new Extent(Math.max(one.length(), other.length()), one.batched() || other.batched());
    }

    private Formula formula(MatrixNode node, FormulaParts parts) {
        budget.countTerms(1);
        if (!node.isPending()) {
            return parts.input(node.value());
        }
        return switch (node.operation()) {
            case MatrixOperation.Numeric(var value) -> parts.number(value.given(NO_VARIABLES));
            case MatrixOperation.Unary(var function, var operand) ->
                new Formula.Unary(function, formula(operand, parts));
            case MatrixOperation.Binary(var function, var left, var right) ->
                new Formula.Binary(function, formula(left, parts), formula(right, parts));
            case MatrixOperation.Power(var base, double exponent) -> Formula.power(parts.input(base.value()), exponent);
            default -> throw new IllegalStateException("only element-wise work can be pending: " + node.operation());
        };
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
    private final class FormulaParts {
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
