package dev.weft.language.unroll;

import dev.weft.language.Operator;
import dev.weft.language.Operator.Axis;
import dev.weft.language.OperatorGraph;
import dev.weft.language.Scalar;
import dev.weft.language.Shape;
import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula;
import java.util.Comparator;
import java.util.List;

/** Adds operators to a graph, turning each so that the batch stays on its rows and few transposes are computed. */
final class MatrixGraphBuilder {
    private final OperatorGraph graph = new OperatorGraph();

    OperatorGraph graph() {
        return graph;
    }

    MatrixValue add(Operator operator) {
        return new MatrixValue(graph.add(operator), operator.shape(), false);
    }

    MatrixValue product(MatrixValue left, MatrixValue right) {
        // Multiplication commutes bit for bit, so (AB)' = B'A' exactly.
        return right.cols().batched() && !left.rows().batched()
                ? storedProduct(right.flipped(), left.flipped()).flipped()
                : storedProduct(left, right);
    }

    private MatrixValue storedProduct(MatrixValue left, MatrixValue right) {
        Shape shape = new Shape(
                left.rows().length(), right.cols().length(), left.rows().batched());
        return add(
                new Operator.Product(shape, left.operator(), left.transposed(), right.operator(), right.transposed()));
    }

    MatrixValue reduce(Fold fold, Axis over, MatrixValue input) {
        if (input.transposed()) {
            return reduce(fold, over == Axis.ROWS ? Axis.COLS : Axis.ROWS, input.flipped())
                    .flipped();
        }
        if ((over == Axis.ROWS ? input.rows() : input.cols()).equals(MatrixValue.Extent.SINGLE)) {
            return input;
        }
        Shape from = input.stored();
        Shape shape = over == Axis.ROWS ? new Shape(1, from.cols(), false) : new Shape(from.rows(), 1, from.batched());
        return add(new Operator.Reduce(shape, fold, over, input.operator()));
    }

    MatrixValue columns(MatrixValue input, int offset, int count) {
        MatrixValue operand = stored(input);
        Shape from = operand.stored();
        return add(new Operator.Columns(new Shape(from.rows(), count, from.batched()), operand.operator(), offset));
    }

    /** @param positional whether the formula draws random numbers, which depend on the row and column */
    MatrixValue apply(Formula formula, List<MatrixValue> inputs, List<Scalar> parameters, boolean positional) {
        boolean flip = !positional
                && inputs.stream()
                        .max(Comparator.comparing(
                                        (MatrixValue input) -> input.stored().batched())
                                .thenComparingLong(input -> input.stored().bytes())
                                .thenComparing(input -> !input.transposed()))
                        .map(MatrixValue::transposed)
                        .orElse(false);
        List<MatrixValue> operands = inputs.stream()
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
        MatrixValue result = add(new Operator.Apply(
                shape, formula, operands.stream().map(MatrixValue::operator).toList(), List.copyOf(parameters)));
        return flip ? result.flipped() : result;
    }

    /** Makes a value an operator's own result, by computing its transpose if that was put off. */
    MatrixValue stored(MatrixValue value) {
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

    private MatrixValue operand(int operator, boolean transposed) {
        return new MatrixValue(operator, graph.get(operator).shape(), transposed);
    }
}
