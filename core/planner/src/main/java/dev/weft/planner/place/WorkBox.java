package dev.weft.planner.place;

import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;

/**
 * One node's part of an operator: a rectangle of the result, over a range of the index that is summed. Boxes with the
 * same result and adjacent ranges form a chain, along which the partial sums travel.
 */
public record WorkBox(Rect result, Span inner, int node) {
    private static final Span NO_SUM = Span.of(1);

    public static WorkBox whole(Rect result, int node) {
        return new WorkBox(result, NO_SUM, node);
    }
}
