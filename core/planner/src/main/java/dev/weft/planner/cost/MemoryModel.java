package dev.weft.planner.cost;

import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.KeyedMemory;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.schedule.Schedule;
import dev.weft.planner.task.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The memory that a schedule needs on each node. It is surveyed once, and can then be asked about many windows. */
public final class MemoryModel {
    private final List<MemoryTimeline> nodes;
    private final int batchRows;
    private final long keyedBytes;
    private final long[] keyMessageBytes;
    private final long stateBytes;

    /** @param iteration the schedule of one whole iteration, with the tasks of all nodes */
    public MemoryModel(Schedule iteration, int nodeCount, int batchRows) {
        List<List<Task>> tasks =
                Stream.<List<Task>>generate(ArrayList::new).limit(nodeCount).toList();
        iteration.tasks().forEach(task -> tasks.get(task.node()).add(task));
        this.nodes = tasks.stream().map(MemoryTimeline::new).toList();
        this.batchRows = batchRows;
        this.keyMessageBytes = tasks.stream().mapToLong(KeyCosts::messageBytes).toArray();
        this.keyedBytes = KeyCosts.tableBytes(iteration.frame());
        this.stateBytes = iteration.frame().results().stream()
                .filter(Frame.State.class::isInstance)
                .mapToLong(state -> iteration
                        .frame()
                        .operators()
                        .get(state.operator())
                        .shape()
                        .bytes())
                .sum();
    }

    /**
     * Completes an estimate of time with the memory that each node needs, and what it costs to stay within the budgets.
     *
     * @param allowed what a node may do about a lack of memory
     */
    public Estimate addTo(Estimate time, Layout layout, List<Machine> offered, Set<MemorySaving.Kind> allowed) {
        List<NodeLoad> loads = new ArrayList<>();
        List<MemorySaving> savings = new ArrayList<>();
        for (int node = 0; node < nodes.size(); node++) {
            Machine whole = offered.get(layout.machines().get(node));
            long keyed = keyMessageBytes[node]
                    + Math.min(
                            keyedBytes / nodes.size(), KeyedMemory.bytesMax(whole.memoryBytes(), stateBytes, layout));
            Machine machine = new Machine(whole.flops(), whole.cores(), whole.memoryBytes() - keyed);
            SpillPlanner spillPlanner = new SpillPlanner(nodes.get(node), layout, machine, node, allowed);
            double seconds = spillPlanner.savings().stream()
                    .mapToDouble(MemorySaving::seconds)
                    .sum();
            loads.add(time.nodes().get(node).holding(spillPlanner.peakBytes() + keyed, seconds));
            savings.addAll(spillPlanner.savings());
        }
        return new Estimate(
                loads, time.roundTripSeconds(), time.blockOperations(), time.bytesByKind(), inFlight(layout), savings);
    }

    private Estimate.InFlight inFlight(Layout layout) {
        double group = Math.min(1, (double) layout.groupRows() / batchRows);
        return new Estimate.InFlight(Math.min(1, group * layout.groupsInFlight()), group, layout.slack());
    }
}
