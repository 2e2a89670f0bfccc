package dev.weft.algebra.unroll;

import dev.weft.algebra.Graph;
import dev.weft.algebra.Operator;
import dev.weft.algebra.Operator.Axis;
import dev.weft.algebra.Scalar;
import dev.weft.algebra.Shape;
import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula;
import java.util.Comparator;
import java.util.List;

/** Adds operators to a graph, turning each so that the batch stays on its rows and few transposes are computed. */
final class Matrices {
    private final Graph graph = new Graph();

    Graph graph() {
        return graph;
    }

    Value add(Operator operator) {
        return new Value(graph.add(operator), operator.shape(), false);
    }

    Value product(Value left, Value right) {
        // Multiplication commutes bit for bit, so (AB)' = B'A' exactly.
        return right.cols().batched() && !left.rows().batched()
                ? storedProduct(right.flipped(), left.flipped()).flipped()
                : storedProduct(left, right);
    }

    private Value storedProduct(Value left, Value right) {
        Shape shape = new Shape(
                left.rows().length(), right.cols().length(), left.rows().batched());
        return add(
                new Operator.Product(shape, left.operator(), left.transposed(), right.operator(), right.transposed()));
    }

    Value reduce(Fold fold, Axis over, Value input) {
        if (input.transposed()) {
            return reduce(fold, over == Axis.ROWS ? Axis.COLS : Axis.ROWS, input.flipped())
                    .flipped();
        }
        if ((over == Axis.ROWS ? input.rows() : input.cols()).equals(Value.Extent.SINGLE)) {
            return input;
        }
        Shape from = input.stored();
        Shape shape = over == Axis.ROWS ? new Shape(1, from.cols(), false) : new Shape(from.rows(), 1, from.batched());
        return add(new Operator.Reduce(shape, fold, over, input.operator()));
    }

    Value total(Value input) {
        Value stored = input.transposed() ? input.flipped() : input;
        return reduce(Fold.SUM, Axis.ROWS, reduce(Fold.SUM, Axis.COLS, stored));
    }

    /** @param positional whether the formula draws random numbers, which depend on the row and column */
    Value apply(Formula formula, List<Value> inputs, List<Scalar> parameters, boolean positional) {
        boolean flip = !positional
                && inputs.stream()
                        .max(Comparator.comparing(
                                        (Value input) -> input.stored().batched())
                                .thenComparingLong(input -> input.stored().bytes())
                                .thenComparing(input -> !input.transposed()))
                        .map(Value::transposed)
                        .orElse(false);
        List<Value> operands = inputs.stream()
                .map(input -> stored(flip ? input.flipped() : input))
                .toList();
        Shape shape = new Shape(
                operands.stream()
                        .mapToInt(operand -> operand.stored().rows())
                        .max()
                        .orElse(1),
                operands.stream()
                        .mapToInt(operand -> operand.stored().cols())
                        .max()
                        .orElse(1),
                operands.stream().anyMatch(operand -> operand.stored().batched()));
        Value result = add(new Operator.Apply(
                shape, formula, operands.stream().map(Value::operator).toList(), List.copyOf(parameters)));
        return flip ? result.flipped() : result;
    }

    /** The same matrix as an operator's own result. */
    Value stored(Value value) {
        if (!value.transposed()) {
            return value;
        }
        if (value.stored().equals(new Shape(1, 1, false))) {
            return value.flipped();
        }
        if (graph.get(value.operator()) instanceof Operator.Product product) {
            return storedProduct(
                    operand(product.right(), !product.transposeRight()),
                    operand(product.left(), !product.transposeLeft()));
        }
        return add(new Operator.Transpose(value.kept(), value.operator()));
    }

    private Value operand(int operator, boolean transposed) {
        return new Value(operator, graph.get(operator).shape(), transposed);
    }
}
