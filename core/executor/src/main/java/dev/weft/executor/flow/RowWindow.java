package dev.weft.executor.flow;

import dev.weft.executor.flow.Dataflow.Operation;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.task.Granularity;
import dev.weft.planner.task.Work;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Bounds the rows that a node has under way, and so the activations that it holds: work on a group of rows waits until
 * all work on a group some way before it is done, gradients included. The {@link ReadyQueue}'s lock guards it.
 *
 * <p>This cannot deadlock. Each phase has a window of its own, and within a phase nothing on any node waits for a later
 * group, so the cluster's oldest group can always go on.
 */
final class RowWindow {
    private record Phase(int iteration, int number) {}

    private static final class Group {
        final List<Operation> held = new ArrayList<>();
        int unfinished;
    }

    private final int groupRows;
    private final int groupsInFlight;
    private final Map<Phase, TreeMap<Integer, Group>> phases = new HashMap<>();

    RowWindow(Layout layout, List<Operation> operations) {
        groupRows = layout.groupRows();
        groupsInFlight = layout.groupsInFlight();
        for (Operation operation : operations) {
            if (covers(operation)) {
                phases.computeIfAbsent(phaseOf(operation), _ -> new TreeMap<>())
                        .computeIfAbsent(groupOf(operation), _ -> new Group())
                        .unfinished++;
            }
        }
    }

    /** Returns whether the operation has been kept back, to come out of {@link #finish}. */
    boolean holds(Operation operation) {
        if (!covers(operation)) {
            return false;
        }
        TreeMap<Integer, Group> groups = phases.get(phaseOf(operation));
        return groupOf(operation) - groups.firstKey() >= groupsInFlight
                && groups.get(groupOf(operation)).held.add(operation);
    }

    /** Returns the operations that may now run. */
    List<Operation> finish(Operation operation) {
        if (!covers(operation)) {
            return List.of();
        }
        TreeMap<Integer, Group> groups = phases.get(phaseOf(operation));
        if (--groups.get(groupOf(operation)).unfinished > 0) {
            return List.of();
        }
        groups.remove(groupOf(operation));
        List<Operation> admitted = new ArrayList<>();
        if (!groups.isEmpty()) {
            for (Group group :
                    groups.headMap(groups.firstKey() + groupsInFlight).values()) {
                admitted.addAll(group.held);
                group.held.clear();
            }
        }
        return admitted;
    }

    /**
     * Whether the window applies to an operation. A message is taken in at once, since it has its memory already and
     * only then can it be spilled.
     */
    private boolean covers(Operation operation) {
        return groupsInFlight != Integer.MAX_VALUE
                && operation.task().granularity() != Granularity.ONCE
                && !(operation.task().work() instanceof Work.Receive);
    }

    private int groupOf(Operation operation) {
        return operation.rows().from() / groupRows;
    }

    private static Phase phaseOf(Operation operation) {
        return new Phase(operation.task().iteration(), operation.task().origin().phase());
    }
}
