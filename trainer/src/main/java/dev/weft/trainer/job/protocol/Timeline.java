package dev.weft.trainer.job.protocol;

import dev.weft.trainer.exec.TraceEvent;
import java.util.List;

/** The latest operations of a node's latest run, oldest first. */
public record Timeline(long job, List<TraceEvent> events) {
    public static final Timeline NONE = new Timeline(0, List.of());

    public Timeline latest(int count) {
        return new Timeline(job, events.subList(events.size() - Math.clamp(count, 0, events.size()), events.size()));
    }
}
