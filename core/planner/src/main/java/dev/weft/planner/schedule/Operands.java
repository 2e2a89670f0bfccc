package dev.weft.planner.schedule;

import dev.weft.language.Operator;
import dev.weft.language.Shape;
import dev.weft.planner.place.WorkBox;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.List;

/** The parts of its inputs that a box of an operator reads. */
final class Operands {
    private Operands() {}

    /** One rectangle for each of the operator's inputs, in their order. */
    static List<Rect> of(Operator operator, WorkBox box, List<Operator> operators) {
        Rect result = box.result();
        return switch (operator) {
            case Operator.Read _, Operator.Batch _, Operator.Lookup _ -> List.of();
            case Operator.Product product ->
                List.of(
                        oriented(new Rect(result.rows(), box.inner()), product.transposeLeft()),
                        oriented(new Rect(box.inner(), result.cols()), product.transposeRight()));
            case Operator.Apply apply ->
                apply.inputs().stream()
                        .map(input -> repeated(result, operators.get(input).shape()))
                        .toList();
            case Operator.Reduce reduce ->
                List.of(
                        reduce.over() == Operator.Axis.ROWS
                                ? new Rect(box.inner(), result.cols())
                                : new Rect(result.rows(), box.inner()));
            case Operator.Orthogonalize _ -> List.of(result);
            case Operator.Transpose _ -> List.of(result.transpose());
            case Operator.Columns(var _, int input, int offset) -> {
                // A box that holds only padding reads the nearest column, since an operand cannot be empty.
                int cols = operators.get(input).shape().cols();
                int from = Math.clamp((long) result.cols().from() + offset, 0, cols - 1);
                int to = Math.clamp((long) result.cols().to() + offset, from + 1, cols);
                yield List.of(new Rect(result.rows(), new Span(from, to)));
            }
        };
    }

    private static Rect oriented(Rect rect, boolean transpose) {
        return transpose ? rect.transpose() : rect;
    }

    private static Rect repeated(Rect result, Shape input) {
        return new Rect(input.rows() == 1 ? Span.of(1) : result.rows(), input.cols() == 1 ? Span.of(1) : result.cols());
    }
}
