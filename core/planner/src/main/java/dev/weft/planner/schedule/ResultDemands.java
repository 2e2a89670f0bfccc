package dev.weft.planner.schedule;

import dev.weft.language.Operator;
import dev.weft.planner.layout.Rects;
import dev.weft.planner.place.Part;
import dev.weft.planner.place.WorkBox;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Which nodes need which parts of each operator's result. */
final class ResultDemands {
    private final Map<Integer, Set<Part>> wanted = new HashMap<>();

    void add(int operator, Part part) {
        wanted.computeIfAbsent(operator, _ -> new LinkedHashSet<>()).add(part);
    }

    Set<Part> of(int operator) {
        return wanted.getOrDefault(operator, Set.of());
    }

    boolean covers(int operator, Rect rect, int node) {
        for (Part part : of(operator)) {
            if (part.node() == node && part.turns().isAll() && part.rect().contains(rect)) {
                return true;
            }
        }
        return false;
    }

    /** For an operator that each node computes for itself: what to compute so that nothing is computed twice. */
    List<WorkBox> asBoxes(int id, Operator operator) {
        Map<Integer, List<Rect>> byNode = new TreeMap<>();
        for (Part part : of(id)) {
            Rect aligned = new Rect(
                    widened(
                            part.rect().rows(),
                            operator.alignment().rows(),
                            operator.shape().rows()),
                    widened(
                            part.rect().cols(),
                            operator.alignment().cols(),
                            operator.shape().cols()));
            Rects.merge(byNode.computeIfAbsent(part.node(), _ -> new ArrayList<>()), aligned);
        }
        List<WorkBox> boxes = new ArrayList<>();
        byNode.forEach((node, rects) -> rects.forEach(rect -> boxes.add(WorkBox.whole(rect, node))));
        return boxes;
    }

    static Span widened(Span span, int multiple, int end) {
        return new Span(span.from() / multiple * multiple, (int)
                Math.min(end, (long) Math.ceilDiv(span.to(), multiple) * multiple));
    }
}
