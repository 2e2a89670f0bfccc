package dev.weft.faults.record;

import dev.weft.faults.record.Event.Fault;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads the faults that someone else injected, from lines of {@code unix-seconds kind node,node,...}. */
public final class FaultLog {
    private FaultLog() {}

    /** A line of the kind {@code end} closes the open faults of its nodes, or all if it names none. */
    public static List<Fault> parse(List<String> lines, List<String> gateways) {
        List<Fault> closed = new ArrayList<>();
        List<Fault> open = new ArrayList<>();
        for (String line : lines) {
            if (line.isBlank() || line.startsWith("#")) {
                continue;
            }
            String[] words = line.strip().split("[\\s,]+");
            if (words.length < 2 || !words[0].matches("[0-9]+(\\.[0-9]+)?")) {
                throw new IllegalArgumentException("Expected 'unix-seconds kind nodes' in the fault log, not: " + line);
            }
            long at = Math.round(Double.parseDouble(words[0]) * 1000);
            List<String> nodes = Arrays.stream(words)
                    .skip(2)
                    .map(node -> nameOf(node, gateways))
                    .toList();
            if (List.of("end", "heal", "resume", "restart").contains(words[1])) {
                List<Fault> ending = open.stream()
                        .filter(fault -> nodes.isEmpty() || nodes.containsAll(fault.nodes()))
                        .toList();
                ending.forEach(
                        fault -> closed.add(new Fault(fault.kind(), fault.effect(), fault.nodes(), fault.start(), at)));
                open.removeAll(ending);
            } else {
                open.add(new Fault(words[1], effectOf(words[1]), nodes, at, at));
            }
        }
        closed.addAll(open);
        return closed;
    }

    /**
     * The name of a node in the record. Only the number at the end of the given name counts, and the gateways have the
     * first numbers.
     */
    private static String nameOf(String node, List<String> gateways) {
        if (!node.matches(".*[0-9]")) {
            throw new IllegalArgumentException("A node's name in the fault log must end in its number: " + node);
        }
        int index = Integer.parseInt(node.replaceFirst("^.*[^0-9]", ""));
        return index < gateways.size() ? gateways.get(index) : "node-" + index;
    }

    private static Effect effectOf(String kind) {
        return switch (kind) {
            case "kill", "power-loss", "power_loss" -> Effect.DOWN;
            case "wipe", "old-disk", "replace" -> Effect.ERASED;
            case "pause" -> Effect.PAUSED;
            case "partition", "one-way" -> Effect.CUT_OFF;
            case "flip" -> Effect.CORRUPTED;
            default -> Effect.DEGRADED;
        };
    }
}
