package dev.weft.planner.place;

import dev.weft.language.Alignment;
import dev.weft.language.Operator;
import dev.weft.planner.layout.Turns;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.List;

/**
 * One node's part of an operator: a rectangle of the result, over a range of the index that is summed. Boxes with the
 * same result and adjacent ranges form a chain, along which the partial sums travel, unless they have {@link SumRoutes}.
 *
 * @param turns the micro-batches for which the node has this part
 */
public record WorkBox(Rect result, Span inner, int node, Turns turns) {
    private static final Span NO_SUM = Span.of(1);

    public WorkBox(Rect result, Span inner, int node) {
        this(result, inner, node, Turns.ALL);
    }

    public static WorkBox whole(Part part) {
        return new WorkBox(part.rect(), NO_SUM, part.node(), part.turns());
    }

    public static WorkBox whole(Rect result, int node) {
        return new WorkBox(result, NO_SUM, node);
    }

    /**
     * Moves the borders between an operator's boxes to the nearest places where it may be cut. Neighbours stay neighbours, and a box
     * that is left empty is dropped.
     */
    static List<WorkBox> aligned(List<WorkBox> boxes, Operator operator) {
        Alignment alignment = operator.alignment();
        if (alignment.equals(Alignment.NONE)) {
            return boxes;
        }
        int terms = boxes.stream().mapToInt(box -> box.inner.to()).max().orElse(0);
        List<WorkBox> aligned = new ArrayList<>();
        for (WorkBox box : boxes) {
            Rect result = new Rect(
                    nearest(
                            box.result.rows(),
                            alignment.rows(),
                            operator.shape().rows()),
                    nearest(
                            box.result.cols(),
                            alignment.cols(),
                            operator.shape().cols()));
            Span inner = nearest(box.inner, alignment.inner(), terms);
            if (result.elements() > 0 && inner.length() > 0) {
                aligned.add(new WorkBox(result, inner, box.node, box.turns));
            }
        }
        return aligned;
    }

    private static Span nearest(Span span, int multiple, int end) {
        return new Span(nearest(span.from(), multiple, end), nearest(span.to(), multiple, end));
    }

    private static int nearest(int border, int multiple, int end) {
        return border == end ? end : (int) Math.min(end, Math.round((double) border / multiple) * multiple);
    }
}
