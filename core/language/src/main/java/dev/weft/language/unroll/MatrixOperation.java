package dev.weft.language.unroll;

import dev.weft.language.Operator.Axis;
import dev.weft.language.Slot;
import dev.weft.language.template.FromItem;
import dev.weft.language.template.IndexExpression;
import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.UnaryFunction;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** How a {@link MatrixNode} is computed. The numbers in it depend on the iteration at most. */
sealed interface MatrixOperation {
    /** A table of this iteration. It is a node of its own because tables with equal values can have different gradients. */
    record Named(Slot member, MatrixNode definition) implements MatrixOperation {}

    /** A table of an earlier iteration. */
    record Past(ReferenceTarget target) implements MatrixOperation {}

    /** A part of the batch, or any table of a program that has nothing to derive. */
    record Given() implements MatrixOperation {}

    record Generated(IndexExpression scale, Optional<FromItem.Draw> draw) implements MatrixOperation {}

    record Numeric(IndexExpression value) implements MatrixOperation {}

    record Unary(UnaryFunction function, MatrixNode operand) implements MatrixOperation {}

    record Binary(BinaryFunction function, MatrixNode left, MatrixNode right) implements MatrixOperation {}

    record Power(MatrixNode base, double exponent) implements MatrixOperation {}

    record Dropout(MatrixNode operand, IndexExpression rate, IndexExpression stream) implements MatrixOperation {}

    record Product(MatrixNode left, MatrixNode right) implements MatrixOperation {}

    record Transposed(MatrixNode operand) implements MatrixOperation {}

    record Reduced(Fold fold, Axis over, MatrixNode operand) implements MatrixOperation {}

    /** A slice of the operand's columns if they are more than the node has, and otherwise all of them between zeros. */
    record Columns(MatrixNode operand, int offset) implements MatrixOperation {}

    record Orthogonalized(MatrixNode operand, int side) implements MatrixOperation {}

    /** The value of {@code result}, but with rules of differentiation of its own. With none, no gradient passes it. */
    record Composite(MatrixNode result, List<Rule> rules) implements MatrixOperation {}

    /** @param backward from the gradient of an operation's result to what that adds to the gradient of the operand */
    record Rule(MatrixNode operand, UnaryOperator<MatrixNode> backward) {}

    /** The nodes from which its value is computed. */
    default List<MatrixNode> operands() {
        return switch (this) {
            case Past _, Given _, Generated _, Numeric _ -> List.of();
            case Named named -> List.of(named.definition());
            case Unary unary -> List.of(unary.operand());
            case Binary binary -> List.of(binary.left(), binary.right());
            case Power power -> List.of(power.base());
            case Dropout dropout -> List.of(dropout.operand());
            case Product product -> List.of(product.left(), product.right());
            case Transposed transposed -> List.of(transposed.operand());
            case Reduced reduced -> List.of(reduced.operand());
            case Orthogonalized tiles -> List.of(tiles.operand());
            case Columns columns -> List.of(columns.operand());
            case Composite composite -> List.of(composite.result());
        };
    }
}
