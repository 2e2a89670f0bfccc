package dev.weft.planner.explain;

import dev.weft.language.Operator;
import dev.weft.language.Slot;
import dev.weft.planner.Plan;
import dev.weft.planner.cost.MemorySaving;
import dev.weft.planner.cost.NodeLoad;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.MemoryPolicy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What a plan gives up because memory is short, if anything.
 *
 * @param iteration the frame that the plan was priced by
 */
public record MemoryShortage(Plan plan, Frame iteration, int batchRows) {
    private static final int VALUES_SHOWN_MAX = 8;

    /** One matrix, over all the nodes that have a part of it, in one iteration. */
    public record Item(String value, long nodes, long bytes, double flops) {}

    /** The bytes that are spilled in an iteration, on all nodes together. */
    public long spilledBytes() {
        return items(MemorySaving.Kind.SPILL).stream().mapToLong(Item::bytes).sum();
    }

    public double recomputedFlops() {
        return items(MemorySaving.Kind.RECOMPUTE).stream()
                .mapToDouble(Item::flops)
                .sum();
    }

    Map<String, Object> figures(long iterations) {
        MemoryPolicy memoryPolicy = plan.layout().thrift();
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("spilled_bytes", spilledBytes() * iterations);
        figures.put("spilled_bytes_per_iteration", spilledBytes());
        figures.put("spilled", items(MemorySaving.Kind.SPILL));
        figures.put("recomputed_flops_per_iteration", recomputedFlops());
        figures.put("recomputed", items(MemorySaving.Kind.RECOMPUTE));
        figures.put("recomputes_packing", memoryPolicy.repacks());
        figures.put("waits_for_saves", memoryPolicy.waitsForSaves());
        figures.put("rows_in_flight", rowsInFlight());
        return figures;
    }

    String text() {
        MemoryPolicy memoryPolicy = plan.layout().thrift();
        List<String> lines = new ArrayList<>();
        if (memoryPolicy.window() > 0) {
            lines.add(format("a node has at most %,d of the batch's %,d rows under way", rowsInFlight(), batchRows));
        }
        if (memoryPolicy.repacks()) {
            lines.add("operands are packed again for each use");
        }
        if (memoryPolicy.waitsForSaves()) {
            lines.add("training waits for a save that outlasts an iteration"
                    + (items(MemorySaving.Kind.SPILL_IF_UNSAVED).isEmpty()
                            ? ""
                            : ", and spills the version meanwhile"));
        }
        List<Item> recomputed = items(MemorySaving.Kind.RECOMPUTE);
        if (!recomputed.isEmpty()) {
            long bytes = recomputed.stream().mapToLong(Item::bytes).sum();
            lines.add(format(
                    "recomputed in each iteration: %s, for %.2f GFLOP",
                    Explanation.size(bytes), recomputedFlops() / 1e9));
            list(recomputed, lines);
        }
        if (spilledBytes() > 0) {
            double seconds = plan.estimate().nodes().stream()
                    .mapToDouble(NodeLoad::reliefSeconds)
                    .max()
                    .orElseThrow();
            lines.add(format(
                    "spilled to local disk in each iteration: %s, in up to %.3f s on a node",
                    Explanation.size(spilledBytes()), seconds));
            list(items(MemorySaving.Kind.SPILL), lines);
        }
        return lines.isEmpty() ? "" : lines.stream().collect(Collectors.joining("\n  ", "Memory is short\n  ", "\n"));
    }

    private long rowsInFlight() {
        return Math.min(
                batchRows, (long) plan.layout().groupsInFlight() * plan.layout().groupRows());
    }

    private static void list(List<Item> items, List<String> lines) {
        for (Item item : items.subList(0, Math.min(items.size(), VALUES_SHOWN_MAX))) {
            lines.add(format("  %s: %s on %d nodes", item.value(), Explanation.size(item.bytes()), item.nodes()));
        }
        if (items.size() > VALUES_SHOWN_MAX) {
            lines.add(format("  and %,d more", items.size() - VALUES_SHOWN_MAX));
        }
    }

    private List<Item> items(MemorySaving.Kind kind) {
        Map<String, List<MemorySaving>> byName = plan.estimate().savings().stream()
                .filter(memorySaving -> memorySaving.kind() == kind)
                .collect(Collectors.groupingBy(this::name, LinkedHashMap::new, Collectors.toList()));
        List<Item> items = new ArrayList<>();
        byName.forEach((name, parts) -> items.add(new Item(
                name,
                parts.stream().map(MemorySaving::node).distinct().count(),
                parts.stream().mapToLong(MemorySaving::bytes).sum(),
                parts.stream().mapToDouble(MemorySaving::flops).sum())));
        items.sort(Comparator.comparingLong(item -> -item.bytes()));
        return items;
    }

    /**
     * Describes a value for the user. Only state has names, so anything else is told by how many products lie behind
     * it, which in a network is its layer.
     */
    private String name(MemorySaving memorySaving) {
        Operator operator = iteration.operators().get(memorySaving.origin().operator());
        int depth = memorySaving.origin().depth();
        if (memorySaving.packed()) {
            return "packed operands of product " + depth;
        }
        String what = switch (operator) {
            case Operator.Read read -> read.slot().toString();
            case Operator.Batch batch -> "the batch's " + batch.part().name().toLowerCase(Locale.ROOT);
            case Operator.Product _ -> "the result of product " + depth;
            default -> depth == 0 ? "operator " + memorySaving.origin().operator() : "a value after product " + depth;
        };
        // Slots of the planner's own making have no name that a user would know.
        what = memorySaving
                .slot()
                .map(Slot::toString)
                .filter(name -> !name.startsWith("$"))
                .orElse(what);
        return format(
                "%s, %,d x %,d", what, operator.shape().rows(), operator.shape().cols());
    }

    private static String format(String format, Object... arguments) {
        return String.format(Locale.ROOT, format, arguments);
    }
}
