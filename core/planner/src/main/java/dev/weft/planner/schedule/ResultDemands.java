package dev.weft.planner.schedule;

import dev.weft.planner.layout.Rects;
import dev.weft.planner.layout.Tile;
import dev.weft.planner.place.WorkBox;
import dev.weft.tensor.Rect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Which nodes need which parts of each operator's result. */
final class ResultDemands {
    private final Map<Integer, Set<Tile>> wanted = new HashMap<>();

    void add(int operator, Rect rect, int node) {
        wanted.computeIfAbsent(operator, _ -> new LinkedHashSet<>()).add(new Tile(rect, node));
    }

    Set<Tile> of(int operator) {
        return wanted.getOrDefault(operator, Set.of());
    }

    boolean covers(int operator, Rect rect, int node) {
        for (Tile tile : of(operator)) {
            if (tile.node() == node && tile.rect().contains(rect)) {
                return true;
            }
        }
        return false;
    }

    /** For an operator that each node computes for itself: what to compute so that nothing is computed twice. */
    List<WorkBox> asBoxes(int operator) {
        Map<Integer, List<Rect>> byNode = new TreeMap<>();
        of(operator)
                .forEach(tile -> Rects.merge(byNode.computeIfAbsent(tile.node(), _ -> new ArrayList<>()), tile.rect()));
        List<WorkBox> boxes = new ArrayList<>();
        byNode.forEach((node, rects) -> rects.forEach(rect -> boxes.add(WorkBox.whole(rect, node))));
        return boxes;
    }
}
