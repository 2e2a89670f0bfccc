package dev.weft.training.job.protocol;

import dev.weft.executor.TraceEvent;
import java.util.List;

/**
 * The latest operations of a node's latest run, oldest first.
 *
 * @param nodes the address of each place's node
 */
public record NodeTrace(long job, List<String> nodes, List<TraceEvent> events) {
    public static final NodeTrace NONE = new NodeTrace(0, List.of(), List.of());
}
