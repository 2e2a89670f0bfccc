package dev.weft.training.job.protocol;

import dev.weft.executor.TraceEvent;
import java.util.List;

/** The latest operations of a node's latest run, oldest first. */
public record NodeTrace(long job, List<TraceEvent> events) {
    public static final NodeTrace NONE = new NodeTrace(0, List.of());
}
